package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

func waitForOrderedBatch(s *Simulation, timeout time.Duration, batch *protocol.Batch) {
	s.WaitUntil("the batch ends the last block", timeout, func() bool {
		batches := getLastBlock(s).Batches
		return len(batches) > 0 && batches[len(batches)-1] == batch.BatchRef
	})
}

func TestLeaderWithAFullLaneKeepsTheBatchThatFillsItsGap(t *testing.T) {
	const leader, origin, batchCount = 1, 3, 32
	config := Config{Size: 4, Byzantine: listScriptedByzantine(origin), LaneWeight: batchCount / 2 * protocol.EmptyBatchWeight}
	runScript(t, config, func(s *Simulation) {
		for index := range uint64(batchCount) {
			s.Inject(origin, leader, newEmptyBatch(s, origin, 1, index+3))
		}
		s.RunFor(baseTimeout / 10)
		first := newEmptyBatch(s, origin, 1, 1)
		for _, follower := range s.ListReplicas(leader, origin) {
			s.Inject(origin, follower, first)
		}
		waitForOrderedBatch(s, baseTimeout, first)
		s.RequireStableLeaders(2 * baseTimeout)
	})
}

func TestBatchesOfManyBlocksAreFetchedFromTheLeaderThatAloneHoldsThem(t *testing.T) {
	const leader, origin, blockCount = 1, 6, 12
	config := newSkewedConfig(7, true)
	config.Byzantine = listScriptedByzantine(origin)
	runScript(t, config, func(s *Simulation) {
		s.RunFor(2 * baseTimeout)
		s.Drop(MatchKinds(protocol.KindLaneResponse))
		s.Delay(MatchKinds(protocol.KindBatchResponse), 50*time.Millisecond)
		misdirected := s.Record(MatchKinds(protocol.KindBatchRequest).SentTo(s.ListReplicas(leader)...))
		var last *protocol.Batch
		for index := range uint64(blockCount) {
			last = newEmptyBatch(s, origin, 1, index+1)
			s.Inject(origin, leader, last)
			s.RunFor(5 * time.Millisecond)
		}
		waitForOrderedBatch(s, baseTimeout, last)
		requireEqual(s, "the number of requests to followers", len(misdirected.Matched), 0)
	})
}

// requirePromptFetch withholds a proposed batch from the followers, and bounds the time until the first request for it.
func requirePromptFetch(s *Simulation) {
	s.Drop(MatchKinds(protocol.KindBatch, protocol.KindRelayRequest, protocol.KindLaneResponse))
	proposals, requests := s.Record(MatchKinds(protocol.KindProposal)), s.Record(MatchKinds(protocol.KindBatchRequest))
	submission := s.Submit(0, s.GetLeader())
	waitForMessage[*protocol.Proposal](s, baseTimeout, proposals)
	waitForMessage[*protocol.BatchRequest](s, baseTimeout*3/20, requests)
	s.WaitUntil("the request is saved", baseTimeout, submission.IsSaved)
}

func TestExtendedViewDoesNotProlongTheWaitForABatchInTransit(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		lostVotes := s.Drop(MatchKinds(protocol.KindVote))
		s.Submit(0, 0)
		s.WaitUntil("the view is extended", time.Minute, func() bool { return s.GetStatus(0).TimeoutMs >= 2000 })
		lostVotes.Remove()
		s.WaitForSavedRequests(ConvergenceTimeout)
		requirePromptFetch(s)
		requireEqual(s, "whether the view is still extended", s.GetStatus(0).TimeoutMs >= 2000, true)
	})
}

func TestRememberedSlowWriteDoesNotProlongTheWaitForABatchInTransit(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		for _, writeTime := range []time.Duration{100 * time.Millisecond, time.Millisecond} {
			for _, replica := range s.ListReplicas() {
				s.SetQueueLatency(replica, environment.QueueLog, Latency{writeTime, writeTime})
			}
			s.SaveRequest(0, 2*baseTimeout)
		}
		requireEqual(s, "whether the slow write still lengthens the timeout", s.GetStatus(0).TimeoutMs > 500, true)
		requirePromptFetch(s)
	})
}

func TestLeaderIsNotSuspectedAfterItsLatenessHasEnded(t *testing.T) {
	for lateTime, isSuspected := range map[time.Duration]bool{2200 * time.Millisecond: false, 3500 * time.Millisecond: true} {
		t.Run(lateTime.String(), func(t *testing.T) {
			runScript(t, Config{Size: 4, RetryTimeout: time.Minute}, func(s *Simulation) {
				suspects := s.Record(MatchKinds(protocol.KindSuspect))
				delayed := s.Delay(MatchKinds(protocol.KindProposal), baseTimeout)
				repeatEvery(s, 50*time.Millisecond, func() { s.Submit(0, 0) })
				s.RunFor(lateTime)
				delayed.Remove()
				s.RunFor(4 * baseTimeout)
				requireEqual(s, "whether the leader was suspected", len(suspects.Matched) > 0, isSuspected)
			})
		})
	}
}

func TestLostRequestToTheLeaderThatAloneHoldsABatchIsRepeatedSoon(t *testing.T) {
	const leader, origin = 1, 3
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(origin)}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindLaneResponse))
		lost, batch := s.Drop(MatchKinds(protocol.KindBatchRequest).SentTo(leader)), newEmptyBatch(s, origin, 1, 1)
		s.Inject(origin, leader, batch)
		s.WaitUntil("each follower has lost a request", baseTimeout, func() bool { return len(lost.Matched) >= 3 })
		lost.Remove()
		waitForOrderedBatch(s, baseTimeout/2, batch)
		requireView(s, 1, s.ListCorrectReplicas()...)
	})
}

func TestRepeatsToASilentLeaderDoNotKeepAFetchFromTheOtherPeers(t *testing.T) {
	const leader, size = 1, 13
	runScript(t, Config{Size: size, Byzantine: listScriptedByzantine(leader), RetryTimeout: time.Minute}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		s.Drop(MatchKinds(protocol.KindLaneResponse))
		s.Drop(MatchKinds(protocol.KindBatch, protocol.KindRelayRequest).SentTo(s.ListReplicas(leader)...))
		s.Drop(MatchKinds(protocol.KindBatchResponse).SentBy(leader))
		// Only a few peers can refuse between two repeats.
		s.Delay(MatchKinds(protocol.KindBatchResponse), 45*time.Millisecond)
		for _, holder := range s.ListReplicas(leader) {
			s.SaveRequest(holder, 2*baseTimeout)
		}
	})
}
