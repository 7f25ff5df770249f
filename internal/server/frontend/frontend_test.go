package frontend_test

import (
	"crypto/ed25519"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/server/frontend"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/testing/require"
)

const testTimeout = 30 * time.Second

// rawClient speaks the wire format to replica 0.
type rawClient struct {
	*link.Connection
	t         *testing.T
	committee *protocol.Committee
	key       protocol.KeyID
	signer    signing.Signer
	// publicKey is nil unless key is that of a participant.
	publicKey *signing.PublicKey
}

func startCluster(t *testing.T, hooks frontendtest.Hooks) (*frontendtest.Cluster, *frontend.Frontend) {
	cluster := frontendtest.Start(t, config.NewInitOptions(4), hooks)
	return cluster, cluster.GetFrontend(0)
}

func dialWithKey(t *testing.T, cluster *frontendtest.Cluster, key ed25519.PrivateKey) *rawClient {
	t.Helper()
	c, _ := dialWithSoftware(t, cluster, key, handshake.GetOwnSoftware()) // Some tests expect a refusal.
	return c
}

// dialWithSoftware also returns the error of the exchange of hellos.
func dialWithSoftware(t *testing.T, cluster *frontendtest.Cluster, key ed25519.PrivateKey, software handshake.Software) (*rawClient, error) {
	t.Helper()
	c := &rawClient{t: t, committee: cluster.Config.ToProtocol(), signer: signing.NewPrivateKey([32]byte(key.Seed()))}
	endpoint, err := handshake.NewEndpoint(handshake.Config{
		Service: handshake.ClientService, PrivateKey: key, GetEpochs: func() *protocol.Epochs { return protocol.NewEpochs(c.committee) },
	})
	require.NoError(t, err)
	replica := cluster.Config.Replicas[0]
	tcp, err := net.Dial("tcp", replica.ClientAddress)
	require.NoError(t, err)
	require.NoError(t, tcp.SetDeadline(time.Now().Add(testTimeout)))
	c.Connection, err = endpoint.AuthenticateReplica(t.Context(), tcp.(*net.TCPConn), 0)
	require.NoError(t, err)
	c.SetQueueLimit(1 << 30)
	t.Cleanup(c.Close)
	hello := endpoint.NewHello()
	hello.Software = software
	_, err = handshake.ExchangeHellos(t.Context(), c.Connection, hello)
	return c, err
}

func dialAsMember(t *testing.T, cluster *frontendtest.Cluster, member int) *rawClient {
	c := dialWithKey(t, cluster, cluster.ReadClientKey(member))
	c.key = cluster.Config.Replicas[member].GetClientKeyID()
	return c
}

func (c *rawClient) sendMessage(message clientapi.Message) {
	frame := clientapi.Encode(message)
	if len(frame) > clientapi.MaxUnannouncedSize {
		c.Send(clientapi.Encode(&clientapi.Announce{Size: uint32(len(frame))}))
	}
	c.Send(frame)
}

func (c *rawClient) newSubmit(attempt uint32, number uint64, size int) *clientapi.Submit {
	request := &protocol.Request{Key: c.key, PublicKey: c.publicKey, Session: 1, Number: number, InstructionCount: 1, Payload: protocol.AppendItem(nil, make([]byte, size))}
	request.Sign(c.committee, c.signer)
	return &clientapi.Submit{SubmitHeader: clientapi.SubmitHeader{Attempt: attempt, FirstNumber: number}, Requests: []*protocol.Request{request}}
}

// synchronize returns the messages that precede the answer to a ping.
func (c *rawClient) synchronize() (messages []clientapi.Message) {
	c.t.Helper()
	for c.sendMessage(&clientapi.Ping{}); ; {
		message := c.readMessage()
		if _, isPing := message.(*clientapi.Ping); isPing {
			return messages
		}
		messages = append(messages, message)
	}
}

func (c *rawClient) readMessage() clientapi.Message {
	c.t.Helper()
	frame, err := c.ReadFrame(clientapi.MaxReplicaFrameSize)
	require.NoError(c.t, err)
	message, err := clientapi.Decode(frame)
	require.NoError(c.t, err)
	return message
}

func TestUnknownKeyIsRejected(t *testing.T) {
	cluster, f := startCluster(t, frontendtest.Hooks{})
	dialWithKey(t, cluster, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))).sendMessage(&clientapi.Ping{})
	require.WaitUntil(t, testTimeout, "the handshake fails", func() bool { return f.Counters.RejectedConnections.Load() == 1 })
}

