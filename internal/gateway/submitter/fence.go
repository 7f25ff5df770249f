package submitter

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"net"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wallclock"
	"mirova.example/viewsync/payment"
)

const (
	// A term keeps between one and two times fenceGenerationSize fences.
	fenceGenerationSize = 1 << 17
	// resendPeriod is how long a lookup waits for the resend of a call that its earlier fence refused. Otherwise a
	// caller that polls an ID would fence every attempt to pay it. It exceeds the API's Retry-After.
	resendPeriod = 1500 * time.Millisecond
	// maxResendExtension bounds what a slow resend adds to the resendPeriod of the next.
	maxResendExtension = 30 * time.Second
	// maxDeferredTerms bounds Submitter.deferredTermIDs.
	maxDeferredTerms = 1024

	fencingTokenFormat = "%x.%d"
)

// FencingToken is an instant of one term that is not after the start of a call. The zero value is of no term.
type FencingToken struct {
	termID  uint64
	termAge time.Duration
	// isUpperBound marks the arrival of a call from a standby of an earlier release, which drops the caller's token.
	// The call may be older, so the first such call with a fenced key is refused. Only a live caller sends it again.
	isUpperBound bool
}

func (f FencingToken) String() string { return fmt.Sprintf(fencingTokenFormat, f.termID, f.termAge) }

// ParseFencingToken is the inverse of FencingToken.String.
func ParseFencingToken(text string) (token FencingToken, err error) {
	if _, err := fmt.Sscanf(text, fencingTokenFormat, &token.termID, &token.termAge); err != nil || token.String() != text {
		return token, fmt.Errorf("the fencing token is %.50q, expected %v or one from a gateway's answer", text, FencingToken{})
	}
	return token, nil
}

// FencedError refuses a call that may be older than a lookup which reported one of its payments absent, or than
// another status change of its account.
type FencedError struct {
	// NextToken lets a resend pass. It is zero if the caller has gone.
	NextToken FencingToken
	// MayHaveExecuted means that an earlier attempt of the call reached a payer.
	MayHaveExecuted bool
	// IsResendRequest marks the result of RequestResend.
	IsResendRequest bool
}

func (*FencedError) Error() string {
	return "the call may be older than a lookup that found one of its payments absent, or than another status change of its account"
}

// markInterrupted records in err, if it is a FencedError, that an earlier attempt may have executed.
func markInterrupted(err error) (isFenced bool) {
	fenced, isFenced := errors.AsType[*FencedError](err)
	if isFenced {
		fenced.MayHaveExecuted = true
	}
	return isFenced
}

// Origin says when a call began. See journal/bugs/w1-payment-after-not-found.md.
type Origin struct {
	// Token is nil if the caller sent none. The call then counts from arrivalTime, and only while its caller is connected.
	Token       *FencingToken
	arrivalTime time.Time
	// connection is nil for a call of the gateway itself.
	connection *net.TCPConn
	// isFromEarlierRelease sets FencingToken.isUpperBound.
	isFromEarlierRelease bool
	// BusinessDay, unless it is 0, was current during an attempt of the call. A later date is refused even if that
	// day has closed since. Submit sets it where the order of a batch depends on it.
	BusinessDay payment.Date
	// BatchSequence is nil unless the caller keeps it, and BusinessDay, for all attempts of a batch. It is 0 until
	// PinBatch has set it.
	BatchSequence *protocol.Sequence
	// BatchPredecessors has a bit for each former member whose accounts the member owned at BatchSequence.
	BatchPredecessors big.Int
	// CheckCaller, unless it is nil, runs once a payer has been found, whose probe may have revoked the caller's token.
	CheckCaller func(context.Context) error
}

// NewOrigin returns the origin of a call that counts as having arrived at arrivalTime, on the connection of ctx if that has one.
// arrivalTime must come from wallclock.GetMonotonicTime.
func NewOrigin(ctx context.Context, arrivalTime time.Time) *Origin {
	return &Origin{arrivalTime: arrivalTime, connection: listener.GetTCPConnection(ctx)}
}

