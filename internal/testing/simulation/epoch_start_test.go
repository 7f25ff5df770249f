package simulation

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
)

func TestFirstLeaderOfAnEpochHasAWholeTimeoutForItsFirstBlock(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.Delay(MatchKinds(protocol.KindViewChange), baseTimeout*7/10)
		suspects := s.Record(MatchKinds(protocol.KindSuspect))
		completeChange(s, func(*protocol.Configuration) {})
		s.SaveRequest(0, baseTimeout)
		requireEqual(s, "the number of SUSPECT messages", len(suspects.Matched), 0)
	})
}

func TestFirstLeaderOfAnEpochIsReplacedIfItDoesNotPropose(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindViewChange).SentTo(1))
		completeChange(s, func(*protocol.Configuration) {})
		s.SaveRequest(0, baseTimeout*3/2)
		requireEqual(s, "the view", s.GetView(), 2)
	})
}

func TestNextEpochInheritsNoDeadlineForWhatTheLastBlocksOrdered(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.Delay(MatchKinds(protocol.KindViewChange), baseTimeout*7/10)
		suspects := s.Record(MatchKinds(protocol.KindSuspect))
		s.After(baseTimeout*8/10, s.Hold(MatchKinds(protocol.KindVote)).Remove)
		s.Submit(0, 0)
		s.RunFor(baseTimeout / 20)
		completeChange(s, func(*protocol.Configuration) {})
		s.SaveRequest(0, baseTimeout)
		requireEqual(s, "the number of SUSPECT messages", len(suspects.Matched), 0)
	})
}

// Every link of a leader that has rotated its key is dialed again.
func TestFirstLeaderOfAnEpochHasAWholeTimeoutToReconnect(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		suspects := s.Record(MatchKinds(protocol.KindSuspect))
		completeChange(s, func(next *protocol.Configuration) { RotateKey(next, 1) })
		s.After(baseTimeout/2, s.Drop(Match{}.SentBy(1)).Remove)
		s.Submit(0, 0)
		s.RunFor(baseTimeout)
		requireEqual(s, "the number of SUSPECT messages", len(suspects.Matched), 0)
	})
}
