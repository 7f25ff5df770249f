package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// measureWaitBehindCensors returns the wait of a request while f consecutive leaders commit blocks without it.
func measureWaitBehindCensors(t testing.TB, size int, bound time.Duration) (wait time.Duration) {
	censors := listRange(1, (size-1)/3)
	config := newSkewedConfig(size, true)
	config.Byzantine = listScriptedByzantine(censors...)
	config.RetryTimeout = time.Hour
	config.ClientCount = 1
	_, err := Run(config, func(s *Simulation) {
		s.EnterFirstView()
		s.Drop(MatchKinds(protocol.KindBatch, protocol.KindLaneResponse).SentTo(censors...))
		s.Drop(MatchKinds(protocol.KindSuspect).SentBy(censors...))
		request := s.SaveRequest(0, bound)
		requireEqual(s, "the view", int(s.GetView()), len(censors)+1)
		wait = request.SavedAt - request.SubmittedAt
	})
	require.NoError(t, err)
	return wait
}

func TestPaymentBoundHoldsBehindTenConsecutiveCensors(t *testing.T) {
	t.Parallel()
	t.Logf("the request waited for %v", measureWaitBehindCensors(t, 31, paymentBound))
}

// The case of 100 voters takes half a minute, so it is not a test.
func BenchmarkWaitBehindConsecutiveCensors(b *testing.B) {
	for size, bound := range map[int]time.Duration{64: 8 * time.Second, 100: 12 * time.Second} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			var wait time.Duration
			for b.Loop() {
				wait = measureWaitBehindCensors(b, size, bound)
			}
			b.ReportMetric(wait.Seconds(), "simulated-s")
		})
	}
}
