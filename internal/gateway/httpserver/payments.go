package httpserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/returns"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// transfers are the validated rows of one request.
type transfers struct {
	// payments is nil after parseRows unless a row is a return, because it is most of what the collector would scan.
	payments []api.Payment
	ids      []string
	rows     []dispatch.Row
	// messageIDs is nil, or has the MsgId of the ISO 20022 message of each row.
	messageIDs []string
	// returns is nil unless a row is a return. It then has one element for each row.
	returns              []*payment.Return
	isBatch, isLiquidity bool
	// releaseBudgets is set in a batch. It ends the charges for the size of the body.
	releaseBudgets func()
}

// newRowError refuses the whole request for cause, which begins with the name of a field of the row at index.
func (t *transfers) newRowError(index int, cause error) error {
	if t.isBatch {
		cause = fmt.Errorf("payments[%d].%w; no payment of the batch was sent", index, cause)
	}
	return newInvalidError(cause)
}

// parseRows sets ids, rows, returns and isLiquidity.
func (t *transfers) parseRows(currency payment.Currency, isLiquidity bool) error {
	t.rows = make([]dispatch.Row, len(t.payments))
	t.ids = make([]string, len(t.payments))
	t.isLiquidity = isLiquidity
	for index := range t.payments {
		t.ids[index] = t.payments[index].ID
		if err := t.parseRow(index, currency, isLiquidity); err != nil {
			return t.newRowError(index, err)
		}
	}
	if t.returns == nil {
		t.payments = nil
	}
	return nil
}

func (t *transfers) parseRow(index int, currency payment.Currency, isLiquidity bool) error {
	submitted := &t.payments[index]
	if submitted.IsLiquidity() != isLiquidity {
		return fmt.Errorf("purpose is %.40q; funding and defunding, and nothing else, go to %s", submitted.Purpose, api.LiquidityPath)
	}
	if !submitted.IsReturn() {
		instruction, err := submitted.EncodeInstruction(currency)
		t.rows[index] = dispatch.NewRow(instruction)
		return err
	}
	request, err := submitted.ParseReturn(currency)
	if err != nil {
		return err
	}
	if t.returns == nil {
		t.returns = make([]*payment.Return, len(t.payments))
	}
	t.returns[index] = request
	t.rows[index] = dispatch.NewUnresolvedReturn(request, payment.ReasonNone)
	return nil
}

// isRepeatOnly reports whether the ID of the row at index, or limits, which may be nil, let it only repeat a saved payment.
func (t *transfers) isRepeatOnly(index int, limits *access.Limits, currency payment.Currency) bool {
	return t.rows[index].ValidateNewID() != nil || t.checkRowLimits(index, limits, currency) != nil
}

func (s *Server) submitPayment(ctx context.Context, x *exchange) error {
	return s.submitTransfer(ctx, x, false)
}

func (s *Server) moveLiquidity(ctx context.Context, x *exchange) error {
	return s.submitTransfer(ctx, x, true)
}

func (s *Server) submitTransfer(ctx context.Context, x *exchange, isLiquidity bool) error {
	submitted := &transfers{payments: make([]api.Payment, 1)}
	if err := decodeBody(x.body, &submitted.payments[0]); err != nil {
		return err
	}
	return s.executeSingle(ctx, x, submitted, isLiquidity)
}

func (s *Server) cancelPayment(ctx context.Context, x *exchange) error {
	var cancelled api.Payment
	if err := decodeBody(x.body, &cancelled); err != nil {
		return err
	}
	if pathID := getPathValue(x.request, "id"); pathID != "" && pathID != cancelled.ID {
		return newInvalidError(fmt.Errorf("id is %.40q, expected %.40q as in the path", cancelled.ID, pathID))
	}
	scope := access.ScopePay
	if cancelled.IsLiquidity() {
		scope = access.ScopeLiquidity
	}
	if !x.hasScope(scope) {
		return newError(http.StatusForbidden, api.CodeInsufficientScope, fmt.Sprintf("the token lacks the scope %s, which this transfer needs", scope))
	}
	x.attempt.IsCancellation = true
	return s.executeSingle(ctx, x, &transfers{payments: []api.Payment{cancelled}}, cancelled.IsLiquidity())
}

func (s *Server) executeSingle(ctx context.Context, x *exchange, submitted *transfers, isLiquidity bool) error {
	transfer := &submitted.payments[0]
	if err := submitted.parseRows(s.Currency, isLiquidity); err != nil {
		return err
	}
	if isLiquidity {
		if err := s.checkLiquidityAccount(ctx, transfer); err != nil {
			return err
		}
	}
	outcomes, err := s.executeTransfers(ctx, x, submitted)
	if err != nil {
		return err
	}
	if x.attempt.IsCancellation && !outcomes[0].IsFinal() && (mayReachFutureAccount(transfer) || hasPayableMistypedIBAN(transfer)) {
		outcomes[0].Status = api.StatusUnknown
	}
	writeBody(x.writer, getOutcomeStatus(&outcomes[0]), &outcomes[0])
	return nil
}

