package link

import (
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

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

func TestRestartReturnsBBRToItsStartup(t *testing.T) {
	client, server := connectPair(t, 1<<20)
	if err := client.GetBBRError(); err != nil {
		t.Skip(err)
	}
	require.Equal(t, client.RestartBBR(), false)
	// BBR ends its startup once a busy connection has gained nothing in three round trips.
	go func() { _, _ = io.Copy(io.Discard, server.tcp) }()
	data := make([]byte, 1<<20)
	require.WaitUntil(t, time.Minute, "BBR restarts", func() bool {
		_, err := client.tcp.Write(data)
		require.NoError(t, err)
		return client.RestartBBR()
	})
	inspectSocket(client.tcp, func(descriptor int) {
		algorithm, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		require.NoError(t, err)
		require.Equal(t, algorithm, "bbr")
	})
}

func TestGrownReceiveBufferDelaysNoSmallFrame(t *testing.T) {
	const size = 1 << 20
	client, server := connectPair(t, size)
	server.GrowReceiveBuffer(size)
	inspectSocket(server.tcp, func(descriptor int) {
		actual, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
		require.NoError(t, err)
		require.Equal(t, actual >= size, true)
	})
	time.AfterFunc(10*time.Millisecond, func() { client.Send([]byte{1}) })
	payload, err := server.ReadFrame(size)
	require.NoError(t, err)
	require.Equal(t, len(payload), 1)
}
