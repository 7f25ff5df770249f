package client_test

import (
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/testing/require"
)

func TestTrySendAllStartsTheSendDelay(t *testing.T) {
	ctx, _, c := startClient(t, frontendtest.Hooks{})
	session, err := c.OpenSession(ctx, client.SessionOptions{})
	require.NoError(t, err)
	defer session.Close()
	require.WaitUntil(t, 10*time.Second, "the send delay of the opening request ends", func() bool { return session.GetSendDelay() == 0 })
	// The delay can end before this goroutine reads it, so the test sends until it has seen one.
	require.WaitUntil(t, 10*time.Second, "a request starts the send delay", func() bool {
		_, err := session.TrySendAll([][][]byte{{newTransfer(t, 1)}})
		require.NoError(t, err)
		return session.GetSendDelay() > 0
	})
	require.WaitUntil(t, 10*time.Second, "the send delay ends", func() bool { return session.GetSendDelay() == 0 })
}