func getOutcomeStatus(outcome *api.Outcome) int {
	if outcome.Position == nil {
		return http.StatusConflict
	}
	return http.StatusOK
}

// batchPool holds each *api.Batch that has no payments, with the memory of its earlier ones.
var batchPool = sync.Pool{New: func() any { return new(api.Batch) }}

func (s *Server) parseBatch(body []byte) (*transfers, error) {
	batch := batchPool.Get().(*api.Batch)
	if err := decodeBody(body, batch); err != nil {
		return nil, err
	}
	if len(batch.Payments) == 0 {
		return nil, newInvalidError(errors.New("payments is empty"))
	}
	submitted := &transfers{payments: batch.Payments, isBatch: true}
	if err := submitted.parseRows(s.Currency, false); err != nil {
		return nil, err
	}
	if submitted.payments == nil {
		clear(batch.Payments)
		batch.Payments = batch.Payments[:0]
		batchPool.Put(batch)
	}
	return submitted, nil
}

func (s *Server) submitBatch(ctx context.Context, x *exchange) error {
	releaseDecodedBytes, err := s.admitBatch(ctx, int64(len(x.body)))
	if err != nil {
		return err
	}
	defer releaseDecodedBytes()
	submitted, err := s.parseBatch(x.body)
	if err != nil {
		return err
	}
	if x.attempt.Isolation != dispatch.IsolationNone {
		submitted.releaseBudgets = x.newBudgetRelease(releaseDecodedBytes)
		return s.serveForwardedLines(ctx, x, submitted)
	}
	if submitted.messageIDs, err = api.ParseMessageIDs(x.request.Header.Get(api.MessageIDsHeader), len(submitted.rows)); err != nil {
		return newInvalidError(err)
	}
	outcomes, err := s.executeBatch(ctx, x, submitted, releaseDecodedBytes)
	if err == nil {
		writeBody(x.writer, http.StatusOK, &api.BatchOutcome{Outcomes: outcomes})
	}
	return err
}

// executeBatch takes the result of admitBatch as releaseDecodedBytes.
func (s *Server) executeBatch(ctx context.Context, x *exchange, submitted *transfers, releaseDecodedBytes func()) ([]api.Outcome, error) {
	submitted.releaseBudgets = x.newBudgetRelease(releaseDecodedBytes)
	x.attempt.NeedsPin = x.attempt.NeedsPin && len(submitted.rows) > 1
	x.attempt.MessageIDs = submitted.mapMessageIDs()
	outcomes, err := s.executeTransfers(ctx, x, submitted)
	if err == nil {
		submitted.recordRepeatedOrigins(ctx, x, outcomes)
	}
	return outcomes, err
}

// newBudgetRelease returns transfers.releaseBudgets for the batch of x.
func (x *exchange) newBudgetRelease(releaseDecodedBytes func()) func() {
	return func() {
		releaseDecodedBytes()
		x.releaseBody()
	}
}

// checkAndDispatch returns the outcomes of submitted, of which some may be reserved.
func (s *Server) checkAndDispatch(ctx context.Context, x *exchange, submitted *transfers) ([]dispatch.Outcome, error) {
	if err := s.enforceTokenLimits(ctx, x, submitted); err != nil {
		return nil, err
	}
	if err := s.checkNewIDs(ctx, x, submitted); err != nil {
		return nil, err
	}
	x.attempt.FirstReports = &x.firstReports
	return s.dispatchTransfers(ctx, x, submitted)
}

// waitForPayees is Acceptance.WaitForEach for the outcomes of submitted. A payee decides how long that takes, so x first
// releases what other requests need.
func (s *Server) waitForPayees(ctx context.Context, x *exchange, submitted *transfers, outcomes []dispatch.Outcome, report func(int, *dispatch.Outcome, error)) {
	if !hasReservation(outcomes) {
		return
	}
	if submitted.releaseBudgets != nil {
		submitted.releaseBudgets()
	}
	if x.standby != nil {
		x.standby.DeferResponse()
	}
	s.Acceptance.WaitForEach(ctx, x.route.Term, outcomes, report)
}

