package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func checkDelivery(t *testing.T, replicas []*testReplica) {
	t.Helper()
	for _, sender := range replicas {
		for _, receiver := range replicas {
			for class := range protocol.ClassCount {
				if sender == receiver {
					continue
				}
				expected := bytes.Repeat([]byte{byte(sender.Self), byte(class)}, 1<<(8*class))
				sender.sendFrame(receiver.Self, class, expected)
				if actual := receiver.receiveFrame(t); actual.from != sender.Self || actual.class != class || !bytes.Equal(actual.payload, expected) {
					t.Fatalf("received %d bytes of class %d from %d, expected %d of class %d from %d",
						len(actual.payload), actual.class, actual.from, len(expected), class, sender.Self)
				}
			}
		}
	}
}

func TestEveryPairDeliversEveryClass(t *testing.T) {
	t.Parallel()
	replicas := newMesh(t, 5)
	startMesh(t, replicas)
	checkDelivery(t, replicas)
}

func TestStoppedPeerIsReportedDownAndReconnects(t *testing.T) {
	t.Parallel()
	replicas := newMesh(t, 3) // Replica 1 dials replica 2 and is dialed by replica 0.
	startMesh(t, replicas)
	stopped, survivors := replicas[1], []*testReplica{replicas[0], replicas[2]}
	for _, r := range survivors {
		require.WaitUntil(t, testTimeout, "both peers are reported connected", func() bool { return r.connectedCount.Load() >= 2 })
	}
	stopped.stop()
	for _, r := range survivors {
		require.WaitUntil(t, testTimeout, "the peer is reported down", func() bool { return r.downCount.Load() == 1 })
		r.connectedCount.Store(0)
	}
	replicas[1] = newTestReplica(t, stopped.Genesis, 1, stopped.addresses, openListener(t, stopped.addresses[1]))
	replicas[1].start(t)
	waitUntilConnected(t, replicas)
	for _, r := range survivors {
		require.WaitUntil(t, testTimeout, "the peer is reported connected", func() bool { return r.connectedCount.Load() > 0 })
	}
	checkDelivery(t, replicas)
}

func TestSilentLossIsDetectedAndHealed(t *testing.T) {
	t.Parallel()
	for name, isLost := range map[string]func(string, bool) bool{
		"both directions": func(string, bool) bool { return true },
		"from dialer":     func(_ string, isFromDialer bool) bool { return isFromDialer },
		"to dialer":       func(_ string, isFromDialer bool) bool { return !isFromDialer },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replicas := newStrictMesh(t, 2)
			proxy := interposeProxy(t, replicas[1])
			startMesh(t, replicas)
			proxy.setLoss(isLost)
			require.WaitUntil(t, testTimeout, "both ends disconnect", func() bool { return !replicas[0].IsConnected(1) && !replicas[1].IsConnected(0) })
			proxy.heal()
			waitUntilConnected(t, replicas)
			checkDelivery(t, replicas)
			if count := replicas[0].downCount.Load() + replicas[1].downCount.Load(); count != 0 {
				t.Fatalf("%d down events, expected none without a refused dial", count)
			}
		})
	}
}

func TestLossOfOtherClassesKeepsControlConnection(t *testing.T) {
	t.Parallel()
	replicas := newStrictMesh(t, 2)
	proxy := interposeProxy(t, replicas[1])
	startMesh(t, replicas)
	var lostAddresses []string
	for _, class := range []protocol.Class{protocol.ClassBatch, protocol.ClassBulk} {
		lostAddresses = append(lostAddresses, replicas[1].listPeers()[0].channels[class].current.Load().RemoteAddress())
	}
	proxy.setLoss(func(address string, _ bool) bool { return slices.Contains(lostAddresses, address) })
	require.WaitUntil(t, testTimeout, "batch and bulk are replaced", func() bool {
		return replicas[1].GetStatistics(0, protocol.ClassBatch).ConnectCount == 2 && replicas[1].GetStatistics(0, protocol.ClassBulk).ConnectCount == 2
	})
	waitUntilConnected(t, replicas)
	checkDelivery(t, replicas)
	if count := replicas[1].GetStatistics(0, protocol.ClassControl).ConnectCount; count != 1 {
		t.Fatalf("control class connected %d times, expected 1", count)
	}
}

