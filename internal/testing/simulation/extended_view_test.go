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
