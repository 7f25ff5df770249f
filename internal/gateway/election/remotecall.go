package election

// A standby of release v0.4.0 forwards requests as remote calls, in the messages of probes. This file serves them, so
// that a member's gateways can be upgraded one at a time. This release sends none.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

type callKind uint8

const (
	callNone callKind = iota
	callSubmit
	callFindID
	callFindUETR
	// callFindUnfencedID is callFindID without a record.
	callFindUnfencedID
	// callFindRefusedID precedes the standby's 409 for the IDs.
	callFindRefusedID
	// callFindExpiringDuplicates asks which rows are duplicates until the holder of their identifier expires.
	callFindExpiringDuplicates
)

// remoteCall gets one outcome for each item.
type remoteCall struct {
	kind callKind
	// deadline is ignored: a record stops a call that arrives after its caller has been told of its absence.
	deadline time.Duration
	// items holds the instructions to submit or compare, or the identifiers to find.
	items [][]byte
	// termID and termAge are the two parts of the fencing token.
	termID      uint64
	termAge     time.Duration
	businessDay payment.Date
}

func (r *remoteCall) Code(c *protocol.Codec) {
	protocol.Uint8(c, &r.kind)
	protocol.Uint64(c, &r.deadline)
	protocol.ListFunc(c, &r.items, dispatch.MaxUnresolved, func(item *[]byte) { c.Bytes(item, protocol.MaxRequestSize/2) })
	protocol.Uint64(c, &r.termID)
	protocol.Uint64(c, &r.termAge)
	protocol.Uint16(c, &r.businessDay)
}

type remoteOutcomes []dispatch.Outcome

