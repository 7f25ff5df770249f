package session

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
)

const (
	// The number of rounds between two trials doubles from the first to the maximum. Each trialWeightUnit
	// in flight lengthens it by as much again, up to the maximum.
	firstTrialInterval = 8
	maxTrialInterval   = 256
	trialWeightUnit    = 32 << 10
	// followUpTrialInterval restarts the doubling when the round latency has grown by lateFactor.
	followUpTrialInterval = 2
	// maxTrialWeight bounds the requests that one trial copies.
	maxTrialWeight = 256 << 10
)

// trial sends a request through a second replica too. It finds an origin that was always slow or became
// slow gradually, and so never made a request late. The origin is left only if the requests before and
// after the copied one are both late in comparison, which a change of the cluster's load does not cause.
type trial struct {
	interval        int
	roundsSinceLast int
	// usualLatency is the lowest round latency since the doubling last restarted.
	usualLatency time.Duration

	// originEpoch is that of the running trial, or 0. Its copies went to target at sentAt.
	originEpoch   uint64
	target        protocol.MemberID
	sentAt        time.Duration
	latencyBefore time.Duration
	copyLatency   time.Duration
}

func (r *trial) countRound(roundLatency time.Duration) {
	r.roundsSinceLast++
	if roundLatency > getLateAge(r.usualLatency) {
		r.interval, r.roundsSinceLast, r.usualLatency = followUpTrialInterval, 0, roundLatency
	}
	r.usualLatency = min(r.usualLatency, roundLatency)
}

// startTrialIfDue follows the sending of requests. It copies all that are in flight, because the newest
// cannot execute without the others.
func (s *Session) startTrialIfDue(now time.Duration) {
	t, r := &s.sender, &s.trial
	interval := min(r.interval*(1+t.sentWeight/trialWeightUnit), maxTrialInterval)
	if r.roundsSinceLast < interval || t.sentWeight > maxTrialWeight || s.calls[t.sentCount-1].signedAt != now {
		return
	}
	*r = trial{interval: min(2*r.interval, maxTrialInterval), usualLatency: r.usualLatency}
	target, found := s.origins.selectAlternative(now, t.origin)
	if !found || t.roundLatency.value <= minLateAge {
		return
	}
	r.originEpoch, r.target, r.sentAt, r.latencyBefore = t.originEpoch, target, now, t.roundLatency.value
	s.statistics.ResentRequests += t.sentCount
	for calls := range slices.Chunk(s.calls[:t.sentCount], clientapi.MaxSubmitRequests) {
		s.sendSubmit(target, copyRequests(calls))
	}
}

// evaluateTrial takes a call that has just been confirmed.
func (s *Session) evaluateTrial(now time.Duration, call *Call) {
	r := &s.trial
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
