package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// repeatEvery runs action once per interval for the rest of the run.
func repeatEvery(s *Simulation, interval time.Duration, action func()) {
	s.After(interval, func() {
		action()
		repeatEvery(s, interval, action)
	})
}

func newEmptyBatch(s *Simulation, origin protocol.MemberID, incarnation, number uint64) *protocol.Batch {
	return s.GetIdentity(origin).NewBatch(protocol.Position{Incarnation: incarnation, Number: number}, nil)
}

// streamEmptyBatches makes a Byzantine replica send every replica the next batch of its lane once per interval.
func streamEmptyBatches(s *Simulation, byzantineReplica protocol.MemberID, interval time.Duration) {
	var number uint64
	repeatEvery(s, interval, func() {
		number++
		for _, replica := range s.ListReplicas(byzantineReplica) {
			s.Inject(byzantineReplica, replica, newEmptyBatch(s, byzantineReplica, 1, number))
		}
	})
}

func requireEmptyPools(s *Simulation, members ...protocol.MemberID) {
	for _, replica := range members {
		if weight := s.GetStatus(replica).PoolWeight; weight != 0 {
			s.Failf("replica %d holds unordered batches of weight %d, expected 0", replica, weight)
		}
	}
}

func TestBatchSentToOneFollowerIsFetchedAndOrdered(t *testing.T) {
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(3)}, func(s *Simulation) {
		batch := newEmptyBatch(s, 3, 1, 1)
		s.Inject(3, 0, batch)
		broadcastSuspect(s, 1000, 3)
		s.RequireStableLeaders(4 * baseTimeout)
		requireEqual(s, "the batch of the last block", getLastBlock(s).Batches[0], batch.BatchRef)
	})
}

func TestQuotaFilledDifferentlyAtEachReplicaReplacesNoLeader(t *testing.T) {
	const quotaBatchCount = 16
	config := Config{Size: 4, Byzantine: listScriptedByzantine(3), LaneWeight: quotaBatchCount * protocol.EmptyBatchWeight}
	runScript(t, config, func(s *Simulation) {
		// The leader's window stays full of batches that follow a gap. Each follower gets another incarnation.
		number := uint64(1)
		repeatEvery(s, 5*time.Millisecond, func() {
			for range 2 * quotaBatchCount {
				number++
				s.Inject(3, 1, newEmptyBatch(s, 3, 9, number))
			}
		})
		for number := range uint64(2 * quotaBatchCount) {
			s.Inject(3, 0, newEmptyBatch(s, 3, 1, number+1))
			s.Inject(3, 2, newEmptyBatch(s, 3, 2, number+1))
		}
		broadcastSuspect(s, 1000, 3)
		s.RequireStableLeaders(3 * baseTimeout)
		requireEmptyPools(s, 0, 2)
	})
}

// withholdBatchAfterDelay delays the lane responses to leader 1 once. After idleDuration, the Byzantine origin sends only the
// followers a batch, which it returns.
func withholdBatchAfterDelay(s *Simulation, origin protocol.MemberID, idleDuration time.Duration) protocol.BatchRef {
	const leader = 1
	s.Drop(MatchKinds(protocol.KindLaneResponse, protocol.KindInventory).SentBy(origin))
	withholdBatch := func(number uint64) protocol.BatchRef {
		batch := newEmptyBatch(s, origin, 1, number)
		for _, follower := range s.ListReplicas(leader, origin) {
			s.Inject(origin, follower, batch)
		}
		for _, replica := range s.ListReplicas(origin) {
			s.Inject(origin, replica, newInventory(batch))
		}
		return batch.BatchRef
	}
	s.RunFor(2 * baseTimeout)
	s.FreezeViewTimers(true)
	delay := s.Delay(MatchKinds(protocol.KindLaneResponse).SentTo(leader), 2*baseTimeout)
	withholdBatch(1)
	s.RunFor(5 * baseTimeout)
	delay.Remove()
	s.FreezeViewTimers(false)
	s.RunFor(idleDuration)
	return withholdBatch(2)
}

