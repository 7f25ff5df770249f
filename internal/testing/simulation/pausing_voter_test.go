package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// pausePeriodically returns during a pause of voter. If a quorum needs voter, each pause stops the quorum
// clock, and no run between two is as long as a leader's grace period.
func pausePeriodically(s *Simulation, voter protocol.MemberID) {
	const pauseTime, period = 400 * time.Millisecond, 460 * time.Millisecond
	repeatEvery(s, period, func() {
		s.Pause(voter)
		s.After(pauseTime, func() { s.Resume(voter) })
	})
	s.RunFor(3*period + pauseTime/2)
}

func TestSilentLeaderIsReplacedBesideAVoterThatPausesPeriodically(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.StartLoad(lightLoad)
		pausePeriodically(s, 0)
		s.Pause(1)
		s.SaveRequest(3, 30*time.Second)
	})
}

func TestCorrectLeaderKeepsItsViewBesideAVoterThatPausesPeriodically(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.StartLoad(lightLoad)
		pausePeriodically(s, 0)
		s.Pause(2)
		s.RunFor(30 * time.Second)
		// Origins refuse requests during the pauses, so the time until an admission depends on the client's retries.
		request := s.SaveRequest(3, ConvergenceTimeout)
		wait := request.SavedAt - request.Admissions[0].At
		if wait > 2*time.Second {
			s.Failf("the admitted request waited for %v, expected at most 2s", wait)
		}
		requireView(s, 1, 1, 3)
	})
}
