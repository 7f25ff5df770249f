package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/submitter"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

func (s *server) submitPayment(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	return s.submitTransfer(ctx, writer, request, false)
}

func (s *server) moveLiquidity(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	return s.submitTransfer(ctx, writer, request, true)
}

// submission is a transfer on its way to an outcome.
type submission struct {
	// Return is nil unless the transfer is a return.
	*payment.Return
	// instruction stays nil if a return gets its outcome without one.
	instruction []byte
	outcome     submitter.Outcome
	// conflict is the record with other content that held the ID of a return, or nil.
	conflict *outgoingindex.Record
	// mayBeForgotten means that the return may have settled under protocol version 2, and its record have expired.
	mayBeForgotten bool
	mark           rowMark
}

func (s *server) parseSubmission(submitted *api.Payment, isLiquidity bool) (parsed submission, err error) {
	switch {
	case submitted.IsLiquidity() != isLiquidity:
		err = fmt.Errorf("purpose is %.40q; funding and defunding, and nothing else, go to %s", submitted.Purpose, api.LiquidityPath)
	case submitted.IsReturn():
		parsed.Return, err = submitted.ParseReturn(s.currency)
	default:
		parsed.instruction, err = submitted.EncodeInstruction(s.currency)
	}
	return parsed, err
}

func (s *server) submitTransfer(ctx context.Context, writer http.ResponseWriter, request *http.Request, isLiquidity bool) error {
	var submitted api.Payment
	if err := readBody(writer, request, maxBodySize, &submitted); err != nil {
		return err
	}
	parsed, err := s.parseSubmission(&submitted, isLiquidity)
	if err != nil {
		return newInvalidError(err)
	}
	outcomes, err := s.executePayments(ctx, []api.Payment{submitted}, []submission{parsed}, maxBodySize)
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
	uploadStart := time.Now()
	encoded, err := receiveBody(writer, request, maxBatchBodySize)
	if err != nil {
		return err
	}
	// The upload has timeouts of its own, and may take longer than the caller's wait for the outcomes.
	ctx, cancel := extendDeadline(ctx, request, time.Since(uploadStart)-body.waitDuration)
	defer cancel()
	bodySize := int64(len(encoded))
	if s.decodedBytes.Acquire(ctx, bodySize) != nil {
		return newOverloadedError(fmt.Errorf("batches of %d bytes are waiting for their outcomes", decodedBudget))
	}
	releaseDecodedBytes := sync.OnceFunc(func() { s.decodedBytes.Release(bodySize) })
	defer releaseDecodedBytes()
	const smallPaymentSize = 160
	batch := api.Batch{Payments: make(api.PaymentList, 0, min(len(encoded)/smallPaymentSize, api.MaxBatchPayments))}
	if err := decodeBody(encoded, &batch); err != nil {
		return err
	}
	if len(batch.Payments) == 0 {
		return newInvalidError(errors.New("payments is empty"))
	}
	submissions := make([]submission, len(batch.Payments))
	for index := range batch.Payments {
		parsed, err := s.parseSubmission(&batch.Payments[index], false)
		if err != nil {
			return newInvalidError(fmt.Errorf("payments[%d].%w; no payment of the batch was sent", index, err))
		}
		submissions[index] = parsed
	}
	// A batch with returns may wait for history, so it moves to their budget.
	if hasReturns(submissions) {
		releaseDecodedBytes()
		body.releaseBudget()
	}
	outcomes, err := s.executePayments(ctx, batch.Payments, submissions, bodySize)
	if err != nil {
		return err
	}
	writeBody(writer, http.StatusOK, &api.BatchOutcome{Outcomes: outcomes})
	return nil
}

func newOverloadedError(cause error) error {
	return newError(http.StatusServiceUnavailable, api.CodeOverloaded, fmt.Sprintf("this request was not accepted; retry later: %v", cause))
}

func newOutcomeUnknownError(cause error) error {
	return newError(http.StatusGatewayTimeout, api.CodeOutcomeUnknown, fmt.Sprintf("outcome unknown; retry with the same ID (%v)", cause))
}

// executeInstructions is for instructions that may change state, so a timeout leaves the outcome unknown.
func (s *server) executeInstructions(ctx context.Context, instructions [][]byte) ([]submitter.Outcome, error) {
	outcomes, err := s.submitter.Submit(ctx, instructions)
	if err != nil {
		return nil, convertSubmitError(err)
	}
	return outcomes, nil
}

func convertSubmitError(err error) error {
	if errors.Is(err, submitter.ErrOverloaded) {
		return newOverloadedError(err)
	}
	if _, isFenced := errors.AsType[*submitter.FencedError](err); !isFenced && !errors.Is(err, submitter.ErrCannotSign) && !errors.Is(err, submitter.ErrCallerRevoked) {
		return newOutcomeUnknownError(err)
	}
	return err
}

