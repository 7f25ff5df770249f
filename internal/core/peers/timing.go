package peers

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// baseSampleCount keeps the slow first exchanges of a start from passing for distance.
	baseSampleCount = 6
	// MaxWriteDelay bounds what slow disks, or claims of them, add to a deadline.
	MaxWriteDelay = 3 * time.Second
	// recentTimeouts is the age, in network timeouts, up to which a peer's status counts in an estimate.
	recentTimeouts = 4
)

// Timing owns the adaptive values of a replica. Others read them when they check a deadline and store
// only start times, so a value stops mattering as soon as it changes.
type Timing struct {
	runtime   environment.Runtime
	committee *protocol.Committee

	roundTrip       time.Duration
	baseRoundTrip   time.Duration
	roundTripExcess time.Duration
	ownWriteDelay   time.Duration
	writeDelay      time.Duration
	diskTimes       []diskTime
	backoff         timeoutBackoff
	grace           gracePeriod
	throughput      throughput
}

// StatusInterval returns the period of heartbeats and retransmission.
func (t *Timing) StatusInterval() time.Duration { return t.committee.StatusInterval }

// TickInterval returns the period at which deadlines are checked.
func (t *Timing) TickInterval() time.Duration { return t.committee.TickInterval() }

// RoundTrip returns the round trip within which a quorum answers. It is at most the base timeout.
func (t *Timing) RoundTrip() time.Duration { return t.roundTrip }

// BaseRoundTrip returns RoundTrip without queueing: it uses each peer's lowest sample, so it measures
// distance and does not rise with load.
func (t *Timing) BaseRoundTrip() time.Duration { return t.baseRoundTrip }

// RoundTripExcess returns the recent peak by which the quorum's round trip exceeded RoundTrip, which reacts
// too slowly to a burst of load. It is at most a quarter of the network timeout.
func (t *Timing) RoundTripExcess() time.Duration { return t.roundTripExcess }

// WriteDelay returns the duration of the slowest recent log write, of this replica or of the quorum-th
// fastest one, whichever is longer. It is at most MaxWriteDelay.
func (t *Timing) WriteDelay() time.Duration { return t.writeDelay }

// OwnWriteDelay returns this replica's part of WriteDelay.
func (t *Timing) OwnWriteDelay() time.Duration { return t.ownWriteDelay }

func (t *Timing) updateEstimates(table *Table, ownWriteDelay time.Duration) {
	oldest := t.runtime.Now() - recentTimeouts*t.NetworkTimeout()
	findEstimate := func(minSampleCount int, getEstimate func(*Peer) time.Duration) (time.Duration, bool) {
		return table.findQuorumValue(func(peer *Peer) (time.Duration, bool) {
			if peer.Status == nil || peer.roundTrip.sampleCount < minSampleCount || peer.StatusAt <= oldest {
				return 0, false
			}
			return getEstimate(peer), true
		})
	}
	quorumWriteDelay, found := table.findQuorumValue(func(peer *Peer) (time.Duration, bool) {
		if peer.Status == nil || !table.isRecent(peer.HeardAt) {
			return 0, false
		}
		return peer.Status.WriteDelay, true
	})
	if !found {
		quorumWriteDelay = t.writeDelay
	}
	t.ownWriteDelay, t.writeDelay = ownWriteDelay, min(max(ownWriteDelay, quorumWriteDelay), MaxWriteDelay)
	t.recordDiskTime()
	if roundTrip, found := findEstimate(2, func(peer *Peer) time.Duration { return peer.roundTrip.GetMinimum() }); found {
		// Statuses that were buffered during a pause look as slow as the pause was long, so the estimate
		// rises no faster than time passes.
		t.roundTrip = min(roundTrip, t.roundTrip+t.TickInterval(), t.committee.BaseTimeout)
	}
	if roundTrip, found := findEstimate(baseSampleCount, func(peer *Peer) time.Duration { return peer.baseRoundTrip }); found {
		t.baseRoundTrip = roundTrip
	}
	t.baseRoundTrip = min(t.baseRoundTrip, t.roundTrip)
	t.grace.longestRoundTrip = table.findLongestRoundTrip()
	// When near voters fall silent, the quorum needs distant ones at once.
	latest, _ := table.findQuorumValue(func(peer *Peer) (time.Duration, bool) {
		return peer.lastRoundTrip, peer.Status != nil && peer.roundTrip.sampleCount >= 2 && table.isRecent(peer.HeardAt)
	})
	t.roundTripExcess = min(max(latest-t.roundTrip, t.roundTripExcess-t.TickInterval()/8, 0), t.NetworkTimeout()/4)
}
