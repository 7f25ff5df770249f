package dispatch

import (
	"cmp"
	"context"
	"fmt"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// FencingToken is a block that had executed before a request was sent. The zero value is that of a request without one.
type FencingToken struct {
	IsPresent bool
	Sequence  protocol.Sequence
}

// ForeignToken stands for a token that a gateway of v0.4.0 has issued. No cluster reaches its block, so it is always stale.
var ForeignToken = FencingToken{IsPresent: true, Sequence: ^protocol.Sequence(0)}

// Floor bounds the negative responses that have no record: those of gateways of v0.4.0, and those whose records have
// expired. None of them is later than block Sequence while read payer returns Cutoff, so a lower token is stale.
type Floor struct {
	Sequence protocol.Sequence
	Cutoff   payment.Date
}

// UnknownFloor has a cutoff that no ledger has, so that Advance replaces it.
var UnknownFloor = Floor{Cutoff: payment.CurrentDay}

// Advance returns the floor after an ordered read in block sequence has returned cutoff.
func (f Floor) Advance(cutoff payment.Date, sequence protocol.Sequence) Floor {
	if cutoff == f.Cutoff {
		return f
	}
	return Floor{Sequence: sequence, Cutoff: cutoff}
}

// Pin is shared by all attempts of one batch, so that a retry never executes a refused row after later rows.
type Pin struct {
	// Sequence, unless it is 0, makes the term repeat each refusal of a row that was recorded after that block.
	Sequence protocol.Sequence
	// BusinessDay, unless it is 0, refuses any later date. The record of such a row may expire before the row does.
	BusinessDay payment.Date
	// Marks holds the refusals that a gateway of v0.4.0 can repeat, or has not recorded.
	Marks RowMarks
	// Predecessors is a big-endian bitmap of the former members whose accounts the member owned when the pin was issued.
	Predecessors string
}

// Attempt describes one delivery of a request.
type Attempt struct {
	Token FencingToken
	Pin   Pin
	// NeedsPin means that the caller can keep a Pin for its retries, and has none yet.
	NeedsPin bool
	// IsPinAdopted means that the gateway keeps Pin, for a caller that does not.
	IsPinAdopted bool
	// IsCancellation replaces each transfer by its cancellation, which no record makes stale.
	IsCancellation bool
	// Isolation must be IsolationNone with NeedsPin or a Pin.
	Isolation Isolation
	// TokenName names the caller's bearer token in the audit log. A standby of v0.4.0 sends none.
	TokenName string
	// MessageIDs, unless it is nil, maps the payment ID of each row to the MsgId of its ISO 20022 message. It is immutable.
	MessageIDs map[string]string
	// CheckCaller, unless it is nil, runs directly before the rows are queued.
	CheckCaller func(context.Context) error
	// OnAccepted, unless it is nil, runs on the submitting goroutine once the rows are queued and cannot be withdrawn. They
	// execute after all rows that were accepted before the submission. With IsolationStop, it runs only if none can be refused.
	OnAccepted func()
	// FirstReports, unless it is nil, gets the payments that have executed although the submission fails.
	FirstReports *FirstReports

	// isReserved means that ReserveBatch has checked Token.
	isReserved bool
}

func (a *Attempt) isBatch() bool { return a.NeedsPin || a.Pin.Sequence != 0 }

// VerifyCaller runs CheckCaller, and wraps its error in ErrCallerRevoked.
func (a *Attempt) VerifyCaller(ctx context.Context) error {
	if a.CheckCaller == nil {
		return nil
	}
	if err := a.CheckCaller(ctx); err != nil {
		return fmt.Errorf("%w; %w", err, ErrCallerRevoked)
	}
	return nil
}

// StaleError refuses a whole attempt, which then has had no effect. A live caller sends the request again with Sequence
// as its token, and with Pin. Nobody does that for a late copy.
type StaleError struct {
	Sequence protocol.Sequence
	Pin      Pin
	cause    string
}

func (e *StaleError) Error() string { return e.cause }

const missingPinCause = "a row of the batch may be refused, so all attempts of the batch need one sequence to keep its order"

var subjectNames = map[payment.SubjectKind]string{
	payment.SubjectPaymentID: "a lookup or refusal of the ID",
	payment.SubjectUETR:      "a lookup of the UETR",
	payment.SubjectAccount:   "a status change of the account",
}

// checkToken returns a StaleError unless attempt may sign row. It reads the floor, so it must follow the read of history.
func (t *Term) checkToken(attempt *Attempt, row *Row, history *rowHistory) *StaleError {
	if attempt.IsCancellation || attempt.isReserved || len(row.subjects) == 0 {
		return nil
	}
	token := attempt.Token
	if history.latestRefusal > token.Sequence {
		subject := row.listFencedSubjects()[history.latestRefusalIndex]
		return t.newStaleError(attempt, fmt.Sprintf("the request may be older than %s %q in block %d", subjectNames[subject.Kind], subject.Text, history.latestRefusal))
	}
	if !token.IsPresent {
		return nil
	}
	first := t.calendar.Load().floor.Sequence
	last := t.GetLatestSequence()
	if token.Sequence < first || token.Sequence > last {
		return t.newStaleError(attempt, fmt.Sprintf("the fencing token is not current, expected one for a block from %d to %d", first, last))
	}
	return nil
}

func (t *Term) newStaleError(attempt *Attempt, cause string) *StaleError {
	return &StaleError{Sequence: t.GetLatestSequence(), Pin: attempt.Pin, cause: cause}
}

// RequirePin returns a StaleError if attempt.NeedsPin. It precedes rows whose refusal the caller cannot rule out.
func (t *Term) RequirePin(ctx context.Context, attempt *Attempt) error {
	if !attempt.NeedsPin {
		return nil
	}
	return t.issuePin(ctx, t.newStaleError(attempt, missingPinCause))
}

// issuePin returns stale with a new Pin. It orders a read, because the pin must follow the refusals of all earlier
// submissions, and a superseded term does not know those of its successor.
func (t *Term) issuePin(ctx context.Context, stale *StaleError) error {
	if err := t.Confirm(ctx); err != nil {
		return err
	}
	stale.Sequence = t.GetLatestSequence()
	stale.Pin.Sequence = stale.Sequence
	stale.Pin.BusinessDay = cmp.Or(stale.Pin.BusinessDay, t.calendar.Load().today)
	return stale
}
