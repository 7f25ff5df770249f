package peers

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// maxQueueTimeouts bounds the queue allowance, in base timeouts. The transport drops a batch that it cannot send sooner.
const maxQueueTimeouts = 8

// ReceptionSource describes the connection of one class from peer. size grows with each byte of a message that
// arrives, also of an incomplete one. drainedSize is size as of the last moment at which no message was incomplete.
// A new connection starts both again.
type ReceptionSource func(peer protocol.MemberID, class protocol.Class) (size, drainedSize uint64)

// reception is the state of one connection at the last tick.
type reception struct {
	size, drainedSize uint64
	// progressAt is the last tick before which bytes had arrived.
	progressAt time.Duration
	// drainedAt is the last tick before which the connection had delivered all that it had begun to.
	drainedAt time.Duration
}

func (r *reception) addSample(now time.Duration, size, drainedSize uint64) {
	if size != r.size {
		r.progressAt = now
	}
	if size == drainedSize || drainedSize != r.drainedSize || r.drainedAt == 0 {
		r.drainedAt = now
	}
	r.size = size
	r.drainedSize = drainedSize
}

// SetReceptionSource makes Tick sample the connections that carry payloads. Without a source, none shows progress.
func (t *Table) SetReceptionSource(source ReceptionSource) { t.getReception = source }

func (t *Table) sampleReceptions() {
	if t.getReception == nil {
		return
	}
	now := t.clock.Now()
	for peer := range t.peers {
		for _, class := range [...]protocol.Class{protocol.ClassBatch, protocol.ClassBulk} {
			size, drainedSize := t.getReception(protocol.MemberID(peer), class)
			t.peers[peer].receptions[class].addSample(now, size, drainedSize)
		}
	}
}

// GetProgressAt returns the last tick before which bytes of a message in class had arrived from peer, or 0.
func (t *Table) GetProgressAt(peer protocol.MemberID, class protocol.Class) time.Duration {
	return t.peers[peer].receptions[class].progressAt
}

// GetBacklog returns for how long the connection of class from peer had been delivering without a break at the last tick.
// Whatever peer has sent meanwhile may still be queued. A connection that has fallen silent has no backlog.
func (t *Table) GetBacklog(peer protocol.MemberID, class protocol.Class) time.Duration {
	return t.getBacklog(&t.peers[peer].receptions[class])
}

func (t *Table) getBacklog(r *reception) time.Duration {
	if r.drainedAt == t.tickedAt || !t.isRecent(r.progressAt) {
		return 0
	}
	return t.tickedAt - r.drainedAt
}

func (t *Table) updateLinkBacklog() {
	negated, _ := t.findRankedValue(t.committee.WeakQuorum(), func(peer *Peer) (time.Duration, bool) {
		return -max(t.getBacklog(&peer.receptions[protocol.ClassBatch]), t.getBacklog(&peer.receptions[protocol.ClassBulk])), true
	})
	t.timing.linkBacklog = -negated
	if t.timing.linkBacklog > t.timing.TickInterval() {
		t.timing.linkFullAt = t.tickedAt
	}
}

// GetLinkBacklog returns the (f+1)-th longest backlog among the voters, which a correct voter's connection reaches.
// Statuses pass the queues of payloads, so round trips do not show it.
func (t *Timing) GetLinkBacklog() time.Duration { return t.linkBacklog }

// GetQueueAllowance returns the part of a wait for a batch that does not count, because the batch may have been queued:
// all of it up to the last moment at which the link was full. A wait that began after that moment gets none.
func (t *Timing) GetQueueAllowance(wait time.Duration) time.Duration {
	if t.linkFullAt == 0 {
		return 0
	}
	sinceFull := t.clock.Now() - t.linkFullAt
	return min(max(wait-sinceFull, 0), maxQueueTimeouts*t.committee.BaseTimeout)
}

// GetPayloadWait returns the time since a batch was first expected, less the queue allowance.
func (t *Timing) GetPayloadWait(expectedAt time.Duration) time.Duration {
	wait := t.clock.Now() - expectedAt
	return wait - t.GetQueueAllowance(wait)
}
