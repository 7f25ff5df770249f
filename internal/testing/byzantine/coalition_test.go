package byzantine_test

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/byzantine"
	"mirova.example/viewsync/internal/testing/simulation"
)

// serveRejoiner returns the trace digest of a run in which replica 0 catches up from the Byzantine replica alone.
func serveRejoiner(t *testing.T, rules ...byzantine.Rule) uint64 {
	t.Helper()
	rejoiners := []protocol.MemberID{0}
	coalition := byzantine.NewCoalition(rules, rejoiners)
	config := simulation.Config{Size: 4, Byzantine: map[protocol.MemberID][]string{byzantineReplica: coalition.ListBehaviors()}, Coalition: coalition}
	result, err := simulation.Run(config, func(s *simulation.Simulation) {
		s.EnterFirstView()
		coalition.EnterNextPhase()
		s.Isolate(0)
		s.StartLoad(simulation.Load{Interval: simulation.Latency{Max: 40 * time.Millisecond}, Window: 4})
		s.RunFor(time.Second)
		s.Partition(append(rejoiners, byzantineReplica))
		s.RunFor(time.Second)
	})
	if err != nil {
		t.Fatal(err)
	}
	return result.TraceDigest
}

func TestEveryActionChangesTheTrafficOnlyInItsPhases(t *testing.T) {
	for _, action := range append(byzantine.ListActions(), "stall-server", "sync-storm") {
		rule := byzantine.Rule{Action: action, Peers: byzantine.PeersRejoiners, DelayMs: 50, Percent: 10, Field: "Echo"}
		activeDigest := serveRejoiner(t, rule)
		rule.FirstPhase, rule.LastPhase = 1, 1
		inactiveDigest := serveRejoiner(t, rule)
		if activeDigest == inactiveDigest {
			t.Errorf("%s does not change the traffic", action)
		}
		// A coalition collects certificates from the start if it will replay any.
		if action != byzantine.ActionReplay && inactiveDigest != serveRejoiner(t) {
			t.Errorf("%s changes the traffic before its first phase", action)
		}
	}
}
