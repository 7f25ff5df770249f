package session

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// timeoutReview finds out whether a timeout of the preferred origin was a stall of the whole cluster. Every session would
// otherwise leave its member's replica after each view change. See journal/client-false-timeouts.md.
type timeoutReview struct {
	// lastNumber is that of the last request that the origin got before the timeout. It is 0 unless a review is running.
	lastNumber uint64
	origin     protocol.MemberID
	// lateAge is that of the time of the timeout.
	lateAge time.Duration
	// hasCopyFailed means that another replica has not delivered a request in time either.
	hasCopyFailed bool
}

// startTimeoutReview precedes the change of origin after a timeout, or after the second late request.
func (s *Session) startTimeoutReview() {
	t := &s.sender
	// In a long stall the origin gets another turn, with only the oldest request.
	if t.isOrigin(s.origins.preferred) && t.sentCount > 0 && s.calls[0].Request.Number > s.timeoutReview.lastNumber {
		s.timeoutReview = timeoutReview{lastNumber: s.calls[t.sentCount-1].Request.Number, origin: t.origin, lateAge: getLateAge(t.roundLatency.value)}
	}
}

// reviewTimeout takes a call that has just been confirmed. It ends the penalty of an origin that has delivered the call
// itself, either in the usual time or while another replica was no faster.
func (s *Session) reviewTimeout(now time.Duration, call *Call) {
	r := &s.timeoutReview
	if call.Request.Number > r.lastNumber || r.lastNumber == 0 {
		return
	}
	if call.copiedAt != Never && now-call.copiedAt >= s.sender.requestLatency.lowest/2 {
		r.hasCopyFailed = r.hasCopyFailed || now-call.copiedAt > r.lateAge
		return
	}
	if r.hasCopyFailed || now-call.signedAt < r.lateAge {
		s.origins.cancelPenalty(r.origin)
		s.hedging.leftLateAge = 0
		r.lastNumber = 0
	}
}
