// Package mirror sends a copy of a connection's ciphertext over UDP, with forward error correction. The receiver reads
// each byte from the path that delivers it first, so a lost packet does not cost a round trip.
//
// TCP still carries every byte, and so provides reliability, flow control and congestion control for both paths. The UDP
// socket has the addresses and ports of the TCP connection, so nothing is negotiated. If the remote end has no such
// socket, or a firewall drops its datagrams, the probes get no response and no copy is sent.
package mirror

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"hash"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	keyLabel = "EXPORTER-viewsync-mirror-1"
	// groupInterval is for how long output is collected. Larger groups need a smaller share of parity.
	groupInterval = 10 * time.Millisecond
	// maxOutputSize bounds the output that waits for the Budget. Beyond it, only TCP carries the older bytes.
	maxOutputSize = 256 << 10
	// receiveBufferSize is requested of the kernel, for a burst of maxOutputSize.
	receiveBufferSize = 512 << 10
	// responseTicks is for how long copies are sent after a response to a probe.
	responseTicks = 10
	// maxReportGapTicks is the longest time between two responses in which lost shards are not attributed to an outage.
	maxReportGapTicks = 5
)

// Mirror implements link.Mirror for one connection.
type Mirror struct {
	connection *link.Connection
	socket     net.Conn
	peer       protocol.MemberID
	budget     *Budget
	receiveMAC hash.Hash
	input      inputBuffer

	hasOutput, needsProbe chan struct{}
	hasResponse, hasShard atomic.Bool
	isCopying             atomic.Bool
	// sentCount counts shards, and report holds the shardCounts of the latest response. receivedCount belongs to receiveDatagrams.
	sentCount     atomic.Uint32
	report        atomic.Uint64
	receivedCount uint32
	// remainingTicks and reported belong to the caller of Tick.
	remainingTicks int
	reported       shardCounts

	outputMutex sync.Mutex
	// output holds the bytes from outputOffset that have not been copied.
	output       []byte
	outputOffset uint64

	// sendMutex guards sendMAC and datagram.
	sendMutex sync.Mutex
	sendMAC   hash.Hash
	datagram  []byte
}

// Open attaches a Mirror to connection, of whose ends exactly one has isDialer. The caller must then call Run.
func Open(connection *link.Connection, peer protocol.MemberID, isDialer bool, budget *Budget) (*Mirror, error) {
	keys, err := connection.ExportKey(keyLabel, 2*sha256.Size)
	if err != nil {
		return nil, err
	}
	sendKey, receiveKey := keys[:sha256.Size], keys[sha256.Size:]
	if isDialer {
		sendKey, receiveKey = receiveKey, sendKey
	}
	socket, err := openSocket(connection.GetAddresses())
	if err != nil {
		return nil, err
	}
	m := &Mirror{
		connection: connection, socket: socket, peer: peer, budget: budget,
		sendMAC: hmac.New(sha256.New, sendKey), receiveMAC: hmac.New(sha256.New, receiveKey),
		hasOutput: make(chan struct{}, 1), needsProbe: make(chan struct{}, 1),
	}
	connection.SetMirror(m)
	return m, nil
}

// openSocket shares its local port with the sockets of the other accepted connections. The kernel tells them apart by remote.
func openSocket(local, remote *net.TCPAddr) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: (*net.UDPAddr)(local), Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)              // Dial reports a port that is in use.
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferSize) // The default suffices for most bursts.
		})
	}}
	return dialer.Dial("udp", remote.String())
}

// Run serves the socket until closed is closed, and then closes it.
func (m *Mirror) Run(closed <-chan struct{}) {
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer m.socket.Close()
	receiver.Go(m.receiveDatagrams)
	for {
		select {
		case <-m.hasOutput:
			time.Sleep(groupInterval)
			m.sendOutput()
		case <-m.needsProbe:
			m.sendDatagram(header{offset: shardCounts{sent: m.sentCount.Load()}.encode(), index: probeIndex}, nil)
		case <-closed:
			return
		}
	}
}

// Tick must be called periodically. Output is copied while shouldCopy is true and the remote end responds to probes.
// It returns the number of shards on which the remote end has reported since the last call, and how many of them were lost.
// Reordering moves losses between calls, so either number can be negative.
func (m *Mirror) Tick(shouldProbe, shouldCopy bool) (sentCount, lostCount int) {
	if m.remainingTicks = max(m.remainingTicks-1, 0); m.hasResponse.Swap(false) {
		report := decodeShardCounts(m.report.Load())
		if responseTicks-m.remainingTicks <= maxReportGapTicks {
			sentCount, lostCount = report.countSince(m.reported)
		}
		m.remainingTicks, m.reported = responseTicks, report
	}
	awaitsReport := m.remainingTicks > 0 && m.reported.sent != m.sentCount.Load()
	if m.isCopying.Store(shouldCopy && m.remainingTicks > 0); shouldProbe || awaitsReport {
		wait.Notify(m.needsProbe)
	}
	return sentCount, lostCount
}

// HasReceivedShard reports whether the remote end has ever copied its output.
func (m *Mirror) HasReceivedShard() bool { return m.hasShard.Load() }

// CopyOutput implements link.Mirror.
func (m *Mirror) CopyOutput(offset uint64, data []byte) {
	if !m.isCopying.Load() {
		return
	}
	m.outputMutex.Lock()
	defer m.outputMutex.Unlock()
	if m.outputOffset+uint64(len(m.output)) != offset || len(m.output)+len(data) > maxOutputSize {
		m.output, m.outputOffset = m.output[:0], offset
	}
	m.output = append(m.output, data...)
	wait.Notify(m.hasOutput)
}

// ReadInput implements link.Mirror.
func (m *Mirror) ReadInput(offset uint64, buffer []byte) int { return m.input.read(offset, buffer) }

func (m *Mirror) sendOutput() {
	m.outputMutex.Lock()
	output, offset := m.output, m.outputOffset
	m.output = nil
	m.outputMutex.Unlock()
	for data := range slices.Chunk(output, maxGroupSize) {
		for index, shard := range encodeGroup(data) {
			m.sendDatagram(header{offset: offset, groupSize: len(data), index: index}, shard)
			m.sentCount.Add(1)
		}
		offset += uint64(len(data))
	}
}

func (m *Mirror) sendDatagram(h header, shard []byte) {
	m.sendMutex.Lock()
	m.datagram = appendDatagram(m.datagram[:0], m.sendMAC, h, shard)
	_, _ = m.socket.Write(m.datagram) // A datagram that the kernel refuses is a lost one.
	m.sendMutex.Unlock()
	time.Sleep(m.budget.sent.charge(m.peer))
}

// receiveDatagrams returns once the socket is closed. Any other error reports an ICMP message.
func (m *Mirror) receiveDatagrams() {
	buffer := make([]byte, maxDatagramSize)
	for {
		size, err := m.socket.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		switch h, shard, isValid := parseDatagram(buffer[:size], m.receiveMAC); {
		case !isValid:
		case h.groupSize > 0:
			m.hasShard.Store(true)
			m.receivedCount++
			if m.input.addShard(h, shard) {
				m.connection.NotifyReader()
			}
		case h.index == probeIndex:
			counts := shardCounts{sent: decodeShardCounts(h.offset).sent, received: m.receivedCount}
			m.sendDatagram(header{offset: counts.encode(), index: probeResponseIndex}, nil)
		default:
			m.report.Store(h.offset)
			m.hasResponse.Store(true)
		}
		time.Sleep(m.budget.received.charge(m.peer))
	}
}
