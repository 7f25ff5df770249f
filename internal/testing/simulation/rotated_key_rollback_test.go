package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func TestDiskWithAHigherCounterOfAReplacedKeyIsDetectedAsOld(t *testing.T) {
	const member = 0
	for _, hasRecovered := range []bool{false, true} {
		t.Run(fmt.Sprint("has_recovered_", hasRecovered), func(t *testing.T) {
			runScript(t, Config{Size: 4}, func(s *Simulation) {
				voteFromDisk := func(disk *memoryfs.FileSystem, requestCount int) { runVoterFromDisk(s, member, disk, requestCount) }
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

func runVoterFromDisk(s *Simulation, member protocol.MemberID, disk *memoryfs.FileSystem, requestCount int) {
	s.ReplaceDisk(member, disk)
	s.Start(member)
	s.WaitForVoting(ConvergenceTimeout, member)
	for range requestCount {
		s.SaveRequest(1, ConvergenceTimeout)
	}
	s.RunFor(2 * baseTimeout)
	s.Kill(member)
}

// runVoterWithCounters is runVoterFromDisk, but each counter with a sequence above 0 reaches the peers as replaceCounter returns it.
func runVoterWithCounters(s *Simulation, member protocol.MemberID, disk *memoryfs.FileSystem, replaceCounter func(protocol.Counter) protocol.Counter) {
	filter := s.addFilter(MatchKinds(protocol.KindStatus).SentBy(member), func(envelope Envelope, _ func()) bool {
		status := *envelope.Message.(*protocol.Status)
		if counter := status.Counter.Counter; counter.Recovery > 0 {
			status.Counter = s.GetIdentity(member).NewSignedCounter(replaceCounter(counter))
		}
		s.Inject(envelope.From, envelope.To, &status)
		return true
	})
	runVoterFromDisk(s, member, disk, 3)
	filter.Remove()
}

// The peers hold the original disk's own counter under the new key if v0.3.0 stopped voting from a backup at that counter.
func TestDiskWhoseCounterAnEarlierReleaseSignedAfterARotationIsDetectedAsOld(t *testing.T) {
	const member = 0
	for _, indexOffset := range []int{-1, 0, 1} {
		t.Run(fmt.Sprint("index_offset_", indexOffset), func(t *testing.T) {
			runSchedule(t, Config{Size: 4}, func(s *Simulation) {
				backup := s.GetDisk(member).Clone()
				var last protocol.Counter
				recorder := s.addFilter(MatchKinds(protocol.KindStatus).SentBy(member), func(envelope Envelope, _ func()) bool {
					last = envelope.Message.(*protocol.Status).Counter.Counter
					return false
				})
				runVoterFromDisk(s, member, backup.Clone(), 30)
				recorder.Remove()
				original := s.GetDisk(member).Clone()
				completeChange(s, func(next *protocol.Configuration) { RotateKey(next, member) })
				s.WaitForConvergence(ConvergenceTimeout)
				last.Index = uint64(int(last.Index) + indexOffset)
				runVoterWithCounters(s, member, backup, func(protocol.Counter) protocol.Counter { return last })

				previousCount := countMarks(s, "votes_lost")
				runVoterFromDisk(s, member, original, 1)
				require.Equal(t, countMarks(s, "votes_lost"), previousCount+1)
			})
		})
	}
}

func TestDiskWithoutTheVotesOfAnEarlierReleaseAfterARotationIsDetectedAsOld(t *testing.T) {
	const member = 0
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		backup := s.GetDisk(member).Clone()
		runVoterFromDisk(s, member, backup.Clone(), 30)
		original := s.GetDisk(member).Clone()
		completeChange(s, func(next *protocol.Configuration) { RotateKey(next, member) })
		s.WaitForConvergence(ConvergenceTimeout)

		// Releases up to v0.3.0 do not raise the counter's sequence in a new epoch.
		runVoterWithCounters(s, member, backup, func(counter protocol.Counter) protocol.Counter { return protocol.Counter{Index: counter.Index} })

		lossCount := countMarks(s, "votes_lost")
		// The first process learns of the rotation, and ends before any peer has answered its probe.
		droppedResponses := s.Drop(MatchKinds(protocol.KindProbeResponse))
		s.ReplaceDisk(member, original)
		s.Start(member)
		s.RunFor(10 * baseTimeout)
		s.Kill(member)
		droppedResponses.Remove()
		for range 2 {
			runVoterFromDisk(s, member, s.GetDisk(member).Clone(), 1)
			requireEqual(s, "the number of vote losses with the old disk", countMarks(s, "votes_lost"), lossCount+1)
		}
	})
}

func TestCurrentDiskKeepsItsVotesAcrossARotationWhileStopped(t *testing.T) {
	const member = 0
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		runVoterFromDisk(s, member, s.GetDisk(member).Clone(), 30)
		completeChange(s, func(next *protocol.Configuration) { RotateKey(next, member) })
		s.WaitForConvergence(ConvergenceTimeout)
		// The runs end before, during and after the probes.
		for step := range 20 {
			s.Start(member)
			s.RunFor(time.Duration(step) * baseTimeout / 10)
			s.Kill(member)
		}
		runVoterFromDisk(s, member, s.GetDisk(member).Clone(), 1)
		requireEqual(s, "the number of vote losses", countMarks(s, "votes_lost"), 0)
	})
}
