package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/payments/gateway/submitter"
	"mirova.example/viewsync/internal/payments/receipt"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

func (s *server) submitPayment(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	var submitted api.Payment
	if err := readBody(writer, request, maxBodySize, &submitted); err != nil {
		return err
	}
	data, err := submitted.EncodeInstruction(s.currency)
	if err != nil {
		return newInvalidError(err)
	}
	outcomes, err := s.executePayments(ctx, []submitter.Instruction{{PaymentID: submitted.ID, Data: data}})
	if err != nil {
		return err
	}
	status := http.StatusOK
	if outcomes[0].Position == nil {
		status = http.StatusConflict
	}
	writeBody(writer, status, &outcomes[0])
	return nil
}

func (s *server) submitBatch(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	body := &budgetedBody{ReadCloser: request.Body, ctx: ctx, budget: s.batchBytes}
	defer body.releaseBudget()
	request.Body = body
	var batch api.Batch
	if err := readBody(writer, request, maxBatchBodySize, &batch); err != nil {
		return err
	}
	if len(batch.Payments) == 0 {
		return newInvalidError(errors.New("payments is empty"))
	}
	instructions := make([]submitter.Instruction, len(batch.Payments))
	for index := range batch.Payments {
		data, err := batch.Payments[index].EncodeInstruction(s.currency)
		if err != nil {
			return newInvalidError(fmt.Errorf("payments[%d].%w; no payment of the batch was sent", index, err))
		}
		instructions[index] = submitter.Instruction{PaymentID: batch.Payments[index].ID, Data: data}
	}
	outcomes, err := s.executePayments(ctx, instructions)
	if err != nil {
		return err
	}
	writeBody(writer, http.StatusOK, &api.BatchOutcome{Outcomes: outcomes})
	return nil
}

func newOverloadedError(cause error) error {
	return newError(http.StatusServiceUnavailable, api.CodeOverloaded, fmt.Sprintf("this request was not accepted; retry later: %v", cause))
}

// executeInstructions is for instructions that may change state, so a timeout leaves the outcome unknown.
func (s *server) executeInstructions(ctx context.Context, instructions []submitter.Instruction) ([]*outbox.Record, error) {
	records, err := s.submitter.Submit(ctx, instructions)
	if errors.Is(err, submitter.ErrOverloaded) {
		return nil, newOverloadedError(err)
	}
	if err != nil {
		return nil, newError(http.StatusGatewayTimeout, api.CodeOutcomeUnknown, fmt.Sprintf("outcome unknown; retry with the same ID (%v)", err))
	}
	return records, nil
}

func (s *server) executePayments(ctx context.Context, instructions []submitter.Instruction) ([]api.Outcome, error) {
	records, err := s.executeInstructions(ctx, instructions)
	if err != nil {
		return nil, err
	}
	outcomes := make([]api.Outcome, len(records))
	for index, record := range records {
		outcome := &outcomes[index]
		outcome.ID = instructions[index].PaymentID
		if !bytes.Equal(record.Instruction, instructions[index].Data) {
			outcome.Result = api.Result{Status: payment.StatusRejected, Reason: payment.ReasonDuplicateID.String()}
			continue
		}
		outcome.Position = &api.Position{Sequence: record.Sequence, Index: record.Index}
		if outcome.Result, err = api.DecodeResult(record.Result); err != nil {
			return nil, err
		}
	}
	s.metrics.countOutcomes(outcomes)
	return outcomes, nil
}

// servePayment looks up the payment that the path names, and answers with what describe makes of it.
func (s *server) servePayment(
	ctx context.Context, writer http.ResponseWriter, request *http.Request,
	describe func(*query.Entry, *api.OrderedPayment) (any, error),
) error {
	paymentID := getPathValue(request, "id")
	if err := payment.ValidatePaymentID(paymentID); err != nil {
		return newInvalidError(err)
	}
	record, isPending, err := s.submitter.Lookup(ctx, paymentID)
	switch {
	case err != nil:
		return err
	case isPending:
		writeBody(writer, http.StatusAccepted, &api.Outcome{ID: paymentID, Result: api.Result{Status: api.StatusPending}})
		return nil
	case record == nil:
		return newError(http.StatusNotFound, api.CodeNotFound, "no payment with this ID has executed or is pending")
	}
	entry := &query.Entry{Sequence: record.Sequence, Index: record.Index, Member: s.member, Instruction: record.Instruction, Result: record.Result}
	ordered, err := api.DecodeEntry(entry, s.currency)
	if err != nil {
		return err
	}
	body, err := describe(entry, ordered)
	if err != nil {
		return err
	}
	writeBody(writer, http.StatusOK, body)
	return nil
}

func (s *server) getPayment(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	if err := waitForRateLimit(ctx, s.readLimit); err != nil {
		return err
	}
	return s.servePayment(ctx, writer, request, func(_ *query.Entry, ordered *api.OrderedPayment) (any, error) { return ordered, nil })
}

func (s *server) getReceipt(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	if err := waitForRateLimit(ctx, s.receiptLimit); err != nil {
		return err
	}
	return s.servePayment(ctx, writer, request, func(entry *query.Entry, ordered *api.OrderedPayment) (any, error) {
		signatures, err := s.reader.CollectAttestations(ctx, entry)
		if err != nil {
			return nil, fmt.Errorf("collect attestations: %w", err)
		}
		return receipt.New(s.committee, ordered, signatures), nil
	})
}
