package httpserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/receipt"
	"mirova.example/viewsync/internal/query"
)

// receiptBlockTimeout bounds the time for which an unavailable block holds a worker.
const receiptBlockTimeout = 10 * time.Second

// admitReceiptCall takes one of receiptCalls, which the caller must release unless there is an error.
func (s *Server) admitReceiptCall(ctx context.Context) error {
	err := waitForRateLimit(ctx, s.ReceiptLimit)
	if err == nil && !s.receiptCalls.TryAcquire(1) {
		return api.NewOverloadedError(errors.New("too many calls for receipts are in progress"))
	}
	return err
}

func (s *Server) getReceipt(ctx context.Context, x *exchange) error {
	if err := s.admitReceiptCall(ctx); err != nil {
		return err
	}
	defer s.receiptCalls.Release(1)
	return s.servePayment(ctx, x, func(entry *query.Entry, ordered *api.OrderedPayment) (any, error) {
		if ordered.Reservation == nil {
			return s.issueReceipt(ctx, entry, ordered)
		}
		// Replicas attest the decision, which the outbox lacks.
		decision, _, err := s.readPaymentAt(ctx, ordered.Position)
		if err != nil {
			return nil, err
		}
		return s.issueReceipt(ctx, decision, ordered)
	})
}

func (s *Server) getReceiptAt(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	position, err := api.ParsePosition(getPathValue(request, "position"))
	if err != nil {
		return newInvalidError(err)
	}
	if err := s.admitReceiptCall(ctx); err != nil {
		return err
	}
	defer s.receiptCalls.Release(1)
	entry, ordered, err := s.readPaymentAt(ctx, position)
	if err != nil {
		return err
	}
	// A payment between other members gets the same answer as no payment.
	if ordered == nil || !s.isParty(ordered) && !canReadAll(ctx) {
		return newError(http.StatusNotFound, api.CodeNotFound, "no payment that this token may read is at this position")
	}
	issued, err := s.issueReceipt(ctx, entry, ordered)
	if err == nil {
		writeBody(writer, http.StatusOK, issued)
	}
	return err
}

// readPaymentAt returns no payment if position is not in the order, or holds another kind of instruction.
func (s *Server) readPaymentAt(ctx context.Context, position api.Position) (*query.Entry, *api.OrderedPayment, error) {
	head, err := s.orderBarrier(ctx)
	if err != nil || position.Sequence > head {
		return nil, nil, err
	}
	var entry *query.Entry
	err = s.receiptWorkers.RunTask(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, receiptBlockTimeout)
		defer cancel()
		entries, _, err := s.Reader.ReadEntries(ctx, position.Sequence, position.Sequence)
		if found := query.FindEntry(entries, position.Index); found != nil {
			// A copy lets the block be freed.
			entry = new(*found)
			entry.Instruction, entry.Result = bytes.Clone(entry.Instruction), bytes.Clone(entry.Result)
		}
		return err
	})
	if err != nil || entry == nil {
		return nil, nil, err
	}
	ordered, err := api.DecodeEntry(entry, s.Currency, s.Keyring)
	return entry, ordered, err
}

func (s *Server) issueReceipt(ctx context.Context, entry *query.Entry, ordered *api.OrderedPayment) (*receipt.Receipt, error) {
	attestation, err := s.Reader.CollectAttestations(ctx, entry)
	if err != nil {
		return nil, fmt.Errorf("collect attestations: %w", err)
	}
	issued := receipt.New(s.Committee, ordered, attestation)
	return issued, issued.DiscloseKey(entry, s.Keyring)
}
