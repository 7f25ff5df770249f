package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
)

// The 10 Byzantine voters stay connected and claim to vote, but let no view commit while one correct replica is down.
// It returns when the first of them leads view 77, which has six doublings. 21 correct replicas are then connected.
func TestTimeoutRecoversAfterTheQuorumReturns(t *testing.T) {
	const absent = 0
	byzantineReplicas := listRange(15, 10)
	runSchedule(t, Config{Size: 31, Byzantine: listByzantine([]string{"mute-leader"}, byzantineReplicas...)}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindVote, protocol.KindCertificate).SentBy(byzantineReplicas...))
		s.Kill(absent)
		submission := s.Submit(0, 2)
		waitForExtendedView(s, 2, byzantineReplicas[0], 64*baseTimeout)
		s.Start(absent)
		healedAt := s.Now()
		s.WaitUntil("the request is saved", ConvergenceTimeout, submission.IsSaved)
		t.Logf("after an outage of %v, the request waited for %v", healedAt, s.Now()-healedAt)
	})
}

// Replica 13 leads view 44, which has three doublings. The absent voter returns when the first of ten censors leads.
func TestPaymentBoundHoldsBehindTenCensorsAfterAnAbsence(t *testing.T) {
	const absent, observer, extendedLeader = 0, 2, 13
	for name, firstCensor := range map[string]protocol.MemberID{"first view extended": extendedLeader, "sixth view extended": extendedLeader - 5} {
		t.Run(name, func(t *testing.T) {
			runBesideTenCensors(t, firstCensor, func(s *Simulation) {
				s.Isolate(absent)
				s.Submit(0, observer)
				if firstCensor == extendedLeader {
					waitForExtendedView(s, observer, firstCensor, 8*baseTimeout)
				} else {
					waitForExtendedView(s, observer, observer, 4*baseTimeout)
					waitForExtendedView(s, observer, firstCensor, baseTimeout)
				}
				s.Heal()
				request := s.Submit(0, observer)
				s.WaitUntil("the request is saved", ConvergenceTimeout, request.IsSaved)
				checkPaymentBound(t, request)
				requireEqual(s, "the leader", s.GetLeader(), firstCensor+10)
			})
		})
	}
}

// runBesideTenCensors runs script with 31 voters, of which ten consecutive ones order no batch and withhold their votes.
func runBesideTenCensors(t *testing.T, firstCensor protocol.MemberID, script func(*Simulation)) {
	censors := listRange(firstCensor, 10)
	config := newSkewedConfig(31, true)
	config.Byzantine = listScriptedByzantine(censors...)
	config.RetryTimeout = time.Hour
	runSchedule(t, config, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindBatch, protocol.KindLaneResponse, protocol.KindBatchResponse).SentTo(censors...))
		s.Drop(MatchKinds(protocol.KindVote, protocol.KindCertificate).SentBy(censors...))
		script(s)
	})
}

// Between the absences the cluster commits for 2 s, in which the backoff does not decay.
func TestPaymentBoundHoldsBehindTenCensorsAfterASecondAbsence(t *testing.T) {
	const absent, origin, firstCensor = 0, 2, 13
	runBesideTenCensors(t, firstCensor, func(s *Simulation) {
		s.Isolate(absent)
		first := s.Submit(0, origin)
		waitForExtendedView(s, origin, firstCensor, 8*baseTimeout)
		s.Heal()
		s.WaitUntil("the first request is saved", paymentBound, first.IsSaved)
		s.RunFor(4 * baseTimeout)
		s.Isolate(absent)
		s.Submit(0, origin)
		// The third censor leads an extended view.
		waitForExtendedView(s, origin, firstCensor, baseTimeout)
		s.Heal()
		checkPaymentBound(t, s.SaveRequest(origin, ConvergenceTimeout))
	})
}

