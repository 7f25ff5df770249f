package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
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
		knownbug.ExpectFailure(t, "R12", func(t testing.TB) {
			if wait := request.SavedAt - request.SubmittedAt; wait > bound {
				t.Errorf("the request waited for %v, expected at most %v", wait, bound)
			}
		})
	})
}

// The Byzantine voters withhold their votes, so each absence of the correct one is an outage.
func TestPaymentBoundHoldsAfterTheSecondAbsenceOfAVoter(t *testing.T) {
	const leader, accomplice, absent, bound = 1, 2, 6, 4830 * time.Millisecond
	runSchedule(t, Config{Size: 7, Byzantine: listScriptedByzantine(leader, accomplice), RetryTimeout: time.Hour}, func(s *Simulation) {
		s.addFilter(MatchKinds(protocol.KindStatus).SentBy(accomplice), func(envelope Envelope, _ func()) bool {
			status := *envelope.Message.(*protocol.Status)
			status.WriteDelay = time.Second
			s.Inject(envelope.From, envelope.To, &status)
			return true
		})
		runOutage := func(timeout time.Duration) {
			s.Isolate(absent)
			withheld := s.Drop(MatchKinds(protocol.KindVote, protocol.KindProposal).SentBy(leader, accomplice))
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
