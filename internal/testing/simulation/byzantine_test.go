package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/byzantine"
)

var wideAreaNetwork = Conditions{Delay: Latency{8 * time.Millisecond, 12 * time.Millisecond}}

func forEachBehavior(t *testing.T, test func(t *testing.T, behaviors []string)) {
	t.Parallel()
	for _, name := range byzantine.ListBehaviors() {
		t.Run(name, func(t *testing.T) { test(t, []string{name}) })
	}
}

func TestByzantineFollowersCauseNoViewChangeAndNoTransfer(t *testing.T) {
	forEachBehavior(t, func(t *testing.T, behaviors []string) {
		config := Config{Size: 7, Byzantine: listByzantine(behaviors, 5, 6), ByzantineMessageRate: 200, Network: wideAreaNetwork}
		runScript(t, config, func(s *Simulation) {
			s.StartLoad(lightLoad)
			s.RequireStableLeaders(4 * baseTimeout)
			requireView(s, 1, s.ListCorrectReplicas()...)
			for _, replica := range s.ListCorrectReplicas() {
				requireEqual(s, "the number of transfers", s.GetStatus(replica).StateTransfers, 0)
			}
			s.WaitForRecovery()
		})
	})
}

func TestStaleReplicasRejoinUnderByzantineLeaders(t *testing.T) {
	forEachBehavior(t, func(t *testing.T, behaviors []string) {
		config := Config{Size: 7, Byzantine: listByzantine(behaviors, 2, 3), ByzantineMessageRate: 100, CheckpointBlocks: 8}
		runScript(t, config, func(s *Simulation) {
			s.StartLoad(lightLoad)
			s.Isolate(0, 6)
			s.RunFor(2 * baseTimeout)
			s.Kill(1)
			s.Start(1)
			s.Heal()
			s.RunFor(2 * baseTimeout)
			s.RequireRecovery(0, 6)
		})
	})
}

func TestCensoredRequestIsSavedWithinTwoSeconds(t *testing.T) {
	runScript(t, Config{Size: 7, Byzantine: listByzantine([]string{"censor"}, 2), RetryTimeout: time.Minute}, func(s *Simulation) {
		changeLeader(s, s.ListReplicas()...)
		censored := s.Submit(0, 0)
		other := s.Submit(1, 3)
		s.WaitUntil("the other member's request is saved", baseTimeout/4, other.IsSaved)
		requireEqual(s, "whether the censored request is saved", censored.IsSaved(), false)
		s.WaitUntil("the censored request is saved", censored.SubmittedAt+2*time.Second-s.Now(), censored.IsSaved)
		requireEqual(s, "the view", s.GetView(), 3)
	})
}

func TestEquivocatingLeaderLeavesEvidenceAndIsReplaced(t *testing.T) {
	runScript(t, Config{Size: 7, Byzantine: listByzantine([]string{"equivocate", "double-vote"}, 2, 3)}, func(s *Simulation) {
		changeLeader(s, s.ListReplicas()...)
		s.StartLoad(lightLoad)
		waitForView(s, 4*baseTimeout, 4, s.ListCorrectReplicas()...)
		accused := map[protocol.MemberID]bool{}
		for _, replica := range s.ListCorrectReplicas() {
			for _, evidence := range s.GetNode(replica).GetEvidence() {
				requireEqual(s, "the error of checking evidence", s.Committee.VerifyEquivocation(&evidence), nil)
				requireEqual(s, "whether the accused replica is faulty", s.processes[evidence.Signer].isFaulty, true)
				accused[evidence.Signer] = true
			}
		}
		requireEqual(s, "whether there is evidence against leader 2", accused[2], true)
		s.RequireRecovery()
	})
}

func TestOriginCannotFrameACorrectLeader(t *testing.T) {
	config := Config{
		Size: 4, Byzantine: listByzantine([]string{"frame-leader"}, 3), ByzantineMessageRate: 200, Network: wideAreaNetwork,
		// Followers then report a whole run of batches as overdue at once.
		AdjustTuning: func(tuning *environment.Tuning) { tuning.VerifyAllBatches = true },
	}
	runScript(t, config, func(s *Simulation) { s.RequireStableLeaders(5 * baseTimeout) })
}

func TestLaneHoldsFewIncarnations(t *testing.T) {
	runScript(t, Config{Size: 4, Byzantine: listByzantine([]string{"flood-incarnations"}, 3)}, func(s *Simulation) {
		s.RunFor(baseTimeout)
		if weight, limit := s.GetStatus(1).PoolWeight, 8*protocol.EmptyBatchWeight; weight > limit {
			s.Failf("the leader holds batches of weight %d, expected at most %d", weight, limit)
		}
	})
}