func (s *Server) executeTransfers(ctx context.Context, x *exchange, submitted *transfers) ([]api.Outcome, error) {
	results, err := s.checkAndDispatch(ctx, x, submitted)
	if err != nil {
		return nil, err
	}
	s.waitForPayees(ctx, x, submitted, results, func(index int, final *dispatch.Outcome, failure error) {
		if failure == nil {
			results[index] = *final
		} else {
			err = failure
		}
	})
	if err != nil {
		return nil, err
	}
	x.firstReports.RestoreStates(submitted.ids, results)
	outcomes := make([]api.Outcome, len(results))
	for index := range results {
		outcomes[index] = newSubmissionOutcome(submitted.ids[index], &results[index], &x.attempt)
	}
	s.metrics.countOutcomes(outcomes)
	return outcomes, nil
}

// checkNewIDs applies payment.ValidateNewPaymentID to each ID, unless an earlier release has saved it in exactly that spelling.
func (s *Server) checkNewIDs(ctx context.Context, x *exchange, submitted *transfers) error {
	for index := range submitted.rows {
		violation := submitted.rows[index].ValidateNewID()
		if violation == nil {
			continue
		}
		term, err := s.waitForTerm(ctx, x)
		if err != nil {
			return err
		}
		isSaved, err := submitted.isSavedExactly(ctx, term, index)
		if err != nil {
			return err
		}
		if isSaved {
			continue
		}
		// A superseded term may lack the payment.
		return cmp.Or(term.Confirm(ctx), submitted.newRowError(index, violation))
	}
	return nil
}

// isSavedExactly reports whether the ID of the row at index is saved in exactly that spelling: by the member, with the same
// content by a predecessor or, for a funding or defunding, by any agent.
func (t *transfers) isSavedExactly(ctx context.Context, term *dispatch.Term, index int) (bool, error) {
	paymentID := t.ids[index]
	holders, err := term.FindHolders(ctx, []payment.Subject{{Kind: payment.SubjectPaymentID, Text: paymentID}})
	if err != nil {
		return false, err
	}
	isInOutbox := holders[0] != nil && dispatch.DecodeTransfer(holders[0]).ID == paymentID
	if isInOutbox {
		return true, nil
	}
	if !t.isLiquidity {
		return term.IsInherited(ctx, t.rows[index])
	}
	repeat, err := term.FindLiquidityRepeat(ctx, &t.rows[index])
	return repeat != nil, err
}

func (s *Server) dispatchTransfers(ctx context.Context, x *exchange, submitted *transfers) ([]dispatch.Outcome, error) {
	if x.route.Term == nil {
		if known := s.Elector.FindKnownOutcomes(ctx, submitted.rows); known != nil && !hasReservation(known) {
			if err := s.Elector.WaitForRevocations(ctx); err != nil {
				return nil, dispatch.MarkUnknown(err)
			}
			return known, x.attempt.VerifyCaller(ctx)
		}
	}
	term, err := s.waitForTerm(ctx, x)
	if err != nil && ctx.Err() != nil {
		// Without a payer, nothing is known of an earlier request with the same IDs.
		return nil, dispatch.MarkUnknown(err)
	}
	if err != nil {
		return nil, err
	}
	if submitted.isLiquidity {
		return term.SubmitLiquidity(ctx, s.UncleanLiquidity, submitted.rows[0], &x.attempt)
	}
	if submitted.returns == nil {
		return term.Submit(ctx, submitted.rows, &x.attempt)
	}
	// A batch with returns may wait for history, so it moves to their budget.
	if submitted.isBatch {
		submitted.releaseBudgets()
	}
	batch := &returns.Batch{Payments: submitted.payments, Returns: submitted.returns, Rows: submitted.rows, BodySize: int64(len(x.body))}
	return s.Returns.Execute(ctx, term, batch, &x.attempt)
}

// newSubmissionOutcome returns what every entry reports for a submitted payment. It may modify result.
func newSubmissionOutcome(paymentID string, result *dispatch.Outcome, attempt *dispatch.Attempt) api.Outcome {
	result.RefuseMarkerRepeat(paymentID)
	outcome := newOutcome(paymentID, result)
	outcome.ApplyFinalityRule(attempt.IsCancellation)
	return outcome
}

func newOutcome(paymentID string, result *dispatch.Outcome) api.Outcome {
	outcome := api.Outcome{ID: paymentID, Repeated: result.State == dispatch.StateRepeated}
	if result.State == dispatch.StateRefused {
		outcome.Result = api.Result{Status: result.Reason.Status(), Reason: result.Reason.String()}
		if result.MayHaveExpired {
			outcome.Status = api.StatusUnknown
		}
		return outcome
	}
	record := result.Record
	outcome.Position = &api.Position{Sequence: record.Sequence, Index: record.Index}
	outcome.Time = protocol.Timestamp(record.Time).ToTime()
	outcome.Result, _ = api.DecodeOutcome(record.Instruction, record.Result) // It was decoded before it was stored or resolved.
	return outcome
}
