package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// About every fifth seed fails, and any change to the messages selects others. The test ends at the first.
func TestOnsetOfPacketLossReplacesNoLeader(t *testing.T) {
	const seedCount = 100
	t.Parallel()
	config, view := newSkewedConfig(7, false), protocol.View(1)
	for ; config.Seed < seedCount && view == 1; config.Seed++ {
		_, err := Run(config, func(s *Simulation) {
			s.EnterFirstView()
			s.StartLoad(Load{Interval: Latency{0, 140 * time.Millisecond}, Window: 16, PaddingSize: 8000})
			s.RunFor(time.Second)
			s.SetRoute(Route{PacketLossRate: 0.1}, s.ListReplicas()...)
			s.RunFor(3 * time.Second)
			view = s.GetView()
		})
		require.NoError(t, err)
	}
	knownbug.ExpectFailure(t, "R273", func(t testing.TB) {
		if view != 1 {
			t.Errorf("seed %d ended in view %d, expected 1", config.Seed-1, view)
		}
	})
}
