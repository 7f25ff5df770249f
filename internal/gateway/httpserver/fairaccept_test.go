//go:build unix

package httpserver

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestStreamAndDecisionsPassABacklogOfPayments(t *testing.T) {
	const paymentCount = 60
	const paymentLine, streamLine, decisionLine = "POST /v1/payments ", "GET /v1/stream?res", "POST /v1/decisions"
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	fair := newFairListener(socket)
	dialListener := func(input string) net.Conn {
		dialed, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = dialed.Close() })
		_, err = io.WriteString(dialed, input)
		require.NoError(t, err)
		return dialed
	}
	var lastPayment net.Conn
	for range paymentCount {
		lastPayment = dialListener(paymentLine)
	}
	dialListener(streamLine)
	// These send their requests only once they are queued.
	latePayment, lateDecision := dialListener(""), dialListener("")
	fair.queueBacklog(paymentCount)
	require.Equal(t, fair.queuedCount, paymentCount)
	fair.queueBacklog(2 * paymentCount)
	for connection, input := range map[net.Conn]string{latePayment: paymentLine, lateDecision: decisionLine} {
		_, err = io.WriteString(connection, input)
		require.NoError(t, err)
	}

	for _, expected := range []string{paymentLine, streamLine, paymentLine, decisionLine, paymentLine, paymentLine} {
		accepted, err := fair.Accept()
		require.NoError(t, err)
		actual := make([]byte, len(expected))
		_, err = io.ReadFull(accepted, actual)
		require.NoError(t, err)
		require.Equal(t, string(actual), expected)
		require.NoError(t, accepted.Close())
	}

	require.NoError(t, fair.Close())
	require.NoError(t, lastPayment.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = lastPayment.Read(make([]byte, 1))
	if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read of a queued connection returned %v after Close, expected its end", err)
	}
}
