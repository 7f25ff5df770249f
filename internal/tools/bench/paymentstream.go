package bench

import (
	"sync"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// streamLineTimeout is the gateway's default timeout for a single payment.
	streamLineTimeout = 10 * time.Second
	// streamWriteInterval is that of paymentclient, whose concurrent calls share a write.
	streamWriteInterval = time.Millisecond
	// maxStreamWriteSize is the size from which a write does not wait for streamWriteInterval.
	maxStreamWriteSize = 64 << 10
	streamReopenDelay  = 100 * time.Millisecond
)

func (s *gatewaySender) openPaymentStream() (*api.PaymentStream, error) {
	return s.client.OpenPaymentStream(s.ctx, api.OrderSequential, streamLineTimeout)
}

// startPaymentStream makes s send each payment as a line of a payment stream.
func (s *gatewaySender) startPaymentStream() error {
	stream, err := s.openPaymentStream()
	if err != nil {
		return err
	}
	s.usesPaymentStream = true
	s.workers.Go(func() { s.runPaymentStreams(stream) })
	return nil
}

// runPaymentStreams sends all calls on stream. After any failure, it resends the unanswered calls on a new stream.
func (s *gatewaySender) runPaymentStreams(stream *api.PaymentStream) {
	var unanswered []gatewayCall
	var err error
	for err == nil {
		unanswered = s.runPaymentStream(stream, unanswered)
		_ = wait.Sleep(s.ctx, streamReopenDelay) // The end of s.ctx also fails the next step.
		err = api.Retry(s.ctx, func() (err error) {
			stream, err = s.openPaymentStream()
			return err
		})
	}
	for _, call := range unanswered {
		s.finishCall(call, nil, err)
	}
	for call := range s.calls {
		s.finishCall(call, nil, err)
	}
}

// runPaymentStream sends resent and then new calls until stream fails. It returns the calls that it has not answered.
func (s *gatewaySender) runPaymentStream(stream *api.PaymentStream, resent []gatewayCall) (unanswered []gatewayCall) {
	sent := make(chan gatewayCall, maxGatewayCalls)
	for _, call := range resent {
		sent <- call
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		defer close(sent)
		s.writeCalls(stream, resent, sent)
	})
	var outcomes []checkedOutcome
	var err error
	for call := range sent {
		if err == nil {
			outcomes, err = readStreamOutcomes(stream, outcomes[:0], call.transfers)
		}
		if err == nil {
			s.finishCall(call, outcomes, nil)
			continue
		}
		stream.Close()
		call.isUnordered = true
		unanswered = append(unanswered, call)
	}
	return unanswered
}

// writeCalls writes resent, and then each new call, which it adds to sent. It returns when stream or s closes.
func (s *gatewaySender) writeCalls(stream *api.PaymentStream, resent []gatewayCall, sent chan<- gatewayCall) {
	var lines []byte
	for _, call := range resent {
		lines = s.appendLines(lines, call.transfers)
	}
	for stream.IsOpen() {
		for len(s.calls) > 0 && len(lines) < maxStreamWriteSize {
			call := <-s.calls
			sent <- call
			lines = s.appendLines(lines, call.transfers)
		}
		if len(lines) > 0 && stream.WriteLines(lines) != nil {
			stream.Close()
		}
		if len(lines) < maxStreamWriteSize {
			time.Sleep(streamWriteInterval)
		}
		lines = lines[:0]
	}
}

func (s *gatewaySender) appendLines(lines []byte, transfers []payment.Transfer) []byte {
	date := payment.Date(s.businessDay.Load())
	for index := range transfers {
		lines = append(appendRequestBody(lines, transfers[index:index+1], s.currency, date), '\n')
	}
	return lines
}

func readStreamOutcomes(stream *api.PaymentStream, outcomes []checkedOutcome, transfers []payment.Transfer) ([]checkedOutcome, error) {
	for index := range transfers {
		outcome, err := stream.ReadOutcome(transfers[index].ID)
		if err != nil {
			return nil, err
		}
		outcomes = append(outcomes, newCheckedOutcome(&outcome))
	}
	return outcomes, nil
}
