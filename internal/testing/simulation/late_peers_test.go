package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

const (
	distantRejoiner = 6
	distantDelay    = 150 * time.Millisecond
	// slowLossRate limits one connection of distantRejoiner to about 300 KB/s.
	slowLossRate = 0.015
	// lossyDownloadSize is the size of the differences in runLossyDownload, in bytes.
	lossyDownloadSize = 2_810_000
)

var longTransferConfig = Config{Size: 7, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30, StateChunkCount: 32, StateChunkSize: 128 << 10}

func isolateDistantRejoiner(s *Simulation, route Route) {
	s.SetRoute(route, distantRejoiner)
	s.RunFor(11 * time.Second) // The distance has a memory of 10 s.
	s.Isolate(distantRejoiner)
}

func healExceptPeers(s *Simulation, latePeers replicas) {
	s.Heal()
	cutBothWays(s, replicas{distantRejoiner}, latePeers)
}

func waitForRequest(s *Simulation, kind protocol.Kind, timeout time.Duration) {
	s.WaitUntil("the rejoiner sends a "+kind.String(), timeout, func() bool { return s.GetSentBytes(distantRejoiner, kind) > 0 })
}

// countServingLatePeers returns how many of two peers serve a chunk if they reconnect outage after the first checkpoint, and
// whether the transfer has moved to a target with more holders.
func countServingLatePeers(t *testing.T, seed uint64, outage time.Duration) (count int, hasMoved bool) {
	config := longTransferConfig
	config.Seed = seed
	_, err := Run(config, func(s *Simulation) {
		s.EnterFirstView()
		latePeers := replicas{4, 5}
		isolateDistantRejoiner(s, Route{ExtraDelay: distantDelay, PacketLossRate: slowLossRate})
		saveMegabytes(s, 10)
		s.StartLoad(Load{Interval: Latency{0, 20 * time.Millisecond}, Window: 4})
		healExceptPeers(s, latePeers)
		s.WaitUntil("a peer takes a checkpoint", ConvergenceTimeout, func() bool { return countMarks(s, "transient_checkpoint_taken") > 0 })
		s.After(outage, s.Heal)
		waitForSnapshots(s, ConvergenceTimeout, 1)
		for _, peer := range latePeers {
			if s.GetSentBytes(peer, protocol.KindChunkResponse) > config.StateChunkSize {
				count++
			}
		}
		hasMoved = countMarks(s, "transfer_target_has_few_holders") > 0
	})
	require.NoError(t, err)
	return count, hasMoved
}

// The application tracks no chunk, so the transfer moves only while it has requested under a sixth of the state. After an
// outage of 300 ms, packet loss prevents that in a few transfers. The issue counts as fixed only if every seed passes, and
// so does an outage of 2 s. Every transfer must end in time.
func TestPeersThatReconnectLateServeALongTransferToo(t *testing.T) {
	const seedCount = 16
	t.Parallel()
	count, _ := countServingLatePeers(t, 0, time.Hour)
	require.Equal(t, count, 0)
	count, _ = countServingLatePeers(t, 0, 2*time.Second)
	for seed := uint64(0); seed < seedCount && count == 2; seed++ {
		count, _ = countServingLatePeers(t, seed, 300*time.Millisecond)
	}
	knownbug.ExpectFailure(t, "R1302", func(t testing.TB) { require.Equal(t, count, 2) })
}

// About nine of ten transfers meet the condition.
func TestPeersThatReconnectARoundTripLateServeMostLongTransfers(t *testing.T) {
	const seedCount, expectedCount = 16, 10
	t.Parallel()
	servedCount := 0
	for seed := uint64(0); seed < seedCount && servedCount < expectedCount; seed++ {
		if count, _ := countServingLatePeers(t, seed, 2*distantDelay); count == 2 {
			servedCount++
		}
	}
	require.Equal(t, servedCount, expectedCount)
}

// After so short an outage about four of five transfers move, so this test also fails if moves become rare.
func TestManyLongTransfersMoveToPeersThatReconnectSoon(t *testing.T) {
	const seedCount, expectedCount = 32, 16
	t.Parallel()
	movedCount := 0
	for seed := uint64(0); seed < seedCount && movedCount < expectedCount; seed++ {
		if count, hasMoved := countServingLatePeers(t, seed, 50*time.Millisecond); hasMoved && count == 2 {
			movedCount++
		}
	}
	require.Equal(t, movedCount, expectedCount)
}

func TestAbsentPeersDoNotDelayALongTransfer(t *testing.T) {
	runSchedule(t, longTransferConfig, func(s *Simulation) {
		isolateDistantRejoiner(s, Route{ExtraDelay: distantDelay})
		saveMegabytes(s, 10)
		healExceptPeers(s, replicas{4, 5})
		waitForRequest(s, protocol.KindManifestRequest, ConvergenceTimeout)
		waitForRequest(s, protocol.KindChunkRequest, 4*distantDelay)
		waitForSnapshots(s, ConvergenceTimeout, 1)
	})
}

// runLossyDownload calls script once the rejoiner, which needs lossyDownloadSize from connections of about
// 110 KB/s, has asked peers 0 to 2 for chunks. Each block changes every chunk, so no two checkpoints share one.
func runLossyDownload(t *testing.T, script func(s *Simulation, latePeers replicas)) {
	config := longTransferConfig
	config.HasIncrementalSnapshots = true
	runSchedule(t, config, func(s *Simulation) {
		latePeers := replicas{3, 4, 5}
		isolateDistantRejoiner(s, Route{ExtraDelay: 75 * time.Millisecond, PacketLossRate: 0.07})
		for range 500 {
			s.clients[0].origin = 0
			s.WaitUntil("the request is saved", time.Second, s.clients[0].submit(1000, 10).IsSaved)
		}
		var submitRequests func()
		submitRequests = func() {
			s.clients[0].submit(512, 10)
			s.After(200*time.Millisecond, submitRequests)
		}
		submitRequests()
		healExceptPeers(s, latePeers)
		waitForRequest(s, protocol.KindChunkRequest, ConvergenceTimeout)
		script(s, latePeers)
	})
}

