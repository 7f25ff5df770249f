package paymentclient

import (
	"context"
	"fmt"

	"mirova.example/viewsync/internal/payments/api"
)

// FindByID returns the outcome of one of the member's payments. Its error wraps ErrNotFound, or
// ErrOutcomeUnknown while the payment is pending. The cluster records each ErrNotFound, so use PollByID in a loop.
// If only a predecessor of the member has used paymentID, FindByID fails when ctx ends; resend or cancel the payment then.
func (c *Client) FindByID(ctx context.Context, paymentID string) (Outcome, error) {
	var found api.OrderedPayment
	err := c.sendRequest(ctx, api.NewLookupByID(paymentID, &found))
	return convertLookup(&found, convertNotFound(err))
}

// FindByUETR is FindByID for a payment's UETR.
func (c *Client) FindByUETR(ctx context.Context, uetr string) (Outcome, error) {
	var found api.OrderedPayment
	err := c.sendRequest(ctx, api.NewLookupByUETR(uetr, &found))
	return convertLookup(&found, convertNotFound(err))
}

// PollByID is FindByID without a record, and so without a promise: a payment that it does not find may still settle.
// Its error then wraps ErrOutcomeUnknown, never ErrNotFound.
func (c *Client) PollByID(ctx context.Context, paymentID string) (Outcome, error) {
	var found api.OrderedPayment
	err := c.sendWithoutFence(ctx, api.NewLookupByID(paymentID, &found))
	return convertLookup(&found, err)
}

// PollByUETR is PollByID for a payment's UETR.
func (c *Client) PollByUETR(ctx context.Context, uetr string) (Outcome, error) {
	var found api.OrderedPayment
	err := c.sendWithoutFence(ctx, api.NewLookupByUETR(uetr, &found))
	return convertLookup(&found, err)
}

func (c *Client) sendWithoutFence(ctx context.Context, lookup *api.Request) error {
	const fenceParameter = "fence"
	lookup.SetParameter(fenceParameter, "false")
	err := c.sendRequest(ctx, lookup)
	// A v0.4.0 gateway refuses the parameter. Its ordinary lookup records nothing.
	if api.HasCode(err, api.CodeInvalidRequest) {
		lookup.Parameters.Del(fenceParameter)
		err = c.sendRequest(ctx, lookup)
	}
	if api.HasCode(err, api.CodeNotFound) {
		return fmt.Errorf("%w: the gateway has not seen the payment", ErrOutcomeUnknown)
	}
	return err
}

func convertNotFound(err error) error {
	if api.HasCode(err, api.CodeNotFound) {
		return fmt.Errorf("%w: %w", ErrNotFound, err)
	}
	return err
}

func convertLookup(found *api.OrderedPayment, err error) (Outcome, error) {
	switch {
	case err != nil:
		return Outcome{}, err
	case found.Status == api.StatusPending:
		return Outcome{}, fmt.Errorf("%w: the payment is pending", ErrOutcomeUnknown)
	}
	return convertOutcome(found.GetRepeatOutcome()), nil
}
