package simulation

import (
	"math"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/memoryfs"
)

func injectToAll(s *Simulation, from protocol.MemberID, message protocol.Message) {
	for _, replica := range s.ListCorrectReplicas() {
		s.Inject(from, replica, message)
	}
}

func TestRepeatedCheckpointVoteCountsOnce(t *testing.T) {
	const receiver, byzantineReplica = 2, 0
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(byzantineReplica), CheckpointBlocks: 8}, func(s *Simulation) {
		identity := s.GetIdentity(byzantineReplica)
		forged := identity.NewCheckpointVote(protocol.Checkpoint{Sequence: 1000, Root: protocol.Hash{1}})
		s.Inject(byzantineReplica, receiver, forged)

		// The receiver removes a later, invalid vote of the same signer, and keeps the forged one.
		s.Drop(MatchKinds(protocol.KindCheckpointCertificate).SentTo(receiver))
		votes := s.Drop(MatchKinds(protocol.KindCheckpointVote).SentTo(receiver))
		saveRequests(s, 1, 8)
		invalid := identity.NewCheckpointVote(waitForMessage[*protocol.CheckpointVote](s, baseTimeout, votes).Checkpoint)
		invalid.Signature[0]++
		s.Inject(byzantineReplica, receiver, invalid)
		isQuarantined := func() bool { return s.GetNode(receiver).IsQuarantined(byzantineReplica) }
		s.WaitUntil("the quarantine begins", baseTimeout, isQuarantined)
		s.WaitUntil("the quarantine ends", time.Minute, func() bool { return !isQuarantined() })

		s.Inject(byzantineReplica, receiver, forged)
		s.RunFor(baseTimeout)
		requireEqual(s, "the certified checkpoint", s.GetStatus(receiver).Checkpoint, 0)
	})
}

func TestFalseBatchSizeIsNotFetched(t *testing.T) {
	const leader = 1
	for name, ref := range map[string]protocol.BatchRef{
		"size above weight":  {Size: math.MaxUint32},
		"weight above limit": {Size: 60 << 20, Weight: 60 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(leader)}, func(s *Simulation) {
				requests := s.Record(MatchKinds(protocol.KindBatchRequest))
				block := s.Committee.NewChild(getLastBlock(s), protocol.BlockContent{View: 1, Batches: []protocol.BatchRef{ref}})
				injectToAll(s, leader, s.GetIdentity(leader).NewProposal(block))
				s.RunFor(baseTimeout / 2)
				requireEqual(s, "the number of batch requests", len(requests.Matched), 0)
				s.SaveRequest(0, 2*baseTimeout)
			})
		})
	}
}

func TestCounterOfAReplacedKeyHasNoEffect(t *testing.T) {
	const member = 3
	for name, signatureError := range map[string]byte{"valid signature": 0, "invalid signature": 1} {
		t.Run(name, func(t *testing.T) {
			runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(member)}, func(s *Simulation) {
				counter := s.GetIdentity(member).NewSignedCounter(protocol.Counter{Recovery: math.MaxUint64})
				counter.Signature[0] += signatureError
				injectToAll(s, member, &protocol.Status{Counter: counter})
				s.RunFor(2 * baseTimeout)
				s.Kill(member)
				next := s.NewSuccessor()
				RotateKey(&next, member)
				s.RequestChange(next)
				s.WaitForChange(ConvergenceTimeout)
				s.WaitForConvergence(ConvergenceTimeout)

				recoveries := s.Record(MatchKinds(protocol.KindRecoveryRequest))
				s.Start(member)
				s.WaitForVoting(ConvergenceTimeout, member)
				requireEqual(s, "the number of recovery requests", len(recoveries.Matched), 0)
			})
		})
	}
}

func TestReplacedKeyCannotHaveUsedUpTheIncarnations(t *testing.T) {
	for name, member := range map[string]protocol.MemberID{"origin": 3, "leader": 1} {
		t.Run(name, func(t *testing.T) {
			runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(member), RetryTimeout: time.Minute}, func(s *Simulation) {
				batch := newEmptyBatch(s, member, math.MaxUint64, 1)
				if injectToAll(s, member, batch); member == s.GetLeader() {
					block := s.Committee.NewChild(getLastBlock(s), protocol.BlockContent{View: 1, Batches: []protocol.BatchRef{batch.BatchRef}})
					injectToAll(s, member, s.GetIdentity(member).NewProposal(block))
					s.RunFor(10 * time.Millisecond)
					injectToAll(s, member, batch)
				}
				s.RunFor(baseTimeout)
				next := s.NewSuccessor()
				RotateKey(&next, member)
				s.RequestChange(next)
				s.WaitForChange(ConvergenceTimeout)
				s.WaitForConvergence(ConvergenceTimeout)
				s.SaveRequest(member, 2*baseTimeout)
			})
		})
	}
}

