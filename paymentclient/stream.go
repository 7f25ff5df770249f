package paymentclient

import (
	"context"
	"errors"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// minStreamedCalls is the number of concurrent calls of Pay from which they share a payment stream. Fewer would gain
// nothing for the milliseconds in which a stream collects lines.
const minStreamedCalls = 8

var errNotStreamed = errors.New("the payment was not sent on a stream")

type multiplexerOpener = api.StreamOpener[*api.PaymentMultiplexer]

func newMultiplexerOpener(gateway *api.Client) *multiplexerOpener {
	return &multiplexerOpener{Open: func() (*api.PaymentMultiplexer, error) {
		// An idle multiplexer closes itself.
		return gateway.OpenPaymentMultiplexer(context.Background(), getGatewayTimeout(minAttemptTimeout))
	}}
}

// streamTransfer makes one attempt of transfer on the payment stream of the selected gateway, or returns errNotStreamed.
func (c *Client) streamTransfer(ctx context.Context, transfer payment.Transfer) (Outcome, error) {
	opener := c.streams[c.failureCount.Load()%uint64(len(c.streams))]
	multiplexer, isOpen := opener.GetStream()
	if !isOpen || transfer.Validate() != nil || payment.ValidateNewPaymentID(transfer.ID) != nil {
		return Outcome{}, errNotStreamed
	}
	submitted := api.NewPayment(transfer, c.currency)
	outcome, err := multiplexer.SubmitPayment(ctx, &submitted)
	if errors.Is(err, api.ErrStreamStalled) {
		opener.ReportStall()
	}
	return convertOutcome(outcome), err
}
