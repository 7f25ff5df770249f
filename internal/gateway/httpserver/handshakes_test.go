package httpserver

import (
	"net"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/support/idlegate"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOnlySurplusConnectionsUseTheRateLimitOfHandshakes(t *testing.T) {
	const connectionLimit, burstSize = 8, 10
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	gate, err := idlegate.New()
	require.NoError(t, err)
	defer gate.Close()
	handshakes := newHandshakeListener(listener.NewQueueing(socket, func() int { return connectionLimit }), gate)
	handshakes.surplusLimit = rate.NewLimiter(rate.Every(time.Hour), burstSize)
	surplusCount := 0
	for range connectionLimit {
		dialed, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		accepted, err := handshakes.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
		if listener.Admit(listener.AddToContext(t.Context(), accepted)) != listener.Persistent {
			surplusCount++
		}
		require.Equal(t, int(handshakes.surplusLimit.Tokens()), burstSize-surplusCount)
	}
	require.Equal(t, surplusCount, 2)
}

// Callers beyond the connection limit need a handshake for each payment.
func TestSurplusHandshakesKeepUpWithThreeThousandPaymentsASecond(t *testing.T) {
	const paymentRate = 3000
	idleGate, err := idlegate.New()
	require.NoError(t, err)
	defer idleGate.Close()
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	handshakes := newHandshakeListener(listener.NewQueueing(socket, func() int { return 1 }), idleGate)
	defer handshakes.Close()
	startTime := time.Now()
	lastDelay := time.Duration(0)
	for index := range paymentRate {
		dueTime := startTime.Add(time.Duration(index) * time.Second / paymentRate)
		lastDelay = handshakes.surplusLimit.ReserveN(dueTime, 1).DelayFrom(dueTime)
	}
	knownbug.ExpectFailure(t, "H2040", func(t testing.TB) { require.Equal(t, lastDelay, 0) })
}
