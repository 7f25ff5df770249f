package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
)

func TestThirtyOneReplicasRecoverOverLinksWithUnequalDelayJitterAndLoss(t *testing.T) {
	for name, groups := range map[string][]replicas{"ten rejoin": {listRange(21, 10)}, "9-12-10 split": {listRange(0, 9), listRange(21, 10)}} {
		t.Run(name, func(t *testing.T) {
			config := Config{
				Size: 31, StateChunkCount: 16, StateChunkSize: 128 << 10, RetryTimeout: NoRetryTimeout,
				Network: Conditions{Delay: Latency{5 * time.Millisecond, 25 * time.Millisecond}},
			}
			runSchedule(t, config, func(s *Simulation) {
				for _, replica := range s.ListReplicas() {
					s.SetRoute(Route{ExtraDelay: time.Duration(replica%5) * 10 * time.Millisecond, PacketLossRate: float64(replica%3) * 0.005}, replica)
				}
				s.StartLoad(Load{Interval: Latency{50 * time.Millisecond, 150 * time.Millisecond}, Window: 16, MaxExtraInstructions: 16})
				s.RunFor(2 * time.Second)
				s.Partition(groups...)
				s.RunFor(8 * time.Second)
				s.Heal()
				healedAt := s.Now()
				s.SaveRequest(0, ConvergenceTimeout)
				s.RunFor(maxRejoinLag)
				s.WaitForRejoin(ConvergenceTimeout-(s.Now()-healedAt), s.ListReplicas()...)
			})
		})
	}
}

func TestPeersThatReconnectLateServeALongTransferToo(t *testing.T) {
	const rejoiner = 6
	for name, outage := range map[string]time.Duration{"late": 300 * time.Millisecond, "never": time.Hour} {
		t.Run(name, func(t *testing.T) {
			config := Config{Size: 7, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30, StateChunkCount: 32, StateChunkSize: 128 << 10}
			runSchedule(t, config, func(s *Simulation) {
				latePeers := replicas{4, 5}
				s.SetRoute(Route{ExtraDelay: 150 * time.Millisecond}, rejoiner)
				s.RunFor(11 * time.Second) // The distance has a memory of 10 s.
				s.Isolate(rejoiner)
				saveMegabytes(s, 10)
				s.StartLoad(Load{Interval: Latency{0, 20 * time.Millisecond}, Window: 4})
				s.Heal()
				cutBothWays(s, replicas{rejoiner}, latePeers)
				s.WaitUntil("a peer takes a checkpoint", ConvergenceTimeout, func() bool { return countMarks(s, "transient_checkpoint_taken") > 0 })
				s.After(outage, s.Heal)
				waitForSnapshots(s, ConvergenceTimeout, 1)
				for _, peer := range latePeers {
					requireEqual(s, "whether a late peer served chunks", s.GetSentBytes(peer, protocol.KindChunkResponse) > config.StateChunkSize, name == "late")
				}
			})
		})
	}
}

func TestAbsentPeersDoNotDelayALongTransfer(t *testing.T) {
	const rejoiner, extraDelay = 6, 150 * time.Millisecond
	config := Config{Size: 7, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30, StateChunkCount: 32, StateChunkSize: 128 << 10}
	runSchedule(t, config, func(s *Simulation) {
		s.SetRoute(Route{ExtraDelay: extraDelay}, rejoiner)
		s.RunFor(11 * time.Second) // The distance has a memory of 10 s.
		s.Isolate(rejoiner)
		saveMegabytes(s, 10)
		s.Heal()
		cutBothWays(s, replicas{rejoiner}, replicas{4, 5})
		s.WaitUntil("the manifest is requested", ConvergenceTimeout, func() bool { return s.GetSentBytes(rejoiner, protocol.KindManifestRequest) > 0 })
		s.RunFor(4 * extraDelay)
		knownbug.ExpectFailure(t, "R261", func(t testing.TB) {
			if s.GetSentBytes(rejoiner, protocol.KindChunkRequest) == 0 {
				t.Errorf("replica %d requested no chunk within %v of its manifest request", rejoiner, 4*extraDelay)
			}
		})
		waitForSnapshots(s, ConvergenceTimeout, 1)
	})
}

func TestPeersThatReconnectDuringADownloadServeIt(t *testing.T) {
	const rejoiner = 6
	config := Config{Size: 7, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30, StateChunkCount: 32, StateChunkSize: 128 << 10}
	runSchedule(t, config, func(s *Simulation) {
		s.SetRoute(Route{ExtraDelay: 150 * time.Millisecond}, rejoiner)
		s.RunFor(11 * time.Second) // The distance has a memory of 10 s.
		s.Isolate(rejoiner)
		saveMegabytes(s, 10)
		s.StartLoad(Load{Interval: Latency{0, 20 * time.Millisecond}, Window: 4})
		s.Heal()
		cutBothWays(s, replicas{rejoiner}, replicas{4, 5})
		s.WaitUntil("a chunk is requested", ConvergenceTimeout, func() bool { return s.GetSentBytes(rejoiner, protocol.KindChunkRequest) > 0 })
		s.Heal()
		waitForSnapshots(s, ConvergenceTimeout, 1)
		knownbug.ExpectFailure(t, "R340", func(t testing.TB) {
			if size := s.GetSentBytes(4, protocol.KindChunkResponse) + s.GetSentBytes(5, protocol.KindChunkResponse); size < config.StateChunkSize {
				t.Errorf("peers 4 and 5 served %d bytes, expected at least a chunk of %d", size, config.StateChunkSize)
			}
		})
	})
}
