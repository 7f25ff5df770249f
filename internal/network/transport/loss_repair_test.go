package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/chaos/network"
	"mirova.example/viewsync/internal/testing/require"
)

// newLossyPair returns two replicas that are not started, in the namespace of the test.
func newLossyPair(t *testing.T, conditions network.Conditions) (dialer, acceptor *testReplica, firewall *network.Firewall) {
	const port = 1000
	firewall, err := network.NewFirewall(t.Context(), []uint16{port, port})
	require.NoError(t, err)
	require.NoError(t, firewall.PrepareConditions(t.Context()))
	err = firewall.SetConditions(t.Context(), 1, conditions)
	if errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	}
	require.NoError(t, err)
	addresses := []string{firewall.GetAddress(network.Link{From: 1, To: 0}).String(), firewall.GetAddress(network.Link{From: 0, To: 1}).String()}
	committee := newTestCluster(len(addresses))
	dialer = newTestReplica(t, committee, 0, addresses, openListener(t, addresses[0]))
	acceptor = newTestReplica(t, committee, 1, addresses, openListener(t, addresses[1]))
	return dialer, acceptor, firewall
}

// A stream of 600 KB/s loses about six packets in each round trip, so over TCP alone nearly every frame waits for a retransmission.
func TestFramesOnADistantLossyLinkWaitForNoRetransmission(t *testing.T) {
	if !network.EnterTestNamespace(t) {
		return
	}
	const (
		roundTrip, frameSize, frameInterval = 400 * time.Millisecond, 6000, 10 * time.Millisecond
		expectedCount                       = 200
	)
	sender, receiver, _ := newLossyPair(t, network.Conditions{RoundTrip: roundTrip, LossPercent: 3})
	// timelyCount is the number of the latest frames that have each taken less than a round trip.
	var timelyCount atomic.Int64
	receiver.onFrame = func(frame testFrame) error {
		if timelyCount.Add(1); readClock()-time.Duration(binary.BigEndian.Uint64(frame.payload)) >= roundTrip {
			timelyCount.Store(0)
		}
		return nil
	}
	startMesh(t, []*testReplica{sender, receiver})
	if err := sender.listPeers()[1].getControl().current.Load().GetBBRError(); err != nil {
		t.Skip(err)
	}
	for deadline := time.Now().Add(testTimeout); timelyCount.Load() < expectedCount; time.Sleep(frameInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("no %d frames in a row took less than the round trip of %v", expectedCount, roundTrip)
		}
		payload := make([]byte, frameSize)
		binary.BigEndian.PutUint64(payload, uint64(readClock()))
		sender.sendFrame(1, protocol.ClassBatch, payload)
	}
}

// TCP sees only random loss, so only the responses to the probes can end the copies.
func TestCopiesEndOnAPathThatLosesThem(t *testing.T) {
	if !network.EnterTestNamespace(t) {
		return
	}
	const frameSize, frameInterval, quietDuration = 6000, 50 * time.Millisecond, 4 * time.Second
	const maxShardCount = 20 * minShardSampleCount
	sender, receiver, _ := newLossyPair(t, network.Conditions{RoundTrip: 200 * time.Millisecond, LossPercent: 3})
	runNft := func(command string) string {
		output, err := exec.CommandContext(t.Context(), "nft", command).Output()
		require.NoError(t, err)
		return string(output)
	}
	// A probe is shorter than this limit, and a shard longer.
	runNft("add table ip shards; add chain ip shards input { type filter hook input priority 0; }; add rule ip shards input udp length > 200 counter drop")
	countShards := func() (count int) {
		_, counter, _ := strings.Cut(runNft("list table ip shards"), "packets")
		_, err := fmt.Sscan(counter, &count)
		require.NoError(t, err)
		return count
	}
	receiver.onFrame = func(testFrame) error { return nil }
	startMesh(t, []*testReplica{sender, receiver})
	shardCount, changeTime := 0, time.Now()
	for deadline := time.Now().Add(testTimeout); shardCount < minShardSampleCount*3/4 || time.Since(changeTime) < quietDuration; time.Sleep(frameInterval) {
		if time.Now().After(deadline) || shardCount > maxShardCount {
			t.Fatalf("%d shards were lost, expected a pause of %v after %d to %d", shardCount, quietDuration, minShardSampleCount, maxShardCount)
		}
		sender.sendFrame(1, protocol.ClassBatch, make([]byte, frameSize))
		if count := countShards(); count != shardCount {
			shardCount, changeTime = count, time.Now()
		}
	}
}

