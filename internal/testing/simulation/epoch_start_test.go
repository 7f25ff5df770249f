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
