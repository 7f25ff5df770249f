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

// silentTransport responds to no request.
type silentTransport struct{ lastRequestTime time.Time }

func (s *silentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	s.lastRequestTime = time.Now()
	<-request.Context().Done()
	return nil, request.Context().Err()
}

// W2059
func TestRetriesOfABatchEndBeforeAnIDCanExpire(t *testing.T) {
	const callerTimeout = 30 * time.Hour
	for rowCount, expectedDuration := range map[int]time.Duration{1: callerTimeout, 2: 20 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			client, err := NewClientWithToken("http://127.0.0.1:1", "token", nil)
			require.NoError(t, err)
			transport := &silentTransport{}
			client = client.WithTransport(func(*tls.Config) http.RoundTripper { return transport })
			batch, err := EncodeBatch(make([]Payment, rowCount))
			require.NoError(t, err)
			time.Sleep(callerTimeout) // The time before the first attempt does not count.
			startTime := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), callerTimeout)
			defer cancel()
			require.Equal(t, client.SendWithRetries(ctx, NewBatchRequest(batch, &BatchOutcome{})) != nil, true)
			require.Equal(t, transport.lastRequestTime.Sub(startTime).Round(time.Hour), expectedDuration)
			require.Equal(t, time.Since(startTime).Round(time.Hour), expectedDuration)
		})
	}
}
