package mirror

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/require"
)

const testTimeout = time.Minute

// testPath relays a connection from sender to receiver, and its datagrams.
type testPath struct {
	sender, receiver *link.Connection
	// tcpGate is locked to stall the sender's TCP stream, as a lost packet does.
	tcpGate sync.Mutex
	// Each lossPeriod-th datagram with a shard is lost, unless lossPeriod is 0.
	lossPeriod, shardCount, probeCount atomic.Int64
}

func connectOnLoopback(t *testing.T) (dialed, accepted *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	accepted, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

// relayPackets returns once source is closed.
func relayPackets(source, destination net.Conn, shouldRelay func(size int) bool) {
	buffer := make([]byte, 64<<10)
	for {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		if shouldRelay(size) {
			_, _ = destination.Write(buffer[:size])
		}
	}
}

func newTestPath(t *testing.T) *testPath {
	p := &testPath{}
	senderTCP, senderSide := connectOnLoopback(t)
	receiverSide, receiverTCP := connectOnLoopback(t)
	go func() { _, _ = io.Copy(senderSide, receiverSide) }()
	go relayPackets(senderSide, receiverSide, func(int) bool {
		p.tcpGate.Lock()
		defer p.tcpGate.Unlock()
		return true
	})
	var sockets []net.Conn
	for _, side := range []*net.TCPConn{senderSide, receiverSide} {
		socket, err := openSocket(side.LocalAddr().(*net.TCPAddr), side.RemoteAddr().(*net.TCPAddr))
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		sockets = append(sockets, socket)
	}
	go relayPackets(sockets[1], sockets[0], func(int) bool { return true })
	go relayPackets(sockets[0], sockets[1], func(size int) bool {
		if size == headerSize+macSize {
			p.probeCount.Add(1)
			return true
		}
		count, period := p.shardCount.Add(1), p.lossPeriod.Load()
		return period == 0 || count%period != 0
	})
	config, err := link.NewTLSConfig(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []string{"test"})
	require.NoError(t, err)
	var handshakes errgroup.Group
	handshakes.Go(func() (err error) { p.sender, err = link.NewClient(t.Context(), senderTCP, config, 64<<20); return err })
	handshakes.Go(func() (err error) {
		p.receiver, err = link.NewServer(t.Context(), receiverTCP, config, 1<<20)
		return err
	})
	require.NoError(t, handshakes.Wait())
	time.AfterFunc(testTimeout, p.receiver.Close)
	return p
}

func startMirror(t *testing.T, connection *link.Connection, isDialer bool) *Mirror {
	m, err := Open(connection, 0, isDialer, &Budget{})
	require.NoError(t, err)
	var runner sync.WaitGroup
	runner.Go(func() { m.Run(t.Context().Done()) })
	t.Cleanup(runner.Wait)
	return m
}

func (p *testPath) startCopying(t *testing.T) *Mirror {
	startMirror(t, p.receiver, false)
	m := startMirror(t, p.sender, true)
	require.WaitUntil(t, testTimeout, "a probe gets a response", func() bool {
		m.Tick(true, true)
		return m.isCopying.Load()
	})
	return m
}

func (p *testPath) requireFrame(t *testing.T, expected []byte) {
	t.Helper()
	actual, err := p.receiver.ReadFrame(len(expected))
	require.NoError(t, err)
	require.Equal(t, bytes.Equal(actual, expected), true)
}

func (p *testPath) transferFrame(t *testing.T, size int) {
	t.Helper()
	payload := newRandomData(size)
	p.sender.Send(payload)
	p.requireFrame(t, payload)
}

func TestFramesArriveOnceWhileTCPStallsAndDatagramsAreLost(t *testing.T) {
	p := newTestPath(t)
	p.transferFrame(t, 100)
	m := p.startCopying(t)
	p.lossPeriod.Store(5)
	p.tcpGate.Lock()
	for _, size := range []int{1, 100, 5000, 30_000, 2} {
		p.transferFrame(t, size)
	}
	m.Tick(false, false)
	p.tcpGate.Unlock()
	p.transferFrame(t, 200)
}

func TestTCPDeliversWhatTheParityCannotRestore(t *testing.T) {
	const frameCount = 400
	p := newTestPath(t)
	p.startCopying(t)
	p.lossPeriod.Store(3)
	var frames [][]byte
	for index := range frameCount {
		frames = append(frames, newRandomData(1+index*index%20_000))
	}
	go func() {
		for _, frame := range frames {
			// The stream is late for every other frame, so the paths take turns.
			if len(frame)%2 == 0 && p.tcpGate.TryLock() {
				time.AfterFunc(3*groupInterval, p.tcpGate.Unlock)
			}
			p.sender.Send(frame)
			time.Sleep(groupInterval / 10)
		}
	}()
	for _, frame := range frames {
		p.requireFrame(t, frame)
	}
}

func TestNoCopyIsSentToAnEndWithoutAMirror(t *testing.T) {
	p := newTestPath(t)
	m := startMirror(t, p.sender, true)
	require.WaitUntil(t, testTimeout, "probes have left", func() bool {
		m.Tick(true, true)
		p.transferFrame(t, 100)
		return p.probeCount.Load() > responseTicks
	})
	require.Equal(t, p.shardCount.Load(), 0)
}

func TestFloodOfOnePeerLeavesTheOthersTheirShare(t *testing.T) {
	var budget Budget
	var floodWait time.Duration
	for range 10 * int(datagramLimit.Rate) {
		floodWait = budget.received.charge(1)
	}
	require.Equal(t, floodWait > 0, true)
	require.Equal(t, budget.received.charge(2), 0)
}

func TestTickReportsTheLostShardsExceptThoseOfAnOutage(t *testing.T) {
	const lossPeriod = 4
	p := newTestPath(t)
	m := p.startCopying(t)
	p.lossPeriod.Store(lossPeriod)
	// tickWithResponse returns the counts of all shards that the path has seen, after gapTicks without a response.
	tickWithResponse := func(gapTicks int) (sentCount, lostCount int) {
		require.WaitUntil(t, testTimeout, "a response reports on all shards", func() bool {
			wait.Notify(m.needsProbe)
			sent := decodeShardCounts(m.report.Load()).sent
			return m.hasResponse.Load() && sent > m.reported.sent && int64(sent) == p.shardCount.Load()
		})
		m.remainingTicks = responseTicks - gapTicks
		return m.Tick(true, true)
	}
	p.transferFrame(t, 10_000)
	sentCount, lostCount := tickWithResponse(0)
	require.Equal(t, sentCount > 0, true)
	require.Equal(t, lostCount, sentCount/lossPeriod)
	p.transferFrame(t, 10_000)
	sentCount, lostCount = tickWithResponse(maxReportGapTicks)
	require.Equal(t, sentCount == 0 && lostCount == 0, true)
}
