package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
)

// maxBatchRetryDuration is less than the shortest duplicate window, which is one business day. So no payment that
// executes after the first attempt of a batch expires before the last one, and admits a row that it had made a duplicate.
const maxBatchRetryDuration = 20 * time.Hour

var errBatchRetryTimeout = fmt.Errorf("the first attempt of the batch began over %v ago, so a retry could execute its rows out of order", maxBatchRetryDuration)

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
	// firstAttemptTime points to the zero time until an attempt has begun.
	firstAttemptTime *time.Time
}

// beginAttempt returns errBatchRetryTimeout if the attempt may not be sent.
func (b EncodedBatch) beginAttempt() error {
	now := time.Now()
	if b.firstAttemptTime.IsZero() {
		*b.firstAttemptTime = now
	}
	// The monotonic clock stops while the machine is suspended, and the wall clock can be set back.
	if b.paymentCount > 1 && max(now.Sub(*b.firstAttemptTime), now.Round(0).Sub(*b.firstAttemptTime)) > maxBatchRetryDuration {
		return errBatchRetryTimeout
	}
	return nil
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
	return EncodedBatch{body, len(payments), header, new(time.Time)}, err
}

// SendBatch returns once every payment of batch has an outcome.
func (c *Client) SendBatch(ctx context.Context, batch EncodedBatch) (BatchAnswer, error) {
	if err := batch.beginAttempt(); err != nil {
		return BatchAnswer{}, err
	}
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
