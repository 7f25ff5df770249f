package listener_test

import (
	"net"
	"testing"
	"time"

	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/testing/require"
)

// The godebug line in go.mod makes such a client fall back to plain TCP.
func TestUserTimeoutAppliesToAClientThatOffersMultipathTCP(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	var dialer net.Dialer
	dialer.SetMultipathTCP(true)
	client, err := dialer.DialContext(t.Context(), "tcp", socket.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := socket.(*net.TCPListener).AcceptTCP()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, listener.SetUserTimeout(accepted, time.Minute))
}