func TestHeadersBelowGenesisAreRefused(t *testing.T) {
	const byzantineReplica, rejoiner = 0, 6
	runScript(t, Config{Size: 7, Byzantine: listScriptedByzantine(byzantineReplica)}, func(s *Simulation) {
		requests := s.Drop(MatchKinds(protocol.KindHeaderRequest).SentBy(rejoiner).SentTo(byzantineReplica))
		s.Drop(MatchKinds(protocol.KindHeaderRequest))
		s.ReplaceDisk(rejoiner, memoryfs.New())
		s.Start(rejoiner)
		request := waitForMessage[*protocol.HeaderRequest](s, 4*baseTimeout, requests)
		response := &protocol.HeaderResponse{FetchID: request.FetchID}
		for sequence := request.Sequence; sequence > 0; sequence-- {
			response.Headers = append(response.Headers, s.GetExecutedBlock(sequence))
		}
		// Any header of sequence 0 has the zero hash, whatever parent it names.
		forged := (&protocol.Block{Sequence: 1 << 40}).Seal()
		response.Headers = append(response.Headers, &protocol.Block{Parent: forged.Hash}, forged)
		s.Inject(byzantineReplica, rejoiner, response)
		s.WaitUntil("the sender is quarantined", baseTimeout, func() bool { return s.GetNode(rejoiner).IsQuarantined(byzantineReplica) })
	})
}

func TestEpochChangesDoNotRestartTheDeadlineOfACensor(t *testing.T) {
	for _, interval := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(interval.String(), func(t *testing.T) {
			runScript(t, censoredCluster, func(s *Simulation) {
				s.Drop(MatchKinds(protocol.KindBatch, protocol.KindLaneResponse).SentTo(1))
				s.Drop(MatchKinds(protocol.KindSuspect).SentBy(1))
				repeatEvery(s, interval, func() { s.RequestChange(s.NewSuccessor()) })
				s.SaveRequest(0, 2*baseTimeout)
			})
		})
	}
}

func TestForgedBatchesFromALeaderEvictNothing(t *testing.T) {
	const origin, leader = 0, 1
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(leader), RetryTimeout: time.Minute}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindProposal).SentBy(leader))
		for range 60 {
			s.Submit(0, origin)
			s.RunFor(5 * time.Millisecond)
		}
		forged := &protocol.LaneResponse{}
		for incarnation := range uint64(5) {
			position := protocol.LanePosition{Origin: origin, Position: protocol.Position{Incarnation: 1<<20 + incarnation, Number: 1}}
			forged.Batches = append(forged.Batches, protocol.AssembleBatch(position, nil, func(protocol.Hash) protocol.Signature { return protocol.Signature{} }))
		}
		injectToAll(s, leader, forged)
		s.WaitForSavedRequests(3 * baseTimeout)
	})
}

func TestDuplicatesThroughARelayDoNotUseItsBudget(t *testing.T) {
	const relay = 0
	origins := replicas{5, 6}
	runScript(t, Config{Size: 7, Byzantine: listScriptedByzantine(origins...), LaneWeight: 1 << 20, RetryTimeout: time.Minute}, func(s *Simulation) {
		request := &protocol.Request{InstructionCount: protocol.MaxRequestInstructions, Payload: make([]byte, protocol.MaxRequestInstructions)}
		request.Digest = request.ComputeDigest(0)
		requests := make([]*protocol.Request, protocol.MaxBatchWeight/request.Weight())
		for index := range requests {
			requests[index] = request
		}
		for _, origin := range origins {
			committed := newEmptyBatch(s, origin, 1, 1)
			injectToAll(s, origin, committed)
			obsolete := &protocol.RelayRequest{Relay: relay, Batch: s.GetIdentity(origin).NewBatch(committed.Position, requests)}
			repeatEvery(s, baseTimeout, func() { s.Inject(origin, relay, obsolete) })
		}
		for range 16 {
			s.RunFor(baseTimeout + 10*time.Millisecond)
			requireEqual(s, "whether the relay is left unread", s.GetNode(2).IsOverBudget(relay), false)
		}
	})
}
