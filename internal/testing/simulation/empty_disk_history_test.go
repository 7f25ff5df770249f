package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/memoryfs"
)

func TestHistoryOfAnEmptyDiskIsIncompleteUntilItHasTheBlocks(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		const intact, emptied = 2, 3
		saveLargeHistory(s)
		lastExecuted := uint64(s.GetLastExecuted())
		s.Kill(intact)
		s.ReplaceDisk(emptied, memoryfs.New())
		s.Partition(replicas{0, 1}, replicas{intact}, replicas{emptied})
		s.Start(intact, emptied)
		s.RunFor(5 * time.Second)
		requireEqual(s, "HistoryComplete of the intact disk", s.GetStatus(intact).HistoryComplete, true)
		requireEqual(s, "HistoryComplete of the empty disk", s.GetStatus(emptied).HistoryComplete, false)

		s.Heal()
		s.WaitUntil("the history is complete", ConvergenceTimeout, func() bool { return s.GetStatus(emptied).HistoryComplete })
		requireEqual(s, "whether the earlier blocks are executed", s.GetStatus(emptied).LastExecuted >= lastExecuted, true)
		requireEqual(s, "the holders of block 1", len(listHolders(s, 1)), 4)
	})
}