func TestBlockedClassBoundsQueueAndDelaysNothingElse(t *testing.T) {
	t.Parallel()
	replicas := newMesh(t, 3)
	sender, blocked := replicas[0], replicas[1]
	recordFrame := blocked.onFrame
	blocked.onFrame = func(frame testFrame) error {
		if frame.class == protocol.ClassBulk {
			<-t.Context().Done()
			return nil
		}
		return recordFrame(frame)
	}
	startMesh(t, replicas)
	chunk := make([]byte, 1<<20)
	for range 200 {
		sender.sendFrame(1, protocol.ClassBulk, chunk)
	}
	if actual, limit := sender.GetStatistics(1, protocol.ClassBulk), classLimits[protocol.ClassBulk].queueSize; actual.QueuedBytes > limit || actual.DroppedCount == 0 {
		t.Fatalf("statistics are %+v, expected drops and at most %d queued bytes", actual, limit)
	}
	sender.sendFrame(1, protocol.ClassControl, []byte("vote"))
	if actual := blocked.receiveFrame(t); string(actual.payload) != "vote" {
		t.Fatalf("received %q, expected the vote", actual.payload)
	}
	checkDelivery(t, []*testReplica{sender, replicas[2]})
}

func TestInvalidFramesAreCountedAndPenalized(t *testing.T) {
	t.Parallel()
	replicas := newMesh(t, 2)
	replicas[1].onFrame = func(testFrame) error { return errors.New("undecodable") }
	startMesh(t, replicas)
	replicas[0].sendFrame(1, protocol.ClassBatch, []byte{1})
	replicas[0].sendFrame(1, protocol.ClassBulk, make([]byte, protocol.ClassBulk.MaxMessageSize()+1))
	for _, class := range []protocol.Class{protocol.ClassBatch, protocol.ClassBulk} {
		require.WaitUntil(t, testTimeout, "the frame is counted and reading is suspended", func() bool {
			statistics := replicas[1].GetStatistics(0, class)
			return statistics.InvalidCount == 1 && statistics.ThrottledTime > 0
		})
	}
	if count := replicas[1].countInLog("invalid frame"); count != 1 {
		t.Fatalf("%d warnings, expected 1", count)
	}
}

func TestMismatchedClusterIsLoggedAtBothEnds(t *testing.T) {
	t.Parallel()
	replicas := newMesh(t, 2)
	otherCluster := newTestCluster(2)
	otherCluster.ClusterID[0] = 1
	replicas[1] = newTestReplica(t, otherCluster, 1, replicas[1].addresses, replicas[1].listener)
	for _, r := range replicas {
		r.start(t)
	}
	for _, r := range replicas {
		require.WaitUntil(t, testTimeout, "the mismatch is logged", func() bool { return r.countInLog(handshake.ErrMismatch.Error()) == 1 })
		if r.connectedCount.Load() != 0 {
			t.Fatalf("replica %d connected to another cluster", r.Self)
		}
	}
}

func TestIdleConnectionsDoNotExcludePeers(t *testing.T) {
	t.Parallel()
	replicas := newMesh(t, 2)
	replicas[1].start(t)
	for range 5 * replicas[1].getHandshakeLimit() {
		idle, err := net.Dial("tcp", replicas[1].addresses[1])
		if err != nil {
			t.Fatal(err)
		}
		defer idle.Close()
	}
	replicas[0].start(t)
	waitUntilConnected(t, replicas)
	checkDelivery(t, replicas)
}

