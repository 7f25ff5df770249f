package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

const oneWayDelay = 20 * time.Millisecond

var fixedDelayNetwork = Conditions{Delay: Latency{oneWayDelay, oneWayDelay}}

func TestVotesAreBroadcastOnAWideAreaNetwork(t *testing.T) {
	runScript(t, Config{Size: 7, Network: fixedDelayNetwork}, func(s *Simulation) {
		s.RunFor(2 * baseTimeout)
		// Only a replica that tallies the votes itself can commit.
		s.Drop(MatchKinds(protocol.KindCertificate))
		s.SaveRequest(0, 7*oneWayDelay)
	})
}

func TestQueueingDoesNotTurnOnVoteBroadcast(t *testing.T) {
	runScript(t, Config{Size: 7}, func(s *Simulation) {
		s.RunFor(2 * baseTimeout)
		s.SetConditions(fixedDelayNetwork)
		s.RunFor(4 * baseTimeout)
		votes := s.Record(MatchKinds(protocol.KindVote).SentTo(s.ListReplicas(s.GetLeader())...))
		s.SaveRequest(0, baseTimeout)
		requireEqual(s, "the number of votes sent to followers", len(votes.Matched), 0)
	})
}

func TestAnyMixOfVoteRoutingsCommits(t *testing.T) {
	runScript(t, Config{Size: 4, Network: fixedDelayNetwork}, func(s *Simulation) {
		s.RunFor(2 * baseTimeout)
		s.Kill(3)
		for mask := range 1 << 3 {
			for sender := range protocol.MemberID(3) {
				if mask&(1<<sender) != 0 {
					s.Drop(MatchKinds(protocol.KindVote).SentBy(sender).SentTo(0, 2))
				}
			}
			s.SaveRequest(0, 10*oneWayDelay)
			s.RemoveFilters()
		}
		requireView(s, 1, 0, 1, 2)
	})
}

func TestCertifiedBlocksWithoutHeadersAreFetchedTogether(t *testing.T) {
	config := Config{Size: 4, ClientCount: 8, CheckpointBlocks: 1 << 30, Network: fixedDelayNetwork, AdjustTuning: func(tuning *environment.Tuning) {
		tuning.PacingPercent = 0
	}}
	runScript(t, config, func(s *Simulation) {
		// Several blocks commit in each round trip, and replica 3 gets only their certificates.
		s.Drop(MatchKinds(protocol.KindProposal).SentTo(3))
		s.StartLoad(Load{Interval: Latency{5 * time.Millisecond, 10 * time.Millisecond}, Window: 32})
		s.RunFor(2 * baseTimeout)
		committed := s.GetStatus(0).LastCommitted
		s.WaitUntil("replica 3 commits those blocks", baseTimeout, func() bool { return s.GetStatus(3).LastCommitted >= committed })
	})
}

// The first responses are small, because the link's capacity is not known yet.
func TestBackfillNeedsFewRoundTripsOnAWideAreaNetwork(t *testing.T) {
	const requestCount, maxResponseCount = 512, 6
	config := Config{Size: 4, CheckpointBlocks: 8, Network: fixedDelayNetwork}
	runScript(t, config, func(s *Simulation) {
		missLargeRequests(s, requestCount)
		s.WaitForConvergence(ConvergenceTimeout)
		s.WaitForHistory(ConvergenceTimeout)
		if count := countMarks(s, "history_backfilled"); count < 1 || count > maxResponseCount {
			s.Failf("backfill took %d responses, expected 1 to %d, which is 3 for each 8 MiB", count, maxResponseCount)
		}
	})
}

func TestLaneWindowGrowsWithTheRoundTrip(t *testing.T) {
	const laneWeight = 64 << 10
	config := Config{Size: 4, ClientCount: 1, Network: fixedDelayNetwork, LaneWeight: laneWeight}
	runScript(t, config, func(s *Simulation) {
		s.RunFor(2 * baseTimeout)
		s.Hold(MatchKinds(protocol.KindProposal))
		s.StartLoad(Load{Interval: Latency{time.Millisecond, time.Millisecond}, Window: 16, PaddingSize: 8 << 10})
		s.RunFor(4 * oneWayDelay)
		if weight := s.GetStatus(0).PoolWeight; weight < 2*laneWeight {
			s.Failf("replica 0 holds unordered weight %d, expected at least %d", weight, 2*laneWeight)
		}
	})
}

func TestBackfillOnAnUnmeasuredLinkNeedsThreeRoundTrips(t *testing.T) {
	const requestCount = 256
	config := Config{Size: 4, CheckpointBlocks: 8, Network: fixedDelayNetwork}
	runSchedule(t, config, func(s *Simulation) {
		missLargeRequests(s, requestCount)
		s.WaitForConvergence(ConvergenceTimeout)
		s.WaitForHistory(ConvergenceTimeout)
		if count := s.GetResult().Marks["history_backfilled"]; count < 1 || count > 3 {
			t.Errorf("backfill took %d responses, expected 1 to 3", count)
		}
	})
}

// Live batches share the link with each response, so a long one makes the replica lag again.
func TestBackfillOnACappedDistantLinkLeavesRoomForLiveBatches(t *testing.T) {
	const requestCount, minResponseCount = 256, 20
	runSchedule(t, Config{Size: 4, CheckpointBlocks: 8, Network: fixedDelayNetwork}, func(s *Simulation) {
		s.SetResources(Resources{DownlinkRate: 10 * Megabit}, 3)
		s.SetRoute(Route{ExtraDelay: 80 * time.Millisecond}, 3)
		missLargeRequests(s, requestCount)
		s.WaitForConvergence(ConvergenceTimeout)
		s.WaitForHistory(time.Minute)
		if count := countMarks(s, "history_backfilled"); count < minResponseCount {
			s.Failf("backfill took %d responses, expected at least %d", count, minResponseCount)
		}
	})
}

// The 8 MiB alone take 34 s.
func TestBackfillOnAThinLinkKeepsItsResponsesSmall(t *testing.T) {
	const requestCount, minResponseCount = 256, 32
	runSchedule(t, Config{Size: 4, CheckpointBlocks: 8, Network: fixedDelayNetwork}, func(s *Simulation) {
		s.SetResources(Resources{DownlinkRate: 2 * Megabit}, 3)
		missLargeRequests(s, requestCount)
		s.WaitForConvergence(ConvergenceTimeout)
		s.WaitForHistory(time.Minute)
		if count := countMarks(s, "history_backfilled"); count < minResponseCount {
			s.Failf("backfill took %d responses, expected at least %d", count, minResponseCount)
		}
	})
}

// missLargeRequests stops replica 3 while requestCount requests of 32 KiB are saved.
func missLargeRequests(s *Simulation, requestCount uint64) {
	s.Kill(3)
	s.StartLoad(Load{Interval: Latency{5 * time.Millisecond, 10 * time.Millisecond}, Window: 16, PaddingSize: 32 << 10})
	s.WaitUntil("the requests are saved", time.Minute, func() bool { return s.GetStatus(0).ExecutedInstructions >= requestCount })
	s.StopLoad()
	s.RunFor(baseTimeout)
	s.Start(3)
}
