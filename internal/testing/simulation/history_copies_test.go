package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

const slowBackfillRate = 40 << 10

func slowDownBackfill(tuning *environment.Tuning) { tuning.BackfillBytesPerSecond = slowBackfillRate }

// saveLargeHistory saves about 1 MB in a second, and waits until the statuses cover it.
func saveLargeHistory(s *Simulation) {
	s.StartLoad(Load{Interval: Latency{5 * time.Millisecond, 10 * time.Millisecond}, Window: 4, PaddingSize: 4000})
	s.RunFor(time.Second)
	s.StopLoad()
	s.RunFor(5 * baseTimeout)
}

// claimHistory makes the statuses of senders claim ranges.
func claimHistory(s *Simulation, senders replicas, ranges ...protocol.SequenceRange) {
	s.addFilter(MatchKinds(protocol.KindStatus).SentBy(senders...), func(envelope Envelope, _ func()) bool {
		status := *envelope.Message.(*protocol.Status)
		status.History = ranges
		s.Inject(envelope.From, envelope.To, &status)
		return true
	})
}

func TestFalseClaimsDoNotAllowADiskReplacement(t *testing.T) {
	runSchedule(t, Config{Size: 7, Byzantine: listScriptedByzantine(5, 6)}, func(s *Simulation) {
		everything := protocol.SequenceRange{First: 0, Last: 1<<64 - 1}
		claimHistory(s, replicas{5, 6}, slices.Repeat([]protocol.SequenceRange{everything}, protocol.MaxHistoryRanges)...)
		saveLargeHistory(s)
		backfill := s.Drop(MatchKinds(protocol.KindHistoryResponse))
		for _, replica := range (replicas{2, 3}) {
			requireEqual(s, "whether the disk may be replaced", s.GetStatus(replica).History.IsRedundant, true)
			replaceWithEmptyDisk(s, replica)
		}
		s.RunFor(baseTimeout)
		history := s.GetStatus(0).History
		requireEqual(s, "whether a third disk may be replaced", history.IsRedundant, false)
		requireEqual(s, "the first sequence of the rarest range", history.FirstSequence, 1)
		requireEqual(s, "the claimed copies", history.ClaimedCopies, 5)
		requireEqual(s, "the assured copies", history.AssuredCopies, len(listHolders(s, 1)))
		backfill.Remove()
		s.WaitUntil("a third disk may be replaced", ConvergenceTimeout, func() bool { return s.GetStatus(0).History.IsRedundant })
	})
}

func TestUnreachableReplicasAndPrunedLogsAreNoCopies(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		saveLargeHistory(s)
		requireEqual(s, "the claimed copies", s.GetStatus(0).History.ClaimedCopies, 4)
		s.Kill(3)
		s.PruneLogs(2)
		s.RunFor(baseTimeout)
		requireEqual(s, "the claimed copies", s.GetStatus(0).History.ClaimedCopies, 2)
		requireEqual(s, "whether the disk may be replaced", s.GetStatus(0).History.IsRedundant, false)
	})
}

func TestBackfillTakesTheRarestRangeFirstAndFaster(t *testing.T) {
	runSchedule(t, Config{Size: 4, AdjustTuning: slowDownBackfill}, func(s *Simulation) {
		saveLargeHistory(s)
		s.Drop(MatchKinds(protocol.KindHistoryResponse).SentTo(2))
		replaceWithEmptyDisk(s, 2)
		common := s.GetLastExecuted() + 1
		saveLargeHistory(s)
		replaceWithEmptyDisk(s, 3)
		// The rare 1.3 MB would take 32 s at the configured rate.
		s.WaitUntil("replica 3 holds block 1", 12*time.Second, func() bool { return s.GetNode(3).Store().ListStoredRanges().Contains(1) })
		requireEqual(s, "whether replica 3 holds a newer block that all others hold", slices.Contains(listHolders(s, common), 3), false)
		s.RemoveFilters()
		s.WaitForHistory(time.Minute)
	})
}

func TestRangeThatNobodyServesDoesNotBlockOtherGaps(t *testing.T) {
	runSchedule(t, Config{Size: 4, CheckpointBlocks: 4}, func(s *Simulation) {
		backfill := s.Drop(MatchKinds(protocol.KindHistoryResponse))
		leaveBehind(s, 22, 3)
		restoreFromSnapshot(s, 3, baseTimeout)
		saveRequests(s, 3, 2)
		s.WaitForConvergence(baseTimeout)
		between := s.GetLastExecuted()
		leaveBehind(s, 22, 3)
		blocks := s.Drop(blockResponses.SentTo(3))
		waitForSnapshots(s, baseTimeout, 2)
		blocks.Remove()
		s.Drop(Match{Predicate: func(envelope Envelope) bool {
			request, isHistory := envelope.Message.(*protocol.HistoryRequest)
			return isHistory && request.Last > between
		}})
		backfill.Remove()
		s.WaitUntil("the older gap is filled", ConvergenceTimeout, func() bool { return len(s.GetNode(3).Store().ListGaps(between)) == 0 })
	})
}

// Only replica 2 and a faulty leader execute a block. Replicas 0 and 3 prepared it and install a snapshot,
// and replica 2 then loses its disk.
func TestPreparedCopiesAreBackfilledWithoutResults(t *testing.T) {
	runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(1), CheckpointBlocks: 8}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		s.Drop(MatchKinds(protocol.KindHistoryResponse, protocol.KindBatchResponse).SentBy(1))
		backfill := s.Drop(MatchKinds(protocol.KindHistoryResponse))
		withheld := s.Drop(MatchPhase(protocol.PhaseCommit, protocol.KindCertificate).SentTo(0, 3))
		saved := s.SaveRequest(0, time.Second).Reply.Sequence
		saveRequests(s, 1, 8)
		waitForSnapshots(s, ConvergenceTimeout, 2)
		withheld.Remove()
		saveRequests(s, 1, 40)
		s.WaitForConvergence(ConvergenceTimeout)
		s.Crash(0, 3)
		s.Start(0, 3)
		replaceWithEmptyDisk(s, 2)
		backfill.Remove()
		s.WaitUntil("every correct replica holds the saved block", ConvergenceTimeout, func() bool { return len(listHolders(s, saved)) == 3 })
	})
}
