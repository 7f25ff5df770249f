package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/session"
)

// Defaults of SessionOptions.
const (
	DefaultWindowSize = 1 << 20
	DefaultQueueSize  = 4 << 20
)

// The send interval without a schedule from the origin grows with the cluster, as the origin's own batch interval does.
const (
	sendIntervalPerReplica = 100 * time.Microsecond
	maxDefaultSendInterval = 3 * time.Millisecond
)

// SessionOptions configure a Session. The zero value holds the defaults.
//
// Sizes count a request as its bytes, plus 32 per instruction, plus about 900.
type SessionOptions struct {
	// Fence closes every earlier session of the key. Once the session is open, none of their requests
	// can execute.
	Fence bool
	// Origin is the replica that receives the requests while it works. The default is the member's own.
	Origin *int
	// WindowSize bounds the requests that are signed and in flight. The default is DefaultWindowSize for
	// each 20 ms of the session's lowest latency, at least once and at most four times. At a high rate it
	// grows to what the session saves in 300 ms, up to eight times.
	WindowSize int
	// QueueSize bounds all unfinished requests. Those beyond the window wait unsigned.
	QueueSize int
	// SendInterval is the least time between two writes to the origin. By default the session writes just in time for
	// each batch of the origin, and at least every 64 ms.
	SendInterval time.Duration
	// SubscribeToAll takes replies from every replica, not only from the fastest f+1 and a few more.
	// It hides the failure of a replying replica completely, but more than doubles the cost of replies,
	// so it suits light traffic only; see journal/client-replies.md.
	SubscribeToAll bool
	// CloseOnRotation ends the session with its key, for an application that ties state to the key of a session.
	CloseOnRotation bool
}

// Registration describes the opening of a session, as confirmed by f+1 replicas.
type Registration struct {
	// Session is the session number.
	Session uint64
	// Sequence is the block that opened the session.
	Sequence uint64
	// PreviousSequence is the last block up to then in which the key executed an instruction, or 0.
	PreviousSequence uint64
}

// Statistics counts a session's recovery actions.
type Statistics = session.Statistics

// Session executes requests exactly once, in the order in which they were sent. It retries without
// limit and never reopens itself. It is safe for concurrent use.
type Session struct {
	client           *Client
	stream           uint32
	registration     Registration
	queueSize        int
	closesOnRotation bool
	queue            *semaphore.Weighted
	// closed is closed by the first call of Close.
	closed    chan struct{}
	closeOnce sync.Once

	mutex       sync.Mutex
	state       *session.Session
	connections []*connection
	unflushed   []*connection
	timer       *time.Timer
	timerAt     time.Duration
}

