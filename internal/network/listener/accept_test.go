package listener

import (
	"net"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

// failingListener fails its first Accept with ENOBUFS.
type failingListener struct {
	net.Listener
	hasFailed bool
}

func (l *failingListener) Accept() (net.Conn, error) {
	if !l.hasFailed {
		l.hasFailed = true
		return nil, syscall.ENOBUFS
	}
	return l.Listener.Accept()
}

func TestAcceptFailsOnlyOnAClosedListener(t *testing.T) {
	for _, wrapListener := range []func(net.Listener, func() int) net.Listener{
		Limit, func(inner net.Listener, getLimit func() int) net.Listener { return NewQueueing(inner, getLimit) },
	} {
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		wrapped := wrapListener(&failingListener{Listener: socket}, func() int { return 16 })
		dialed, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		accepted, err := wrapped.Accept()
		require.NoError(t, err)
		require.NoError(t, accepted.Close())
		require.NoError(t, dialed.Close())
		require.NoError(t, wrapped.Close())
		_, err = wrapped.Accept()
		require.ErrorIs(t, err, net.ErrClosed)
	}
}
