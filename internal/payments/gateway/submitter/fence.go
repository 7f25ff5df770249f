package submitter

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"time"

	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/payment"
)

const (
	// A term keeps between one and two times fenceGenerationSize fences.
	fenceGenerationSize = 1 << 17
	// resendPeriod is how long a lookup waits for the resend of a call that its earlier fence refused. Otherwise a
	// caller that polls an ID would fence every attempt to pay it. It exceeds the API's Retry-After.
	resendPeriod = 1500 * time.Millisecond

	fencingTokenFormat = "%x.%d"
)

// FencingToken is an instant of one term that is not after the start of a call. The zero value is of no term.
type FencingToken struct {
	termID  uint64
	termAge time.Duration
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

// Origin says when a call began. See journal/w1-payment-after-not-found.md.
type Origin struct {
	// Token is nil if the caller sent none. The call then counts from arrivalTime, and only while its caller is connected.
	Token       *FencingToken
	arrivalTime time.Time
	// connection is nil for a call of the gateway itself.
	connection *net.TCPConn
	// BusinessDay, unless it is 0, was current during an attempt of the call. A later date is refused even if that
	// day has closed since. Submit sets it where the order of a batch depends on it.
	BusinessDay payment.Date
}

// NewOrigin returns the origin of a call that arrives now, on the connection of ctx if that has one.
func NewOrigin(ctx context.Context) *Origin {
	return &Origin{arrivalTime: time.Now(), connection: listener.GetTCPConnection(ctx)}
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
	return &Origin{arrivalTime: time.Now()}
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
	return arrival, nil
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
	// resendDeadline is an age of the term. It is 0 until the fence has refused a call.
	resendDeadline time.Duration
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
	return &fenceTable{termID: termID, startTime: time.Now(), current: map[fenceKey]*fence{}, rotationAge: math.MinInt64, droppedAge: math.MinInt64}
}

func (f *fenceTable) getToken(instant time.Time) FencingToken {
	return FencingToken{f.termID, instant.Sub(f.startTime)}
}

func (f *fenceTable) findFence(key fenceKey) *fence {
	if found := f.current[key]; found != nil {
		return found
	}
	return f.previous[key]
}

func (f *fenceTable) addFence(key fenceKey) {
	termAge := time.Since(f.startTime)
	if len(f.current) >= fenceGenerationSize {
		f.current, f.previous, f.rotationAge, f.droppedAge = map[fenceKey]*fence{}, f.current, termAge, f.rotationAge
	}
	f.current[key] = &fence{termAge: termAge}
}

func (f *fenceTable) isResendExpected(key fenceKey) bool {
	found := f.findFence(key)
	return found != nil && time.Since(f.startTime) < found.resendDeadline
}

// checkToken returns a FencedError unless token is later than every fence on instructions, in this term or an earlier one.
func (f *fenceTable) checkToken(token FencingToken, instructions []*instruction) error {
	now, isFenced := f.getToken(time.Now()), false
	isComparable := token.termID == f.termID && f.droppedAge < token.termAge && token.termAge <= now.termAge
	for _, current := range instructions {
		for key := range current.listFenceKeys {
			found := f.findFence(key)
			if isComparable && (found == nil || found.termAge < token.termAge) {
				continue
			}
			if isFenced = true; found != nil && found.resendDeadline == 0 {
				found.resendDeadline = now.termAge + resendPeriod
			}
		}
	}
	if isFenced {
		return &FencedError{NextToken: now}
	}
	return nil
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
