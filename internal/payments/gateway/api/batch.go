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

// EncodedBatch is a Batch as JSON. Its calls are the attempts of one submission, and may not be concurrent.
type EncodedBatch struct {
	body         []byte
	paymentCount int
	// header is shared by the attempts, so that all refuse the same rows.
	header http.Header
}

// GetSize returns the size of the body in bytes.
func (b EncodedBatch) GetSize() int { return len(b.body) }

// BatchAnswer is a BatchOutcome as JSON.
type BatchAnswer EncodedBatch

// EncodeBatch returns the body of the call that submits payments.
func EncodeBatch(payments []Payment) (EncodedBatch, error) {
	body, err := json.Marshal(Batch{Payments: payments})
	header := http.Header{}
	if len(payments) > 1 {
		header.Set(BatchSequenceHeader, "0")
	}
	return EncodedBatch{body, len(payments), header}, err
}

// SendBatch returns once every payment of batch has an outcome.
func (c *Client) SendBatch(ctx context.Context, batch EncodedBatch) (BatchAnswer, error) {
	body, err := c.fetchAnswer(ctx, http.MethodPost, "/v1/payment-batches", batch.header, batch.body)
	return BatchAnswer{body: body, paymentCount: batch.paymentCount}, err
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
