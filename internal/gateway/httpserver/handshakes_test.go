package httpserver

import (
	"net"
	"testing"
	"time"

	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/support/idlegate"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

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
