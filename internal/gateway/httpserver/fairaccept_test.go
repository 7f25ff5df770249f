//go:build unix

package httpserver

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

const paymentRequest, streamRequest, decisionRequest = "POST /v1/payments ", "GET /v1/stream?res", "POST /v1/decisions"

// startFairListener also returns a function that opens a connection and sends input on it.
func startFairListener(t *testing.T) (_ *fairListener, dialListener func(input string) net.Conn) {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	return newFairListener(socket), func(input string) net.Conn {
		dialed, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = dialed.Close() })
		_, err = io.WriteString(dialed, input)
		require.NoError(t, err)
		return dialed
	}
}

func readAcceptedInput(t *testing.T, fair *fairListener, size int) string {
	accepted, err := fair.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	input := make([]byte, size)
	_, err = io.ReadFull(accepted, input)
	require.NoError(t, err)
	return string(input)
}

// queueConnections waits for the kernel, which may complete a connection after its dial has returned.
func queueConnections(t *testing.T, fair *fairListener, maxCount, expectedCount int) {
	require.WaitUntil(t, time.Minute, "the connections are queued", func() bool {
		fair.queueBacklog(maxCount)
		return fair.queuedCount == expectedCount
	})
}

func TestStreamAndDecisionsPassABacklogOfPayments(t *testing.T) {
	const paymentCount = 60
	fair, dialListener := startFairListener(t)
	var lastPayment net.Conn
	for range paymentCount {
		lastPayment = dialListener(paymentRequest)
	}
	dialListener(streamRequest)
	// These send their requests only once they are queued.
	latePayment, lateDecision := dialListener(""), dialListener("")
	queueConnections(t, fair, paymentCount, paymentCount)
	queueConnections(t, fair, 2*paymentCount, paymentCount+3)
	for connection, input := range map[net.Conn]string{latePayment: paymentRequest, lateDecision: decisionRequest} {
		_, err := io.WriteString(connection, input)
		require.NoError(t, err)
	}

	counts := map[string]int{}
	for range 8 {
		counts[readAcceptedInput(t, fair, len(paymentRequest))]++
	}
	require.DeepEqual(t, counts, map[string]int{paymentRequest: 6, streamRequest: 1, decisionRequest: 1})

	require.NoError(t, fair.Close())
	require.NoError(t, lastPayment.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err := lastPayment.Read(make([]byte, 1))
	if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read of a queued connection returned %v after Close, expected its end", err)
	}
}

func TestStreamPassesTheBacklogOfAStartOnceTheReplicaHasCaughtUp(t *testing.T) {
	const paymentCount = startupBurst + startingAcceptRate/4
	for _, isCaughtUp := range []bool{false, true} {
		unused, dialListener := startFairListener(t)
		startup := newFairStartupListener(unused.TCPListener, func() bool { return false }, func() bool { return isCaughtUp }, func() int { return 2 * paymentCount })
		for range paymentCount {
			dialListener(paymentRequest)
		}
		streamAddress := dialListener(streamRequest).LocalAddr().String()
		precedingCount := 0
		for ; ; precedingCount++ {
			accepted, err := startup.Accept()
			require.NoError(t, err)
			t.Cleanup(func() { _ = accepted.Close() })
			if accepted.RemoteAddr().String() == streamAddress {
				break
			}
		}
		require.NoError(t, startup.Close())
		require.Equal(t, precedingCount < (startupBurst+paymentCount)/2, isCaughtUp)
	}
}

func TestStreamPassesABacklogOfPaymentsOfTheSameProgramOverTLS(t *testing.T) {
	// The handshakes of one program differ only after this header, where their random bytes begin.
	const helloHeader = "\x16\x03\x01\x05\xc8\x01\x00\x05\xc4\x03\x03"
	const paymentCount = 10
	fair, dialListener := startFairListener(t)
	defer fair.Close()
	for range paymentCount {
		dialListener(helloHeader + "p")
	}
	dialListener(helloHeader + "s")
	queueConnections(t, fair, 2*paymentCount, paymentCount+1)
	require.Equal(t, readAcceptedInput(t, fair, len(helloHeader)+1), helloHeader+"p")
	second := readAcceptedInput(t, fair, len(helloHeader)+1)
	knownbug.ExpectFailure(t, "H3305", func(t testing.TB) { require.Equal(t, second, helloHeader+"s") })
}
