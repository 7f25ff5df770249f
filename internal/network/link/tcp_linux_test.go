package link

import (
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/testing/require"
)

func TestBothEndsReplaceALossBasedCongestionControlWithBBR(t *testing.T) {
	listener := listenOnLoopback(t)
	dialed := dialListener(t, listener)
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	for _, tcp := range []*net.TCPConn{dialed, accepted} {
		inspectSocket(tcp, func(descriptor int) {
			require.NoError(t, unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
		})
	}
	var group sync.WaitGroup
	var server *Connection
	var serverError error
	serverConfig := newConfig(t, 2, testProtocol)
	group.Go(func() { server, serverError = NewServer(t.Context(), accepted, serverConfig, 1) })
	client, err := NewClient(t.Context(), dialed, newConfig(t, 1, testProtocol), 1)
	group.Wait()
	require.NoError(t, err)
	require.NoError(t, serverError)

	allowed, err := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control")
	require.NoError(t, err)
	for _, connection := range []*Connection{client, server} {
		if slices.Contains(strings.Fields(string(allowed)), "bbr") {
			require.NoError(t, connection.GetBBRError())
		}
		expected := "bbr"
		if connection.GetBBRError() != nil {
			expected = "reno"
		}
		inspectSocket(connection.tcp, func(descriptor int) {
			actual, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			require.NoError(t, err)
			require.Equal(t, actual, expected)
		})
	}
}