func (r *remoteOutcomes) Code(c *protocol.Codec) {
	protocol.ListFunc(c, (*[]dispatch.Outcome)(r), dispatch.MaxUnresolved, func(outcome *dispatch.Outcome) {
		protocol.Uint8(c, &outcome.State)
		switch outcome.State {
		case dispatch.StateAbsent:
		case dispatch.StatePending:
			pendingID := []byte(outcome.PendingID)
			c.Bytes(&pendingID, protocol.MaxRequestSize)
			outcome.PendingID = string(pendingID)
		case dispatch.StateRefused:
			protocol.Uint8(c, &outcome.Reason)
		case dispatch.StateExecuted, dispatch.StateRepeated:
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

// The standby gives its caller the token TERM.AGE, where AGE is the termAge of a refusal. That is an encoded block:
// encodedAgeOrigin plus a multiple of encodedAgeUnit. For a caller without a token, the standby makes one up from its own
// clock, in nanoseconds. Only in the probe interval after a refusal is that near an encoded block, and then it is one
// with a probability of 2^-24. Such a caller therefore counts as having no token.
const (
	encodedAgeOrigin time.Duration = -1 << 62
	encodedAgeUnit   time.Duration = 1 << 24
)

func encodeAge(sequence protocol.Sequence) time.Duration {
	return encodedAgeOrigin + time.Duration(sequence)*encodedAgeUnit
}

// getTermID returns the first part of the tokens that a standby of v0.4.0 issues for the term with credential.
func getTermID(credential string) uint64 {
	digest := sha256.Sum256([]byte(credential))
	return binary.BigEndian.Uint64(digest[:])
}

func (r *remoteCall) decodeToken(credential string) dispatch.FencingToken {
	offset := r.termAge - encodedAgeOrigin
	isEncodedBlock := offset >= 0 && r.termAge < encodedAgeOrigin/2 && offset%encodedAgeUnit == 0
	switch {
	case r.termID == 0:
		return dispatch.FencingToken{IsPresent: true, Sequence: protocol.Sequence(r.termAge)}
	case r.termID != getTermID(credential):
		return dispatch.ForeignToken
	case isEncodedBlock:
		return dispatch.FencingToken{IsPresent: true, Sequence: protocol.Sequence(offset / encodedAgeUnit)}
	}
	return dispatch.FencingToken{}
}

// errStandbyOutdated refuses a standby of v0.4.0, which answers a lookup with null if it cannot decode the payment.
var errStandbyOutdated = errors.New("release v0.4.0 cannot decode the payments of protocol version 5; upgrade this standby, or use another gateway")

func hasCompactRecord(outcome dispatch.Outcome) bool {
	var decoded payment.Instruction
	return outcome.Record != nil && decoded.Decode(outcome.Record.Instruction) == nil && decoded.Version >= payment.CompactVersion
}

func (r *StandbyRequest) serveRemoteCall(received *probe, isAdmitted bool) {
	var outcomes []dispatch.Outcome
	err := dispatch.ErrOverloaded
	if r.elector.getVersion() >= payment.CompactVersion {
		err = errStandbyOutdated
	} else if isAdmitted {
		outcomes, err = r.executeRemoteCall(r.request.Context(), received)
	}
	// The activation may have happened during the call, or before this gateway has learned of it.
	if slices.ContainsFunc(outcomes, hasCompactRecord) {
		err = errStandbyOutdated
	}
	response := r.newProbeResponse()
	stale, isStale := errors.AsType[*dispatch.StaleError](err)
	switch {
	case err == nil:
		response.outcomes = outcomes
		r.WriteResponse(&Response{Status: http.StatusOK, Body: protocol.Encode(response)})
	case isStale:
		response.termAge = encodeAge(stale.Sequence)
		r.WriteResponse(&Response{Status: http.StatusPreconditionFailed, Body: protocol.Encode(response)})
	case errors.Is(err, dispatch.ErrOverloaded):
		r.WriteResponse(&Response{Status: http.StatusTooManyRequests})
	case errors.Is(err, ErrRevocationsDiffer):
		r.WriteResponse(&Response{Status: http.StatusConflict})
	default:
		r.WriteResponse(&Response{Status: http.StatusServiceUnavailable, Body: []byte(err.Error())})
	}
}

func (r *StandbyRequest) executeRemoteCall(ctx context.Context, received *probe) ([]dispatch.Outcome, error) {
	call := &received.call
	switch {
	case len(call.items) == 0:
	case call.kind == callSubmit:
		return r.submitItems(ctx, received)
	case call.kind == callFindExpiringDuplicates:
		return r.findExpiringDuplicates(ctx, call.items)
	case call.kind == callFindUnfencedID:
		// The standby's readiness check and its search for stalls rely on the confirmation.
		if err := r.term.Confirm(ctx); err != nil {
			return nil, err
		}
		return r.term.Peek(ctx, call.listSubjects())
	case call.kind == callFindRefusedID:
		holders, err := r.term.FenceSubjects(ctx, call.listSubjects())
		outcomes := make([]dispatch.Outcome, len(holders))
		for index, holder := range holders {
			if holder != nil {
				outcomes[index] = dispatch.Outcome{State: dispatch.StateRepeated, Record: holder}
			}
		}
		return outcomes, err
	case len(call.items) == 1 && (call.kind == callFindID || call.kind == callFindUETR):
		outcome, err := r.term.Lookup(ctx, call.listSubjects()[0], true)
		return []dispatch.Outcome{outcome}, err
	}
	return nil, fmt.Errorf("a call of kind %d with %d items is invalid", call.kind, len(call.items))
}

func (r *remoteCall) listSubjects() []payment.Subject {
	kind := payment.SubjectPaymentID
	if r.kind == callFindUETR {
		kind = payment.SubjectUETR
	}
	subjects := make([]payment.Subject, len(r.items))
	for index, item := range r.items {
		subjects[index] = payment.Subject{Kind: kind, Text: string(item)}
	}
	return subjects
}

func (r *StandbyRequest) submitItems(ctx context.Context, received *probe) ([]dispatch.Outcome, error) {
	call := &received.call
	attempt := &dispatch.Attempt{
		Token:       call.decodeToken(r.term.credential),
		Pin:         dispatch.Pin{BusinessDay: call.businessDay},
		CheckCaller: func(context.Context) error { return r.elector.checkRevocationDigest(received.revocations.digest) },
	}
	var first payment.Instruction
	_ = first.Decode(call.items[0]) // A malformed instruction has no Kind.
	if first.Kind == payment.KindSetStatus {
		outcome, err := r.term.ChangeStatus(ctx, call.items[0], attempt)
		return []dispatch.Outcome{outcome}, err
	}
	// The standby has no rule for new IDs, and no response makes it refuse a whole request as invalid.
	rows := dispatch.NewRows(call.items...)
	if err := r.term.RefuseInvalidNewIDs(ctx, rows); err != nil {
		return nil, err
	}
	// The standby forwards each funding or defunding in a call of its own.
	if len(rows) == 1 && first.Kind == payment.KindTransfer && first.Purpose.IsLiquidity() {
		return r.term.SubmitLiquidity(ctx, r.elector.config.UncleanLiquidity, rows[0], attempt)
	}
	outcomes, err := r.term.Submit(ctx, rows, attempt)
	for index := range outcomes {
		if outcomes[index].State == dispatch.StateRepeated {
			outcomes[index].RefuseMarkerRepeat(dispatch.DecodeTransfer(outcomes[index].Record).ID)
		}
	}
	return outcomes, err
}

func (r *StandbyRequest) findExpiringDuplicates(ctx context.Context, items [][]byte) ([]dispatch.Outcome, error) {
	var subjects []payment.Subject
	var itemIndexes []int
	dates := make([]payment.Date, len(items))
	for index, item := range items {
		transfer := dispatch.DecodeTransfer(&outgoingindex.Record{Instruction: item})
		dates[index] = transfer.Date
		for _, subject := range []payment.Subject{{Kind: payment.SubjectPaymentID, Text: transfer.ID}, {Kind: payment.SubjectUETR, Text: transfer.UETR}} {
			if subject.Text != "" {
				subjects = append(subjects, subject)
				itemIndexes = append(itemIndexes, index)
			}
		}
	}
	// The ledger may have released the identifiers since the term last read the cutoff.
	if err := r.term.Confirm(ctx); err != nil {
		return nil, err
	}
	found, err := r.term.Peek(ctx, subjects)
	outcomes := make([]dispatch.Outcome, len(items))
	for offset, current := range found {
		index := itemIndexes[offset]
		if current.Record == nil || payment.HasSameContent(current.Record.Instruction, items[index]) {
			continue
		}
		if dispatch.OutlastsHolder(dates[index], current.Record) {
			outcomes[index] = dispatch.Outcome{State: dispatch.StateRefused, Reason: payment.ReasonDuplicateID}
		}
	}
	return outcomes, err
}
