package gateway

import (
	"net"
	"testing"
	"time"

	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/testing/require"
)

func TestFirstCallCountsFromTheHandshakeOfAConnectionInTheAcceptQueue(t *testing.T) {
	t.Parallel()
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	queueing := listener.NewQueueing(socket, func() int { return 100 })
	defer queueing.Close()
	for queueTime := time.Millisecond; queueTime < 200*time.Millisecond; queueTime *= 2 {
		dialTime := time.Now()
		dialed, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		time.Sleep(queueTime)
		fenceTime := time.Now()
		accepted, err := queueing.Accept()
		require.NoError(t, err)
		idleTime := getConnectionState(addConnectionState(t.Context(), accepted)).idleTime
		acceptDuration := time.Since(fenceTime)
		require.Equal(t, idleTime.After(dialTime), true)
		if queueTime > 100*time.Millisecond {
			require.Equal(t, idleTime.Sub(fenceTime) < acceptDuration-queueTime/2, true)
		}
		require.NoError(t, dialed.Close())
		require.NoError(t, accepted.Close())
	}
}
