package election

import (
	"context"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestResumedStandbyWaitsForItsNextProbe(t *testing.T) {
	remote := startPayer(t, nil)
	ended := make(chan struct{})
	close(ended)
	standby := &Elector{payer: remote, discoveryEnded: ended, firstRevocationCheck: ended}
	pausedProbeTime := time.Now().Add(-time.Minute)
	remote.probeTime.Store(&pausedProbeTime)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.ErrorContains(t, standby.WaitForRevocations(ctx), "revoked tokens")

	probeResult := make(chan error, 1)
	time.AfterFunc(50*time.Millisecond, func() { probeResult <- remote.sendProbe() })
	require.NoError(t, standby.WaitForRevocations(t.Context()))
	require.Equal(t, remote.probeTime.Load().After(pausedProbeTime), true)
	require.NoError(t, <-probeResult)

	// Known outcomes stay readable without a payer.
	remote.probeTime.Store(&pausedProbeTime)
	time.AfterFunc(50*time.Millisecond, func() { remote.end(nil) })
	require.NoError(t, standby.WaitForRevocations(t.Context()))
}
