package api

import (
	"context"
	"crypto/tls"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

// silentTransport answers no request, and records the start of the latest.
type silentTransport struct{ lastRequestTime time.Time }

func (s *silentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	s.lastRequestTime = time.Now()
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestRetriesOfABatchEndBeforeAnIDCanExpire(t *testing.T) {
	const callerTimeout = 30 * time.Hour
	sendBatch := func(ctx context.Context, client *Client, batch EncodedBatch) error {
		_, err := client.SendBatch(ctx, batch)
		return err
	}
	callEndpoint := func(ctx context.Context, client *Client, batch EncodedBatch) error {
		return client.Call(ctx, http.MethodPost, "/v1/payment-batches", batch, nil)
	}
	for name, test := range map[string]struct {
		send             func(context.Context, *Client, EncodedBatch) error
		rowCount         int
		expectedDuration time.Duration
	}{"SendBatch": {sendBatch, 2, 20 * time.Hour}, "Call": {callEndpoint, 2, 20 * time.Hour}, "one row": {callEndpoint, 1, callerTimeout}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, err := NewClientWithToken("http://127.0.0.1:1", "token", nil)
				require.NoError(t, err)
				transport := &silentTransport{}
				client = client.WithTransport(func(*tls.Config) http.RoundTripper { return transport })
				batch, err := EncodeBatch(make([]Payment, test.rowCount))
				require.NoError(t, err)
				time.Sleep(callerTimeout) // The time before the first attempt does not count.
				startTime := time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), callerTimeout)
				defer cancel()
				require.Equal(t, Retry(ctx, func() error { return test.send(ctx, client, batch) }) != nil, true)
				require.Equal(t, transport.lastRequestTime.Sub(startTime).Round(time.Hour), test.expectedDuration)
				require.Equal(t, time.Since(startTime).Round(time.Hour), test.expectedDuration)
			})
		})
	}
}
