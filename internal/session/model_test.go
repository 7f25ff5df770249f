package session

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/fixture"
)

// echoApplication records its instructions and answers each with its own bytes.
type echoApplication struct {
	application.Application
	instructions []uint32
}

func (a *echoApplication) LoadGenesis() error { return nil }

func (a *echoApplication) Execute(request *application.Request, results application.ResultWriter) {
	for _, instruction := range request.Instructions {
		a.instructions = append(a.instructions, binary.BigEndian.Uint32(instruction))
		results.WriteResult(instruction)
	}
}

type nullSigner struct{}

func (nullSigner) Sign(signing.Digest) signing.Signature { return signing.Signature{} }

type event struct {
	at  time.Duration
	run func()
}

// behavior is the misbehavior of one replica.
type behavior struct {
	withholds, isMute, forgesReplies, isUnavailable, isOverloaded bool
	// extraDelay postpones the requests of which the replica is the origin.
	extraDelay time.Duration
}

// model is a cluster with ideal ordering in virtual time. A request takes delay to its origin,
// 3*delay to execute, and delay back.
type model struct {
	t           *testing.T
	random      *rand.Rand
	committee   *protocol.Committee
	application echoApplication
	executor    *execution.Executor
	sequence    protocol.Sequence
	now         time.Duration
	events      []event
	delay       time.Duration
	behaviors   []behavior
	clients     []*modelClient
	// stalledUntil postpones execution.
	stalledUntil time.Duration
	// requestCost, if set, is the time for which each ordered request occupies the cluster.
	requestCost    time.Duration
	submittedCount int
	replyCount     int
	recentReplies  []protocol.Reply
}

type modelClient struct {
	model   *model
	session *Session
	timerAt time.Duration
	// subscribed holds the session number that each replica serves, or 0.
	subscribed   []uint64
	registration *Call
	lastOrigin   protocol.MemberID
	interval     time.Duration
	calls        []*Call
	latencies    []time.Duration
}

func newModel(t *testing.T, replicaCount int, seed uint64) *model {
	m := &model{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), delay: 2 * time.Millisecond, behaviors: make([]behavior, replicaCount),
		committee: fixture.NewCommittee(replicaCount),
	}
	m.executor = execution.New(m.committee, &m.application)
	if err := m.executor.LoadGenesis(); err != nil {
		t.Fatal(err)
	}
	return m
}

func (m *model) schedule(delay time.Duration, run func()) {
	index, _ := slices.BinarySearchFunc(m.events, m.now+delay, func(e event, at time.Duration) int {
		if e.at <= at {
			return -1
		}
		return 1
	})
	m.events = slices.Insert(m.events, index, event{m.now + delay, run})
}

func (m *model) runFor(duration time.Duration) {
	end := m.now + duration
	for len(m.events) > 0 && m.events[0].at <= end {
		next := m.events[0]
		m.events, m.now = m.events[1:], next.at
		next.run()
	}
	m.now = end
}

func (m *model) execute(requests []*protocol.Request) {
	batch := &protocol.Batch{}
	for _, request := range requests {
		batch.Requests = append(batch.Requests, *request)
	}
	m.sequence++
	_, replies := m.executor.Execute(&protocol.FullBlock{Block: &protocol.Block{Sequence: m.sequence}, Batches: []*protocol.Batch{batch}})
	m.recentReplies = append(m.recentReplies[max(0, len(m.recentReplies)-20):], replies...)
	for _, c := range m.clients {
		for replica, number := range c.subscribed {
			if number == requests[0].Session {
				c.deliverReplies(protocol.MemberID(replica), replies)
			}
		}
	}
}

// addClient adds a client that is connected to every replica and prefers replica 0.
func (m *model) addClient(editConfig func(*Config)) *modelClient {
	c := &modelClient{model: m, timerAt: Never, interval: 5 * time.Millisecond, subscribed: make([]uint64, m.committee.MemberCount())}
	config := Config{
		Committee: m.committee, Signer: nullSigner{}, WindowWeight: 1 << 20, Send: c.sendMessage,
		OnOpen: func(call *Call) { c.registration = call },
		NewNonce: func() protocol.Nonce {
			digest := sha256.Sum256(binary.BigEndian.AppendUint64(nil, m.random.Uint64()))
			return protocol.Nonce(digest[:16])
		},
	}
	if editConfig != nil {
		editConfig(&config)
	}
	c.session = New(config)
	m.clients = append(m.clients, c)
	for replica := range m.behaviors {
		c.session.HandleConnected(protocol.MemberID(replica))
	}
	c.advance()
	return c
}

func (c *modelClient) advance() {
	m := c.model
	nextAt := c.session.Advance(m.now)
	if nextAt <= m.now {
		m.t.Fatalf("Advance(%v) returned %v, expected a later time", m.now, nextAt)
	}
	if nextAt < c.timerAt {
		c.timerAt = nextAt
		m.schedule(nextAt-m.now, func() {
			if c.timerAt == nextAt {
				c.timerAt = Never
				c.advance()
			}
		})
	}
}

