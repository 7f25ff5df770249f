package session

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// The number of rounds between two latency probes doubles from the first to the maximum. Each probeWeightUnit
	// in flight lengthens it by as much again, up to the maximum.
	firstProbeInterval = 8
	maxProbeInterval   = 256
	probeWeightUnit    = 32 << 10
	// followUpProbeInterval restarts the doubling when the round latency has grown by lateFactor.
	followUpProbeInterval = 2
	// maxProbeWeight bounds the requests that one latency probe copies.
	maxProbeWeight = 256 << 10
)

// latencyProbe sends a request through a second replica too. It finds an origin that was always slow or became
// slow gradually, and so never made a request late. The origin is left only if the requests before and
// after the copied one are both late in comparison, which a change of the cluster's load does not cause.
type latencyProbe struct {
	interval        int
	roundsSinceLast int
	// usualLatency is the lowest round latency since the doubling last restarted.
	usualLatency time.Duration

	// originEpoch is that of the running latency probe, or 0. Its copies went to target at sentAt.
	originEpoch   uint64
	target        protocol.MemberID
	sentAt        time.Duration
	latencyBefore time.Duration
	copyLatency   time.Duration
}

func (r *latencyProbe) countRound(roundLatency time.Duration) {
	r.roundsSinceLast++
	if roundLatency > getLateAge(r.usualLatency) {
		r.interval, r.roundsSinceLast, r.usualLatency = followUpProbeInterval, 0, roundLatency
	}
	r.usualLatency = min(r.usualLatency, roundLatency)
}

// startProbeIfDue follows the sending of requests. It copies all that are in flight, because the newest
// cannot execute without the others.
func (s *Session) startProbeIfDue(now time.Duration) {
	t, r := &s.sender, &s.latencyProbe
	interval := min(r.interval*(1+t.sentWeight/probeWeightUnit), maxProbeInterval)
	if r.roundsSinceLast < interval || t.sentWeight > maxProbeWeight || s.calls[t.sentCount-1].signedAt != now {
		return
	}
	*r = latencyProbe{interval: min(2*r.interval, maxProbeInterval), usualLatency: r.usualLatency}
	target, found := s.origins.selectAlternative(now, t.origin)
	if !found || t.roundLatency.value <= minLateAge {
		return
	}
	r.originEpoch, r.target, r.sentAt, r.latencyBefore = t.originEpoch, target, now, t.roundLatency.value
	s.recordCopies(now, s.calls[:t.sentCount])
	s.sendCalls(target, s.calls[:t.sentCount])
}

// evaluateProbe takes a call that has just been confirmed.
func (s *Session) evaluateProbe(now time.Duration, call *Call) {
	r := &s.latencyProbe
	if r.originEpoch != s.sender.originEpoch || call.signedAt < r.sentAt {
		return
	}
	if call.signedAt == r.sentAt {
		r.copyLatency = now - call.signedAt
		return
	}
	r.originEpoch = 0
	if min(r.latencyBefore, now-call.signedAt) > getLateAge(r.copyLatency) {
		s.replaceOrigin(now, timeoutPenalty, r.target)
	} else {
		s.origins.moveToBack(r.target)
	}
}
