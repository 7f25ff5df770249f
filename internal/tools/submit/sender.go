package submit

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const (
	maxConcurrentLookups = 32
	// maxConflictsPerRequest keeps a body below the limit of any usual proxy.
	maxConflictsPerRequest = 256
)

// isSent reports whether row is a part of the body of its batch. An exported row is looked up instead if it is a
// return, funding or defunding, lacks its private details, or has an ID that a gateway refuses once the payment has expired.
func isSent(row paymentfile.Payment) bool {
	if row.ExportedPosition.Sequence == 0 {
		return true
	}
	return row.Purpose == payment.PurposePayment && !row.IsSealed && payment.ValidateNewPaymentID(row.ID) == nil
}

func hasMessageID(row paymentfile.Payment) bool { return row.Original.MessageID != "" }

// preparedBatch is a batch with the body of its request.
type preparedBatch struct {
	payments []paymentfile.Payment
	body     api.EncodedBatch
}

// sentBatch is a batch with the gateway's response or, from a payment stream, its outcomes. It has neither if no row was sent.
type sentBatch struct {
	payments []paymentfile.Payment
	response *api.BatchAnswer
	outcomes []api.Outcome
}

func prepareBatch(rows []paymentfile.Payment, currency payment.Currency) (preparedBatch, error) {
	payments := make([]api.Payment, 0, len(rows))
	var messageIDs []string
	hasMessage := slices.ContainsFunc(rows, hasMessageID)
	for index := range rows {
		if !isSent(rows[index]) {
			continue
		}
		payments = append(payments, rows[index].ToAPI(currency))
		if hasMessage {
			messageIDs = append(messageIDs, rows[index].Original.MessageID)
		}
	}
	body, err := api.EncodeBatch(payments)
	if err == nil && hasMessage {
		body.SetMessageIDs(messageIDs)
	}
	return preparedBatch{rows, body}, err
}

// sender makes the requests for one file.
type sender struct {
	gateway  *api.Client
	epochs   *protocol.Epochs
	currency payment.Currency
	timeout  time.Duration
	// maxBodySize is below the size of every body that was refused as too large.
	maxBodySize int
}

func (s *sender) sendRequest(ctx context.Context, request *api.Request) error {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	return s.gateway.SendWithRetries(ctx, request)
}

// isTooLarge reports whether a gateway or a proxy has refused the size of a body.
func isTooLarge(err error) bool {
	invalid, isInvalid := errors.AsType[*api.InvalidResponseError](err)
	return isInvalid && invalid.HTTPStatus == http.StatusRequestEntityTooLarge || api.HasCode(err, api.CodeTooLarge)
}

// fetchBatchResponse retries batch. It returns neither a response nor an error if batch is too large and can be divided.
func (s *sender) fetchBatchResponse(ctx context.Context, batch preparedBatch) (response *api.BatchAnswer, _ error) {
	isDivisible := len(batch.payments) > 1
	if isDivisible && batch.body.GetSize() > s.maxBodySize {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	err := api.Retry(ctx, func() error {
		received, err := s.gateway.SendBatch(ctx, batch.body)
		switch {
		case err == nil:
			response = &received
		case isDivisible && isTooLarge(err):
			s.maxBodySize = batch.body.GetSize() * 3 / 4
			return nil
		}
		return err
	})
	return response, err
}

// sendBatch emits the response to batch or, if a proxy limits the size of a body, those to its parts.
func (s *sender) sendBatch(ctx context.Context, batch preparedBatch, emit func(sentBatch) error) error {
	if !slices.ContainsFunc(batch.payments, isSent) {
		return emit(sentBatch{payments: batch.payments})
	}
	response, err := s.fetchBatchResponse(ctx, batch)
	if err != nil {
		return describeMissingOutcomes(batch.payments, err)
	}
	if response != nil {
		return emit(sentBatch{payments: batch.payments, response: response})
	}
	for half := range slices.Chunk(batch.payments, (len(batch.payments)+1)/2) {
		part, err := prepareBatch(half, s.currency)
		if err == nil {
			err = s.sendBatch(ctx, part, emit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// collectOutcomes returns the outcome of each row of batch.
func (s *sender) collectOutcomes(ctx context.Context, batch sentBatch) (sent []api.Outcome, err error) {
	sent = batch.outcomes
	if batch.response != nil {
		if sent, err = batch.response.DecodeOutcomes(); err != nil {
			return nil, err
		}
	}
	outcomes, repeats := make([]api.Outcome, len(batch.payments)), make([]*api.Outcome, len(batch.payments))
	lookups, lookupContext := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentLookups)
	for index := range batch.payments {
		row, outcome := &batch.payments[index], &outcomes[index]
		if !isSent(*row) {
			lookups.Go(func() error { return s.lookUpOutcome(lookupContext, row, outcome) })
		} else if *outcome, sent = sent[0], sent[1:]; s.mayBeVersion2Repeat(row, outcome) {
			lookups.Go(func() (err error) {
				repeats[index], err = s.lookUpVersion2Outcome(lookupContext, row)
				return err
			})
		}
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	s.applyVersion2Repeats(ctx, outcomes, repeats)
	return outcomes, s.recordConflicts(ctx, batch.payments, outcomes)
}

// recordConflicts gives the gateway the MsgId of each of rows that has got duplicate_id, which their JSON lacks. It must precede
// the report of outcomes.
func (s *sender) recordConflicts(ctx context.Context, rows []paymentfile.Payment, outcomes []api.Outcome) error {
	conflicts := paymentfile.ListMessageConflicts(outcomes, func(index int) *paymentfile.Payment { return &rows[index] })
	for part := range slices.Chunk(conflicts, maxConflictsPerRequest) {
		// A gateway of an earlier release keeps no such record.
		err := s.sendRequest(ctx, api.NewConflictsRequest(part))
		if err != nil && !api.HasCode(err, api.CodeInvalidRequest, api.CodeUnknownRoute) {
			return err
		}
	}
	return nil
}

// findPayment returns the payment with exactly paymentID, or nil.
func (s *sender) findPayment(ctx context.Context, paymentID string) (*api.OrderedPayment, error) {
	return api.FindExactID(paymentID, func(lookup *api.Request) error { return s.sendRequest(ctx, lookup) })
}

// lookUpOutcome sets outcome to what a repeat of the exported row would get.
func (s *sender) lookUpOutcome(ctx context.Context, row *paymentfile.Payment, outcome *api.Outcome) error {
	saved, err := s.findPayment(ctx, row.ID)
	if err != nil {
		return err
	}
	if saved != nil && saved.Position == row.ExportedPosition {
		*outcome = saved.GetRepeatOutcome()
		return nil
	}
	// The ID has left the duplicate window, and may have been used again.
	*outcome = api.Outcome{ID: row.ID, Result: api.Result{Status: api.StatusUnknown, Reason: payment.ReasonExpiredDate.String()}}
	return nil
}