func TestLeaderCannotMakeAFollowerFetchWithoutLimit(t *testing.T) {
	const fetchLimit = 64 << 20
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(1)}, func(s *Simulation) {
		requests := s.Record(MatchKinds(protocol.KindBatchRequest).SentBy(0))
		ref := protocol.BatchRef{Size: protocol.MaxBatchWeight, Weight: protocol.MaxBatchWeight}
		block := s.GetExecutedBlock(s.GetLastExecuted())
		for range 60 {
			block = s.Committee.NewChild(block, protocol.BlockContent{View: 1, Batches: slices.Repeat([]protocol.BatchRef{ref}, protocol.MaxBlockWeight/protocol.MaxBatchWeight)})
			s.Inject(1, 0, s.GetIdentity(1).NewProposal(block))
		}
		s.RunFor(2 * baseTimeout)
		requested := map[protocol.BatchLocation]bool{}
		for _, envelope := range requests.Matched {
			for _, location := range envelope.Message.(*protocol.BatchRequest).Locations {
				requested[location] = true
			}
		}
		if size := len(requested) * protocol.MaxBatchWeight; size == 0 || size > fetchLimit {
			s.Failf("replica 0 requested %d bytes of uncommitted batches, expected 1 to %d", size, fetchLimit)
		}
	})
}

func TestFalseReportersCannotFrameACorrectLeader(t *testing.T) {
	const size, reporter = 88, protocol.MemberID(40)
	byzantineReplicas := listRange(2, (size-1)/3)
	runScript(t, Config{Size: size, Byzantine: listScriptedByzantine(byzantineReplicas...)}, func(s *Simulation) {
		// One correct replica holds the batch. The Byzantine replicas come before it in the leader's rotation.
		batch := s.GetIdentity(byzantineReplicas[0]).NewBatch(protocol.Position{Incarnation: 1, Number: 1}, nil)
		s.Inject(byzantineReplicas[0], reporter, batch)
		inventory := waitForMessage[*protocol.Inventory](s, s.Committee.BaseTimeout, s.Record(MatchKinds(protocol.KindInventory).SentBy(reporter)))
		for range 12 {
			for _, byzantineReplica := range byzantineReplicas {
				s.Inject(byzantineReplica, 1, inventory)
				s.Inject(byzantineReplica, reporter, inventory)
			}
			s.RequireStableLeaders(s.Committee.BaseTimeout / 5)
		}
		requireEqual(s, "the batch of the last block", getLastBlock(s).Batches[0], batch.BatchRef)
	})
}

func TestLargeBatchesDoNotStarveALaneOfSmallOnes(t *testing.T) {
	config := Config{
		Size: 7, Byzantine: listScriptedByzantine(5, 6), Network: wideAreaNetwork, CheckpointBytes: 1 << 30,
		// The pipeline then limits the throughput, as saturated hardware would.
		AdjustTuning: func(tuning *environment.Tuning) { tuning.PipelineDepth, tuning.VerifyAllBatches = 1, true },
	}
	runScript(t, config, func(s *Simulation) {
		broadcastBatch := func(byzantineReplica protocol.MemberID, number uint64, requests []*protocol.Request) {
			s.network.broadcast(s.processes[byzantineReplica], s.GetIdentity(byzantineReplica).NewBatch(protocol.Position{Incarnation: 1, Number: number}, requests))
		}
		large := slices.Repeat([]*protocol.Request{s.clients[0].submit(protocol.MaxRequestInstructions, 0).Request}, 11)
		for number := range uint64(1000) {
			broadcastBatch(6, number+1, nil)
		}
		const largeCount, fairShareWeight = 12, 64 << 10
		for number := range uint64(largeCount) {
			broadcastBatch(5, number+1, large)
		}
		s.RequireStableLeaders(2 * baseTimeout)
		var smallWeight, smallWeightAtLastLarge uint32
		for sequence := range s.GetLastExecuted() {
			for _, ref := range s.GetExecutedBlock(sequence + 1).Batches {
				if ref.Origin == 6 {
					smallWeight += ref.Weight
				} else if ref.Origin == 5 && ref.Position.Number == largeCount {
					smallWeightAtLastLarge = smallWeight
				}
			}
		}
		// Lane 5 may have several turns before the first small batches have been checked.
		if expected := uint32(largeCount / 2 * fairShareWeight); smallWeightAtLastLarge < expected {
			s.Failf("lane 6 got weight %d during %d turns of lane 5, expected at least %d", smallWeightAtLastLarge, largeCount, expected)
		}
	})
}
