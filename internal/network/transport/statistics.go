package transport

import (
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/protocol"
)

// ClassNames names the traffic classes in logs and metrics.
var ClassNames = [protocol.ClassCount]string{"control", "batch", "bulk"}

// Statistics holds totals since the start, without heartbeats and framing.
type Statistics struct {
	// SentCount and SentBytes include frames that were queued and later dropped.
	SentCount, SentBytes         uint64
	ReceivedCount, ReceivedBytes uint64
	// DroppedCount counts frames that met a full queue or no connection.
	DroppedCount uint64
	InvalidCount uint64
	ConnectCount uint64
	// HandlingTime is the time that the frames have taken, on any core.
	HandlingTime time.Duration
	// ThrottledTime is how long reading was suspended because the peer exceeded its share or was penalized.
	ThrottledTime time.Duration
	// QueuedBytes is the current size of the send queue.
	QueuedBytes int
}

type frameCounter struct {
	count, bytes atomic.Uint64
}

func (f *frameCounter) add(size int) {
	f.count.Add(1)
	f.bytes.Add(uint64(size))
}

type channelStatistics struct {
	sent, received                           frameCounter
	droppedCount, invalidCount, connectCount atomic.Uint64
	handlingTime, throttledTime              atomic.Int64
}

// GetStatistics returns the totals of one class with peer.
func (t *Transport) GetStatistics(peer protocol.MemberID, class protocol.Class) Statistics {
	c := t.listPeers()[peer].channels[class]
	statistics := Statistics{
		SentCount: c.statistics.sent.count.Load(), SentBytes: c.statistics.sent.bytes.Load(),
		ReceivedCount: c.statistics.received.count.Load(), ReceivedBytes: c.statistics.received.bytes.Load(),
		DroppedCount: c.statistics.droppedCount.Load(), InvalidCount: c.statistics.invalidCount.Load(),
		ConnectCount: c.statistics.connectCount.Load(), ThrottledTime: time.Duration(c.statistics.throttledTime.Load()),
		HandlingTime: time.Duration(c.statistics.handlingTime.Load()),
	}
	if s := c.current.Load(); s != nil {
		statistics.QueuedBytes = s.QueuedSize()
	}
	return statistics
}

// GetReception returns link.Connection.GetReception of the current connection of one class with peer, or zeros.
func (t *Transport) GetReception(peer protocol.MemberID, class protocol.Class) (size, drainedSize uint64) {
	if peers := t.listPeers(); int(peer) < len(peers) {
		if s := peers[peer].channels[class].current.Load(); s != nil {
			size, drainedSize = s.GetReception()
			stripedSize, stripedDrainedSize := s.stripes.getReception()
			return size + stripedSize, drainedSize + stripedDrainedSize
		}
	}
	return 0, 0
}

// IsConnected reports whether every class is up with peer.
func (t *Transport) IsConnected(peer protocol.MemberID) bool {
	return t.listPeers()[peer].isConnected()
}

// GetFailure returns why the last attempt to connect to peer failed, or nil.
func (t *Transport) GetFailure(peer protocol.MemberID) error {
	return t.listPeers()[peer].failures.GetFailure()
}

// GetSoftware returns what peer last claimed to run, or nil if it has never been connected.
func (t *Transport) GetSoftware(peer protocol.MemberID) *handshake.Software {
	p := t.listPeers()[peer]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.process.software
}

// Add adds other to s.
func (s *Statistics) Add(other Statistics) {
	s.SentCount += other.SentCount
	s.SentBytes += other.SentBytes
	s.ReceivedCount += other.ReceivedCount
	s.ReceivedBytes += other.ReceivedBytes
	s.DroppedCount += other.DroppedCount
	s.InvalidCount += other.InvalidCount
	s.ConnectCount += other.ConnectCount
	s.HandlingTime += other.HandlingTime
	s.ThrottledTime += other.ThrottledTime
	s.QueuedBytes += other.QueuedBytes
}
