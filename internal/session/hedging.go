package session

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// A request is late at lateFactor times the round latency, and not before minLateAge.
	lateFactor = 2
	minLateAge = 20 * time.Millisecond
	// hedgeLimit bounds the late events between two confirmations.
	hedgeLimit = 3
	// maxHedgedWeight is the weight in flight above which queues are the likely cause of lateness, and a
	// needless change of origin is expensive. Only the timeout applies then.
	maxHedgedWeight = 128 << 10
	// probationRoundCount is the number of rounds after a late request in which another ends the use of an origin.
	probationRoundCount = 4
)

// hedging copies a late request to another replica, long before the timeout. A stalled cluster makes
// requests late too, so the first one costs only the copy. The second changes the origin, and the
// penalty is long only if the new origin proves faster.
type hedging struct {
	// count is the number of late events since the last confirmation. The last copy among them went to
	// target at sentAt.
	count  int
	target protocol.ReplicaID
	sentAt time.Duration
	// lateAt is the time of the latest late event.
	lateAt time.Duration

	// leftOrigin was left at leftAt, when the late age was leftLateAge. That is 0 once the new origin has answered.
	leftOrigin  protocol.ReplicaID
	leftAt      time.Duration
	leftLateAge time.Duration
}

func getLateAge(usualLatency time.Duration) time.Duration {
	return max(lateFactor*usualLatency, minLateAge)
}

// getHedgeTime returns when the oldest request is late. While a backlog drains, none is.
func (s *Session) getHedgeTime() time.Duration {
	t, h := &s.sender, &s.hedging
	if !s.isOpen || !s.isOldestCallSent() || h.count == hedgeLimit || t.timeoutCount > 0 || t.overloadCount > 0 || t.sentWeight > maxHedgedWeight {
		return Never
	}
	lateAge := getLateAge(t.roundLatency.value)
	return max(max(s.calls[0].sentAt, h.sentAt)+lateAge, t.progressAt+lateAge/4)
}

// handleLateRequest leaves an origin that is on probation, and otherwise sends a copy.
func (s *Session) handleLateRequest(now time.Duration) {
	t, h := &s.sender, &s.hedging
	origin := &s.origins.states[t.origin]
	isRepeated := h.count == 0 && origin.probationRounds > 0
	origin.probationRounds, h.lateAt = probationRoundCount, now
	if h.count++; isRepeated {
		h.leftOrigin, h.leftAt, h.leftLateAge = t.origin, now, getLateAge(t.roundLatency.value)
		s.abandonOrigin(now, unavailablePenalty)
		return
	}
	if h.sentAt > 0 {
		s.origins.moveToBack(h.target)
	}
	h.sentAt = now
	if target, found := s.origins.selectAlternative(now, t.origin); found {
		h.target = target
		s.statistics.ResentRequests++
		s.sendSubmit(target, copyRequests(s.calls[:1]))
	}
}

// evaluateHedging takes a call that has just been confirmed.
func (s *Session) evaluateHedging(now time.Duration, call *Call, endsRound bool) {
	h, origin := &s.hedging, &s.origins.states[s.sender.origin]
	if h.count == 0 && call.sentAt < h.lateAt && call.originEpoch == s.sender.originEpoch {
		// The call waited behind a late one and was not copied, so the origin kept up with the copy.
		origin.probationRounds = 0
	} else if endsRound {
		origin.probationRounds = max(0, origin.probationRounds-1)
	}
	h.count, h.sentAt = 0, 0
	if call.signedAt >= h.leftAt {
		if now-call.signedAt < h.leftLateAge {
			s.origins.extendPenalty(now, h.leftOrigin)
		}
		h.leftLateAge = 0
	}
}
