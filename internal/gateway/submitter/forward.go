package submitter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wallclock"
	"mirova.example/viewsync/payment"
)

// ForwardPath is where a gateway serves ServeForwarded. It holds the version of the encoding.
const ForwardPath = "/peer/v1"

const (
	// batchLookupHeader tells a standby of protocol version 3 that it may find several identifiers in one call.
	batchLookupHeader = "Viewsync-Peer-Batch-Lookup"
	maxForwardedSize  = 32 << 20
)

type callKind uint8

const (
	callProbe callKind = iota
	callSubmit
	callFindID
	callFindUETR
	// callFindUnfencedID is callFindID that adds no fence.
	callFindUnfencedID
	// callFindRefusedID is callFindID with fenceAbsentOrDated.
	callFindRefusedID
	callFindExpiringDuplicates
)

// forwardedCall is what a standby sends to the payer. Its answer has one outcome for each item.
type forwardedCall struct {
	kind callKind
	// deadline is an age of the term.
	deadline time.Duration
	// items holds the instructions to submit or compare, or the identifiers to find.
	items [][]byte
	// isAuthenticated means that the call has authenticatorHeader. Only such a call has the fields below.
	isAuthenticated bool
	token           FencingToken
	businessDay     payment.Date
	revocations     revocationUpdate
}

func (f *forwardedCall) Code(c *protocol.Codec) {
	protocol.Uint8(c, &f.kind)
	protocol.Uint64(c, &f.deadline)
	protocol.ListFunc(c, &f.items, MaxUnresolved, func(item *[]byte) { c.Bytes(item, protocol.MaxRequestSize/2) })
	if f.isAuthenticated {
		protocol.Uint64(c, &f.token.termID)
		protocol.Uint64(c, &f.token.termAge)
		protocol.Uint16(c, &f.businessDay)
		f.revocations.Code(c)
	}
}

type forwardedAnswer struct {
	termAge  time.Duration
	outcomes []Outcome
	// isAuthenticated is that of the call. Only then does the answer have the fields below.
	isAuthenticated bool
	// longestWait is term.getLongestWait.
	longestWait time.Duration
	revocations revocationUpdate
}

func (f *forwardedAnswer) Code(c *protocol.Codec) {
	if protocol.Uint64(c, &f.termAge); f.isAuthenticated {
		protocol.Uint64(c, &f.longestWait)
		f.revocations.Code(c)
	}
	protocol.ListFunc(c, &f.outcomes, MaxUnresolved, func(outcome *Outcome) {
		switch protocol.Uint8(c, &outcome.State); outcome.State {
		case StateAbsent:
		case StatePending:
			pendingID := []byte(outcome.PendingID)
			c.Bytes(&pendingID, protocol.MaxRequestSize)
			outcome.PendingID = string(pendingID)
		case StateRefused:
			protocol.Uint8(c, &outcome.Reason)
		case StateExecuted, StateRepeated:
			if outcome.Record == nil {
				outcome.Record = &outgoingindex.Record{}
			}
			protocol.Uint64(c, &outcome.Record.Sequence)
			protocol.Uint32(c, &outcome.Record.Index)
			protocol.Uint64(c, &outcome.Record.Time)
			c.Bytes(&outcome.Record.Instruction, protocol.MaxRequestSize)
			c.Bytes(&outcome.Record.Result, application.MaxResultSize)
		default:
			c.Fail("outcome state %d is unknown", outcome.State)
		}
	})
}