func TestLeaderFetchesAWithheldBatchInTimeAfterItsLinkWasDelayed(t *testing.T) {
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(3)}, func(s *Simulation) {
		withheld := withholdBatchAfterDelay(s, 3, 5*baseTimeout)
		s.RequireStableLeaders(3 * baseTimeout)
		requireEqual(s, "the batch of the last block", getLastBlock(s).Batches[0], withheld)
	})
}

func TestLeaderWithABusyLinkFetchesAWithheldBatchInTimeAfterADelay(t *testing.T) {
	const leader, origin = 1, 3
	runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(origin)}, func(s *Simulation) {
		withholdBatchAfterDelay(s, origin, baseTimeout)
		obsolete := s.GetIdentity(origin).NewBatch(protocol.Position{Incarnation: 1, Number: 1}, []*protocol.Request{newUnregisteredRequest(s, 0, 1, 50)})
		repeatEvery(s, baseTimeout/10, func() { s.Inject(origin, leader, obsolete) })
		s.RunFor(3 * baseTimeout)
		require.Equal(t, s.GetView(), 1)
	})
}

func TestSnapshotFreesTheBatchesThatItCovers(t *testing.T) {
	runScript(t, Config{Size: 4, CheckpointBlocks: 4}, func(s *Simulation) {
		// Replica 3 receives the batches of origin 2 but none of the blocks that order them.
		s.FreezeViewTimers(true)
		gap := s.Drop(MatchKinds(protocol.KindProposal, protocol.KindCertificate, protocol.KindCheckpointVote, protocol.KindCheckpointCertificate).SentTo(3))
		saveRequests(s, 2, 10)
		saveRequests(s, 0, 10)
		requireEqual(s, "whether replica 3 holds batches", s.GetStatus(3).PoolWeight > 0, true)
		gap.Remove()
		restoreFromSnapshot(s, 3, baseTimeout)
		s.FreezeViewTimers(false)
		s.RequireStableLeaders(3 * baseTimeout)
		requireEmptyPools(s, s.ListReplicas()...)
	})
}

func TestBatchHalfSentByACrashedOriginIsOrdered(t *testing.T) {
	runScript(t, Config{Size: 4, RetryTimeout: time.Minute}, func(s *Simulation) {
		lost := s.Drop(MatchKinds(protocol.KindBatch).SentTo(0, 1))
		submission := s.Submit(0, 2)
		waitForMessage[*protocol.Batch](s, baseTimeout, lost)
		s.Crash(2)
		s.RequireStableLeaders(3 * baseTimeout)
		requireEqual(s, "whether the request is saved", submission.IsSaved(), true)
		requireEmptyPools(s, 0, 1, 3)
	})
}

// censorWhileCommitting has leader 1 ignore origin 0 and commit a block every 10 ms. Only replicas 0 and
// 3 hold the censored batch, so the view changes only if both suspect it.
func censorWhileCommitting(s *Simulation) {
	s.Drop(MatchKinds(protocol.KindBatch).SentBy(0).SentTo(1, 2))
	s.Drop(MatchKinds(protocol.KindLaneResponse).SentTo(1))
	s.Drop(MatchKinds(protocol.KindSuspect).SentBy(1))
	repeatEvery(s, 10*time.Millisecond, func() { s.Submit(1, 1) })
	s.RunFor(baseTimeout / 2)
	last := s.GetLastExecuted()
	s.SaveRequest(0, 2*time.Second)
	requireEqual(s, "the view", s.GetView(), 2)
	requireEqual(s, "whether the censoring leader kept committing", s.GetLastExecuted() > last+40, true)
}

var censoredCluster = Config{Size: 4, Byzantine: listScriptedByzantine(1), RetryTimeout: time.Minute, CheckpointBlocks: 1000}

func TestCommitsOfOtherLanesDoNotHideCensorship(t *testing.T) {
	runScript(t, censoredCluster, censorWhileCommitting)
}

func TestFollowerKeptBehindStillSuspectsACensor(t *testing.T) {
	runScript(t, censoredCluster, func(s *Simulation) {
		// Replica 3 gets each commit certificate long before the batches that it commits.
		s.Delay(MatchKinds(protocol.KindBatch).SentBy(1).SentTo(3), 50*time.Millisecond)
		s.Delay(MatchKinds(protocol.KindBatchResponse).SentTo(3), 50*time.Millisecond)
		censorWhileCommitting(s)
	})
}
