package paymentclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// MaxBatchSize is the number of transfers that one call of PayBatch takes.
const MaxBatchSize = api.MaxBatchPayments

// Every error of Pay and PayBatch wraps exactly one of ErrRefused and ErrOutcomeUnknown.
var (
	// ErrRefused means that this call has paid nothing and never will: the transfer is invalid, or a gateway has
	// refused the only attempt. It says nothing about an earlier call.
	ErrRefused = errors.New("the payment was not sent")
	// ErrOutcomeUnknown means that the payment may have been made, or may still be. Sending it again
	// with the same ID is safe, and returns its outcome. So does Cancel.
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
	// that this call paid nothing, but an earlier one may have: the ID is in use, or the date is before the duplicate window.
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
	// Reservation is where the payment was reserved, or zero. PayeeReason is the code of a payee that has rejected it, or empty.
	Reservation payment.Position
	PayeeReason string
}

func convertOutcome(received api.Outcome) Outcome {
	outcome := Outcome{ID: received.ID, Status: received.Status, Reason: received.GetReason(), Repeated: received.Repeated, Time: received.Time, BusinessDay: received.BusinessDay}
	if received.Position != nil {
		outcome.Sequence, outcome.Index = uint64(received.Sequence), int(received.Index)
	}
	if received.Reservation != nil {
		outcome.Reservation = convertPosition(*received.Reservation)
		outcome.PayeeReason = received.PayeeReason
	}
	return outcome
}

func convertOutcomes(received []api.Outcome) []Outcome {
	outcomes := make([]Outcome, len(received))
	for index := range outcomes {
		outcomes[index] = convertOutcome(received[index])
	}
	return outcomes
}

// Pay returns the outcome of transfer once it is saved. A rejection is an outcome, not an error.
// Many concurrent calls share one payment stream, if the gateway has that endpoint and no proxy buffers it.
func (c *Client) Pay(ctx context.Context, transfer payment.Transfer) (Outcome, error) {
	callCount := c.payCallCount.Add(1)
	defer c.payCallCount.Add(-1)
	mayHaveExecuted := false
	// A stream responds in order, so a payment that waits for its payee would delay the others.
	if callCount >= minStreamedCalls && !transfer.RequiresAcceptance {
		outcome, err := c.streamTransfer(ctx, transfer)
		if err == nil {
			return outcome, nil
		}
		mayHaveExecuted = !errors.Is(err, errNotStreamed) && api.IsRetryable(err)
	}
	outcome, err := getOnlyOutcome(c.PayBatch(ctx, []payment.Transfer{transfer}))
	if mayHaveExecuted && errors.Is(err, ErrRefused) {
		return Outcome{}, fmt.Errorf("%w: the payment stream failed, and so did the resend: %s", ErrOutcomeUnknown, err.Error())
	}
	return outcome, err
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

// sendTransfers sends request, which submits payments. It wraps any error in ErrRefused or ErrOutcomeUnknown.
func (c *Client) sendTransfers(ctx context.Context, request *api.Request, payments ...api.Payment) error {
	sendLookup := func(lookup *api.Request) error { return c.sendRequest(ctx, lookup) }
	for index := range payments {
		if err := api.CheckPaymentID(&payments[index], sendLookup); err != nil {
			_, isInvalid := errors.AsType[*payment.FieldError](err)
			return classifyFailure(fmt.Errorf("transfer %d: %w", index, err), !isInvalid && api.IsRetryable(err))
		}
	}
	mayHaveExecuted, err := c.retryRequest(ctx, request)
	if err != nil {
		return classifyFailure(err, mayHaveExecuted)
	}
	return nil
}

func classifyFailure(err error, isOutcomeUnknown bool) error {
	if isOutcomeUnknown {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return fmt.Errorf("%w: %w", ErrRefused, err)
}

func (c *Client) sendBatch(ctx context.Context, batch api.Batch) ([]Outcome, error) {
	encoded, err := api.EncodeBatch(batch.Payments)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	var result api.BatchOutcome
	if err := c.sendTransfers(ctx, api.NewBatchRequest(encoded, &result), batch.Payments...); err != nil {
		return nil, err
	}
	return convertOutcomes(result.Outcomes), nil
}

// OpenAccount opens an account with a zero balance. It succeeds if the member already owns it.
func (c *Client) OpenAccount(ctx context.Context, accountID string) error {
	if _, err := payment.AppendOpenAccount(nil, accountID); err != nil {
		return err
	}
	return c.sendRequest(ctx, api.NewAccountOpening(accountID, &api.Account{}))
}

// GetBalance returns the balance of one of the member's accounts in minor units. It reflects every
// payment that was saved before the call.
func (c *Client) GetBalance(ctx context.Context, accountID string) (int64, error) {
	var account api.Account
	if err := c.sendRequest(ctx, api.NewAccountRead(accountID, &account)); err != nil {
		return 0, err
	}
	return c.currency.ParseAmount(account.Balance)
}