func (c *modelClient) sendMessage(replica protocol.MemberID, message clientapi.Message) {
	m := c.model
	m.schedule(m.delay, func() {
		switch message := message.(type) {
		case *clientapi.Subscribe:
			c.subscribed[replica] = message.Session
			c.deliverReplies(replica, slices.DeleteFunc(slices.Clone(m.recentReplies), func(reply protocol.Reply) bool {
				return reply.Session != message.Session || reply.Number < message.FirstNumber
			}))
		case *clientapi.Unsubscribe:
			c.subscribed[replica] = 0
		case *clientapi.Submit:
			c.handleSubmit(replica, message)
		}
	})
}

func (c *modelClient) handleSubmit(origin protocol.MemberID, submit *clientapi.Submit) {
	m := c.model
	if c.session.sender.isOrigin(origin) {
		c.lastOrigin = origin
	}
	m.submittedCount += len(submit.Requests)
	switch b := m.behaviors[origin]; {
	case b.isUnavailable || b.isOverloaded:
		m.schedule(m.delay, func() {
			c.session.HandleRefusal(m.now, origin, &clientapi.Refusal{SubmitHeader: submit.SubmitHeader, IsOverloaded: b.isOverloaded})
			c.advance()
		})
	case !b.withholds:
		executeAt := max(m.now+3*m.delay+b.extraDelay, m.stalledUntil)
		if m.requestCost > 0 {
			executeAt += m.requestCost * time.Duration(len(submit.Requests))
			m.stalledUntil = executeAt
		}
		m.schedule(executeAt-m.now, func() { m.execute(submit.Requests) })
	}
}

func (c *modelClient) deliverReplies(replica protocol.MemberID, replies []protocol.Reply) {
	m := c.model
	delay := m.delay + time.Duration(replica)*time.Microsecond
	if m.behaviors[replica].isMute || len(replies) == 0 {
		return
	}
	if m.behaviors[replica].forgesReplies {
		delay, replies = 0, slices.Clone(replies)
		for index := range replies {
			replies[index].Sequence = 1 << 40
		}
		replies = slices.Repeat(replies, 3)
	}
	m.replyCount += len(replies)
	m.schedule(delay, func() {
		for index := range replies {
			c.session.HandleReply(m.now, replica, &replies[index])
		}
		c.advance()
	})
}

func (c *modelClient) setConnected(replica protocol.MemberID, isConnected bool) {
	if c.subscribed[replica] = 0; isConnected {
		c.session.HandleConnected(replica)
	} else {
		c.session.HandleDisconnected(c.model.now, replica)
	}
	c.advance()
}

// submit sends a request whose one instruction is its position among the client's requests.
func (c *modelClient) submit() *Call {
	startTime, position := c.model.now, len(c.calls)
	call := &Call{OnDone: func(*Call) {
		if len(c.latencies) != position {
			c.model.t.Errorf("call %d finished at position %d", position, len(c.latencies))
		}
		c.latencies = append(c.latencies, c.model.now-startTime)
	}}
	call.Request.InstructionCount = 1
	call.Request.Payload = protocol.AppendItem(nil, binary.BigEndian.AppendUint32(nil, uint32(position)))
	if err := c.session.Submit(call); err != nil {
		c.model.t.Fatal(err)
	}
	c.calls = append(c.calls, call)
	c.advance()
	return call
}

// offerLoad submits one request every interval.
func (c *modelClient) offerLoad(duration time.Duration) {
	for end := c.model.now + duration; c.model.now < end; c.model.runFor(c.interval) {
		c.submit()
	}
}

// requireAllSaved checks that every call executed once, in order, with its true reply, within latencyLimit.
func (c *modelClient) requireAllSaved(latencyLimit time.Duration) {
	m := c.model
	m.t.Helper()
	m.runFor(10 * time.Second)
	if len(m.application.instructions) != len(c.calls) {
		m.t.Fatalf("%d instructions executed, expected %d", len(m.application.instructions), len(c.calls))
	}
	for index, call := range c.calls {
		if m.application.instructions[index] != uint32(index) {
			m.t.Fatalf("instruction %d executed at position %d", m.application.instructions[index], index)
		}
		if call.Reply == nil || call.Reply.Sequence > m.sequence || !slices.Equal(call.Reply.Results, call.Request.Payload) {
			m.t.Fatalf("call %d has reply %+v and error %v", index, call.Reply, call.Err)
		}
	}
	if actual := slices.Max(c.latencies); actual > latencyLimit {
		m.t.Fatalf("highest latency is %v, expected at most %v", actual, latencyLimit)
	}
}
