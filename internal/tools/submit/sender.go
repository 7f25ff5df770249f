package submit

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const maxConcurrentLookups = 32

// isSent reports whether row is a part of the body of its batch. An exported return, funding or defunding is
// looked up instead.
func isSent(row paymentfile.Payment) bool { return row.Purpose == payment.PurposePayment }

// preparedBatch is a batch with the body of its call.
type preparedBatch struct {
	payments []paymentfile.Payment
	body     api.EncodedBatch
}

// answeredBatch is a batch with the gateway's answer, which is nil if no row was sent.
type answeredBatch struct {
	payments []paymentfile.Payment
	answer   *api.BatchAnswer
}

func prepareBatch(rows []paymentfile.Payment, currency payment.Currency) (preparedBatch, error) {
	payments := make([]api.Payment, 0, len(rows))
	for index := range rows {
		if request := rows[index].Return; request != nil {
			payments = append(payments, api.NewReturn(request, currency))
		} else if isSent(rows[index]) {
			payments = append(payments, api.NewPayment(rows[index].Transfer, currency))
		}
	}
	body, err := api.EncodeBatch(payments)
	return preparedBatch{rows, body}, err
}

// sender makes the calls for one file.
type sender struct {
	gateway  *api.Client
	epochs   *protocol.Epochs
	currency payment.Currency
	timeout  time.Duration
	// maxBodySize is below the size of every body that was refused as too large.
	maxBodySize int
}

func (s *sender) retryCall(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	return api.Retry(ctx, func() error { return call(ctx) })
}

// sendBatch emits the answer to batch or, if a proxy limits the size of a body, those to its parts.
func (s *sender) sendBatch(ctx context.Context, batch preparedBatch, emit func(answeredBatch) error) error {
	if !slices.ContainsFunc(batch.payments, isSent) {
		return emit(answeredBatch{payments: batch.payments})
	}
	if isDivisible := len(batch.payments) > 1; batch.body.GetSize() <= s.maxBodySize || !isDivisible {
		var answer api.BatchAnswer
		err := s.retryCall(ctx, func(ctx context.Context) (err error) {
			answer, err = s.gateway.SendBatch(ctx, batch.body)
			return err
		})
		if err == nil {
			return emit(answeredBatch{batch.payments, &answer})
		}
		if failure, isRefusal := errors.AsType[*api.Error](err); !isRefusal || failure.HTTPStatus != http.StatusRequestEntityTooLarge || !isDivisible {
			return describeMissingOutcomes(batch.payments, err)
		}
		s.maxBodySize = batch.body.GetSize() * 3 / 4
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
func (s *sender) collectOutcomes(ctx context.Context, batch answeredBatch) (sent []api.Outcome, err error) {
	if batch.answer != nil {
		if sent, err = batch.answer.DecodeOutcomes(); err != nil {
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
				repeats[index], err = s.lookUpVersion2Outcome(lookupContext, row, outcome)
				return err
			})
		}
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	s.applyVersion2Repeats(ctx, outcomes, repeats)
	return outcomes, nil
}

// findPayment decodes the lookup of paymentID into answer, which stays unchanged if no payment has that ID.
func (s *sender) findPayment(ctx context.Context, paymentID string, answer any) error {
	err := s.retryCall(ctx, func(ctx context.Context) error {
		return s.gateway.Call(ctx, http.MethodGet, "/v1/payments?id="+url.QueryEscape(paymentID), nil, answer)
	})
	if failure, isRefusal := errors.AsType[*api.Error](err); isRefusal && failure.Code == api.CodeNotFound {
		return nil
	}
	return err
}

// lookUpOutcome sets outcome to what a repeat of the exported row would get.
func (s *sender) lookUpOutcome(ctx context.Context, row *paymentfile.Payment, outcome *api.Outcome) error {
	if err := s.findPayment(ctx, row.ID, outcome); err != nil {
		return err
	}
	// Otherwise the ID has left the duplicate window, and may have been used again.
	if outcome.Repeated = outcome.Position != nil && *outcome.Position == row.ExportedPosition; !outcome.Repeated {
		*outcome = api.Outcome{ID: row.ID, Result: api.Result{Status: api.StatusUnknown, Reason: payment.ReasonExpiredDate.String()}}
	}
	return nil
}