func dialPeer(t *testing.T, from *testReplica, to protocol.MemberID) *link.Connection {
	connection, err := from.listPeers()[to].newDialer().Dial(t.Context())
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

func TestInvalidHelloClosesConnection(t *testing.T) {
	t.Parallel()
	replicas := newMesh(t, 2)
	replicas[1].start(t)
	for _, hello := range [][]byte{
		{}, protocol.Encode(&handshake.Hello{Class: protocol.ClassCount}), append(protocol.Encode(&handshake.Hello{}), 0),
		protocol.Encode(&handshake.Hello{Software: handshake.Software{Build: "\x1b[2J"}}),
	} {
		connection := dialPeer(t, replicas[0], 1)
		connection.Send(hello)
		if _, err := handshake.ReadHello(connection); err == nil {
			t.Errorf("hello %x was confirmed, expected a closed connection", hello)
		}
	}
}

func TestTwoProcessesWithOneKeyAreToldFromRestarts(t *testing.T) {
	t.Parallel()
	replicas := newMesh(t, 2)
	replicas[1].start(t)
	for index, processID := range []uint64{1, 1, 2, 3, 2} {
		answer, err := handshake.ExchangeHellos(t.Context(), dialPeer(t, replicas[0], 1), &handshake.Hello{ProcessID: processID, Software: handshake.GetOwnSoftware()})
		require.NoError(t, err)
		require.Equal(t, answer.IsKeyShared, index == 4)
		require.Equal(t, replicas[1].countInLog("two processes") == 1, index == 4)
	}
}

func TestCallerWithAnUnsupportedWireVersionIsLogged(t *testing.T) {
	t.Parallel()
	for _, version := range []int{protocol.MinWireVersion - 1, protocol.WireVersion + 1} {
		r := newMesh(t, 2)[1]
		r.start(t)
		config, err := link.NewTLSConfig(newTestKey(0), []string{fmt.Sprintf("viewsync-peer/%d/%s", version, r.Genesis.ClusterID)})
		require.NoError(t, err)
		_, err = tls.Dial("tcp", r.addresses[1], config)
		require.ErrorContains(t, err, "remote error")
		require.WaitUntil(t, testTimeout, "the version is logged", func() bool { return r.countInLog(fmt.Sprintf(`speaks wire version \"%d\"`, version)) == 1 })
	}
}

func TestRoundTripsLengthenSilenceTimeoutsOnlyUpToTheirCaps(t *testing.T) {
	stallTimeout, deadTimeout := classLimits[protocol.ClassControl].getSilenceTimeouts(getTickInterval(31), 0, link.TCPState{MinRoundTrip: time.Hour, RoundTrip: time.Hour})
	require.Equal(t, stallTimeout, time.Second)
	require.Equal(t, deadTimeout, 10*time.Second)
}

func TestOnlySilenceWithoutPacketLossGetsTheOverloadAllowance(t *testing.T) {
	for timeoutCount, expected := range []time.Duration{3 * time.Second, 0} {
		stallTimeout, deadTimeout := classLimits[protocol.ClassControl].getSilenceTimeouts(getTickInterval(100), getOverloadAllowance(100), link.TCPState{TimeoutCount: timeoutCount})
		require.Equal(t, stallTimeout, time.Second+expected)
		require.Equal(t, deadTimeout, 4*time.Second+expected)
	}
}

func TestLargerClustersTolerateMoreRetransmissionTimeouts(t *testing.T) {
	for replicaCount, timeoutCount := range map[int]int{4: 2, 31: 2, 100: 3, 301: 4} {
		require.Equal(t, isInLongBackoff(getTickInterval(replicaCount), link.TCPState{TimeoutCount: timeoutCount - 1}), false)
		require.Equal(t, isInLongBackoff(getTickInterval(replicaCount), link.TCPState{TimeoutCount: timeoutCount}), true)
	}
}

func TestHandshakeRequiresTheExpectedKeyAtBothEnds(t *testing.T) {
	for name, keys := range map[string]struct{ dialer, acceptor int }{
		"acceptor has the key of another member": {0, 2},
		"acceptor has an unknown key":            {0, 1 + rotatedKeyOffset},
		"dialer has an unknown key":              {rotatedKeyOffset, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original := newMesh(t, 4)[1]
			newTestReplica(t, original.Genesis, keys.acceptor, original.addresses, original.listener).start(t)
			endpoint, err := handshake.NewEndpoint(handshake.Config{
				Service: handshake.PeerService, PrivateKey: newTestKey(keys.dialer),
				GetEpochs: func() *protocol.Epochs { return protocol.NewEpochs(original.Genesis) },
			})
			require.NoError(t, err)
			tcp, err := net.Dial("tcp", original.addresses[1])
			require.NoError(t, err)
			defer tcp.Close()
			connection, err := endpoint.AuthenticateReplica(t.Context(), tcp.(*net.TCPConn), 1)
			if keys.acceptor != 1 {
				require.ErrorIs(t, err, handshake.ErrUnknownKey)
				return
			}
			require.NoError(t, err)
			_, err = handshake.ExchangeHellos(t.Context(), connection, endpoint.NewHello())
			require.ErrorContains(t, err, "did not accept the connection")
		})
	}
}
