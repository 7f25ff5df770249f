package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Without proposals, each header that the rejoiner fetches arrives after the certificate of a later block.
func TestRejoinerWithoutTheNewestHeaderPrefersATransferToALongReplay(t *testing.T) {
	config := longTransferConfig
	config.ReplicasWithoutClients = replicas{distantRejoiner}
	runSchedule(t, config, func(s *Simulation) {
		isolateDistantRejoiner(s, Route{ExtraDelay: distantDelay, PacketLossRate: slowLossRate})
		saveMegabytes(s, 10)
		s.StartLoad(Load{Interval: Latency{0, 20 * time.Millisecond}, Window: 4})
		s.Drop(MatchKinds(protocol.KindProposal).SentTo(distantRejoiner))
		s.Heal()
		waitForRequest(s, protocol.KindManifestRequest, 2570*time.Millisecond)
		waitForSnapshots(s, ConvergenceTimeout, 1)
	})
}