func TestInvalidInputClosesOnlyItsConnection(t *testing.T) {
	cluster, f := startCluster(t, frontendtest.Hooks{})
	bystander := dialAsMember(t, cluster, 1)
	for name, send := range map[string]func(*rawClient){
		"unknown type":        func(c *rawClient) { c.Send([]byte{200}) },
		"unannounced frame":   func(c *rawClient) { c.Send(clientapi.Encode(c.newSubmit(0, 1, clientapi.MaxUnannouncedSize))) },
		"oversized frame":     func(c *rawClient) { c.Send(clientapi.Encode(&clientapi.Announce{Size: 1 << 30})) },
		"a replica's message": func(c *rawClient) { c.sendMessage(&clientapi.Replies{}) },
		"no requests":         func(c *rawClient) { c.sendMessage(&clientapi.Submit{}) },
		"nested announcement": func(c *rawClient) {
			c.sendMessage(&clientapi.Announce{Size: 1 << 17})
			c.sendMessage(&clientapi.Announce{Size: 1 << 17})
		},
		"another member's request": func(c *rawClient) { c.sendMessage(dialAsMember(t, cluster, 2).newSubmit(0, 1, 1)) },
		"bad signature": func(c *rawClient) {
			submit := c.newSubmit(0, 1, 1)
			submit.Requests[0].Signature[0]++
			c.sendMessage(submit)
		},
	} {
		expected := f.Counters.InvalidInputs.Load() + 1
		c := dialAsMember(t, cluster, 1)
		send(c)
		require.WaitUntil(t, testTimeout, name+" is counted", func() bool { return f.Counters.InvalidInputs.Load() == expected })
		if _, err := c.ReadFrame(clientapi.MaxReplicaFrameSize); err == nil {
			t.Errorf("%s was answered", name)
		}
	}
	bystander.sendMessage(bystander.newSubmit(0, 1, 1))
	require.WaitUntil(t, testTimeout, "only the valid request is accepted", func() bool { return f.Counters.AcceptedRequests.Load() == 1 })
}

func TestOverloadRefusesASuffixAndServesMembersInTurn(t *testing.T) {
	var isLaneFull atomic.Bool
	var mutex sync.Mutex
	var accepted []*protocol.Request
	options := config.NewInitOptions(4)
	options.Protocol.BaseTimeout.Duration = time.Minute // No stream becomes idle, even on a slow machine.
	cluster := frontendtest.Start(t, options, frontendtest.Hooks{Admit: func(_ int, requests []*protocol.Request) (int, error) {
		if isLaneFull.Load() {
			return 0, frontend.ErrOverloaded
		}
		mutex.Lock()
		defer mutex.Unlock()
		accepted = append(accepted, requests...)
		return len(requests), nil
	}})
	f := cluster.GetFrontend(0)
	isLaneFull.Store(true)
	heavy, light := dialAsMember(t, cluster, 1), dialAsMember(t, cluster, 2)
	for number := range uint64(100) {
		heavy.sendMessage(heavy.newSubmit(0, number+1, 64<<10))
	}
	refusals := heavy.synchronize()
	if len(refusals) != 1 || !refusals[0].(*clientapi.Refusal).IsOverloaded {
		t.Fatalf("messages = %+v, expected one overload refusal", refusals)
	}
	refusedNumber := refusals[0].(*clientapi.Refusal).FirstNumber
	light.sendMessage(light.newSubmit(0, 1, 1))
	if messages := light.synchronize(); len(messages) > 0 {
		t.Fatalf("the light member got %+v", messages[0])
	}

	isLaneFull.Store(false)
	require.WaitUntil(t, testTimeout, "the queues drain", func() bool { return f.Counters.AcceptedRequests.Load() == int64(refusedNumber) })
	heavy.sendMessage(heavy.newSubmit(0, 101, 1))
	heavy.sendMessage(heavy.newSubmit(1, refusedNumber, 1))
	require.WaitUntil(t, testTimeout, "the new attempt is accepted", func() bool { return f.Counters.AcceptedRequests.Load() > int64(refusedNumber) })
	mutex.Lock()
	defer mutex.Unlock()
	lightIndex := slices.IndexFunc(accepted, func(request *protocol.Request) bool { return request.Key == light.key })
	if lightIndex > 4 {
		t.Errorf("the light member's request has index %d, expected at most two turns before it", lightIndex)
	}
	for index, request := range slices.Delete(accepted, lightIndex, lightIndex+1) {
		if request.Number != uint64(index+1) {
			t.Fatalf("request %d was accepted at index %d", request.Number, index)
		}
	}
}

func TestDeferredMemberDelaysNoOther(t *testing.T) {
	var deferredKey atomic.Uint32
	var deferralCount atomic.Int64
	cluster, f := startCluster(t, frontendtest.Hooks{Admit: func(_ int, requests []*protocol.Request) (int, error) {
		if uint32(requests[0].Key) == deferredKey.Load() {
			deferralCount.Add(1)
			return 0, frontend.ErrOverloaded
		}
		return len(requests), nil
	}})
	heavy, light := dialAsMember(t, cluster, 1), dialAsMember(t, cluster, 2)
	deferredKey.Store(uint32(heavy.key))
	heavy.sendMessage(heavy.newSubmit(0, 1, 1))
	require.WaitUntil(t, testTimeout, "the node defers the heavy member", func() bool { return deferralCount.Load() > 0 })
	light.sendMessage(light.newSubmit(0, 1, 1))
	require.WaitUntil(t, testTimeout, "the light member is accepted", func() bool { return f.Counters.AcceptedRequests.Load() == 1 })
	deferredKey.Store(uint32(light.key))
	require.WaitUntil(t, testTimeout, "the heavy member is accepted", func() bool { return f.Counters.AcceptedRequests.Load() == 2 })
}

