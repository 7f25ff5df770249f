package peers

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// maxQueueTimeouts bounds the queue allowance, in base timeouts. The transport drops a batch that it cannot send sooner.
const maxQueueTimeouts = 8

// retransmissionRoundTrips is the backlog that one lost packet can cause on an idle link.
const retransmissionRoundTrips = 2

// queueCount is the number of queues for which a commit may wait in turn: the leader's and a voter's. A replica sees one.
const queueCount = 2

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
	tick := t.timing.TickInterval()
	if t.timing.linkBacklog > tick {
		t.timing.backloggedAt = t.tickedAt
	}
	if t.timing.linkBacklog <= tick+retransmissionRoundTrips*t.timing.distance {
		return
	}
	// The link has been full since the backlog began.
	firstAt := t.tickedAt - t.timing.linkBacklog
	if count := len(t.timing.fullTicks); count > 0 {
		firstAt = max(firstAt, t.timing.fullTicks[count-1]+tick)
	}
	for at := firstAt; at <= t.tickedAt; at += tick {
		t.timing.fullTicks = append(t.timing.fullTicks, at)
	}
	maxCount := int(maxQueueTimeouts * t.committee.BaseTimeout / tick)
	t.timing.fullTicks = t.timing.fullTicks[max(len(t.timing.fullTicks)-maxCount, 0):]
}

// GetLinkBacklog returns the (f+1)-th longest backlog among the voters, which a correct voter's connection reaches.
// Statuses pass the queues of payloads, so round trips do not show it.
func (t *Timing) GetLinkBacklog() time.Duration { return t.linkBacklog }

// GetQueueAllowance returns the part of wait, which lasts until now, that does not count towards the leader's deadline:
// queueCount times as long as the link was full within it. No earlier queue adds to it.
func (t *Timing) GetQueueAllowance(wait time.Duration) time.Duration {
	earlierCount, _ := slices.BinarySearch(t.fullTicks, t.clock.Now()-wait)
	fullTime := time.Duration(len(t.fullTicks)-earlierCount) * t.TickInterval()
	return min(queueCount*fullTime, max(wait, 0), maxQueueTimeouts*t.committee.BaseTimeout)
}

// GetPayloadWait returns for how long a batch that is expected since expectedAt has been missing without an explanation.
// It may be queued while the link has a backlog of over a tick, so each such tick restarts the wait,
// during its first maxQueueTimeouts.
func (t *Timing) GetPayloadWait(expectedAt time.Duration) time.Duration {
	startedAt := expectedAt
	if t.backloggedAt > expectedAt {
		startedAt = min(t.backloggedAt, expectedAt+maxQueueTimeouts*t.committee.BaseTimeout)
	}
	return t.clock.Now() - startedAt
}