// OpenSession registers a session with the cluster. The caller must close it.
func (c *Client) OpenSession(ctx context.Context, options SessionOptions) (*Session, error) {
	registration := newPackedCall(1, nil)
	s, err := c.addSession(options, func(finished *session.Call) {
		registration.state.Request, registration.state.Reply, registration.state.Err = finished.Request, finished.Reply, finished.Err
		close(registration.done)
	})
	if err != nil {
		return nil, err
	}
	select {
	case <-registration.done:
		err = s.setRegistration(&registration.state)
	case <-ctx.Done():
		err = fmt.Errorf("open session: %w (%s)", ctx.Err(), c.describeConnections())
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (c *Client) addSession(options SessionOptions, onOpen func(*session.Call)) (*Session, error) {
	origin := *cmp.Or(options.Origin, new(c.getDefaultOrigin()))
	if origin < 0 || origin >= len(c.listReplicas()) {
		return nil, fmt.Errorf("origin is %d, expected 0 to %d", origin, len(c.listReplicas())-1)
	}
	if min(options.WindowSize, options.QueueSize) < 0 {
		return nil, fmt.Errorf("window size is %d and queue size is %d, expected neither to be negative", options.WindowSize, options.QueueSize)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil, fmt.Errorf("open session: %w", ErrSessionClosed)
	}
	if err := c.checkKeyLocked(); err != nil {
		return nil, fmt.Errorf("open session: %w: %w", ErrSessionClosed, err)
	}
	c.lastStream++
	s := &Session{
		client: c, stream: c.lastStream, queueSize: cmp.Or(options.QueueSize, DefaultQueueSize),
		connections: make([]*connection, len(c.listReplicas())), timerAt: session.Never, closesOnRotation: options.CloseOnRotation,
		closed: make(chan struct{}),
	}
	s.queue = semaphore.NewWeighted(int64(s.queueSize))
	s.timer = time.AfterFunc(session.Never, func() { s.update(func(time.Duration) { s.timerAt = session.Never }) })
	s.state = session.New(session.Config{
		Committee: c.GetEpochs().Latest(), Key: c.credentials.Load().id, Signer: c.credentials.Load().signer, Stream: s.stream,
		PublicKey: c.credentials.Load().getRequestKey(), Origin: protocol.MemberID(origin), Fence: options.Fence, SubscribeToAll: options.SubscribeToAll,
		NumberAtTimeZero: uint64(max(c.startTime.UnixMicro(), 0)),
		WindowWeight:     cmp.Or(options.WindowSize, DefaultWindowSize),
		ScalesWindow:     options.WindowSize == 0,
		SendInterval:     cmp.Or(options.SendInterval, min(time.Duration(len(c.listReplicas()))*sendIntervalPerReplica, maxDefaultSendInterval)),
		FollowsOrigin:    options.SendInterval == 0,
		NewNonce:         newNonce, Send: s.enqueueMessage, OnOpen: onOpen,
	})
	c.sessions[s.stream] = s
	s.update(func(time.Duration) {
		for _, r := range c.listReplicas() {
			r.requestConnection()
			if s.connections[r.id] = r.connection; r.connection != nil {
				s.state.HandleConnected(r.id)
			}
		}
	})
	return s, nil
}

func newNonce() (nonce protocol.Nonce) {
	_, _ = rand.Read(nonce[:]) // It never returns an error.
	return nonce
}

func (s *Session) setRegistration(call *session.Call) error {
	if call.Err != nil {
		return fmt.Errorf("open session: %w", s.Err())
	}
	previousSequence, err := protocol.DecodePreviousSequence(call.Reply.Results)
	s.registration = Registration{Session: call.Request.Session, Sequence: uint64(call.Reply.Sequence), PreviousSequence: uint64(previousSequence)}
	return err
}

// Registration describes the opening of the session.
func (s *Session) Registration() Registration { return s.registration }

// Send queues instructions as one request and returns without waiting for its outcome. It blocks
// while the queue is full. It copies instructions. An error wraps ErrRefused.
func (s *Session) Send(ctx context.Context, instructions [][]byte) (*Call, error) {
	call, err := s.client.newCall(instructions)
	if err != nil {
		return nil, err
	}
	if err := s.sendCall(ctx, call, nil); err != nil {
		return nil, err
	}
	return call, nil
}

// TrySend is Send that returns ErrQueueFull instead of blocking. Unless it returns an error, onDone
// runs once when the call has finished, in the order of sending. onDone delays the session while it
// runs and must not call a method of the Session or the Client.
func (s *Session) TrySend(instructions [][]byte, onDone func(*Call)) error {
	call, err := s.client.newCall(instructions)
	if err != nil {
		return err
	}
	if !s.queue.TryAcquire(s.getQueueCost(call)) {
		return ErrQueueFull
	}
	return s.submitCall(call, onDone)
}

func (s *Session) sendCall(ctx context.Context, call *Call, onDone func(*Call)) error {
	if err := s.queue.Acquire(ctx, s.getQueueCost(call)); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return s.submitCall(call, onDone)
}

func (s *Session) getQueueCost(call *Call) int64 {
	return int64(min(call.state.Request.Weight(), s.queueSize))
}

func (s *Session) finishCall(call *Call) {
	s.queue.Release(s.getQueueCost(call))
	close(call.done)
}

// submitCall takes over the queue cost that the caller acquired.
func (s *Session) submitCall(call *Call, onDone func(*Call)) (err error) {
	call.state.OnDone = func(*session.Call) {
		s.finishCall(call)
		if onDone != nil {
			onDone(call)
		}
	}
	s.update(func(time.Duration) { err = s.state.Submit(&call.state) })
	if err != nil {
		s.queue.Release(s.getQueueCost(call))
	}
	return err
}

// Err returns nil while the session takes requests, and then an error that wraps ErrSessionClosed.
func (s *Session) Err() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.Err()
}

// GetStatistics returns the counts so far.
func (s *Session) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.GetStatistics()
}

// Close ends the session without waiting. Unfinished calls fail: those in flight with
// ErrOutcomeUnknown, the others with ErrRefused.
func (s *Session) Close() {
	s.update(func(time.Duration) { s.state.Close() })
	s.timer.Stop()
	s.closeOnce.Do(func() { close(s.closed) })
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	delete(s.client.sessions, s.stream)
}

func (s *Session) setConnection(replica protocol.MemberID, c *connection) {
	s.update(func(now time.Duration) {
		if s.connections[replica] = c; c != nil {
			s.state.HandleConnected(replica)
		} else {
			s.state.HandleDisconnected(now, replica)
		}
	})
}

func (s *Session) setCommittee(committee *protocol.Committee) {
	s.update(func(now time.Duration) {
		s.connections = append(s.connections, make([]*connection, committee.MemberCount()-len(s.connections))...)
		s.state.SetCommittee(now, committee)
	})
}

func (s *Session) setCredentials(next *credentials, addedAfter protocol.Sequence) {
	if !s.closesOnRotation {
		s.update(func(time.Duration) { s.state.SetKey(next.id, next.signer, addedAfter) })
	}
}

func (s *Session) handleReplies(replica protocol.MemberID, source *connection, replies []protocol.Reply) {
	s.update(func(now time.Duration) {
		if s.connections[replica] != source {
			return // An epoch has replaced the key of source.
		}
		for index := range replies {
			s.state.HandleReply(now, replica, &replies[index])
		}
	})
}

func (s *Session) handleRefusal(replica protocol.MemberID, refusal *clientapi.Refusal) {
	s.update(func(now time.Duration) { s.state.HandleRefusal(now, replica, refusal) })
}

// update passes an event to the state machine, arms the timer, and writes its messages unlocked.
func (s *Session) update(handleEvent func(now time.Duration)) {
	s.mutex.Lock()
	now := time.Since(s.client.startTime)
	handleEvent(now)
	// A timer that is too early only causes another update, so it is never postponed.
	if nextAt := s.state.Advance(now); nextAt < s.timerAt {
		s.timerAt = nextAt
		s.timer.Reset(nextAt - now)
	}
	unflushed := s.unflushed
	s.unflushed = nil
	s.mutex.Unlock()
	for _, c := range unflushed {
		c.link.Flush()
	}
}

func (s *Session) enqueueMessage(replica protocol.MemberID, message clientapi.Message) {
	c := s.connections[replica]
	c.enqueue(message)
	if !slices.Contains(s.unflushed, c) {
		s.unflushed = append(s.unflushed, c)
	}
}
