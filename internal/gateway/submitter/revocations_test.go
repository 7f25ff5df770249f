package submitter

import (
	"context"
	"errors"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestResumedStandbyWaitsForItsNextProbe(t *testing.T) {
	release := make(chan struct{})
	close(release)
	_, remote := newForwardingPair(t, release, make(chan struct{}, 1))
	standby := &Submitter{payer: remote, discoveryEnded: release}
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

func TestFailedTokenCheckAfterAnAttemptClaimsNoRevocation(t *testing.T) {
	// Without a URL, each attempt to reach remote fails.
	remote, call := newPeer(t.Context(), 1, nil, testConnectionLimit), &forwardedCall{kind: callSubmit}
	var nextError error
	ctx := WithOrigin(t.Context(), &Origin{CheckCaller: func(context.Context) (err error) {
		err, nextError = nextError, errors.New("the token files are unread")
		return err
	}})
	_, err := remote.forwardCall(ctx, call)
	require.ErrorContains(t, err, "or could not be checked")
	require.Equal(t, errors.Is(err, ErrCallerRevoked), false)
	// Only a failure before the first attempt proves that nothing was sent.
	_, err = remote.forwardCall(ctx, call)
	require.Equal(t, errors.Is(err, ErrCallerRevoked), true)
}
