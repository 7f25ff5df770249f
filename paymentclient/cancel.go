package paymentclient

import (
	"context"
	"fmt"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// Cancel gives up a transfer whose outcome is unknown, and returns its final outcome: the one that it already had, or
// a rejection with payment.ReasonCancelled, or with payment.ReasonUnknownAccount for a mistyped IBAN. After that, no copy of
// the transfer pays. transfer must equal the one that was sent; for a funding or defunding, set its Purpose.
//
// After any error, the transfer may have settled or still settle. The error wraps ErrOutcomeUnknown unless transfer
// is invalid. If the gateway has refused the cancellation, the Outcome has the reason and payment.StatusUnknown.
func (c *Client) Cancel(ctx context.Context, transfer payment.Transfer) (Outcome, error) {
	if err := transfer.Validate(); err != nil {
		return Outcome{}, err
	}
	return c.sendCancellation(ctx, api.NewPayment(transfer, c.currency))
}

// CancelReturn is Cancel for the request of ReturnPayment.
func (c *Client) CancelReturn(ctx context.Context, request payment.Return) (Outcome, error) {
	if err := request.Validate(); err != nil {
		return Outcome{}, err
	}
	return c.sendCancellation(ctx, api.NewReturn(&request, c.currency))
}

func (c *Client) sendCancellation(ctx context.Context, submitted api.Payment) (Outcome, error) {
	var outcome api.Outcome
	if err := c.sendRequest(ctx, api.NewCancellationRequest(&submitted, &outcome)); err != nil {
		return Outcome{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	if outcome.Status == api.StatusUnknown {
		return convertOutcome(outcome), fmt.Errorf("%w: the cancellation was refused with the reason %s", ErrOutcomeUnknown, outcome.Reason)
	}
	return convertOutcome(outcome), nil
}