func TestPeersThatReconnectDuringADownloadServeIt(t *testing.T) {
	runLossyDownload(t, func(s *Simulation, latePeers replicas) {
		s.Heal()
		waitForSnapshots(s, 7*time.Second, 1)
		if size := s.GetReceivedBytes(distantRejoiner, protocol.KindChunkResponse); size > lossyDownloadSize*9/8 {
			s.Failf("the rejoiner received %d bytes of chunks, expected at most an eighth over %d", size, lossyDownloadSize)
		}
		for _, peer := range latePeers {
			if size := s.GetSentBytes(peer, protocol.KindChunkResponse); size < longTransferConfig.StateChunkSize {
				s.Failf("peer %d served %d bytes, expected at least a chunk of %d", peer, size, longTransferConfig.StateChunkSize)
			}
		}
	})
}

func TestPeersThatWithholdALaterManifestDoNotInterruptADownload(t *testing.T) {
	const maxRequestCount = 5
	runLossyDownload(t, func(s *Simulation, latePeers replicas) {
		healExceptPeers(s, latePeers[:1])
		s.Drop(MatchKinds(protocol.KindManifestResponse).SentBy(latePeers[1:]...))
		requestedSize := s.GetSentBytes(distantRejoiner, protocol.KindManifestRequest)
		requests := s.Record(MatchKinds(protocol.KindManifestRequest))
		waitForSnapshots(s, 12*time.Second, 1)
		if count := len(requests.Matched); count > maxRequestCount {
			s.Failf("the rejoiner sent %d requests for manifests, expected at most %d", count, maxRequestCount)
		}
		requireEqual(s, "whether a later manifest was requested", s.GetSentBytes(distantRejoiner, protocol.KindManifestRequest) > requestedSize, true)
		requireEqual(s, "the number of changes of target", countMarks(s, "transfer_target_has_few_holders"), 0)
	})
}

// The application tracks no chunk and changes all of them, so a later checkpoint has none that has been fetched.
func TestLatePeersDoNotRestartADownloadOverAFullLink(t *testing.T) {
	config := longTransferConfig
	config.ReplicasWithoutClients = replicas{distantRejoiner}
	runSchedule(t, config, func(s *Simulation) {
		stateSize := config.StateChunkCount * config.StateChunkSize
		s.SetResources(Resources{DownlinkRate: 4 * Megabit}, distantRejoiner)
		isolateDistantRejoiner(s, Route{ExtraDelay: 25 * time.Millisecond})
		saveMegabytes(s, 10)
		repeatEvery(s, 200*time.Millisecond, func() { s.clients[0].submit(512, 10) })
		healExceptPeers(s, replicas{3, 4, 5})
		s.WaitUntil("an eighth of the state has arrived", ConvergenceTimeout, func() bool {
			return s.GetReceivedBytes(distantRejoiner, protocol.KindChunkResponse) > stateSize/8
		})
		s.Heal()
		waitForSnapshots(s, 2*ConvergenceTimeout, 1)
		if size := s.GetReceivedBytes(distantRejoiner, protocol.KindChunkResponse); size > stateSize*6/5 {
			s.Failf("the rejoiner received %d bytes of chunks, expected at most 1.2 times the state's %d", size, stateSize)
		}
	})
}

// measureLossyRejoin returns the duration of a state transfer over route while two of six peers are down.
func measureLossyRejoin(t *testing.T, seed uint64, route Route) (duration time.Duration) {
	config := longTransferConfig
	config.Seed, config.StateChunkCount = seed, 36
	route.ExtraDelay, route.PacketLossRate = 75*time.Millisecond, 0.07
	_, err := Run(config, func(s *Simulation) {
		s.EnterFirstView()
		isolateDistantRejoiner(s, route)
		saveMegabytes(s, 10)
		s.Crash(4, 5)
		s.Heal()
		healedAt := s.Now()
		waitForSnapshots(s, 2*ConvergenceTimeout, 1)
		duration = s.Now() - healedAt
	})
	require.NoError(t, err)
	return duration
}

// Without BBR and stripes, six connections of about 110 KB/s deliver the state within ConvergenceTimeout, and four do not.
func TestLossyRejoinMeetsItsBoundWhileTwoPeersAreDown(t *testing.T) {
	// The luckiest seeds come close to the bound, so the open case counts as fixed only if openBugSeedCount seeds meet it.
	const openBugSeedCount = 4
	routes := map[string]Route{"with BBR": {UsesBBR: true}, "without BBR": {UsesStripes: true}, "without BBR, from peers of v0.5.0": {}}
	for name, route := range routes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			firstSeed := uint64(max(*scriptSeed, 0))
			duration := measureLossyRejoin(t, firstSeed, route)
			checkDuration := func(t testing.TB) {
				if duration > ConvergenceTimeout {
					t.Errorf("the transfer took %v, expected at most %v", duration, ConvergenceTimeout)
				}
			}
			if route.UsesBBR || route.UsesStripes {
				checkDuration(t)
				return
			}
			for offset := uint64(1); offset < openBugSeedCount && duration <= ConvergenceTimeout; offset++ {
				duration = measureLossyRejoin(t, firstSeed+offset, route)
			}
			knownbug.ExpectFailure(t, "R692", checkDuration)
		})
	}
}
