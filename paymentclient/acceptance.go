package paymentclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// MaxDecisions is the number of decisions that one call of Decide takes.
const MaxDecisions = api.MaxDecisions

// streamSilenceTimeout exceeds the 5 s after which an idle stream sends an event.
const streamSilenceTimeout = 8 * time.Second

// SetAcceptanceMode sets what happens to the member's incoming payments that require acceptance.
func (c *Client) SetAcceptanceMode(ctx context.Context, mode payment.AcceptanceMode) error {
	return c.sendRequest(ctx, api.NewAcceptanceChange(mode.String(), &api.Acceptance{}))
}

// MemberPosition is the member's balance, reservations and net position of the day. Its amounts are decimals.
type MemberPosition = api.MemberPosition

// GetPosition returns the member's position. It reflects every payment that was saved before the call.
func (c *Client) GetPosition(ctx context.Context) (MemberPosition, error) {
	var position MemberPosition
	if err := c.sendRequest(ctx, api.NewPositionRequest(&position)); err != nil {
		return MemberPosition{}, err
	}
	return position, nil
}

// ReservedPayment is a payment that waits for the member's decision until its ExpiresAt.
type ReservedPayment struct {
	payment.Transfer
	// Reservation names the payment in a Decision.
	Reservation payment.Position
	Payer       int
}

// FollowReserved calls handle, in order, with each payment that waits for the member's decision now or later. It returns
// when ctx ends, a gateway refuses it for good, or handle fails. After a lost connection it continues with the payments
// that still wait, so handle gets none twice.
func (c *Client) FollowReserved(ctx context.Context, handle func(ReservedPayment) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var last payment.Position
	handleNew := func(reserved ReservedPayment) {
		if ctx.Err() != nil || reserved.Reservation.Compare(last) <= 0 {
			return
		}
		last = reserved.Reservation
		if err := handle(reserved); err != nil {
			cancel(err)
		}
	}
	err := api.Retry(ctx, func() error {
		return c.sendToSelectedGateway(func(gateway *api.Client) error { return c.readReserved(ctx, gateway, handleNew) })
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// readReserved returns why the stream of gateway has ended.
func (c *Client) readReserved(ctx context.Context, gateway *api.Client, handle func(ReservedPayment)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(streamSilenceTimeout, cancel)
	defer silence.Stop()
	body, err := gateway.OpenDownload(ctx, api.WaitingStreamPath)
	if err != nil {
		return err
	}
	defer body.Close()
	for decoder := jsontext.NewDecoder(body); ; silence.Reset(streamSilenceTimeout) {
		var event api.StreamEvent
		if err := json.UnmarshalDecode(decoder, &event); err != nil {
			return errors.Join(io.ErrUnexpectedEOF, err)
		}
		if event.Type == api.EventError {
			return errors.New(event.Message)
		}
		if event.Type != api.EventPayment || event.OrderedPayment == nil {
			continue
		}
		transfer, err := event.ParseTransfer(c.currency)
		if err != nil {
			return fmt.Errorf("the stream has an invalid payment: %w", err)
		}
		silence.Stop()
		handle(ReservedPayment{Transfer: transfer, Reservation: convertPosition(event.Position), Payer: int(event.Member)})
	}
}

func convertPosition(position api.Position) payment.Position {
	return payment.Position{Sequence: uint64(position.Sequence), Index: position.Index}
}

// Decision accepts or rejects a ReservedPayment.
type Decision struct {
	Reservation payment.Position
	Accept      bool
	// Reason may accompany a rejection. It is a code of four characters, such as AC04.
	Reason string
}

// Decide returns the final outcome of the payment of each of 1 to MaxDecisions decisions. That is not always the one asked
// for, so credit a customer only for payment.StatusSettled. A position at which nothing was reserved for the member gets
// payment.StatusUnknown. Its errors are those of Pay, and it is safe to repeat.
func (c *Client) Decide(ctx context.Context, decisions []Decision) ([]Outcome, error) {
	submitted := make([]api.Decision, len(decisions))
	for index, decision := range decisions {
		position := api.Position{Sequence: protocol.Sequence(decision.Reservation.Sequence), Index: decision.Reservation.Index}
		submitted[index] = api.NewDecision(position, decision.Accept, decision.Reason)
	}
	var result api.BatchOutcome
	if err := c.sendTransfers(ctx, api.NewDecisionsRequest(submitted, &result)); err != nil {
		return nil, err
	}
	return convertOutcomes(result.Outcomes), nil
}
