package session

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// A request is late at lateFactor times the round latency, and not before minLateAge.
	lateFactor = 2
	minLateAge = 20 * time.Millisecond
	// hedgeLimit bounds the copies that are sent between two confirmations.
	hedgeLimit = 3
	// probationRoundCount is the number of rounds after a late request in which another ends the use of an origin.
	probationRoundCount = 4
)

// hedging copies a late request to another replica, long before the timeout. A stalled cluster makes
// requests late too, so the first one does not change the origin and costs only the copy.
// Each confirmation resets it.
type hedging struct {
	// count is the number of late events since the last confirmation. The last copy went to target at sentAt.
	count  int
	target protocol.ReplicaID
	sentAt time.Duration
}

func (s *Session) getLateAge() time.Duration {
	return max(lateFactor*s.sender.roundLatency.value, minLateAge)
}

// getHedgeTime returns when the oldest request is late. While a backlog drains, none is.
func (s *Session) getHedgeTime() time.Duration {
	t, h := &s.sender, &s.hedging
	if !s.isOpen || !s.isOldestCallSent() || h.count == hedgeLimit || t.timeoutCount > 0 || t.overloadCount > 0 {
		return Never
	}
	lateAge := s.getLateAge()
	return max(max(s.calls[0].sentAt, h.sentAt)+lateAge, t.progressAt+lateAge/4)
}

// handleLateRequest leaves an origin that is on probation, and otherwise sends a copy.
func (s *Session) handleLateRequest(now time.Duration) {
	t, h := &s.sender, &s.hedging
	origin := &s.origins.states[t.origin]
	isRepeated := h.count == 0 && origin.probationRounds > 0
	origin.probationRounds = probationRoundCount
	if h.count++; isRepeated {
		s.startComparison(now, s.getLateAge())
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