// Every status arrives during this outage, so no voter is seen to recover at its end.
func TestPaymentBoundHoldsBehindTenCensorsAfterALossOfVotes(t *testing.T) {
	const mutedVoter, origin, firstCensor, extension = 0, 2, 13, 2100 * time.Millisecond
	runBesideTenCensors(t, firstCensor, func(s *Simulation) {
		lostVotes := s.Drop(MatchKinds(protocol.KindVote, protocol.KindCertificate).SentBy(mutedVoter))
		s.Submit(0, origin)
		waitForExtendedView(s, origin, firstCensor, 8*baseTimeout)
		lostVotes.Remove()
		request := s.SaveRequest(origin, ConvergenceTimeout)
		checkWait(t, request, paymentBound+extension)
		knownbug.ExpectFailure(t, "R1201", func(t testing.TB) { checkPaymentBound(t, request) })
	})
}

// waitForExtendedView waits until observer has entered a view of leader with at least minTimeout.
func waitForExtendedView(s *Simulation, observer, leader protocol.MemberID, minTimeout time.Duration) {
	s.pollUntil(10*time.Minute, s.Committee.TickInterval(), func() error {
		status := s.GetStatus(observer)
		if s.Committee.Leader(protocol.View(status.EnteredView)) != leader || status.TimeoutMs < float64(minTimeout.Milliseconds()) {
			return fmt.Errorf("replica %d leads no view with a timeout of at least %v", leader, minTimeout)
		}
		return nil
	})
}

// The Byzantine voters withhold their votes while a correct voter is down, until the timeout is at its maximum. The
// restarted voter has no backoff of its own, and every quorum of correct voters needs it.
func TestLeaderGainsNoLongTimeoutByFeigningASlowQuorum(t *testing.T) {
	const leader, accomplice, absent = 6, 3, 5
	for name, withheld := range map[string]Match{
		"withheld NEW-VIEW":            MatchKinds(protocol.KindNewView, protocol.KindProposal),
		"withheld certificates":        MatchKinds(protocol.KindCertificate),
		"proposals to only f+1 voters": MatchKinds(protocol.KindProposal).SentTo(4, absent),
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, Config{Size: 7, Byzantine: listScriptedByzantine(leader, accomplice), RetryTimeout: time.Hour}, func(s *Simulation) {
				s.Drop(MatchKinds(protocol.KindVote, protocol.KindCertificate).SentBy(leader, accomplice))
				s.Drop(MatchKinds(protocol.KindBatch, protocol.KindLaneResponse).SentTo(leader))
				s.Drop(withheld.SentBy(leader))
				s.Kill(absent)
				submission := s.Submit(0, 0)
				waitForExtendedView(s, 0, leader, 128*baseTimeout)

				s.Drop(MatchKinds(protocol.KindSuspect, protocol.KindViewChange).SentBy(leader, accomplice))
				s.Start(absent)
				healedAt := s.Now()
				s.WaitUntil("the request is saved", paymentBound, submission.IsSaved)
				t.Logf("after an outage of %v, the request waited for %v", healedAt, s.Now()-healedAt)
			})
		})
	}
}

// A restarted voter refuses a block whose time is old, so the leader must not wait a whole long timeout for its vote.
func TestCorrectLeaderOfAnExtendedViewAbandonsAStaleProposal(t *testing.T) {
	runWithProposalAges(t, checkStaleProposalOfACorrectLeader)
}

func checkStaleProposalOfACorrectLeader(t *testing.T, age, proposalDelay time.Duration) {
	const leader, byzantineVoter, absent = 2, 1, 0
	runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(byzantineVoter), RetryTimeout: time.Hour}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindVote).SentBy(byzantineVoter))
		s.Drop(MatchKinds(protocol.KindVote).SentTo(byzantineVoter))
		s.Kill(absent)
		submission := s.Submit(0, 3)
		waitForExtendedView(s, 3, leader, 128*baseTimeout)
		// The voter enters the view, so its next process cannot date the time of that view's blocks.
		lostProposals := s.Drop(MatchKinds(protocol.KindProposal).SentTo(absent))
		s.Start(absent)
		s.RunFor(age)
		s.Kill(absent)
		lostProposals.Remove()
		s.Delay(MatchKinds(protocol.KindProposal).SentTo(absent), proposalDelay)
		s.Start(absent)
		requireEqual(s, "whether the request was saved during the outage", submission.IsSaved(), false)
		healedAt := s.Now()
		s.WaitUntil("the request is saved", paymentBound, submission.IsSaved)
		t.Logf("the request waited for %v", s.Now()-healedAt)
	})
}
