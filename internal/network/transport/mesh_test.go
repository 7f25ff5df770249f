package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/require"
)

// testTimeout only ends a test that has already failed. It exceeds the minute after which a dial failure
// is logged again, because the first one in the log may be that of a slow handshake.
const testTimeout = 2 * time.Minute

type testFrame struct {
	from    protocol.MemberID
	class   protocol.Class
	payload []byte
}

// testReplica is a Transport with a Handler that records what it is given.
type testReplica struct {
	*Transport
	listener       *net.TCPListener
	addresses      []string
	epochMutex     sync.Mutex
	stop           func()
	onFrame        func(testFrame) error
	frameWork      Work
	frames         chan testFrame
	connectedCount atomic.Int64
	downCount      atomic.Int64

	logMutex sync.Mutex
	log      bytes.Buffer
}

func (r *testReplica) HandleFrame(from protocol.MemberID, class protocol.Class, payload []byte) (Work, error) {
	return r.frameWork, r.onFrame(testFrame{from, class, payload})
}

func (r *testReplica) HandlePeerConnected(protocol.MemberID) { r.connectedCount.Add(1) }
func (r *testReplica) HandlePeerDown(protocol.MemberID)      { r.downCount.Add(1) }

func (r *testReplica) HandleEpochs(epochs *protocol.Epochs) {
	r.epochMutex.Lock()
	defer r.epochMutex.Unlock()
	if epochs.Latest().Epoch > r.epochs.Load().Latest().Epoch {
		r.EnterEpoch(epochs)
	}
}

func (r *testReplica) Write(line []byte) (int, error) {
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	return r.log.Write(line)
}

func (r *testReplica) countInLog(text string) int {
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	return bytes.Count(r.log.Bytes(), []byte(text))
}

func (r *testReplica) sendFrame(to protocol.MemberID, class protocol.Class, payload []byte) {
	var outbox Outbox
	r.Enqueue(&outbox, to, class, payload)
	outbox.Flush()
}

func (r *testReplica) receiveFrame(t testing.TB) testFrame {
	t.Helper()
	select {
	case frame := <-r.frames:
		return frame
	case <-time.After(testTimeout):
		t.Fatalf("replica %d received no frame", r.Self)
		return testFrame{}
	}
}

func (r *testReplica) start(t testing.TB) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { r.Run(ctx, r.listener) })
	r.stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(r.stop)
}

func openListener(t testing.TB, address string) *net.TCPListener {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener.(*net.TCPListener)
}

func newTestKey(index int) ed25519.PrivateKey {
	seed := [ed25519.SeedSize]byte{byte(index), byte(index >> 8)}
	return ed25519.NewKeyFromSeed(seed[:])
}

func newTestCluster(replicaCount int) *protocol.Committee {
	var keys []signing.PublicKey
	for index := range replicaCount {
		keys = append(keys, signing.PublicKey(newTestKey(index).Public().(ed25519.PublicKey)))
	}
	return protocol.NewCommittee(protocol.Hash{}, protocol.NewGenesisConfiguration(keys, nil), signing.NewVerifier())
}

func newTestReplica(t testing.TB, committee *protocol.Committee, keyIndex int, addresses []string, listener *net.TCPListener) *testReplica {
	t.Helper()
	r := &testReplica{listener: listener, addresses: addresses, frames: make(chan testFrame, 1024)}
	r.onFrame = func(frame testFrame) error {
		r.frames <- frame
		return nil
	}
	var err error
	r.Transport, err = New(Config{
		Genesis: committee, Self: protocol.MemberID(keyIndex % rotatedKeyOffset), PrivateKey: newTestKey(keyIndex),
		GetAddress: func(id protocol.MemberID) string { return addresses[id] },
		Handler:    r, Logger: slog.New(slog.NewTextHandler(r, nil)),
	})
	if err != nil {
		t.Fatal(err)
	}
	// The meshes of all parallel tests share one process, and together are as busy as a large cluster.
	r.overloadAllowance = getOverloadAllowance(100)
	return r
}

// newMesh returns replicas that are not started. They share one addresses slice. Replica 0 dials replica 1.
func newMesh(t testing.TB, replicaCount int) []*testReplica {
	t.Helper()
	committee, addresses := newTestCluster(replicaCount), make([]string, replicaCount)
	replicas := make([]*testReplica, replicaCount)
	for index := range replicas {
		listener := openListener(t, "127.0.0.1:0")
		addresses[index] = listener.Addr().String()
		replicas[index] = newTestReplica(t, committee, index, addresses, listener)
	}
	return replicas
}

// newStrictMesh is newMesh with the overload allowance of its own size, for tests of the silence timeouts.
func newStrictMesh(t testing.TB, replicaCount int) []*testReplica {
	t.Helper()
	replicas := newMesh(t, replicaCount)
	for _, r := range replicas {
		r.overloadAllowance = getOverloadAllowance(replicaCount)
	}
	return replicas
}

func startMesh(t testing.TB, replicas []*testReplica) {
	t.Helper()
	for _, r := range replicas {
		r.start(t)
	}
	waitUntilConnected(t, replicas)
}

func waitUntilConnected(t testing.TB, replicas []*testReplica) {
	t.Helper()
	for _, r := range replicas {
		for _, other := range replicas {
			require.WaitUntil(t, testTimeout, "the mesh is connected", func() bool { return r == other || r.IsConnected(other.Self) })
		}
	}
}

// lossyProxy forwards connections. A connection that has lost data in one direction never delivers
// anything more in it, not even its close, like one deep in retransmission backoff.
type lossyProxy struct {
	// isLost is given the remote address of the connection at the acceptor, and its direction.
	isLost atomic.Pointer[func(address string, isFromDialer bool) bool]
}

func (p *lossyProxy) setLoss(isLost func(address string, isFromDialer bool) bool) {
	p.isLost.Store(&isLost)
}

func (p *lossyProxy) heal() { p.setLoss(func(string, bool) bool { return false }) }

// interposeProxy routes the connections to target through a new proxy.
func interposeProxy(t *testing.T, target *testReplica) *lossyProxy {
	proxy := &lossyProxy{}
	proxy.heal()
	listener := openListener(t, "127.0.0.1:0")
	target.addresses[target.Self] = listener.Addr().String()
	go func() {
		for {
			dialer, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { _ = dialer.Close() })
			acceptor, err := net.Dial("tcp", target.listener.Addr().String())
			if err != nil {
				continue
			}
			context.AfterFunc(t.Context(), func() { _ = acceptor.Close() })
			address := acceptor.LocalAddr().String()
			go proxy.forward(dialer, acceptor, address, true)
			go proxy.forward(acceptor, dialer, address, false)
		}
	}()
	return proxy
}

func (p *lossyProxy) forward(source, destination net.Conn, address string, isFromDialer bool) {
	buffer := make([]byte, 64<<10)
	for {
		size, err := source.Read(buffer)
		if (*p.isLost.Load())(address, isFromDialer) {
			return
		}
		if err != nil {
			_ = destination.Close()
			return
		}
		_, _ = destination.Write(buffer[:size])
	}
}
