package byzantine_test

import (
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/byzantine"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/simulation"
)

const byzantineReplica = protocol.MemberID(2)

func runWithByzantineReplica(t *testing.T, behaviors []string, script func(*simulation.Simulation)) {
	t.Helper()
	config := simulation.Config{Size: 4, Byzantine: map[protocol.MemberID][]string{byzantineReplica: behaviors}, CheckpointBlocks: 4}
	config.AdjustTuning = func(tuning *environment.Tuning) { tuning.DirectBytesPerSecond = 0 }
	if _, err := simulation.Run(config, script); err != nil {
		t.Fatal(err)
	}
}

func TestSyncStormKeepsItsRateAndSignsValidly(t *testing.T) {
	runWithByzantineReplica(t, []string{"sync-storm"}, func(s *simulation.Simulation) {
		s.RunFor(time.Second)
		received := s.Record(simulation.Match{}.SentBy(byzantineReplica).SentTo(0))
		s.RunFor(time.Second)
		counts, highest := map[protocol.Kind]int{}, protocol.View(0)
		for _, envelope := range received.Matched {
			var view protocol.View
			var statement protocol.Signed
			switch message := envelope.Message.(type) {
			case *protocol.Status:
				view, statement = message.InstalledView, &message.Counter
			case *protocol.Suspect:
				view, statement = message.View, message
			case *protocol.ViewChange:
				view, statement = message.Claim.View, &message.Claim
			}
			if view > s.GetView() && s.Committee.VerifySigned(statement) == nil {
				counts[envelope.Message.Kind()]++
				highest = max(highest, view)
			}
		}
		for _, kind := range []protocol.Kind{protocol.KindStatus, protocol.KindSuspect, protocol.KindViewChange} {
			if counts[kind] < 333 || counts[kind] > 334 {
				t.Errorf("%d valid %s messages with a higher view in one second, expected a third of 1000", counts[kind], kind)
			}
		}
		if highest != ^protocol.View(0) {
			t.Errorf("the highest view is %d, expected the maximum", highest)
		}
	})
}

// exerciseByzantineReplica makes the Byzantine replica a follower, an origin, a server and a leader. It returns the trace digest.
func exerciseByzantineReplica(t *testing.T, behaviors ...string) (digest uint64) {
	t.Helper()
	runWithByzantineReplica(t, behaviors, func(s *simulation.Simulation) {
		s.WaitForVoting(time.Second)
		s.StartLoad(simulation.Load{Interval: simulation.Latency{Max: 40 * time.Millisecond}, Window: 4})
		s.Submit(0, byzantineReplica)
		s.RunFor(500 * time.Millisecond)
		s.Kill(1)
		s.Start(1)
		s.RunFor(time.Second)
		s.RequestChange(s.NewSuccessor())
		s.RunFor(500 * time.Millisecond)
		s.Shutdown(byzantineReplica, func() { s.Start(byzantineReplica) })
		s.RunFor(500 * time.Millisecond)
		// Only the Byzantine replica can serve the replica that lost its disk.
		s.ReplaceDisk(3, memoryfs.New())
		s.Drop(simulation.MatchKinds(protocol.KindManifestResponse, protocol.KindBatchResponse).SentBy(0, 1))
		s.Start(3)
		s.RunFor(1200 * time.Millisecond)
		digest = s.GetResult().TraceDigest
	})
	return digest
}

// A behavior that never acted would pass every test of the protocol.
func TestEveryBehaviorChangesTheTraffic(t *testing.T) {
	digests := map[uint64]string{exerciseByzantineReplica(t): "no behavior"}
	for _, name := range byzantine.ListBehaviors() {
		digest := exerciseByzantineReplica(t, name)
		if other, found := digests[digest]; found {
			t.Errorf("%s and %s give the same traffic", name, other)
		}
		digests[digest] = name
	}
}

func TestUnknownBehaviorIsRefused(t *testing.T) {
	_, err := simulation.Run(simulation.Config{Size: 4, Byzantine: map[protocol.MemberID][]string{byzantineReplica: {"storm"}}}, func(*simulation.Simulation) {})
	if err == nil || !strings.Contains(err.Error(), `behavior "storm" is unknown, expected one of abuse-relays, censor, `) {
		t.Errorf("error is %v, expected one that lists the behaviors", err)
	}
}
