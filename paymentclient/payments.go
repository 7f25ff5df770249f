package paymentclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// MaxBatchSize is the number of transfers that one call of PayBatch takes.
const MaxBatchSize = api.MaxBatchPayments

// Every error of Pay and PayBatch wraps exactly one of ErrRefused and ErrOutcomeUnknown.
var (
	// ErrRefused means that the call sent nothing.
	ErrRefused = errors.New("the payment was not sent")
	// ErrOutcomeUnknown means that the payment may have been made, or may still be. Sending it again
	// with the same ID is safe, and returns its outcome.
	ErrOutcomeUnknown = errors.New("the outcome is unknown")
	// ErrNotFound means that the payment has not executed and will not unless it is sent again, or
	// that it had a date and has left the duplicate window. FindByUETR also returns it for a payment of protocol
	// version 1 whose ID was not its UETR.
	ErrNotFound = errors.New("no payment has this identifier")
)

// Outcome is what became of a payment.
type Outcome struct {
	ID string
	// Status is payment.StatusSettled, payment.StatusRejected or payment.StatusUnknown. The last means
	// that the date is before the duplicate window, so only the member's history has the outcome.
	Status string
	Reason payment.Reason
	// Repeated means that an earlier submission made the payment. It is always set by a lookup.
	Repeated bool
	// Sequence, Index and Time are zero unless the payment has used up its ID.
	Sequence uint64
	Index    int
	Time     time.Time
	// BusinessDay is the day whose statement has the payment. It is 0 where Time is, and for an undated payment of protocol version 2.
	BusinessDay payment.Date
}

func convertOutcome(answer api.Outcome) Outcome {
	outcome := Outcome{ID: answer.ID, Status: answer.Status, Reason: answer.GetReason(), Repeated: answer.Repeated, Time: answer.Time, BusinessDay: answer.BusinessDay}
	if answer.Position != nil {
		outcome.Sequence, outcome.Index = uint64(answer.Sequence), int(answer.Index)
	}
	return outcome
}

// Pay returns the outcome of transfer once it is saved. A rejection is an outcome, not an error.
func (c *Client) Pay(ctx context.Context, transfer payment.Transfer) (Outcome, error) {
	return getOnlyOutcome(c.PayBatch(ctx, []payment.Transfer{transfer}))
}

func getOnlyOutcome(outcomes []Outcome, err error) (Outcome, error) {
	if err != nil {
		return Outcome{}, err
	}
	return outcomes[0], nil
}

// PayBatch is Pay for 1 to MaxBatchSize transfers, which execute in order.
func (c *Client) PayBatch(ctx context.Context, transfers []payment.Transfer) ([]Outcome, error) {
	var batch api.Batch
	for index, transfer := range transfers {
		if err := transfer.Validate(); err != nil {
			return nil, fmt.Errorf("%w: transfer %d: %w", ErrRefused, index, err)
		}
		batch.Payments = append(batch.Payments, api.NewPayment(transfer, c.currency))
	}
	return c.sendBatch(ctx, batch)
}

// sendTransfers wraps any error in ErrRefused or ErrOutcomeUnknown.
func sendTransfers[T any](ctx context.Context, c *Client, path string, body any) (T, error) {
	sent := &call{method: http.MethodPost, path: path, body: body}
	answer, err := sendCall[T](ctx, c, sent)
	switch {
	case err == nil:
		return answer, nil
	case sent.attemptCount == 1 && !api.IsRetryable(err):
		return answer, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return answer, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
}

func (c *Client) sendBatch(ctx context.Context, batch api.Batch) ([]Outcome, error) {
	encoded, err := api.EncodeBatch(batch.Payments)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	answer, err := sendTransfers[api.BatchOutcome](ctx, c, "/v1/payment-batches", encoded)
	if err != nil {
		return nil, err
	}
	if len(answer.Outcomes) != len(batch.Payments) {
		return nil, fmt.Errorf("%w: the gateway returned %d outcomes for %d transfers", ErrOutcomeUnknown, len(answer.Outcomes), len(batch.Payments))
	}
	outcomes := make([]Outcome, len(batch.Payments))
	for index := range outcomes {
		outcomes[index] = convertOutcome(answer.Outcomes[index])
	}
	return outcomes, nil
}

// FindByID returns the outcome of one of the member's payments. Its error wraps ErrNotFound, or
// ErrOutcomeUnknown while the payment is pending.
func (c *Client) FindByID(ctx context.Context, paymentID string) (Outcome, error) {
	return c.findPayment(ctx, url.Values{"id": {paymentID}})
}

// FindByUETR is FindByID for a payment's UETR.
func (c *Client) FindByUETR(ctx context.Context, uetr string) (Outcome, error) {
	return c.findPayment(ctx, url.Values{"uetr": {uetr}})
}

func convertNotFound(err error) error {
	if failure, isRefusal := errors.AsType[*Error](err); isRefusal && failure.Code == api.CodeNotFound {
		return fmt.Errorf("%w: %w", ErrNotFound, err)
	}
	return err
}

func (c *Client) findPayment(ctx context.Context, parameters url.Values) (Outcome, error) {
	answer, err := sendCall[api.Outcome](ctx, c, &call{method: http.MethodGet, path: "/v1/payments", parameters: parameters})
	switch {
	case err != nil:
		return Outcome{}, convertNotFound(err)
	case answer.Status == api.StatusPending:
		return Outcome{}, fmt.Errorf("%w: the payment is pending", ErrOutcomeUnknown)
	}
	answer.Repeated = true
	return convertOutcome(answer), nil
}

// OpenAccount opens an account with a zero balance. It succeeds if the member already owns it.
func (c *Client) OpenAccount(ctx context.Context, accountID string) error {
	if _, err := payment.AppendOpenAccount(nil, accountID); err != nil {
		return err
	}
	_, err := sendCall[api.Account](ctx, c, &call{method: http.MethodPost, path: "/v1/accounts", body: api.AccountRequest{Account: accountID}})
	return err
}

// GetBalance returns the balance of one of the member's accounts in minor units. It reflects every
// payment that was saved before the call.
func (c *Client) GetBalance(ctx context.Context, accountID string) (int64, error) {
	account, err := sendCall[api.Account](ctx, c, &call{method: http.MethodGet, path: api.GetAccountPath(accountID)})
	if err != nil {
		return 0, err
	}
	return c.currency.ParseAmount(account.Balance)
}