func TestUnavailableNodeSendsClientsElsewhere(t *testing.T) {
	cluster, _ := startCluster(t, frontendtest.Hooks{Admit: func(int, []*protocol.Request) (int, error) { return 0, frontendtest.ErrUnavailable }})
	c := dialAsMember(t, cluster, 1)
	submit := c.newSubmit(3, 7, 1)
	c.sendMessage(submit)
	if actual := *c.readMessage().(*clientapi.Refusal); actual != (clientapi.Refusal{SubmitHeader: submit.SubmitHeader}) {
		t.Fatalf("refusal = %+v, expected %+v without overload", actual, submit.SubmitHeader)
	}
}

func TestRepliesReachOnlyTheirSessionAndLateSubscribers(t *testing.T) {
	cluster, f := startCluster(t, frontendtest.Hooks{})
	early, late, other := dialAsMember(t, cluster, 1), dialAsMember(t, cluster, 1), dialAsMember(t, cluster, 2)
	for _, c := range []*rawClient{early, other} {
		c.sendMessage(&clientapi.Subscribe{Stream: 9, Session: 5})
		c.synchronize()
	}
	f.HandleReplies([]protocol.Reply{{Key: early.key, Session: 5, Number: 1}, {Key: early.key, Session: 6, Number: 2}, {Key: early.key, Session: 5, Number: 3}})
	if actual := early.readMessage().(*clientapi.Replies); actual.Stream != 9 || len(actual.Replies) != 2 || actual.Replies[1].Number != 3 {
		t.Fatalf("replies = %+v, expected numbers 1 and 3 in one frame", actual)
	}
	early.sendMessage(&clientapi.Unsubscribe{Stream: 9})
	early.synchronize()
	late.sendMessage(&clientapi.Subscribe{Session: 5, FirstNumber: 2})
	if actual := late.readMessage().(*clientapi.Replies); len(actual.Replies) != 1 || actual.Replies[0].Number != 3 {
		t.Fatalf("replies = %+v, expected number 3", actual)
	}
	f.HandleReplies([]protocol.Reply{{Key: early.key, Session: 5, Number: 4}})
	late.readMessage()
	if messages := append(early.synchronize(), other.synchronize()...); len(messages) > 0 {
		t.Fatalf("a client without a subscription got %+v", messages[0])
	}
}

func TestClientThatNeverReadsIsClosedAndDelaysNobody(t *testing.T) {
	cluster, f := startCluster(t, frontendtest.Hooks{})
	stalled, reader := dialAsMember(t, cluster, 1), dialAsMember(t, cluster, 1)
	for index, c := range []*rawClient{stalled, reader} {
		c.sendMessage(&clientapi.Subscribe{Session: uint64(index)})
		c.synchronize()
	}
	results := make([]byte, 256<<10)
	for blockCount := 0; f.Counters.Connections.Load() == 2; blockCount++ {
		if blockCount == 1000 {
			t.Fatal("the connection is open with 256 MB unread")
		}
		f.HandleReplies([]protocol.Reply{{Key: stalled.key, Session: 0, Results: results}, {Key: reader.key, Session: 1}})
		reader.readMessage()
	}
	if reader.synchronize(); f.Counters.SlowReaders.Load() != 1 {
		t.Fatalf("%d slow readers, expected 1", f.Counters.SlowReaders.Load())
	}
}

func TestUnfinishedFramesUseOnlyTheirMembersBudget(t *testing.T) {
	cluster, f := startCluster(t, frontendtest.Hooks{})
	for range 8 {
		c := dialAsMember(t, cluster, 1)
		c.synchronize()
		c.sendMessage(&clientapi.Announce{Size: clientapi.MaxClientFrameSize})
	}
	other := dialAsMember(t, cluster, 2)
	other.sendMessage(other.newSubmit(0, 1, 300<<10))
	require.WaitUntil(t, testTimeout, "the other member's large request is accepted", func() bool { return f.Counters.AcceptedRequests.Load() == 1 })
}

func TestConnectionLimitIsPerMember(t *testing.T) {
	cluster, f := startCluster(t, frontendtest.Hooks{})
	f.SetConnectionLimit(2)
	dialAsMember(t, cluster, 1).synchronize()
	dialAsMember(t, cluster, 1).synchronize()
	dialAsMember(t, cluster, 1)
	require.WaitUntil(t, testTimeout, "the third connection is rejected", func() bool { return f.Counters.RejectedConnections.Load() == 1 })
	dialAsMember(t, cluster, 2).synchronize()
}

func TestIdleConnectionIsClosed(t *testing.T) {
	cluster, f := startCluster(t, frontendtest.Hooks{})
	idle, active := dialAsMember(t, cluster, 1), dialAsMember(t, cluster, 1)
	idle.synchronize()
	for range 2 {
		active.synchronize()
		f.CloseIdleConnectionsOnce()
	}
	require.WaitUntil(t, testTimeout, "one connection remains", func() bool { return f.Counters.Connections.Load() == 1 })
	active.synchronize()
}
