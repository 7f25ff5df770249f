package transport

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/network/uplink"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

// bulkPacer drives an uplink.Pacer with the kernel's measurements of the bulk connections.
type bulkPacer struct {
	transport *Transport
	hasWrite  chan struct{}
	// unsentProbes wait until updateRate has released mutex, which each write needs.
	unsentProbes []*session

	// mutex also guards the sampledState of each session.
	mutex sync.Mutex
	pacer *uplink.Pacer
	// tickedAt is the time of the last recordTick.
	tickedAt time.Duration
}

func newBulkPacer(t *Transport) *bulkPacer {
	b := &bulkPacer{transport: t, hasWrite: make(chan struct{}, 1)}
	b.pacer = uplink.NewPacer(b, rand.Uint64())
	return b
}

func (b *bulkPacer) run(ctx context.Context) {
	for {
		select {
		case <-b.hasWrite:
		case <-ctx.Done():
			return
		}
		for isProbing := true; isProbing; {
			isProbing = sleepUnlessClosed(uplink.UpdateInterval, ctx.Done()) && b.updateRate()
		}
	}
}

func (b *bulkPacer) updateRate() (isProbing bool) {
	defer b.flushProbes()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// The clock is read before the sockets, so that a delay of this goroutine makes no probe late.
	now := readClock()
	for _, peer := range b.pacer.ListProbedPeers() {
		b.sampleRoundTrip(peer)
	}
	return b.pacer.Update(now)
}

func (b *bulkPacer) flushProbes() {
	for _, s := range b.unsentProbes {
		s.SendHeartbeat()
	}
	b.unsentProbes = nil
}

func (b *bulkPacer) newPaceFunc(peer protocol.MemberID) link.PaceFunc {
	return func(pendingSize int) (size int, delay time.Duration) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		wait.Notify(b.hasWrite)
		return b.pacer.ReserveWrite(readClock(), peer, pendingSize)
	}
}

// recordTick takes the bytes that all peers have acknowledged since the last call, and the round trips of heartbeats.
func (b *bulkPacer) recordTick(acknowledgedSize uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := readClock()
	b.pacer.SetThroughput(float64(acknowledgedSize) / max(now-b.tickedAt, b.transport.tickInterval).Seconds())
	b.tickedAt = now
	for _, peer := range b.ListPeers() {
		b.sampleRoundTrip(peer)
	}
}

func (b *bulkPacer) getSession(peer protocol.MemberID) *session {
	return b.transport.listPeers()[peer].channels[protocol.ClassBulk].current.Load()
}

// sampleRoundTrip returns the bulk session of peer, or nil.
func (b *bulkPacer) sampleRoundTrip(peer protocol.MemberID) *session {
	s := b.getSession(peer)
	if s == nil {
		return nil
	}
	state := s.GetTCPState()
	if roundTrip, isMeasured := state.GetRoundTripSince(s.sampledState); isMeasured {
		b.pacer.RecordRoundTrip(readClock(), peer, roundTrip)
	}
	s.sampledState = state
	return s
}

// ListPeers implements uplink.Network.
func (b *bulkPacer) ListPeers() (connected []protocol.MemberID) {
	for _, p := range b.transport.listPeers() {
		if s := b.getSession(p.id); s != nil && s.isConfirmed.Load() {
			connected = append(connected, p.id)
		}
	}
	return connected
}

// SendProbe implements uplink.Network. A probe is a heartbeat.
func (b *bulkPacer) SendProbe(peer protocol.MemberID) {
	if s := b.sampleRoundTrip(peer); s != nil && s.sampledState.InFlightSegmentCount == 0 {
		b.unsentProbes = append(b.unsentProbes, s)
	}
}

// GetBulkRate returns the bytes per second to which the bulk class is paced.
func (t *Transport) GetBulkRate() float64 {
	t.bulkPacer.mutex.Lock()
	defer t.bulkPacer.mutex.Unlock()
	return t.bulkPacer.pacer.GetRate(readClock())
}
