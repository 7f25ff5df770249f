package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// pausePeriodically returns during a pause of voter. If a quorum needs voter, each pause stops the quorum
// clock, and no run between two is as long as a leader's turn.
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
		s.SaveRequest(3, 2*time.Second)
		requireView(s, 1, 1, 3)
	})
}
