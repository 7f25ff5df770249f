package api

import (
	"context"
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json"
)

// SubmitBatch returns the outcomes of payments, which execute in order. A caller with many batches
// can run its three steps, EncodeBatch, SendBatch and DecodeOutcomes, on different goroutines.
func (c *Client) SubmitBatch(ctx context.Context, payments []Payment) ([]Outcome, error) {
	batch, err := EncodeBatch(payments)
	if err != nil {
		return nil, err
	}
	answer, err := c.SendBatch(ctx, batch)
	if err != nil {
		return nil, err
	}
	return answer.DecodeOutcomes()
}

// EncodedBatch is a Batch as JSON.
type EncodedBatch struct {
	body         []byte
	paymentCount int
}

// GetSize returns the size of the body in bytes.
func (b EncodedBatch) GetSize() int { return len(b.body) }

// BatchAnswer is a BatchOutcome as JSON.
type BatchAnswer EncodedBatch

// EncodeBatch returns the body of the call that submits payments.
func EncodeBatch(payments []Payment) (EncodedBatch, error) {
	body, err := json.Marshal(Batch{Payments: payments})
	return EncodedBatch{body, len(payments)}, err
}

// SendBatch returns once every payment of batch has an outcome.
func (c *Client) SendBatch(ctx context.Context, batch EncodedBatch) (BatchAnswer, error) {
	body, err := c.fetchAnswer(ctx, http.MethodPost, "/v1/payment-batches", http.Header{}, batch.body)
	return BatchAnswer{body, batch.paymentCount}, err
}

// DecodeOutcomes returns one outcome for each payment of the batch.
func (a BatchAnswer) DecodeOutcomes() ([]Outcome, error) {
	decoded := BatchOutcome{Outcomes: make([]Outcome, 0, a.paymentCount)}
	if err := json.Unmarshal(a.body, &decoded); err != nil {
		return nil, err
	}
	if len(decoded.Outcomes) != a.paymentCount {
		return nil, fmt.Errorf("gateway returned %d outcomes for %d payments", len(decoded.Outcomes), a.paymentCount)
	}
	return decoded.Outcomes, nil
}
