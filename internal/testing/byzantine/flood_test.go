package byzantine_test

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/byzantine"
	"mirova.example/viewsync/internal/testing/simulation"
)

// runRule calls script when rule begins.
func runRule(t *testing.T, rule byzantine.Rule, script func(*simulation.Simulation)) {
	t.Helper()
	coalition := byzantine.NewCoalition([]byzantine.Rule{rule}, nil)
	config := simulation.Config{
		Size: 4, Byzantine: map[protocol.MemberID][]string{byzantineReplica: coalition.ListBehaviors()}, Coalition: coalition, CheckpointBlocks: 1, StateChunkSize: 1024,
	}
	if _, err := simulation.Run(config, func(s *simulation.Simulation) {
		s.EnterFirstView()
		coalition.EnterNextPhase()
		script(s)
	}); err != nil {
		t.Fatalf("%+v: %v", rule, err)
	}
}

func TestFloodSendsEveryKind(t *testing.T) {
	runRule(t, byzantine.Rule{Action: byzantine.ActionFlood, DelayMs: 1}, func(s *simulation.Simulation) {
		sent := s.Record(simulation.Match{}.SentBy(byzantineReplica).SentTo(0))
		s.RunFor(2 * time.Second)
		var counts [protocol.KindCount]int
		for _, envelope := range sent.Matched {
			counts[envelope.Message.Kind()]++
		}
		for kind := range protocol.KindCount {
			if counts[kind] < 25 {
				t.Errorf("%d %s messages were sent, expected at least 25", counts[kind], kind)
			}
		}
	})
}

func TestFloodOfLargeMessagesKeepsItsByteRate(t *testing.T) {
	runRule(t, byzantine.Rule{Action: byzantine.ActionFlood, Kinds: "class:batch", DelayMs: 1}, func(s *simulation.Simulation) {
		s.SubmitToPreferredOrigin(0, 20, 1000)
		s.RunFor(time.Second)
		if actual := s.GetDeliveredBytes(byzantineReplica, 0); actual < byzantine.MaxFloodRate/2 || actual > byzantine.MaxFloodRate*21/20 {
			t.Errorf("%d bytes arrived in one second, expected about %d", actual, byzantine.MaxFloodRate)
		}
	})
}

func TestRequestsForStateAndHistoryAreServed(t *testing.T) {
	const minSize = 16_000
	for rule, response := range map[byzantine.Rule]protocol.Kind{
		{Action: "download-state"}:   protocol.KindChunkResponse,
		{Action: "download-history"}: protocol.KindHistoryResponse,
		{Action: byzantine.ActionFlood, Kinds: "chunk_request", DelayMs: 20}:   protocol.KindChunkResponse,
		{Action: byzantine.ActionFlood, Kinds: "history_request", DelayMs: 20}: protocol.KindHistoryResponse,
	} {
		runRule(t, rule, func(s *simulation.Simulation) {
			s.RunFor(100 * time.Millisecond)
			s.SubmitToPreferredOrigin(0, 8, 1000)
			s.RunFor(time.Second)
			if actual := s.GetSentBytes(0, response); actual < minSize {
				t.Errorf("%+v: replica 0 sent %d bytes of %s, expected at least %d", rule, actual, response, minSize)
			}
		})
	}
}

func TestRuleSelectsAPhaseUnderACondition(t *testing.T) {
	for condition, isWithheld := range map[byzantine.Condition]bool{byzantine.WhenFollowing: true, byzantine.WhenLeading: false, byzantine.WhenEpochEnds: false} {
		runRule(t, byzantine.Rule{Action: byzantine.ActionWithhold, Kinds: "phase:commit", When: condition}, func(s *simulation.Simulation) {
			prepares := s.Record(simulation.MatchPhase(protocol.PhasePrepare).SentBy(byzantineReplica))
			commits := s.Record(simulation.MatchPhase(protocol.PhaseCommit).SentBy(byzantineReplica))
			for range 10 {
				s.SaveRequest(0, time.Second)
			}
			if len(prepares.Matched) == 0 || (len(commits.Matched) == 0) != isWithheld {
				t.Errorf("when %s: %d PREPAREs and %d COMMITs were sent, expected PREPAREs, and withheld COMMITs: %t", condition, len(prepares.Matched), len(commits.Matched), isWithheld)
			}
		})
	}
}
