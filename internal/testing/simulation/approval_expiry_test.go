package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

func TestApprovalOfAnUnavailableVoterExpires(t *testing.T) {
	const faultyVoter, hungWriteTime = 3, 15 * time.Second
	stopVoter := func(s *Simulation) { s.Kill(faultyVoter) }
	hangDisk := func(s *Simulation) {
		s.SetQueueLatency(faultyVoter, environment.QueueLog, Latency{hungWriteTime, hungWriteTime})
	}
	for _, test := range []struct {
		name                          string
		injectFault                   func(*Simulation)
		firstApprovers, lastApprovers replicas
	}{
		{"stopped", stopVoter, replicas{0, faultyVoter}, replicas{1}},
		{"stopped before the others have the candidate", stopVoter, replicas{faultyVoter}, replicas{0, 1}},
		{"hung disk", hangDisk, replicas{0, faultyVoter}, replicas{1}},
		{"restarted without the candidate", func(s *Simulation) { stopVoter(s); s.Start(faultyVoter) }, replicas{0, faultyVoter}, replicas{1}},
	} {
		t.Run(test.name, func(t *testing.T) {
			runScript(t, Config{Size: 4}, func(s *Simulation) {
				s.SaveRequest(0, time.Second)
				s.RunFor(time.Second)
				next := s.Committee.NewSuccessor()
				next.BaseTimeout *= 2
				s.requestedChanges[next.Digest()] = true
				approveChange := func(members ...protocol.MemberID) {
					for _, member := range members {
						requireEqual(s, "the error of ApproveChange", s.processes[member].getListener().node.ApproveChange(next), nil)
					}
					s.RunFor(time.Second)
				}
				approveChange(test.firstApprovers...)
				test.injectFault(s)
				s.SaveRequest(0, 5*time.Second)
				s.RunFor(4 * time.Second)
				approveChange(test.lastApprovers...)
				requireEqual(s, "the epoch with two available approvers", s.Committee.Epoch, next.Epoch-1)

				approveChange(2)
				requireEqual(s, "the epoch with three available approvers", s.Committee.Epoch, next.Epoch)
			})
		})
	}
}

// The round trip of replica 2 exceeds the age limit that approvals have until replica 3 stops.
func TestQuorumWithADistantVoterLeavesVersion1(t *testing.T) {
	runFromVersion(t, protocol.Version1, func(s *Simulation) {
		droppedApprovals := s.Drop(MatchKinds(protocol.KindChangeApproval))
		s.SetRoute(Route{ExtraDelay: time.Second}, 2)
		s.RunFor(10 * time.Second)
		s.Kill(3)
		droppedApprovals.Remove()
		waitForVersion(s, protocol.Version2, 0, 1, 2)
	})
}

// approveLongerTimeout makes members approve a change of the base timeout in epoch 1.
func approveLongerTimeout(s *Simulation, members ...protocol.MemberID) {
	next := s.Committee.NewSuccessor()
	next.BaseTimeout *= 2
	s.requestedChanges[next.Digest()] = true
	for _, member := range members {
		requireEqual(s, "the error of ApproveChange", s.GetNode(member).ApproveChange(next), nil)
	}
}

// Replica 4 approves nothing, but keeps every network timeout short. Each approver has a slow link to one other.
func TestChangeCompletesOverTwoDelayedLinks(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, time.Hour} {
		t.Run(delay.String(), func(t *testing.T) {
			runScript(t, Config{Size: 5}, func(s *Simulation) {
				for _, pair := range []replicas{{0, 1}, {2, 3}} {
					s.Delay(Match{From: pair, To: pair}, delay)
				}
				s.RunFor(5 * time.Second)
				approveLongerTimeout(s, 0, 1, 2, 3)
				s.RunFor(2 * time.Second)
				requireEqual(s, "the epoch", s.Committee.Epoch, 1)
			})
		})
	}
}

// Every replica reports a lost link to the stopped one, so relays could renew its approval for each other.
func TestRelaysDoNotRenewTheApprovalOfAStoppedVoter(t *testing.T) {
	runScript(t, Config{Size: 5}, func(s *Simulation) {
		cutBothWays(s, replicas{2}, replicas{3})
		s.RunFor(2 * time.Second)
		approveLongerTimeout(s, 0, 2, 3)
		s.RunFor(time.Second)
		requireEqual(s, "whether an approval was relayed", countMarks(s, "approval_relayed") > 0, true)
		s.Kill(3)
		s.RunFor(1700 * time.Millisecond)
		approveLongerTimeout(s, 1)
		s.RunFor(2 * time.Second)
		requireEqual(s, "the epoch with three available approvers", s.Committee.Epoch, 0)

		approveLongerTimeout(s, 4)
		s.RunFor(time.Second)
		requireEqual(s, "the epoch with four available approvers", s.Committee.Epoch, 1)
	})
}

// The simulator fails a run in which a correct replica quarantines a correct peer.
func TestForgedApprovalsHarmNeitherTheirRelayNorTheirAllegedSigner(t *testing.T) {
	const forger = 4
	runScript(t, Config{Size: 5, Byzantine: listScriptedByzantine(forger)}, func(s *Simulation) {
		cutBothWays(s, replicas{2}, replicas{forger})
		s.RunFor(2 * time.Second)
		sent := s.Record(MatchKinds(protocol.KindChangeApproval).SentBy(0))
		approveLongerTimeout(s, 0, 2)
		genuine := waitForMessage[*protocol.ChangeApproval](s, time.Second, sent)
		repeatEvery(s, s.Committee.TickInterval(), func() {
			for _, signer := range (replicas{3, forger}) {
				forged := *genuine
				forged.Signer = signer
				s.Inject(forger, 0, &forged)
			}
		})
		s.RunFor(time.Second)
		isOfForger := func(envelope Envelope) bool { return envelope.Message.(*protocol.ChangeApproval).Signer == forger }
		requireEqual(s, "whether replica 0 relayed the forgery", slices.ContainsFunc(sent.Matched, isOfForger), true)
		approveLongerTimeout(s, 1)
		s.RunFor(time.Second)
		requireEqual(s, "the epoch with three approvers", s.Committee.Epoch, 0)

		approveLongerTimeout(s, 3)
		s.RunFor(time.Second)
		requireEqual(s, "the epoch with four approvers", s.Committee.Epoch, 1)
	})
}