// The connections outlast the outage, and the kernel keeps their lowest round trip.
func TestBothEndsLearnThatAnOutageHasLengthenedTheRoute(t *testing.T) {
	if !network.EnterTestNamespace(t) {
		return
	}
	const roundTrip = 600 * time.Millisecond
	dialer, acceptor, firewall := newLossyPair(t, network.Conditions{RoundTrip: 2 * time.Millisecond})
	replicas := []*testReplica{dialer, acceptor}
	startMesh(t, replicas)
	getControl := func(r *testReplica) *session { return r.listPeers()[1-r.Self].getControl().current.Load() }
	require.NoError(t, firewall.SetCuts(t.Context(), network.Cuts{{From: 0, To: 1}: true, {From: 1, To: 0}: true}))
	require.NoError(t, firewall.SetConditions(t.Context(), 1, network.Conditions{RoundTrip: roundTrip}))
	for _, r := range replicas {
		s := getControl(r)
		require.WaitUntil(t, testTimeout, "the outage is noticed", func() bool { return s == nil || getControl(r) != s || s.isStalled.Load() })
	}
	require.NoError(t, firewall.SetCuts(t.Context(), nil))
	for _, r := range replicas {
		require.WaitUntil(t, 20*time.Second, "the connection has a mirror", func() bool {
			s := getControl(r)
			return s != nil && s.lossRepair.isDistant.Load()
		})
	}
}

var (
	idlePath   = link.TCPState{MinRoundTrip: 200 * time.Millisecond, RoundTrip: 220 * time.Millisecond}
	queuedPath = link.TCPState{MinRoundTrip: 200 * time.Millisecond, RoundTrip: 280 * time.Millisecond}
)

func TestOnlyLossWithoutCongestionIsRepaired(t *testing.T) {
	for name, test := range map[string]struct {
		loss       protocol.LossRate
		control    link.TCPState
		isRepaired bool
	}{
		"no loss":             {0, idlePath, false},
		"random loss":         {3 * protocol.LossPercent, idlePath, true},
		"loss behind a queue": {3 * protocol.LossPercent, queuedPath, false},
		"loss at a policer":   {25 * protocol.LossPercent, idlePath, false},
	} {
		t.Run(name, func(t *testing.T) {
			var monitor pathMonitor
			for range 2 * lossAverageTicks {
				monitor.update(test.loss, test.control)
			}
			require.Equal(t, monitor.hasRandomLoss, test.isRepaired)
			for range lossMemoryTicks {
				monitor.update(0, idlePath)
			}
			require.Equal(t, monitor.hasRandomLoss, false)
		})
	}
}

func TestDistanceFollowsARouteThatAnOutageHasChanged(t *testing.T) {
	var monitor pathMonitor
	requireDistance := func(smoothed, expected time.Duration) {
		t.Helper()
		monitor.update(0, link.TCPState{MinRoundTrip: time.Millisecond, RoundTrip: smoothed * time.Millisecond})
		require.Equal(t, monitor.distance, expected*time.Millisecond)
	}
	requireDistance(50, 1)
	monitor.probedRoundTrip.Store(int64(250 * time.Millisecond))
	requireDistance(100, 250)
	requireDistance(260, 250)
	requireDistance(255, 250)
	// The probe has met a queue.
	requireDistance(20, 20)
	requireDistance(260, 20)
}

func TestRepairThatFillsTheLinkBecomesRare(t *testing.T) {
	const tickCount, fillTicks = 6000, 10
	var monitor pathMonitor
	repairedCount, runLength := 0, 0
	for range tickCount {
		control := idlePath
		if runLength >= fillTicks {
			control = queuedPath
		}
		if monitor.update(protocol.LossPercent, control); monitor.hasRandomLoss {
			repairedCount++
			runLength++
		} else {
			runLength = 0
		}
	}
	if repairedCount == 0 || repairedCount > tickCount/25 {
		t.Errorf("the repair ran in %d of %d ticks, expected 1 to %d", repairedCount, tickCount, tickCount/25)
	}
}

// The queue is too short to show in the round trip, and the LossMeter shows the copies' loss for a while after them.
func TestCopiesThatOverflowAQueueStaySuspended(t *testing.T) {
	for lostPercent, isRepaired := range map[int]bool{5: true, 30: false} {
		var monitor pathMonitor
		monitor.update(protocol.LossPercent, idlePath)
		for range 3 {
			monitor.recordCopies(minShardSampleCount, minShardSampleCount*lostPercent/100)
		}
		for tick := range 2 * overflowSuspensionTicks {
			var loss protocol.LossRate
			if tick < 3*lossWindowTicks {
				loss = 5 * protocol.LossPercent
			}
			monitor.update(loss, idlePath)
			require.Equal(t, monitor.hasRandomLoss, isRepaired)
		}
		monitor.update(protocol.LossPercent, idlePath)
		require.Equal(t, monitor.hasRandomLoss, true)
	}
}