type originKey struct{}

// WithOrigin returns a context that passes origin to Submit.
func WithOrigin(ctx context.Context, origin *Origin) context.Context {
	return context.WithValue(ctx, originKey{}, origin)
}

// getOrigin returns the origin in ctx, or that of a call that begins now.
func getOrigin(ctx context.Context) *Origin {
	if origin, isSet := ctx.Value(originKey{}).(*Origin); isSet {
		return origin
	}
	return &Origin{arrivalTime: wallclock.GetMonotonicTime()}
}

// selectToken returns the caller's token, or else arrival. It checks the connection after arrival was determined, so a
// lookup that follows a disconnect either is later than arrival or has made this check fail.
func (o *Origin) selectToken(arrival FencingToken) (FencingToken, error) {
	switch {
	case o.Token != nil:
		return *o.Token, nil
	case o.connection != nil && listener.IsDisconnected(o.connection):
		return FencingToken{}, &FencedError{}
	}
	arrival.isUpperBound = o.isFromEarlierRelease
	return arrival, nil
}

// DeferToTokenIssuer refuses the first call whose token is of a term other than the payer's, and returns that token for
// the resend. Behind a load balancer, the resend thus reaches the issuer. Gateways that cannot reach each other would
// otherwise each claim a term for it, and refuse the token of the previous one, forever.
func (s *Submitter) DeferToTokenIssuer(origin *Origin) error {
	if origin.Token == nil || origin.Token.termID == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	termID := origin.Token.termID
	if s.payer != nil && s.payer.getTermID() == termID {
		return nil
	}
	// The payer may be superseded, and would issue useless tokens until the next poll.
	if sendIfEmpty(s.changes, struct{}{}); s.deferredTermIDs[termID] {
		return nil
	}
	if len(s.deferredTermIDs) >= maxDeferredTerms {
		clear(s.deferredTermIDs)
	}
	s.deferredTermIDs[termID] = true
	return &FencedError{NextToken: *origin.Token}
}

func (t *term) getTermID() uint64 { return t.queue.fences.termID }

func (p *peer) getTermID() uint64 { return getTermID(p.credential) }

// fenceScope selects the identifiers that a lookup fences.
type fenceScope uint8

const (
	fenceNone fenceScope = iota
	fenceAbsent
	// fenceAbsentOrDated also covers the identifier of a dated payment, which its expiry releases.
	fenceAbsentOrDated
)

// includesRecord reports whether an identifier with record, which may be nil, is fenced.
func (s fenceScope) includesRecord(record *outgoingindex.Record) bool {
	return s != fenceNone && (record == nil || s == fenceAbsentOrDated && GetPartition(record) != 0)
}

// fenceKey is an identifier of a payment, or an account whose status changes.
type fenceKey struct {
	Identifier
	isAccount bool
}

// listFenceKeys yields the keys whose fences refuse the instruction.
func (i *instruction) listFenceKeys(yield func(fenceKey) bool) {
	if i.kind == payment.KindSetStatus {
		var decoded payment.Instruction
		_ = decoded.Decode(i.data) // It has a kind, so it is valid.
		yield(fenceKey{Identifier{Text: payment.NormalizeAccountID(string(decoded.Account))}, true})
		return
	}
	for _, identifier := range i.identifiers {
		if !yield(fenceKey{Identifier: identifier}) {
			return
		}
	}
}

// fence refuses the calls whose token is not later than termAge.
type fence struct {
	termAge time.Duration
	// refusalAge and resendDeadline are ages of the term. The latter is 0 until a call with the key has been refused.
	refusalAge, resendDeadline time.Duration
	// hasRefusedUpperBound means that a call with the key and FencingToken.isUpperBound has been refused.
	hasRefusedUpperBound bool
}

