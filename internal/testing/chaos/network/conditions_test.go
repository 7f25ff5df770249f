package network

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/testing/require"
)

func TestCapLimitsItsDirectionsOfOneReplica(t *testing.T) {
	if !EnterTestNamespace(t) {
		return
	}
	const port, minCappedTimePerByte = 1000, 900 * time.Nanosecond
	firewall, err := NewFirewall(t.Context(), []uint16{port, port, port})
	require.NoError(t, err)
	require.NoError(t, firewall.PrepareConditions(t.Context()))
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{Port: port})
	require.NoError(t, err)
	defer listener.Close()
	checkTransfers := func(link Link, isDialerCapped, isAcceptorCapped bool) {
		dialer, err := net.Dial("tcp", firewall.GetAddress(link).String())
		require.NoError(t, err)
		defer dialer.Close()
		acceptor, err := listener.Accept()
		require.NoError(t, err)
		defer acceptor.Close()
		for pair, isCapped := range map[[2]net.Conn]bool{{dialer, acceptor}: isDialerCapped, {acceptor, dialer}: isAcceptorCapped} {
			transferSize := 500_000
			if !isCapped {
				transferSize = 30_000_000 // Only a cap, and no scheduling delay, makes this take 27 s.
			}
			minCappedTime := time.Duration(transferSize) * minCappedTimePerByte
			start := time.Now()
			go func() { _, _ = pair[0].Write(make([]byte, transferSize)) }()
			_, err := io.ReadFull(pair[1], make([]byte, transferSize))
			require.NoError(t, err)
			if elapsed := time.Since(start); (elapsed >= minCappedTime) != isCapped {
				t.Errorf("%d bytes on link %v took %s, expected a cap: %t", transferSize, link, elapsed, isCapped)
			}
		}
	}
	require.NoError(t, firewall.SetConditions(t.Context(), 1, Conditions{UploadMegabits: 8, DownloadMegabits: 8}))
	checkTransfers(Link{0, 1}, true, true)
	checkTransfers(Link{1, 2}, true, true)
	checkTransfers(Link{0, 2}, false, false)
	require.NoError(t, firewall.SetConditions(t.Context(), 1, Conditions{}))
	checkTransfers(Link{0, 1}, false, false)
	require.NoError(t, firewall.SetConditions(t.Context(), 1, Conditions{UploadMegabits: 8}))
	checkTransfers(Link{0, 1}, false, true)
	require.NoError(t, firewall.SetConditions(t.Context(), 1, Conditions{DownloadMegabits: 8}))
	checkTransfers(Link{0, 1}, true, false)

	// A shared uplink outlasts the departure of one of its replicas.
	for replica := range 2 {
		require.NoError(t, firewall.SetConditions(t.Context(), replica, Conditions{UploadMegabits: 8, SharedUplink: 1}))
	}
	require.NoError(t, firewall.SetConditions(t.Context(), 0, Conditions{}))
	checkTransfers(Link{0, 1}, false, true)
}

func TestSharedUplinkLimitsTheSumOfItsReplicas(t *testing.T) {
	if !EnterTestNamespace(t) {
		return
	}
	const port, senderCount, transferSize, minElapsed = 1000, 3, 300_000, 800 * time.Millisecond
	firewall, err := NewFirewall(t.Context(), []uint16{port, port, port, port})
	require.NoError(t, err)
	require.NoError(t, firewall.PrepareConditions(t.Context()))
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{Port: port})
	require.NoError(t, err)
	defer listener.Close()
	for sender := range senderCount {
		require.NoError(t, firewall.SetConditions(t.Context(), sender, Conditions{UploadMegabits: 8, SharedUplink: 1}))
	}
	var transfers errgroup.Group
	start := time.Now()
	for sender := range senderCount {
		dialer, err := net.Dial("tcp", firewall.GetAddress(Link{sender, senderCount}).String())
		require.NoError(t, err)
		defer dialer.Close()
		acceptor, err := listener.Accept()
		require.NoError(t, err)
		defer acceptor.Close()
		transfers.Go(func() error { _, err := dialer.Write(make([]byte, transferSize)); return err })
		transfers.Go(func() error { _, err := io.CopyN(io.Discard, acceptor, transferSize); return err })
	}
	require.NoError(t, transfers.Wait())
	if elapsed := time.Since(start); elapsed < minElapsed {
		t.Errorf("%d concurrent transfers of %d bytes took %s, expected at least %s", senderCount, transferSize, elapsed, minElapsed)
	}
}

