package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// A Byzantine origin sends its batches only to the leader and acknowledges everything itself.
func TestBatchesSentOnlyToTheLeaderDoNotDelayOtherLanes(t *testing.T) {
	for name, isReported := range map[string]bool{"control": false, "self_reported": true} {
		t.Run(name, func(t *testing.T) {
			const byzantineReplica = 30
			config := Config{Size: 31, ClientCount: 13, Byzantine: listScriptedByzantine(byzantineReplica), CheckpointBlocks: 8192, CheckpointBytes: 1 << 30, RetryTimeout: time.Minute}
			runSchedule(t, config, func(s *Simulation) {
				s.clients[12].origin = 0
				large := s.clients[12].submit(100, 3500)
				s.WaitUntil("the large request is saved", time.Second, large.IsSaved)
				var submissions []*Submission
				number, committedCount, scanned := uint64(0), uint64(0), s.GetLastExecuted()
				for step := range 450 {
					for ; scanned < s.GetLastExecuted(); scanned++ {
						for _, ref := range s.GetExecutedBlock(scanned + 1).Batches {
							if ref.Origin == byzantineReplica {
								committedCount++
							}
						}
					}
					for ; number < committedCount+5; number++ {
						s.Inject(byzantineReplica, s.GetLeader(), s.GetIdentity(byzantineReplica).NewBatch(protocol.Position{Incarnation: 1, Number: number + 1}, []*protocol.Request{large.Request}))
					}
					if isReported {
						s.Inject(byzantineReplica, s.GetLeader(), &protocol.Inventory{State: protocol.ReceiverBehind})
					}
					submissions = append(submissions, s.Submit(protocol.KeyID(step%12), protocol.MemberID(5+step%12)))
					s.RunFor(10 * time.Millisecond)
				}
				s.WaitForSavedRequests(time.Minute)
				var latencies []time.Duration
				for _, submission := range submissions[200:] {
					latencies = append(latencies, submission.SavedAt-submission.SubmittedAt)
				}
				slices.Sort(latencies)
				t.Logf("%d hidden batches committed; p50 %v, maximum %v; view %d", committedCount, latencies[len(latencies)/2], latencies[len(latencies)-1], s.GetView())
				if median := latencies[len(latencies)/2]; median > 50*time.Millisecond {
					t.Errorf("the median latency through correct origins is %v, expected about 10ms", median)
				}
			})
		})
	}
}

func TestBatchOfOneVoterSpreadsWhileThePipelineIsFull(t *testing.T) {
	config := Config{Size: 4, Byzantine: listScriptedByzantine(3), AdjustTuning: func(tuning *environment.Tuning) {
		tuning.PipelineDepth, tuning.ProposeEagerly = 1, false
	}}
	runScript(t, config, func(s *Simulation) {
		s.Hold(MatchKinds(protocol.KindVote))
		s.Submit(0, 0)
		s.Inject(3, 0, s.GetIdentity(3).NewBatch(protocol.Position{Incarnation: 1, Number: 1}, nil))
		s.RunFor(baseTimeout / 2)
		for _, replica := range (replicas{1, 2}) {
			requireEqual(s, "the held weight", s.GetStatus(replica).PoolWeight, s.GetStatus(0).PoolWeight)
		}
	})
}

func TestFetchDuringCongestionDoesNotDelayTheNextOneAfterIt(t *testing.T) {
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(3)}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		s.RunFor(2 * baseTimeout)
		congestion := s.Delay(MatchKinds(protocol.KindStatus).SentTo(2), 2*baseTimeout)
		s.RunFor(4 * baseTimeout)
		requests := s.Drop(MatchKinds(protocol.KindLaneRequest).SentBy(2))
		s.Hold(MatchKinds(protocol.KindProposal))
		s.Inject(3, 0, s.GetIdentity(3).NewBatch(protocol.Position{Incarnation: 1, Number: 1}, nil))
		isRequested := func() bool { return len(requests.Matched) > 0 }
		s.WaitUntil("replica 2 requests the batch", 20*baseTimeout, isRequested)
		congestion.Remove()
		requests.Matched = nil
		s.WaitUntil("replica 2 requests it again", 4*baseTimeout, isRequested)
	})
}

func TestOriginCannotKeepTheLeaderFromAskingOthersBySendingItsLastBatch(t *testing.T) {
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(3)}, func(s *Simulation) {
		suspects := s.Record(MatchKinds(protocol.KindSuspect))
		run := protocol.HeldRun{First: protocol.LanePosition{Origin: 3, Position: protocol.Position{Incarnation: 1, Number: 1}}}
		for index, receivers := range []replicas{{0, 2}, {0, 1, 2}} {
			batch := s.GetIdentity(3).NewBatch(protocol.Position{Incarnation: 1, Number: 1 + uint64(index)}, nil)
			run.DigestPrefixes = append(run.DigestPrefixes, batch.GetDigestPrefix())
			for _, receiver := range receivers {
				s.Inject(3, receiver, batch)
			}
		}
		s.Drop(MatchKinds(protocol.KindLaneResponse).SentTo(3))
		for range 100 {
			for receiver := range protocol.MemberID(3) {
				s.Inject(3, receiver, &protocol.Inventory{Runs: []protocol.HeldRun{run}})
			}
			s.RunFor(baseTimeout / 25)
		}
		requireEqual(s, "the number of SUSPECTs", len(suspects.Matched), 0)
	})
}
