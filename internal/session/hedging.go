package session

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// A request is late at lateFactor times the round latency, and not before minLateAge.
	lateFactor = 2
	minLateAge = 20 * time.Millisecond
	// copyLimit bounds the copies while requests stay late, which add load when the cluster is the cause.
	copyLimit = 3
	// maxHedgedWeight is the weight in flight above which queues are the likely cause of lateness, and a
	// needless change of origin is expensive. Only the timeout applies then.
	maxHedgedWeight = 128 << 10
	// suspectRoundCount is the number of rounds after a late request in which another ends the use of an origin.
	suspectRoundCount = 4
)

// hedging copies a late request to another replica, long before the timeout. A stalled cluster makes
// requests late too, so the first one costs only the copy. The second changes the origin, and the
// penalty is long only if the new origin proves faster.
type hedging struct {
	// copyCount counts the copies since a request was last confirmed in time.
	copyCount int
	// The latest late event was at lateAt, when the late age was lateAge.
	lateAt  time.Duration
	lateAge time.Duration
	// isOldestCallLate and hasTarget say that the oldest call had a late event, and was copied to target.
	// target stays set afterwards, as the replacement of a suspect origin.
	isOldestCallLate bool
	hasTarget        bool
	target           protocol.MemberID

	// leftOrigin was left at leftAt, when the late age was leftLateAge. That is 0 once the new origin has answered.
	leftOrigin  protocol.MemberID
	leftAt      time.Duration
	leftLateAge time.Duration
}

func getLateAge(usualLatency time.Duration) time.Duration {
	return max(lateFactor*usualLatency, minLateAge)
}

// isOriginSuspect reports whether a late request ends the use of the origin.
func (s *Session) isOriginSuspect() bool {
	return s.origins.states[s.sender.origin].suspectRounds > 0 && !s.hedging.isOldestCallLate
}

// getHedgeTime returns when to act on the lateness of the oldest request. While a backlog drains, none is late.
func (s *Session) getHedgeTime() time.Duration {
	t, h := &s.sender, &s.hedging
	if !s.isOpen || !s.isOldestCallSent() || t.timeoutCount > 0 || t.overloadCount > 0 || t.sentWeight > maxHedgedWeight ||
		h.copyCount == copyLimit && !s.isOriginSuspect() {
		return Never
	}
	lateAge, waitStart := getLateAge(t.roundLatency.value), s.calls[0].sentAt
	if h.isOldestCallLate {
		waitStart = max(waitStart, h.lateAt)
	}
	return max(waitStart+lateAge, t.progressAt+lateAge/4)
}

// handleLateRequest leaves a suspect origin, and otherwise sends a copy.
func (s *Session) handleLateRequest(now time.Duration) {
	t, h := &s.sender, &s.hedging
	isSuspect := s.isOriginSuspect()
	s.origins.states[t.origin].suspectRounds = suspectRoundCount
	h.isOldestCallLate, h.lateAt, h.lateAge = true, now, getLateAge(t.roundLatency.value)
	if isSuspect {
		s.startTimeoutReview()
		h.leftOrigin, h.leftAt, h.leftLateAge = t.origin, now, h.lateAge
		s.replaceOrigin(now, unavailablePenalty, h.target)
		return
	}
	s.discardHedgeTarget()
	h.copyCount++
	if h.target, h.hasTarget = s.origins.selectAlternative(now, t.origin); h.hasTarget {
		s.recordCopies(now, s.calls[:1])
		s.sendCalls(h.target, s.calls[:1])
	}
}

// discardHedgeTarget follows a copy that did not help.
func (s *Session) discardHedgeTarget() {
	if h := &s.hedging; h.hasTarget {
		s.origins.moveToBack(h.target)
		h.hasTarget = false
	}
}

// evaluateHedging takes a call that has just been confirmed.
func (s *Session) evaluateHedging(now time.Duration, call *Call, endsRound bool) {
	h, origin := &s.hedging, &s.origins.states[s.sender.origin]
	switch {
	case h.isOldestCallLate && now > h.lateAt+h.lateAge:
		// No other replica was faster. Either the cluster is slow or those replicas are, which latency probes will show.
		origin.suspectRounds = 0
		s.discardHedgeTarget()
	case !h.isOldestCallLate && call.sentAt < h.lateAt && call.originEpoch == s.sender.originEpoch:
		// The call waited behind a late one and was not copied, so the origin kept up with the copy.
		origin.suspectRounds = 0
	case endsRound:
		origin.suspectRounds = max(0, origin.suspectRounds-1)
	}
	if !h.isOldestCallLate && now-call.signedAt < getLateAge(s.sender.roundLatency.value) {
		h.copyCount = 0
	}
	h.isOldestCallLate, h.hasTarget = false, false
	if call.signedAt >= h.leftAt {
		if now-call.signedAt < h.leftLateAge {
			s.origins.extendPenalty(now, h.leftOrigin)
		}
		h.leftLateAge = 0
	}
}