func TestLossDropsItsShareOfOneReplicasPackets(t *testing.T) {
	if !EnterTestNamespace(t) {
		return
	}
	const port, packetCount = 1000, 200
	firewall, err := NewFirewall(t.Context(), []uint16{port, port, port})
	require.NoError(t, err)
	require.NoError(t, firewall.SetConditions(t.Context(), 1, Conditions{LossPercent: 50}))
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{Port: port})
	require.NoError(t, err)
	defer socket.Close()
	// The bounds are 7 standard deviations from the mean.
	for link, bounds := range map[Link][2]int{{0, 1}: {50, 150}, {1, 2}: {50, 150}, {0, 2}: {packetCount, packetCount}} {
		for range packetCount {
			_, err := socket.WriteToUDPAddrPort([]byte{1}, firewall.GetAddress(link))
			require.NoError(t, err)
		}
		receivedCount := 0
		for receiveByte(socket, silenceTimeout) == nil {
			receivedCount++
		}
		if receivedCount < bounds[0] || receivedCount > bounds[1] {
			t.Errorf("link %v delivered %d of %d packets, expected %d to %d", link, receivedCount, packetCount, bounds[0], bounds[1])
		}
	}
}

func TestRoundTripDelaysOneReplicaInOrderAndKeepsItsCap(t *testing.T) {
	if !EnterTestNamespace(t) {
		return
	}
	const port, roundTrip = 1000, 400 * time.Millisecond
	firewall, err := NewFirewall(t.Context(), []uint16{port, port, port})
	require.NoError(t, err)
	require.NoError(t, firewall.PrepareConditions(t.Context()))
	err = firewall.SetConditions(t.Context(), 1, Conditions{RoundTrip: roundTrip, Jitter: roundTrip / 10})
	if errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	}
	require.NoError(t, err)
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{Port: port})
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
	// timeTransfer sends 10,000 bytes in numbered packets.
	timeTransfer := func(link Link) time.Duration {
		const packetCount = 20
		packet, start := make([]byte, 500), time.Now()
		for index := range byte(packetCount) {
			packet[0] = index
			_, err := socket.WriteToUDPAddrPort(packet, firewall.GetAddress(link))
			require.NoError(t, err)
		}
		for expected := range byte(packetCount) {
			_, err := socket.Read(packet)
			require.NoError(t, err)
			require.Equal(t, packet[0], expected)
		}
		return time.Since(start)
	}
	for link, isDelayed := range map[Link]bool{{0, 1}: true, {1, 2}: true, {0, 2}: false} {
		require.Equal(t, timeTransfer(link) >= roundTrip/2, isDelayed)
	}

	// Beyond the burst of 6,000 bytes, this cap takes 64 ms.
	require.NoError(t, firewall.SetConditions(t.Context(), 1, Conditions{RoundTrip: roundTrip, DownloadMegabits: 0.5}))
	if elapsed, expected := timeTransfer(Link{0, 1}), roundTrip/2+60*time.Millisecond; elapsed < expected {
		t.Errorf("the capped transfer took %s, expected at least %s", elapsed, expected)
	}
	require.NoError(t, firewall.SetConditions(t.Context(), 1, Conditions{}))
	require.Equal(t, timeTransfer(Link{0, 1}) < roundTrip/2, true)

	require.NoError(t, firewall.SetConditions(t.Context(), 1, Conditions{RoundTrip: roundTrip, UploadMegabits: 0.1}))
	require.NoError(t, firewall.Close())
	require.Equal(t, timeTransfer(Link{1, 0}) < roundTrip/2, true)
}

func TestSilentFirstNameServerDelaysTheStandardResolver(t *testing.T) {
	if !EnterTestNamespace(t) {
		return
	}
	servers, err := StartNameServers(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, servers.Close()) }()
	expected := getLinkAddress(2, 3)
	resolveName := func(timeout time.Duration) ([]netip.Addr, error) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return net.DefaultResolver.LookupNetIP(ctx, "ip", GetHostName(expected))
	}
	if actual, err := resolveName(time.Minute); err != nil || len(actual) != 1 || actual[0].Unmap() != expected {
		t.Fatalf("lookup = %v, %v, expected %v", actual, err, expected)
	}
	servers.IsFirstSilent.Store(true)
	if actual, err := resolveName(silenceTimeout); err == nil {
		t.Errorf("lookup = %v, expected a timeout", actual)
	}
}