// ServeForwarded answers a call of a standby. It calls admit if the call has the credential of this gateway's
// current term, and after an error answers only a probe. It never forwards a call again.
func (s *Submitter) ServeForwarded(writer http.ResponseWriter, request *http.Request, admit func() error) {
	s.mutex.Lock()
	own := s.term
	s.mutex.Unlock()
	isAuthenticated := own != nil && hasSecret(request.Header, authenticatorHeader, computeCallCode(own.credential, request.Header))
	if own == nil || !isAuthenticated && !hasSecret(request.Header, credentialHeader, own.credential) {
		writer.Header().Set("Connection", "close")
		http.Error(writer, "this gateway does not hold that paying session", http.StatusMisdirectedRequest)
		return
	}
	if request.Header.Get(caughtUpHeader) != "" {
		s.updateState(func() { s.standbyProbeTime = time.Now() })
	}
	ctx, isAdmitted := WithOrigin(request.Context(), NewOrigin(request.Context(), wallclock.GetMonotonicTime())), admit() == nil
	call, answer := forwardedCall{isAuthenticated: isAuthenticated}, forwardedAnswer{isAuthenticated: isAuthenticated}
	err := call.readBody(request)
	if err == nil {
		if call.kind == callProbe {
			call.revocations.mergeInto(s.config.Revocations)
			answer.revocations = newRevocationUpdate(s.config.Revocations, call.revocations.digest)
		} else if call.revocations.differsFrom(s.config.Revocations) {
			err = errRevocationsDiffer
		}
	}
	if err == nil {
		answer.outcomes, err = own.answerCall(ctx, &call, isAdmitted)
	}
	status, body := http.StatusOK, []byte(nil)
	switch _, isFenced := errors.AsType[*FencedError](err); {
	case isFenced && isAuthenticated:
		status = http.StatusPreconditionFailed
	case isFenced || errors.Is(err, ErrOverloaded):
		// After any other status, a standby of an earlier release would send the fenced call again by itself.
		status, body = http.StatusTooManyRequests, []byte(err.Error())
	case errors.Is(err, errRevocationsDiffer):
		status, body = http.StatusConflict, []byte(err.Error())
	case err != nil:
		status, body = http.StatusServiceUnavailable, []byte(err.Error())
	}
	if body == nil {
		answer.termAge, answer.longestWait = time.Since(own.startTime), own.getLongestWait()
		body = protocol.Encode(&answer)
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	if isAuthenticated {
		writer.Header().Set(authenticatorHeader, computeAnswerCode(own.credential, request.Header, status, body))
	} else {
		writer.Header().Set(batchLookupHeader, "true")
	}
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // It fails only if the standby has gone.
}

func (f *forwardedCall) readBody(request *http.Request) error {
	encoded, err := io.ReadAll(io.LimitReader(request.Body, maxForwardedSize))
	if err != nil {
		return err
	}
	if f.isAuthenticated && hashBody(encoded) != request.Header.Get(digestHeader) {
		return fmt.Errorf("the body does not have the digest in %s", digestHeader)
	}
	return protocol.Decode(encoded, f)
}

func (t *term) answerCall(ctx context.Context, call *forwardedCall, isAdmitted bool) ([]Outcome, error) {
	switch {
	case call.kind == callProbe:
		return nil, t.checkOutboxWait()
	case !isAdmitted:
		return nil, ErrOverloaded
	case call.kind == callSubmit:
		instructions := decodeInstructions(call.items)
		for _, current := range instructions {
			current.deadline = t.startTime.Add(call.deadline)
		}
		origin := getOrigin(ctx)
		if origin.BusinessDay, origin.isFromEarlierRelease = call.businessDay, !call.isAuthenticated; call.isAuthenticated {
			origin.Token = &call.token
		}
		return t.submitInstructions(ctx, instructions)
	case call.kind > callFindExpiringDuplicates || len(call.items) == 0:
		return nil, fmt.Errorf("a call of kind %d with %d items is invalid", call.kind, len(call.items))
	case call.kind == callFindExpiringDuplicates:
		getOrigin(ctx).BusinessDay = call.businessDay
		return t.findExpiringDuplicates(ctx, decodeInstructions(call.items))
	}
	identifiers := make([]Identifier, len(call.items))
	for index, item := range call.items {
		identifiers[index] = Identifier{Text: string(item), IsUETR: call.kind == callFindUETR}
	}
	switch call.kind {
	case callFindUnfencedID:
		return t.findPayments(ctx, identifiers, fenceNone)
	case callFindRefusedID:
		return t.findPayments(ctx, identifiers, fenceAbsentOrDated)
	default:
		return t.findPayments(ctx, identifiers, fenceAbsent)
	}
}
