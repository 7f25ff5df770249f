package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Every status arrives during this outage, so no voter is seen to recover at its end.
func TestPaymentBoundHoldsAfterAnOutageThatLostOnlyVotes(t *testing.T) {
	const censor, bound = 1, 4830 * time.Millisecond
	runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(censor), RetryTimeout: time.Minute}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindBatch, protocol.KindLaneResponse).SentTo(censor))
		lostVotes := s.Drop(MatchKinds(protocol.KindVote))
		broadcastSuspect(s, 1, censor)
		s.WaitUntil("the censor leads an extended view", time.Minute, func() bool {
			status := s.GetStatus(0)
			return status.View == status.EnteredView && status.Leader == censor && status.TimeoutMs >= 4000
		})
		lostVotes.Remove()
		request := s.SaveRequest(0, 2*bound)
		checkPaymentBound(t, request)
	})
}

// paymentBound is the longest wait of an admitted payment in docs/internals/timing.md.
const paymentBound = 4830 * time.Millisecond

func checkPaymentBound(t testing.TB, request *Submission) { checkWait(t, request, paymentBound) }

func checkWait(t testing.TB, request *Submission, bound time.Duration) {
	wait := request.SavedAt - request.SubmittedAt
	t.Logf("the request waited for %v of at most %v", wait, bound)
	if wait > bound {
		t.Errorf("the request waited for %v, expected at most %v", wait, bound)
	}
}

func claimWriteDelay(s *Simulation, byzantineReplica protocol.MemberID, delay time.Duration) {
	s.addFilter(MatchKinds(protocol.KindStatus).SentBy(byzantineReplica), func(envelope Envelope, _ func()) bool {
		status := *envelope.Message.(*protocol.Status)
		status.WriteDelay = delay
		s.Inject(envelope.From, envelope.To, &status)
		return true
	})
}

// saveAfterLongVoteLoss drops all votes for doublingCount doublings, while claimant reports a stalled disk, and then until
// censor leads an extended view. It returns the first request after that.
func saveAfterLongVoteLoss(s *Simulation, censor, claimant protocol.MemberID, doublingCount int) *Submission {
	claimWriteDelay(s, claimant, 3*time.Second)
	s.Drop(MatchKinds(protocol.KindBatch, protocol.KindLaneResponse).SentTo(censor))
	lostVotes := s.Drop(MatchKinds(protocol.KindVote))
	broadcastSuspect(s, 1, 1)
	s.pollUntil(time.Hour, pollInterval, func() error {
		status := s.GetStatus(0)
		if status.View != status.EnteredView || status.Leader != int(censor) || status.TimeoutMs < 4000 || int(status.View) <= doublingCount*s.Committee.WeakQuorum()+1 {
			return fmt.Errorf("replica %d leads no extended view after %d doublings", censor, doublingCount)
		}
		return nil
	})
	lostVotes.Remove()
	return s.SaveRequest(0, 2*time.Minute)
}

func TestLeaderGainsNoExtensionByClaimingAStalledDisk(t *testing.T) {
	runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(1), RetryTimeout: time.Hour}, func(s *Simulation) {
		checkPaymentBound(t, saveAfterLongVoteLoss(s, 1, 1, 7))
	})
}

func TestPaymentBoundHoldsAfterALossOfVotesBesideAClaimOfAStalledDisk(t *testing.T) {
	runSchedule(t, Config{Size: 7, Byzantine: listScriptedByzantine(1, 4), RetryTimeout: time.Hour}, func(s *Simulation) {
		request := saveAfterLongVoteLoss(s, 4, 1, 5)
		checkPaymentBound(t, request)
	})
}

// The Byzantine voters withhold their votes, so each absence of the correct one is an outage.
func TestPaymentBoundHoldsAfterTheSecondAbsenceOfAVoter(t *testing.T) {
	const leader, accomplice, absent, bound = 1, 2, 6, 4830 * time.Millisecond
	runSchedule(t, Config{Size: 7, Byzantine: listScriptedByzantine(leader, accomplice), RetryTimeout: time.Hour}, func(s *Simulation) {
		claimWriteDelay(s, accomplice, time.Second)
		runOutage := func(timeout time.Duration) {
			s.Isolate(absent)
			withheld := s.Drop(MatchKinds(protocol.KindVote, protocol.KindCertificate, protocol.KindProposal).SentBy(leader, accomplice))
			s.WaitUntil("the Byzantine leader has an extended view", 10*time.Minute, func() bool {
				status := s.GetStatus(0)
				return status.View == status.EnteredView && status.Leader == leader && status.TimeoutMs >= float64(timeout.Milliseconds())
			})
			withheld.Remove()
			s.Heal()
		}
		// Waits are neither timely nor late.
		s.Delay(MatchKinds(protocol.KindVote).SentTo(leader, accomplice), 110*time.Millisecond)
		repeatEvery(s, 150*time.Millisecond, func() { s.Submit(0, 0) })
		runOutage(2 * baseTimeout)
		s.RunFor(20 * baseTimeout)
		runOutage(32 * baseTimeout)
		s.Drop(MatchKinds(protocol.KindProposal, protocol.KindSuspect).SentBy(leader))
		s.Drop(MatchKinds(protocol.KindVote).SentTo(leader))
		s.SaveRequest(3, bound)
	})
}
