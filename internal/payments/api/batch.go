package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const batchPrefix = `{"payments":[`

// EncodedBatch is a Batch as JSON. Its requests are the attempts of one submission, and may not be concurrent.
type EncodedBatch struct {
	body       []byte
	paymentIDs []string
	// paymentEnds holds the offset in body after each payment.
	paymentEnds []int
	// header is shared by the attempts, so that all refuse the same rows.
	header http.Header
	// firstAttemptTime is shared by the attempts too, and is zero before the first.
	firstAttemptTime *time.Time
}

// maxBatchRetryDuration is less than the shortest duplicate window. A gateway of v0.4.0 records no refusal, so a later retry
// could execute a row whose ID was in use at the first attempt. A client cannot tell whether such a gateway got a lost attempt.
const maxBatchRetryDuration = 20 * time.Hour

var errBatchRetryTimeout = fmt.Errorf("the first attempt of the batch began over %v ago, so a retry could execute its rows out of order", maxBatchRetryDuration)

// beginAttempt fails if a further attempt could change the order of the rows.
func (b EncodedBatch) beginAttempt() error {
	switch {
	case len(b.paymentIDs) < 2:
	case b.firstAttemptTime.IsZero():
		*b.firstAttemptTime = time.Now()
	case time.Since(*b.firstAttemptTime) > maxBatchRetryDuration:
		return errBatchRetryTimeout
	}
	return nil
}

// EncodeBatch returns the body of the request that submits payments.
func EncodeBatch(payments []Payment) (EncodedBatch, error) {
	const typicalPaymentSize = 256
	body := bytes.NewBuffer(make([]byte, 0, len(payments)*typicalPaymentSize))
	body.WriteString(batchPrefix)
	batch := EncodedBatch{paymentIDs: make([]string, len(payments)), paymentEnds: make([]int, len(payments)), header: http.Header{}, firstAttemptTime: new(time.Time)}
	for index := range payments {
		if index > 0 {
			body.WriteByte(',')
		}
		if err := json.MarshalWrite(body, &payments[index]); err != nil {
			return EncodedBatch{}, err
		}
		batch.paymentIDs[index] = payments[index].ID
		batch.paymentEnds[index] = body.Len()
	}
	body.WriteString("]}")
	batch.body = body.Bytes()
	if len(payments) > 1 {
		batch.header.Set(BatchSequenceHeader, "0")
	}
	return batch, nil
}

// JoinBatch returns the JSON of a Batch whose payments are already encoded.
func JoinBatch(encodedPayments [][]byte) []byte {
	return slices.Concat([]byte(batchPrefix), bytes.Join(encodedPayments, []byte(",")), []byte("]}"))
}

// GetLines returns the payments, of which there must be one, as lines of a payment stream.
func (b EncodedBatch) GetLines() []byte {
	lines := bytes.Clone(b.body)
	for _, end := range b.paymentEnds {
		lines[end] = '\n'
	}
	return lines[len(batchPrefix) : len(lines)-1]
}

// GetSize returns the size of the body in bytes.
func (b EncodedBatch) GetSize() int { return len(b.body) }

// NewBatchRequest returns the request that submits batch, whose payments execute in order.
func NewBatchRequest(batch EncodedBatch, result *BatchOutcome) *Request {
	request := &Request{Method: http.MethodPost, Path: BatchesPath, Body: batch, Result: result}
	request.resetResult = func() { result.Outcomes = make([]Outcome, 0, len(batch.paymentIDs)) }
	request.MatchResult = func() error {
		if len(result.Outcomes) != len(batch.paymentIDs) {
			return fmt.Errorf("it has %d outcomes, expected %d", len(result.Outcomes), len(batch.paymentIDs))
		}
		for index, paymentID := range batch.paymentIDs {
			if err := matchOutcome(&result.Outcomes[index], paymentID); err != nil {
				return err
			}
		}
		return nil
	}
	return request
}

// SubmitBatch returns the outcomes of payments, which execute in order. A caller with many batches
// can run its three steps, EncodeBatch, SendBatch and DecodeOutcomes, on different goroutines.
func (c *Client) SubmitBatch(ctx context.Context, payments []Payment) ([]Outcome, error) {
	batch, err := EncodeBatch(payments)
	if err != nil {
		return nil, err
	}
	var result BatchOutcome
	if err := c.Send(ctx, NewBatchRequest(batch, &result)); err != nil {
		return nil, err
	}
	return result.Outcomes, nil
}

// BatchAnswer is a BatchOutcome as JSON.
type BatchAnswer struct {
	received   response
	paymentIDs []string
}

// SendBatch returns once every payment of batch has an outcome. It decodes only the first outcome, which shows that
// a gateway has responded to this batch, so that the caller can send the next one meanwhile.
func (c *Client) SendBatch(ctx context.Context, batch EncodedBatch) (BatchAnswer, error) {
	received, err := c.fetchResponse(ctx, &Request{Method: http.MethodPost, Path: BatchesPath, Body: batch})
	if err != nil {
		return BatchAnswer{}, err
	}
	if err := matchFirstOutcome(received.body, batch.paymentIDs); err != nil {
		return BatchAnswer{}, received.newInvalidError("its body begins with %.80q: %.200v", received.body, err)
	}
	return BatchAnswer{received: received, paymentIDs: batch.paymentIDs}, nil
}

func matchFirstOutcome(body []byte, paymentIDs []string) error {
	if len(paymentIDs) == 0 {
		return errors.New("a gateway refuses an empty batch")
	}
	if !bytes.HasSuffix(bytes.TrimSpace(body), []byte("]}")) {
		return errors.New("expected a complete list of outcomes")
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(body))
	for _, expected := range []string{"{", "outcomes", "["} {
		if token, err := decoder.ReadToken(); err != nil || token.String() != expected {
			return errors.New("expected a list of outcomes")
		}
	}
	var first Outcome
	if err := json.UnmarshalDecode(decoder, &first); err != nil {
		return err
	}
	return matchOutcome(&first, paymentIDs[0])
}

// DecodeOutcomes returns one outcome for each payment of the batch, or an *InvalidResponseError.
func (a BatchAnswer) DecodeOutcomes() ([]Outcome, error) {
	var result BatchOutcome
	if err := a.received.decodeResult(NewBatchRequest(EncodedBatch{paymentIDs: a.paymentIDs}, &result)); err != nil {
		return nil, err
	}
	return result.Outcomes, nil
}
