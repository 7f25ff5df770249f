package transport

import (
	"encoding/binary"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/chaos/network"
	"mirova.example/viewsync/internal/testing/require"
)

// newLossyPair returns two replicas that are not started, in the namespace of the test.
func newLossyPair(t *testing.T, conditions network.Conditions) (dialer, acceptor *testReplica) {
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
	return dialer, acceptor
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
	sender, receiver := newLossyPair(t, network.Conditions{RoundTrip: roundTrip, LossPercent: 3})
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

func TestRepairThatFillsTheLinkBecomesRare(t *testing.T) {
	const tickCount, fillTicks = 6000, 10
	var monitor pathMonitor
	repairedCount, runLength := 0, 0
	for range tickCount {
		control := idlePath
		if runLength >= fillTicks {
			control, runLength = queuedPath, 0
		}
		if monitor.update(protocol.LossPercent, control); monitor.hasRandomLoss {
			repairedCount++
			runLength++
		}
	}
	if repairedCount == 0 || repairedCount > tickCount/25 {
		t.Errorf("the repair ran in %d of %d ticks, expected 1 to %d", repairedCount, tickCount, tickCount/25)
	}
}
