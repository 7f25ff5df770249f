package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
)

const (
	// maxStreamDelay is half of the time for which Linux holds back data that a proxy has marked as incomplete.
	maxStreamDelay = 100 * time.Millisecond
	// maxDelayProbes keeps a busy moment from counting as a proxy's delay.
	maxDelayProbes = 4
)

// checkDelay fails if a proxy holds lines back, as HAProxy does by default. It must precede every other line.
func (s *PaymentStream) checkDelay(ctx context.Context) error {
	for range maxDelayProbes {
		lineDuration, err := s.timeInvalidLine()
		if err != nil || lineDuration <= maxStreamDelay {
			return err
		}
		// The gateway may only be distant.
		startTime := time.Now()
		_, err = s.client.fetchResponse(ctx, &Request{Method: http.MethodGet, Path: "/openapi.yaml"})
		if err != nil || lineDuration-time.Since(startTime) <= maxStreamDelay {
			return err
		}
	}
	return fmt.Errorf("a line of the payment stream takes over %v longer than a request", maxStreamDelay)
}

// timeInvalidLine returns the round-trip time of a line that the gateway refuses without the cluster.
func (s *PaymentStream) timeInvalidLine() (time.Duration, error) {
	timer := time.AfterFunc(streamOpenTimeout, func() { s.Abort(ErrStreamStalled) })
	defer timer.Stop()
	startTime := time.Now()
	if err := s.WriteLines([]byte("{}\n")); err != nil {
		return 0, err
	}
	if _, err := s.ReadOutcome(""); !HasCode(err, CodeInvalidRequest) {
		return 0, errors.Join(errors.New("the payment stream has not refused an invalid line"), err)
	}
	return time.Since(startTime), nil
}
