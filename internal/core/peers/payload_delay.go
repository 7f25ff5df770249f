package peers

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// payloadDelayFactor is the multiple of the measured delay for which a batch may still be queued.
	payloadDelayFactor = 2
	// maxQueueTimeouts bounds that time, in base timeouts. The transport drops a batch that it cannot send sooner.
	maxQueueTimeouts = 8
	// A delay fades by a second in fadeSeconds, and for each fadeSize bytes that arrive in time. Samples are rare while
	// relays carry the batches, and measuring the delay again costs duplicates.
	fadeSeconds = 16
	fadeSize    = 256 << 10
	// minLinkRate is the payload rate, in bytes per second, below which no link counts as full.
	minLinkRate = 125_000
)

// payloadDelay measures the batch connection from one peer. Statuses pass its queue, so round trips do not show it.
type payloadDelay struct {
	// highest is the longest recent delay, as of sampledAt.
	highest, sampledAt time.Duration
	// requestedAt is the time of the first lane request since the last response, or 0.
	requestedAt time.Duration
	// isRequestLost is set once that request has timed out. A response is still a sample, unless the peer is asked again.
	isRequestLost bool
}

func (d *payloadDelay) getRecent(now time.Duration) time.Duration {
	return max(d.highest-(now-d.sampledAt)/fadeSeconds, 0)
}

// RecordPayloadDelay takes the time from a message that peer sent or answered until the payload that followed it.
func (t *Table) RecordPayloadDelay(peer protocol.MemberID, delay time.Duration) {
	if !t.isRecent(t.tickedAt) {
		return // This process was paused.
	}
	d, now := &t.peers[peer].payloads, t.clock.Now()
	d.highest, d.sampledAt = max(d.getRecent(now), min(delay, t.GetWait(0), maxQueueTimeouts*t.committee.BaseTimeout/payloadDelayFactor)), now
}

// RecordLatePayload notes that a batch has arrived after its push timeout, for whatever reason.
func (t *Table) RecordLatePayload() { t.latePayloadAt = t.clock.Now() }

// RecordTimelyPayload takes the size of a batch from peer that no control message has overtaken.
func (t *Table) RecordTimelyPayload(peer protocol.MemberID, size int) {
	d := &t.peers[peer].payloads
	d.highest = max(d.highest-time.Duration(size)*time.Second/fadeSize, 0)
}

// RecordLaneRequest notes a request, which peer answers on its batch connection.
func (t *Table) RecordLaneRequest(peer protocol.MemberID) {
	if d := &t.peers[peer].payloads; d.requestedAt == 0 || d.isRequestLost {
		d.requestedAt, d.isRequestLost = t.clock.Now(), false
	}
}

// RecordLaneResponse ends the wait that RecordLaneRequest began.
func (t *Table) RecordLaneResponse(peer protocol.MemberID) {
	t.peers[peer].payloads.isRequestLost = false
	wait := t.GetLaneResponseWait(peer)
	if t.RecordPayloadDelay(peer, wait); wait > t.timing.GetPushTimeout() {
		t.RecordLatePayload()
	}
	t.peers[peer].payloads.requestedAt = 0
}

// GetLaneResponseWait returns for how long beyond its distance peer has left a lane request unanswered, or 0 once that
// is assumed to be lost.
func (t *Table) GetLaneResponseWait(peer protocol.MemberID) time.Duration {
	return t.peers[peer].getResponseWait(t.clock.Now())
}

func (p *Peer) getResponseWait(now time.Duration) time.Duration {
	if p.payloads.requestedAt == 0 || p.payloads.isRequestLost {
		return 0
	}
	return max(now-p.payloads.requestedAt-p.distance.getLowest(), 0)
}

// updateQueueAllowance takes the (f+1)-th longest delay, which a correct peer's connection has. Unanswered requests count
// too, so the allowance extends their timeout only while late batches keep arriving.
func (t *Table) updateQueueAllowance() {
	now, timeout := t.clock.Now(), t.timing.NetworkTimeout()
	if now-t.latePayloadAt < timeout {
		timeout += t.timing.queueAllowance
	}
	negated, _ := t.findRankedValue(t.committee.WeakQuorum(), func(peer *Peer) (time.Duration, bool) {
		if !t.isReachable(peer) {
			peer.payloads.requestedAt = 0
		} else if peer.getResponseWait(now) > timeout {
			peer.payloads.isRequestLost = true
		}
		return -max(peer.payloads.getRecent(now), peer.getResponseWait(now)), true
	})
	t.timing.queueAllowance = min(max(payloadDelayFactor*-negated-t.timing.GetPushTimeout(), 0), maxQueueTimeouts*t.committee.BaseTimeout)
}

// GetQueueAllowance returns how long beyond the push timeout a batch may be queued on its way to this replica.
func (t *Timing) GetQueueAllowance() time.Duration { return t.queueAllowance }

// RecordReceivedBatch takes the size of a batch of another origin.
func (t *Timing) RecordReceivedBatch(size int) {
	now := t.clock.Now()
	t.busyUntil = min(max(t.busyUntil, now)+time.Duration(size)*time.Second/minLinkRate, now+maxQueueTimeouts*t.committee.BaseTimeout)
}

// GetBusyQueueAllowance returns the part of GetQueueAllowance that the recently received batches can explain. A delay
// that a pause or an outage has caused is remembered as long as that of a queue.
func (t *Timing) GetBusyQueueAllowance() time.Duration {
	return min(t.queueAllowance, max(t.busyUntil-t.clock.Now(), 0))
}
