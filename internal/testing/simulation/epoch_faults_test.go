package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/memoryfs"
)

// completeChange enters an epoch with the configuration that edit makes, and starts any new member.
func completeChange(s *Simulation, edit func(next *protocol.Configuration)) {
	next := s.NewSuccessor()
	edit(&next)
	s.RequestChange(next)
	s.WaitForChange(ConvergenceTimeout)
	s.Start(protocol.MemberID(len(next.Members) - 1))
}

func TestReplicaRejoinsAfterEveryPeerKeyHasChanged(t *testing.T) {
	for name, returnReplica := range map[string]func(*Simulation){
		"cut":        func(*Simulation) {},
		"restart":    func(s *Simulation) { s.Crash(0) },
		"empty disk": func(s *Simulation) { s.ReplaceDisk(0, memoryfs.New()) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, Config{Size: 4, SpareCount: 2}, func(s *Simulation) {
				s.StartLoad(lightLoad)
				s.Isolate(0)
				for _, leaver := range (replicas{2, 3}) {
					var joiner protocol.MemberID
					completeChange(s, func(next *protocol.Configuration) { joiner = AddObserver(next) })
					completeChange(s, func(next *protocol.Configuration) {
						next.Members[joiner].Role, next.Members[leaver].Role = protocol.RoleVoter, protocol.RoleRetired
					})
				}
				completeChange(s, func(next *protocol.Configuration) { RotateKey(next, 1) })
				s.Kill(2, 3)
				returnReplica(s)
				s.Heal()
				s.Start(0)
				s.WaitForRejoin(3*time.Second, 0)
				s.RequireRecovery(0)
			})
		})
	}
}

func TestEpochProofOfAKilledProcessSurvivesAPowerLoss(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.config.DurabilityCheckRate = 1
		// In one of the rounds, the process dies between the rename of the proof's file and the sync of its directory.
		for operationCount := range 8 {
			s.Isolate(0)
			completeChange(s, func(*protocol.Configuration) {})
			s.GetDisk(0).FailAfter(operationCount, errInjected)
			s.GetNode(0).Store().SaveEpochProofs(s.epochs.ListProofs(s.Committee.Epoch - 1))
			s.Kill(0)
			s.Heal()
			s.Start(0)
			s.WaitForRejoin(ConvergenceTimeout, 0)
			s.SaveRequest(0, ConvergenceTimeout)
		}
	})
}

func TestPausedReplicaDoesNotOrderRequestsAtAnOldTime(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.Pause(s.ListReplicas()...)
		s.RunFor(time.Hour)
		s.Resume(s.ListReplicas()...)
		if reply := s.SaveRequest(0, ConvergenceTimeout).Reply; time.Duration(s.GetTrueTime()-reply.Time) > ConvergenceTimeout {
			s.Failf("the reply has time %v, expected about %v", reply.Time.ToTime(), s.GetTrueTime().ToTime())
		}
	})
}

func TestLeaderCannotFreezeBlockTime(t *testing.T) { requireBlockTimeExpiry(t, 0) }

func TestWriteDelayThatNoQuorumNeedsDoesNotProlongABlockTime(t *testing.T) {
	requireBlockTimeExpiry(t, time.Hour)
}

// requireBlockTimeExpiry makes a leader report claimedWriteDelay, and then propose without clock readings.
func requireBlockTimeExpiry(t *testing.T, claimedWriteDelay time.Duration) {
	for idleTimeouts, expectedVoteCount := range map[time.Duration]int{1: 3, maxLagTimeouts + 1: 0} {
		t.Run(fmt.Sprint("idle_timeouts_", int(idleTimeouts)), func(t *testing.T) {
			runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(1)}, func(s *Simulation) {
				s.addFilter(MatchKinds(protocol.KindStatus).SentBy(1), func(envelope Envelope, _ func()) bool {
					status := *envelope.Message.(*protocol.Status)
					status.WriteDelay = max(status.WriteDelay, claimedWriteDelay)
					s.Inject(envelope.From, envelope.To, &status)
					return true
				})
				request := s.SaveRequest(0, baseTimeout).Request
				s.RunFor(idleTimeouts * baseTimeout)
				batch := s.GetIdentity(1).NewBatch(protocol.Position{Incarnation: 1 << 28, Number: 1}, []*protocol.Request{request})
				stale := s.Committee.NewChild(s.history.getTip(), protocol.BlockContent{View: 1, Batches: []protocol.BatchRef{batch.BatchRef}})
				s.RemoveFilters()
				s.Drop(Match{}.SentBy(1))
				votes := s.Record(MatchKinds(protocol.KindVote))
				for _, voter := range s.ListCorrectReplicas() {
					s.Inject(1, voter, batch)
					s.Inject(1, voter, s.GetIdentity(1).NewProposal(stale))
				}
				s.RunFor(baseTimeout / 20)
				requireEqual(s, "the number of votes for the block", len(votes.Matched), expectedVoteCount)
				s.RequireRecovery()
			})
		})
	}
}

// A restarted voter can date a proposal only by the wall clocks, which allow two timeouts less than others accept.
func TestLeaderHandsOverOnceARestartedVoterWouldRefuseItsProposal(t *testing.T) {
	for name, ageTimeouts := range map[string]time.Duration{"accepted": maxLagTimeouts * 3 / 4, "refused": maxLagTimeouts - 1} {
		t.Run(name, func(t *testing.T) {
			runScript(t, Config{Size: 4, Byzantine: listByzantine([]string{"withhold-votes"}, 3)}, func(s *Simulation) {
				s.Kill(0)
				submission := s.Submit(0, 2)
				s.RunFor(ageTimeouts * baseTimeout)
				s.Start(0)
				s.WaitUntil("the request is saved", baseTimeout, submission.IsSaved)
			})
		})
	}
}
