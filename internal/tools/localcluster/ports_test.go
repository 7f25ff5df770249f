package localcluster

import (
	"net"
	"strconv"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOnlyAListenerCanUseAReservedPort(t *testing.T) {
	ports, err := ReservePorts(1)
	require.NoError(t, err)
	defer ports.Release()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.ParseIP(config.LoopbackHost), Port: ports.BasePort})
	require.NoError(t, err)
	defer listener.Close()
	unusedAddress := &net.TCPAddr{IP: net.ParseIP(config.LoopbackHost), Port: ports.BasePort + 1}
	_, err = (&net.Dialer{LocalAddr: unusedAddress}).Dial("tcp", listener.Addr().String())
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	_, err = net.DialTCP("tcp", nil, unusedAddress)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}

func TestReservePortsSkipsReservedAndBoundPorts(t *testing.T) {
	const replicaCount, portCount = 31, 31 * config.PortsPerReplica
	first, err := ReservePorts(replicaCount)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Release()
	second, err := ReservePorts(replicaCount)
	if err != nil {
		t.Fatal(err)
	}
	if max(first.BasePort, second.BasePort)-min(first.BasePort, second.BasePort) < portCount {
		t.Fatalf("reservations of %d ports at %d and %d overlap", portCount, first.BasePort, second.BasePort)
	}
	boundPort := second.BasePort + portCount - 1
	listener, err := net.Listen("tcp", net.JoinHostPort(config.LoopbackHost, strconv.Itoa(boundPort)))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	second.Release()
	third, err := ReservePorts(replicaCount)
	if err != nil {
		t.Fatal(err)
	}
	defer third.Release()
	if third.BasePort <= boundPort && boundPort < third.BasePort+portCount {
		t.Errorf("reservation at %d includes bound port %d", third.BasePort, boundPort)
	}
}