// fenceTable holds the fences of one term. The mutex of the queue guards all but termID and startTime.
type fenceTable struct {
	termID    uint64
	startTime time.Time

	current, previous map[fenceKey]*fence
	// The fences in previous are not later than rotationAge, and the dropped ones not later than droppedAge.
	rotationAge, droppedAge time.Duration
}

func newFenceTable(termID uint64) *fenceTable {
	return &fenceTable{termID: termID, startTime: wallclock.GetMonotonicTime(), current: map[fenceKey]*fence{}, rotationAge: math.MinInt64, droppedAge: math.MinInt64}
}

func (f *fenceTable) getToken(instant time.Time) FencingToken {
	return FencingToken{termID: f.termID, termAge: instant.Sub(f.startTime)}
}

func (f *fenceTable) findFence(key fenceKey) *fence {
	if found := f.current[key]; found != nil {
		return found
	}
	return f.previous[key]
}

// addFence keeps hasRefusedUpperBound of an identifier, because a lookup may precede every attempt of a call. A standby of
// an earlier release makes one for each return.
func (f *fenceTable) addFence(key fenceKey) {
	replaced := f.findFence(key)
	f.storeFence(key, &fence{termAge: time.Since(f.startTime), hasRefusedUpperBound: !key.isAccount && replaced != nil && replaced.hasRefusedUpperBound})
}

func (f *fenceTable) storeFence(key fenceKey, stored *fence) {
	if len(f.current) >= fenceGenerationSize {
		f.current, f.previous, f.rotationAge, f.droppedAge = map[fenceKey]*fence{}, f.current, time.Since(f.startTime), f.rotationAge
	}
	f.current[key] = stored
}

func (f *fenceTable) isResendExpected(key fenceKey) bool {
	found := f.findFence(key)
	return found != nil && time.Since(f.startTime) < found.resendDeadline
}

// checkToken returns a FencedError unless token is later than every fence on instructions, in this term or an earlier one.
func (f *fenceTable) checkToken(token FencingToken, instructions []*instruction) error {
	now := f.getToken(wallclock.GetMonotonicTime())
	isComparable := token.termID == f.termID && f.droppedAge < token.termAge && token.termAge <= now.termAge
	for _, current := range instructions {
		for key := range current.listFenceKeys {
			if found := f.findFence(key); !isComparable || found != nil && (found.termAge >= token.termAge || token.isUpperBound && !found.hasRefusedUpperBound) {
				f.expectResend(token, isComparable, instructions, now.termAge)
				return &FencedError{NextToken: now}
			}
		}
	}
	return nil
}

// expectResend makes lookups wait for the resend of a call that was refused at refusalAge. If a lookup caused that, it
// covers every row, since the next lookup may be of another. Only a resend renews the wait, so repeated late copies cannot.
func (f *fenceTable) expectResend(token FencingToken, isComparable bool, instructions []*instruction, refusalAge time.Duration) {
	for _, current := range instructions {
		for key := range current.listFenceKeys {
			found := f.findFence(key)
			if found == nil && isComparable {
				found = &fence{termAge: math.MinInt64}
				f.storeFence(key, found)
			}
			if found == nil {
				continue
			}
			found.hasRefusedUpperBound = found.hasRefusedUpperBound || token.isUpperBound
			switch {
			case found.resendDeadline == 0:
				found.refusalAge, found.resendDeadline = refusalAge, refusalAge+resendPeriod
			case isComparable && token.termAge >= found.refusalAge:
				found.refusalAge, found.resendDeadline = refusalAge, refusalAge+resendPeriod+min(refusalAge-token.termAge, maxResendExtension)
			}
		}
	}
}

// recordAcceptance makes a status change fence the earlier ones of its account, and ends the wait for a payment's resend.
func (f *fenceTable) recordAcceptance(accepted *instruction) {
	for key := range accepted.listFenceKeys {
		if key.isAccount {
			f.addFence(key)
		} else if found := f.findFence(key); found != nil {
			found.resendDeadline = 0
		}
	}
}
