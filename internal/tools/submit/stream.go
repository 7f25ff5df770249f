package submit

import (
	"context"
	"errors"
	"slices"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

const (
	// maxStreamedBatches bounds the batches that have been written to the payment stream and lack outcomes.
	maxStreamedBatches = 4
	// streamLineTimeout is the gateway's timeout for a line. The stream has stalled if a batch takes twice as long.
	streamLineTimeout = 3 * time.Second
)

// streamSender sends batches in order. It keeps several in flight on a payment stream with api.OrderStrict, while one is
// open. That is only their first attempt: after any failure, the rows without outcomes are sent as single batches.
type streamSender struct {
	*sender
	emit   func(sentBatch) error
	opener api.StreamOpener[*api.PaymentStream]
	// stream has received the batches in pending, or will once lastWrite is closed.
	stream    *api.PaymentStream
	pending   []preparedBatch
	lastWrite chan struct{}
	// hasToken means that a batch has fetched the fencing token that a stream needs.
	hasToken bool
}

// newStreamSender returns a sender whose streams end with ctx.
func newStreamSender(ctx context.Context, s *sender, emit func(sentBatch) error) *streamSender {
	created := &streamSender{sender: s, emit: emit, lastWrite: make(chan struct{})}
	close(created.lastWrite)
	created.opener.Open = func() (*api.PaymentStream, error) {
		return s.gateway.OpenPaymentStream(ctx, api.OrderStrict, created.getLineTimeout())
	}
	return created
}

func (s *streamSender) getLineTimeout() time.Duration { return min(streamLineTimeout, s.timeout/2) }

// needsBatch reports whether row is looked up, is a return, which a strict stream refuses, or has a MsgId, which no line carries.
func needsBatch(row paymentfile.Payment) bool {
	return !isSent(row) || row.Return != nil || row.Purpose != payment.PurposePayment || hasMessageID(row)
}

// addBatch may return before it has emitted batch. See finishBatches.
func (s *streamSender) addBatch(ctx context.Context, batch preparedBatch) error {
	isStreamable := !slices.ContainsFunc(batch.payments, needsBatch)
	maxPendingCount := 0
	if isStreamable {
		maxPendingCount = maxStreamedBatches - 1
	}
	if err := s.finishBatches(ctx, maxPendingCount); err != nil {
		return err
	}
	hasStream := len(s.pending) > 0
	if !hasStream && isStreamable && s.hasToken {
		s.stream, hasStream = s.opener.GetStream()
	}
	if !hasStream {
		s.hasToken = true
		return s.sendBatch(ctx, batch, s.emit)
	}
	s.pending = append(s.pending, batch)
	stream := s.stream
	previousWrite := s.lastWrite
	write := make(chan struct{})
	s.lastWrite = write
	go func() {
		defer close(write)
		<-previousWrite
		if err := stream.WriteLines(batch.body.GetLines()); err != nil {
			stream.Abort(err)
		}
	}()
	return nil
}

// finishBatches emits the oldest batches until at most maxPendingCount lack outcomes.
func (s *streamSender) finishBatches(ctx context.Context, maxPendingCount int) error {
	for len(s.pending) > maxPendingCount {
		rows := s.pending[0].payments
		s.pending = slices.Delete(s.pending, 0, 1)
		outcomes := s.readOutcomes(rows)
		if len(outcomes) > 0 {
			if err := s.emit(sentBatch{payments: rows[:len(outcomes)], outcomes: outcomes}); err != nil {
				return err
			}
		}
		if len(outcomes) < len(rows) {
			return s.resendPending(ctx, rows[len(outcomes):])
		}
	}
	return nil
}

// readOutcomes returns the outcomes of rows up to the first failure, which closes the stream.
func (s *streamSender) readOutcomes(rows []paymentfile.Payment) []api.Outcome {
	stream := s.stream
	timer := time.AfterFunc(2*s.getLineTimeout(), func() { stream.Abort(api.ErrStreamStalled) })
	defer timer.Stop()
	outcomes := make([]api.Outcome, 0, len(rows))
	for index := range rows {
		outcome, err := stream.ReadOutcome(rows[index].ID)
		if errors.Is(err, api.ErrStreamStalled) {
			s.opener.ReportStall()
		}
		if err != nil {
			stream.Close()
			break
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

// resendPending sends rows and then each pending batch as a request of its own, which also reports a lasting failure.
func (s *streamSender) resendPending(ctx context.Context, rows []paymentfile.Payment) error {
	remainder, err := prepareBatch(rows, s.currency)
	if err != nil {
		return err
	}
	batches := append([]preparedBatch{remainder}, s.pending...)
	s.pending = nil
	for _, batch := range batches {
		if err := s.sendBatch(ctx, batch, s.emit); err != nil {
			return err
		}
	}
	return nil
}
