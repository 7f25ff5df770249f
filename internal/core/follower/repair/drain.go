package repair

import "time"

const (
	// The backlog must shrink at half the link's spare rate, and at least at a share of the live rate. That
	// share is small only if the link was seen to be saturated.
	saturatedDrainShare   = 1.0 / 32
	unsaturatedDrainShare = 1.0 / 2
	// fullLinkShare of the rate that responses reached counts as a full link.
	fullLinkShare = 0.85
	// drainTolerance covers the bursts of the live stream.
	drainTolerance = 100 * time.Millisecond
)

// traffic counts bytes over some time.
type traffic struct {
	duration time.Duration
	// fetched and pushed arrived in responses and from origins. The cluster committed decided.
	fetched, pushed, decided float64
}

func (t *traffic) add(other traffic) {
	*t = traffic{t.duration + other.duration, t.fetched + other.fetched, t.pushed + other.pushed, t.decided + other.decided}
}

// getSurplus returns what the link carried beyond the live stream.
func (t *traffic) getSurplus() float64 { return t.fetched + t.pushed - t.decided }

func (t *traffic) getReceiveRate() float64 { return (t.fetched + t.pushed) / t.duration.Seconds() }

// drain follows the live batches that queue at their origins while responses share the link with them.
// Nothing can cancel those batches. On a link below twice the live rate, fetching them too would keep
// their queue from ever shrinking.
type drain struct {
	startedAt time.Duration
	// busy covers the time in which responses occupied the link, and idle the time since the last one.
	busy, idle   traffic
	wasSaturated bool
	// maxDelay is for how long responses have occupied a saturated link since the chain was last complete. They
	// cannot have delayed a batch by more.
	maxDelay time.Duration
}

// isComplete reports whether the origins have made up for every byte that responses can have displaced.
func (d *drain) isComplete() bool {
	return d.idle.duration > drainTolerance && d.idle.getSurplus() > d.busy.fetched
}

// isTooSlow reports whether the origins leave so much of the link unused that fetching is faster.
func (d *drain) isTooSlow() bool {
	if d.idle.duration <= drainTolerance {
		return false
	}
	// Certificates can queue too, which distorts the surplus until they have caught up. Meanwhile it is
	// enough that the link stays full.
	if d.wasSaturated && d.idle.duration <= d.busy.duration && d.idle.getReceiveRate() >= fullLinkShare*d.busy.getReceiveRate() {
		return false
	}
	liveRate := (d.busy.decided + d.idle.decided) / (d.busy.duration + d.idle.duration).Seconds()
	spareRate, share := d.busy.getSurplus()/max(d.busy.duration, drainTolerance).Seconds(), unsaturatedDrainShare
	if d.wasSaturated {
		share = saturatedDrainShare
	}
	expected := max(spareRate/2, liveRate*share) * (d.idle.duration - drainTolerance).Seconds()
	return d.idle.getSurplus()+liveRate*drainTolerance.Seconds() <= expected
}
