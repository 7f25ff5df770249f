package transport

import (
	"bytes"
	"testing"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/chaos/network"
	"mirova.example/viewsync/internal/testing/require"
)

func (r *testReplica) getBulkChannel() *channel {
	return r.listPeers()[1-r.Self].channels[protocol.ClassBulk]
}

func (r *testReplica) getOutgoingStripes() *link.Stripes {
	stripes := &r.getBulkChannel().current.Load().stripes
	stripes.mutex.Lock()
	defer stripes.mutex.Unlock()
	return stripes.outgoing
}

func (r *testReplica) openStripes(t *testing.T) *link.Stripes {
	c := r.getBulkChannel()
	s := c.current.Load()
	r.group.Go(func() { c.sendOverStripes(t.Context(), s) })
	require.WaitUntil(t, testTimeout, "the stripes are open", func() bool { return r.getOutgoingStripes() != nil })
	return r.getOutgoingStripes()
}

func transferResponse(t *testing.T, sender, receiver *testReplica, size int) {
	t.Helper()
	payload := make([]byte, size)
	for index := range payload {
		payload[index] = byte(index % 251)
	}
	var outbox Outbox
	sender.EnqueueReliable(&outbox, receiver.Self, protocol.ClassBulk, payload)
	outbox.Flush()
	frame := receiver.receiveFrame(t)
	require.Equal(t, frame.class == protocol.ClassBulk && bytes.Equal(frame.payload, payload), true)
}

func waitUntilStripesAreReleased(t *testing.T, replicas []*testReplica) {
	t.Helper()
	for _, r := range replicas {
		require.WaitUntil(t, testTimeout, "the stripes are released", func() bool { return r.stripeCount.Load() == 0 })
	}
}

func TestSenderWithoutBBRSpreadsResponsesOverSeveralLossyConnections(t *testing.T) {
	if !network.EnterTestNamespace(t) {
		return
	}
	const responseSize = 128 << 10
	require.NoError(t, network.SetCongestionControl(t.Context(), "lock reno"))
	receiver, sender, _ := newLossyPair(t, network.Conditions{RoundTrip: 60 * time.Millisecond, LossPercent: 2})
	startMesh(t, []*testReplica{receiver, sender})
	require.WaitUntil(t, testTimeout, "the stripes are open", func() bool {
		transferResponse(t, sender, receiver, responseSize)
		return sender.getOutgoingStripes() != nil
	})
	stripes := sender.getOutgoingStripes()
	transferResponse(t, sender, receiver, responseSize)
	for _, connection := range stripes.Connections {
		require.WaitUntil(t, testTimeout, "a stripe has carried its share", func() bool {
			return connection.GetTCPState().AcknowledgedSize > responseSize/link.StripeCount
		})
	}
}

func TestStripesCarryEverySizeAndCloseWhenIdle(t *testing.T) {
	t.Parallel()
	replicas := newMesh(t, 2)
	startMesh(t, replicas)
	for index, sender := range replicas {
		sender.openStripes(t)
		receiver, totalSize := replicas[1-index], 0
		for _, size := range []int{1, link.PieceSize - 1, link.PieceSize, link.PieceSize + 1, link.StripeCount * link.PieceSize, 1 << 20} {
			transferResponse(t, sender, receiver, size)
			totalSize += size
		}
		size, _ := receiver.GetReception(sender.Self, protocol.ClassBulk)
		require.Equal(t, size >= uint64(totalSize), true)
	}
	bulk := replicas[0].getBulkChannel().current.Load()
	waitUntilStripesAreReleased(t, replicas)
	transferResponse(t, replicas[0], replicas[1], 100)
	require.Equal(t, replicas[0].getBulkChannel().current.Load(), bulk)
}

func TestBothEndsLearnOfAFailedStripe(t *testing.T) {
	for name, fail := range map[string]func(*link.Stripes){
		"reset":           func(stripes *link.Stripes) { stripes.Connections[2].Abort() },
		"oversized piece": func(stripes *link.Stripes) { stripes.Connections[0].Send(make([]byte, link.PieceSize+1)) },
		"incomplete payload": func(stripes *link.Stripes) {
			stripes.Connections[0].Send(make([]byte, link.PieceSize))
			stripes.Connections[1].Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replicas := newMesh(t, 2)
			startMesh(t, replicas)
			stripes := replicas[1].openStripes(t)
			earlierCounts := []int64{replicas[0].connectedCount.Load(), replicas[1].connectedCount.Load()}
			fail(stripes)
			for index, r := range replicas {
				require.WaitUntil(t, testTimeout, "the replica has reconnected", func() bool { return r.connectedCount.Load() > earlierCounts[index] })
			}
			waitUntilStripesAreReleased(t, replicas)
			transferResponse(t, replicas[1], replicas[0], 100)
		})
	}
}

func TestStripesAreBoundedByTheFileLimit(t *testing.T) {
	t.Parallel()
	replicas := newMesh(t, 2)
	startMesh(t, replicas)
	reservedCount := 0
	for replicas[1].reserveStripes() {
		reservedCount++
	}
	require.Equal(t, reservedCount > 0, true)
	_, err := replicas[0].getBulkChannel().dialStripes(t.Context())
	require.ErrorContains(t, err, "did not accept the connection")
	require.Equal(t, replicas[0].stripeCount.Load(), 0)
	transferResponse(t, replicas[0], replicas[1], 100)
}
