package dispatch

import (
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const (
	// resendPeriod is how long a lookup waits for the resend of a request that an earlier record has made stale.
	// It exceeds the API's Retry-After.
	resendPeriod = 1500 * time.Millisecond
	// maxResendExtension bounds what a slow resend adds to the resendPeriod of the next.
	maxResendExtension = 30 * time.Second
	// resendTable is cleared when it has maxExpectedResends entries.
	maxExpectedResends = 1 << 17
)

// expectedResend describes the latest StaleError for one subject.
type expectedResend struct {
	// sequence is StaleError.Sequence.
	sequence              protocol.Sequence
	refusalTime, deadline time.Time
}

// resendTable keeps a caller that polls an ID from making every attempt to pay it stale. Safety does not depend on it.
// The zero value is ready for concurrent use.
type resendTable struct {
	mutex   sync.Mutex
	entries map[payment.Subject]expectedResend
	// latestDeadline is not before the deadline of any entry.
	latestDeadline time.Time
}

// expectResend makes lookups wait for the resend of rows, whose attempt with token has got stale. It covers every row,
// since the next lookup may be of another. Only a resend renews a recent wait, so repeated late copies cannot starve lookups.
func (r *resendTable) expectResend(rows []*Row, token FencingToken, stale *StaleError, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.entries == nil || len(r.entries) >= maxExpectedResends {
		r.entries = map[payment.Subject]expectedResend{}
	}
	for _, row := range rows {
		for _, subject := range row.listFencedSubjects() {
			deadline := now.Add(resendPeriod)
			previous, exists := r.entries[subject]
			switch {
			case !exists:
			case token.Sequence >= previous.sequence:
				deadline = deadline.Add(min(now.Sub(previous.refusalTime), maxResendExtension))
			case now.Sub(previous.deadline) < resendPeriod:
				continue
			}
			r.entries[subject] = expectedResend{sequence: stale.Sequence, refusalTime: now, deadline: deadline}
		}
	}
	r.latestDeadline = now.Add(resendPeriod + maxResendExtension)
}

// endWaits follows the acceptance of rows.
func (r *resendTable) endWaits(rows []*Row, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.entries) == 0 {
		return
	}
	if now.After(r.latestDeadline) {
		r.entries = nil
		return
	}
	for _, row := range rows {
		for _, subject := range row.listFencedSubjects() {
			delete(r.entries, subject)
		}
	}
}

func (r *resendTable) isResendExpected(subject payment.Subject, now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry, exists := r.entries[subject]
	return exists && now.Before(entry.deadline)
}
