package simulation

import (
	"fmt"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/memoryfs"
)

func TestDiskWithAHigherCounterOfAReplacedKeyIsDetectedAsOld(t *testing.T) {
	const member = 0
	for _, hasRecovered := range []bool{false, true} {
		t.Run(fmt.Sprint("has_recovered_", hasRecovered), func(t *testing.T) {
			runScript(t, Config{Size: 4}, func(s *Simulation) {
				voteFromDisk := func(disk *memoryfs.FileSystem, requestCount int) {
					s.ReplaceDisk(member, disk)
					s.Start(member)
					s.WaitForVoting(ConvergenceTimeout, member)
					for range requestCount {
						s.SaveRequest(1, ConvergenceTimeout)
					}
					s.RunFor(2 * baseTimeout)
					s.Kill(member)
				}
				backup, original := s.GetDisk(member).Clone(), s.GetDisk(member).Clone()
				if hasRecovered {
					original = memoryfs.New()
				}
				voteFromDisk(original, 30)
				original = s.GetDisk(member).Clone()
				completeChange(s, func(next *protocol.Configuration) { RotateKey(next, member) })
				s.WaitForConvergence(ConvergenceTimeout)
				voteFromDisk(backup, 3)

				lossCount := countMarks(s, "votes_lost")
				voteFromDisk(s.GetDisk(member).Clone(), 1)
				requireEqual(s, "the number of vote losses with the current disk", countMarks(s, "votes_lost"), lossCount)
				voteFromDisk(original, 1)
				requireEqual(s, "the number of vote losses with the old disk", countMarks(s, "votes_lost"), lossCount+1)
			})
		})
	}
}
