package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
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

// Replica 4 approves nothing, but keeps every network timeout short. Each approver has a round trip of 2 s to one other.
func TestChangeCompletesOverTwoDelayedLinks(t *testing.T) {
	runScript(t, Config{Size: 5}, func(s *Simulation) {
		var delays []*Filter
		for _, pair := range []replicas{{0, 1}, {2, 3}} {
			delays = append(delays, s.Delay(Match{From: pair, To: pair}, time.Second))
		}
		s.RunFor(5 * time.Second)
		next := s.Committee.NewSuccessor()
		next.BaseTimeout *= 2
		s.requestedChanges[next.Digest()] = true
		for member := range 4 {
			requireEqual(s, "the error of ApproveChange", s.processes[member].getListener().node.ApproveChange(next), nil)
		}
		s.RunFor(15 * time.Second)
		knownbug.ExpectFailure(t, "R925", func(t testing.TB) {
			if s.Committee.Epoch != next.Epoch {
				t.Errorf("the epoch with two delayed links is %d, expected %d", s.Committee.Epoch, next.Epoch)
			}
		})
		delays[0].Remove()
		s.RunFor(5 * time.Second)
		requireEqual(s, "the epoch with one delayed link", s.Committee.Epoch, next.Epoch)
	})
}
