package httpserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// lookup is a request for the payment with one identifier.
type lookup struct {
	subject payment.Subject
	// isFencing means that the absence of the payment is recorded, so that no earlier request executes it.
	isFencing bool
	// violation, unless it is nil, is why no new payment can have the ID.
	violation error
}

// parseLookup reads the payment ID in the path, or the payment ID or UETR in the query.
func parseLookup(request *http.Request) (*lookup, error) {
	parameters := request.URL.Query()
	isFencing, err := parseBoolean(parameters, fenceParameter)
	if err != nil {
		return nil, err
	}
	parsed := &lookup{isFencing: isFencing || !parameters.Has(fenceParameter)}
	paymentID := cmp.Or(getPathValue(request, "id"), parameters.Get("id"))
	uetr := strings.ToLower(parameters.Get("uetr"))
	switch {
	case (paymentID == "") == (uetr == ""):
		err = errors.New("expected exactly one of the query parameters id and uetr")
	case uetr != "":
		parsed.subject = payment.Subject{Kind: payment.SubjectUETR, Text: uetr}
		err = payment.ValidateUETR(uetr)
	default:
		parsed.subject = payment.Subject{Kind: payment.SubjectPaymentID, Text: paymentID}
		parsed.violation = payment.ValidateNewPaymentID(paymentID)
		err = payment.ValidatePaymentID(paymentID)
	}
	if err != nil {
		return nil, newInvalidError(err)
	}
	return parsed, nil
}

func (s *Server) findPayment(ctx context.Context, x *exchange, selected *lookup) (dispatch.Outcome, error) {
	if x.route.Term == nil {
		if record := s.Elector.FindUndatedRecord(ctx, selected.subject); record != nil && !record.IsReserved() {
			return dispatch.Outcome{State: dispatch.StateRepeated, Record: record}, nil
		}
	}
	term, err := s.waitForTerm(ctx, x)
	if err != nil {
		return dispatch.Outcome{}, err
	}
	found, err := term.Lookup(ctx, selected.subject, selected.isFencing && selected.violation == nil)
	if err == nil && found.Record.IsReserved() {
		found.Record, err = s.Acceptance.FindOutcome(ctx, term, found.Record, selected.isFencing)
	}
	if found.Record.IsReserved() {
		found = dispatch.Outcome{State: dispatch.StatePending, PendingID: dispatch.DecodeTransfer(found.Record).ID}
	}
	if err != nil || found.State != dispatch.StatePending || !selected.isFencing {
		return found, err
	}
	if err := s.Elector.CheckGeneration(ctx, term); err != nil {
		return found, fmt.Errorf("the payment is pending unless another gateway has made it, and %w", err)
	}
	return found, nil
}

// newAbsentError returns the response to a lookup that has found no payment.
func (s *Server) newAbsentError(selected *lookup) error {
	message := "no payment with this identifier has executed or is pending, unless it had a date and executed before the duplicate window"
	switch {
	case selected.violation != nil:
		return newInvalidError(selected.violation)
	case !selected.isFencing:
		message = "the gateway knows no payment with this identifier, but with fence=false an earlier request may have executed it or may still"
	case selected.subject.Kind == payment.SubjectUETR && s.Committee.Version == protocol.Version1:
		message = "no recorded or pending payment has this UETR, but one may have executed: " +
			"protocol version 1, in which this cluster began, stored a UETR only if it was the payment's ID, and a dated payment leaves " +
			"the duplicate window; look the payment up by its ID, which is its TxId in pacs.008"
	case len(s.Returns.Predecessors.ListIndexes()) > 0:
		message += ", or a former owner of the member's accounts sent it before that window"
	}
	return newError(http.StatusNotFound, api.CodeNotFound, message)
}

// newOwnEntry returns the entry of a record from the outbox.
func (s *Server) newOwnEntry(record *outgoingindex.Record) *query.Entry {
	return &query.Entry{
		Sequence: record.Sequence, Index: record.Index, Time: protocol.Timestamp(record.Time),
		Member: s.Member, Instruction: record.Instruction, Result: record.Result,
	}
}

// servePayment looks up the payment that the request names, and responds with what describe makes of it.
func (s *Server) servePayment(ctx context.Context, x *exchange, describe func(*query.Entry, *api.OrderedPayment) (any, error)) error {
	selected, err := parseLookup(x.request)
	if err != nil {
		return err
	}
	found, err := s.findPayment(ctx, x, selected)
	var entry *query.Entry
	switch {
	case err != nil:
		return err
	case found.State == dispatch.StatePending:
		writeBody(x.writer, http.StatusAccepted, &api.Outcome{ID: found.PendingID, Result: api.Result{Status: api.StatusPending}})
		return nil
	case found.State == dispatch.StateAbsent:
		entry, err = s.findInheritedEntry(ctx, x.route.Term, selected)
		if entry == nil {
			return cmp.Or(err, s.newAbsentError(selected))
		}
	default:
		entry = s.newOwnEntry(found.Record)
	}
	ordered, err := api.DecodeEntry(entry, s.Currency, s.Keyring)
	if err != nil {
		return err
	}
	body, err := describe(entry, ordered)
	if err != nil {
		return err
	}
	writeBody(x.writer, http.StatusOK, body)
	return nil
}

func (s *Server) getPayment(ctx context.Context, x *exchange) error {
	if err := waitForRateLimit(ctx, s.ReadLimit); err != nil {
		return err
	}
	return s.servePayment(ctx, x, func(_ *query.Entry, ordered *api.OrderedPayment) (any, error) { return ordered, nil })
}
