// Package uplink paces a replica's bulk traffic, so that it builds no queue in front of votes and batches.
// It is deterministic and performs no I/O. The transport and the simulator each drive it.
package uplink

import (
	"math/rand/v2"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

const (
	// UpdateInterval is the time between calls of Update.
	UpdateInterval = 10 * time.Millisecond

	// minRate and maxRate bound the rate, in bytes per second.
	minRate = 256 << 10
	maxRate = 1 << 30
	// initialRate bounds the queue that builds on a thin link before the first round ends.
	initialRate = 8 << 20
	// reservedShare is the part of the link's throughput below which the rate does not fall.
	reservedShare = 0.25
	// A round without a queue raises the rate by up to maxIncrease, and less the closer its probes came to being late.
	maxIncrease    = 0.1
	decreaseFactor = 0.75
	// idleTimeout is the time without a round after which the rate returns to initialRate.
	idleTimeout = 10 * time.Second

	// One write takes writeTime at the current rate, but has at least minWriteSize bytes.
	writeTime    = 500 * time.Microsecond
	minWriteSize = 2 << 10
	// burstWriteCount writes to an idle peer need not wait, so a small response overtakes the transfers to other peers.
	burstWriteCount = 8
)

// Network is the Pacer's access to the bulk connections.
type Network interface {
	// ListPeers returns the connected peers.
	ListPeers() []protocol.MemberID
	// SendProbe makes sure that a packet to peer is in flight, whose acknowledgment leads to RecordRoundTrip.
	SendProbe(peer protocol.MemberID)
}

// Pacer divides one rate among the bulk connections. While they are busy it probes the link in rounds, and lowers the
// rate after each round that finds a queue. It is not safe for concurrent use.
type Pacer struct {
	prober
	rate    float64
	buckets tokenbucket.Shared[protocol.MemberID]
	// throughput is the recent rate of all classes, in bytes per second.
	throughput float64
	// writtenSize counts bytes since the last decision to start a round, or not to.
	writtenSize int
	// delayedUntil is the time of the last write that had to wait.
	delayedUntil time.Duration
}

// NewPacer returns a Pacer at the initial rate. seed determines which peers it probes.
func NewPacer(network Network, seed uint64) *Pacer {
	return &Pacer{rate: initialRate, prober: prober{network: network, random: rand.New(rand.NewPCG(seed, 0)), baselines: map[protocol.MemberID]baseline{}}}
}

// GetRate returns the bytes per second that all bulk connections together may send.
func (p *Pacer) GetRate(now time.Duration) float64 {
	if now-p.roundStartedAt > idleTimeout {
		p.rate = initialRate
	}
	return p.rate
}

// SetThroughput records the bytes per second that peers have recently acknowledged, in all classes.
func (p *Pacer) SetThroughput(bytesPerSecond float64) { p.throughput = bytesPerSecond }

// ReserveWrite returns how many of pendingSize bytes to write to peer, and after what delay. The caller must
// then call Update at every UpdateInterval until that returns false.
func (p *Pacer) ReserveWrite(now time.Duration, peer protocol.MemberID, pendingSize int) (size int, delay time.Duration) {
	rate := p.GetRate(now)
	writeSize := max(minWriteSize, int(rate*writeTime.Seconds()))
	limit := tokenbucket.Limit{Rate: rate, Burst: float64(burstWriteCount * writeSize)}
	size = min(pendingSize, writeSize)
	p.writtenSize += size
	p.buckets.Take(now, limit, peer, float64(size))
	if delay = p.buckets.GetWait(now, limit, peer); delay > 0 {
		p.delayedUntil = max(p.delayedUntil, now+delay)
	}
	return size, delay
}

// Update ends the current round if its result is known, and starts the next one if there is a reason to. It reports
// whether a round is running.
func (p *Pacer) Update(now time.Duration) (isProbing bool) {
	result, lowestRate := p.getResult(now), max(minRate, reservedShare*p.throughput)
	rate, wasDelayed := p.GetRate(now), p.delayedUntil > p.roundStartedAt
	switch {
	case result == resultPending:
		return true
	case result == resultQueue && wasDelayed:
		rate *= decreaseFactor
	case result == resultQueue:
		rate /= 2 // No write has waited, so the rate may be far above the capacity.
	case result == resultNoQueue && wasDelayed:
		rate *= 1 + maxIncrease*p.headroom
	}
	p.rate = min(max(rate, lowestRate), maxRate)
	isBusy := wasDelayed || p.writtenSize > burstWriteCount*minWriteSize || result == resultQueue && rate > lowestRate
	p.writtenSize = 0
	p.endRound()
	p.mayCauseQueue = isBusy && p.rate > max(lowestRate, 2*minRate)
	return isBusy && p.startRound(now)
}
