package listener

import (
	"context"
	"net"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

// newQueueingListener returns a function that dials a listener of limit connections and accepts that connection.
func newQueueingListener(t *testing.T, limit int) (acceptConnection func() net.Conn) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	queueing := NewQueueing(socket, func() int { return limit })
	t.Cleanup(func() { require.NoError(t, queueing.Close()) })
	return func() net.Conn {
		dialed, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		accepted, err := queueing.Accept()
		require.NoError(t, err)
		context.AfterFunc(t.Context(), func() { _, _ = dialed.Close(), accepted.Close() })
		return accepted
	}
}

func TestFillingListenerServesSingleCallsAndThenRefuses(t *testing.T) {
	acceptConnection := newQueueingListener(t, 8)
	var connections []net.Conn
	for _, expected := range []Admission{Persistent, Persistent, Persistent, Persistent, Persistent, Persistent, SingleCall, Refused} {
		connections = append(connections, acceptConnection())
		require.Equal(t, Admit(AddToContext(t.Context(), connections[len(connections)-1])), expected)
	}
	require.Equal(t, Admit(AddToContext(t.Context(), connections[0])), Persistent)
	require.NoError(t, connections[0].Close())
	require.Equal(t, Admit(AddToContext(t.Context(), acceptConnection())), Persistent)
}

func TestHostWithoutACredentialDelaysTheQueueOnlyOnce(t *testing.T) {
	const connectionCount = 100
	acceptConnection, start := newQueueingListener(t, 1), time.Now()
	for range connectionCount {
		acceptConnection()
	}
	if actual := time.Since(start); actual < unknownHostTimeout || actual >= authenticationTimeout {
		t.Errorf("accepting %d connections took %v, expected about %v", connectionCount, actual, unknownHostTimeout)
	}
}