// selectExecutable returns the submissions that have an instruction and no refusal, and those instructions.
func selectExecutable(submissions []submission) ([]*submission, [][]byte) {
	rows, instructions := make([]*submission, 0, len(submissions)), make([][]byte, 0, len(submissions))
	for index := range submissions {
		if row := &submissions[index]; row.instruction != nil && row.outcome.State != submitter.StateRefused {
			rows, instructions = append(rows, row), append(instructions, row.instruction)
		}
	}
	return rows, instructions
}

// executeSubmissions sets the outcome of each submission that selectExecutable returns.
func (s *server) executeSubmissions(ctx context.Context, submissions []submission) error {
	rows, instructions := selectExecutable(submissions)
	answers, err := s.executeInstructions(ctx, instructions)
	for index, answer := range answers {
		rows[index].outcome = answer
	}
	return err
}

func hasReturns(submissions []submission) bool {
	return slices.ContainsFunc(submissions, func(current submission) bool { return current.Return != nil })
}

// executePayments executes submissions, which were parsed from payments, in a body of at most bodySize bytes.
func (s *server) executePayments(ctx context.Context, payments []api.Payment, submissions []submission, bodySize int64) (_ []api.Outcome, err error) {
	if hasReturns(submissions) {
		defer s.resolvingCalls.addCall(payments)()
	}
	if err = s.executeBatch(ctx, payments, submissions, bodySize); err == nil {
		err = s.fenceRefusals(ctx, payments, submissions)
	} else if fenced, isFenced := errors.AsType[*submitter.FencedError](err); isFenced && fenced.IsResendRequest {
		err = cmp.Or(s.fenceEarlierAttempts(ctx, payments, submissions), err)
	}
	if err != nil {
		return nil, err
	}
	outcomes := make([]api.Outcome, len(payments))
	for index := range outcomes {
		outcome, answer := &outcomes[index], &submissions[index].outcome
		outcome.ID, outcome.Repeated = payments[index].ID, answer.State == submitter.StateRepeated && submissions[index].mark != markFirstReport
		if answer.State == submitter.StateRefused {
			if outcome.Result = (api.Result{Status: answer.Reason.Status(), Reason: answer.Reason.String()}); submissions[index].mayBeForgotten {
				outcome.Status = api.StatusUnknown
			}
			continue
		}
		record := answer.Record
		outcome.Position, outcome.Time = &api.Position{Sequence: record.Sequence, Index: record.Index}, protocol.Timestamp(record.Time).ToTime()
		if outcome.Result, err = api.DecodeResult(record.Result); err != nil {
			return nil, err
		}
	}
	s.metrics.countOutcomes(outcomes)
	return outcomes, nil
}

// parseIdentifier returns the payment ID in the path, or the payment ID or UETR in the query.
func parseIdentifier(request *http.Request) (submitter.Identifier, error) {
	parameters := request.URL.Query()
	paymentID, uetr := cmp.Or(getPathValue(request, "id"), parameters.Get("id")), strings.ToLower(parameters.Get("uetr"))
	switch {
	case (paymentID == "") == (uetr == ""):
		return submitter.Identifier{}, errors.New("expected exactly one of the query parameters id and uetr")
	case uetr != "":
		return submitter.Identifier{Text: uetr, IsUETR: true}, payment.ValidateUETR(uetr)
	}
	return submitter.Identifier{Text: paymentID}, payment.ValidatePaymentID(paymentID)
}

// servePayment looks up the payment that request names, and answers with what describe makes of it.
func (s *server) servePayment(
	ctx context.Context, writer http.ResponseWriter, request *http.Request,
	describe func(*query.Entry, *api.OrderedPayment) (any, error),
) error {
	identifier, err := parseIdentifier(request)
	if err != nil {
		return newInvalidError(err)
	}
	found, err := s.lookUpPayment(ctx, identifier)
	switch {
	case err != nil:
		return err
	case found.State == submitter.StatePending:
		writeBody(writer, http.StatusAccepted, &api.Outcome{ID: found.PendingID, Result: api.Result{Status: api.StatusPending}})
		return nil
	case found.State == submitter.StateAbsent && identifier.IsUETR && s.committee.Version == protocol.Version1:
		return newError(http.StatusNotFound, api.CodeNotFound, "no recorded or pending payment has this UETR, but one may have executed: "+
			"protocol version 1, in which this cluster began, stored a UETR only if it was the payment's ID, and a dated payment leaves "+
			"the duplicate window; look the payment up by its ID, which is its TxId in pacs.008")
	case found.State == submitter.StateAbsent:
		return newError(http.StatusNotFound, api.CodeNotFound,
			"no payment with this identifier has executed or is pending, unless it had a date and executed before the duplicate window")
	}
	record := found.Record
	entry := &query.Entry{
		Sequence: record.Sequence, Index: record.Index, Time: protocol.Timestamp(record.Time),
		Member: s.member, Instruction: record.Instruction, Result: record.Result,
	}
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
