package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"mirova.example/viewsync/internal/network/dial"
	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// firstDialTimeout bounds how long a query waits for the first connection to a replica.
	firstDialTimeout = time.Second
	firstRedialDelay = 20 * time.Millisecond
	maxRedialDelay   = 400 * time.Millisecond
	// stableConnectionAge is the age from which a connection's end resets the redial delay.
	stableConnectionAge = time.Second

	// A connection is pinged after one silent checkInterval and closed after silentCheckLimit. It is
	// also pinged every keepAliveCheckCount intervals, which is well within clientapi.IdleTimeout.
	checkInterval       = time.Second
	silentCheckLimit    = 3
	keepAliveCheckCount = 5

	sendQueueLimit = 64 << 20
)

// replica keeps a connection to one replica.
type replica struct {
	client   *Client
	id       protocol.MemberID
	address  string
	failures dial.FailureLog
	// idle ends when a connection is first needed, and firstDial with the first outcome.
	idle, firstDial                 context.Context
	requestConnection, endFirstDial context.CancelFunc

	// The client's mutex guards connection.
	connection *connection
}

// connection is one TLS connection that the replica has accepted.
type connection struct {
	link *link.Connection

	// mutex keeps an announcement next to its frame, and guards queries.
	mutex       sync.Mutex
	queries     map[uint64]*query
	lastQueryID uint64
	isClosed    bool

	// State of checkConnections.
	checkedReceivedSize uint64
	silentCheckCount    int
}

func (r *replica) run(ctx context.Context) {
	<-r.idle.Done()
	defer time.AfterFunc(firstDialTimeout, r.endFirstDial).Stop()
	for delay := firstRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		c, err := r.dial(ctx)
		if err == nil {
			connectTime := time.Now()
			if err = r.serve(ctx, c); time.Since(connectTime) >= stableConnectionAge {
				delay = firstRedialDelay
			}
		}
		if ctx.Err() == nil {
			r.failures.ReportFailure(err)
		}
		r.setConnection(nil)
		if wait.Sleep(ctx, delay/2+rand.N(delay/2)) != nil {
			return
		}
	}
}

func (r *replica) serve(ctx context.Context, c *connection) error {
	defer c.failQueries()
	defer c.link.Close()
	defer context.AfterFunc(ctx, c.link.Close)()
	if !r.setConnection(c) {
		return handshake.ErrUnknownKey
	}
	r.failures.ReportSuccess()
	for {
		frame, err := c.link.ReadFrame(max(clientapi.MaxReplicaFrameSize, handshake.MaxProofFrameSize))
		if err != nil {
			return err
		}
		message, err := clientapi.Decode(frame)
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *clientapi.Replies:
			if s := r.client.getSession(message.Stream); s != nil {
				s.handleReplies(r.id, c, message.Replies)
			}
		case *clientapi.Refusal:
			if s := r.client.getSession(message.Stream); s != nil {
				s.handleRefusal(r.id, message)
			}
		case *clientapi.Response:
			c.handleResponse(message)
		case *clientapi.EpochProofs:
			if err := r.client.endpoint.AdoptProofs(&message.EpochProofs); err != nil {
				return err
			}
			c.send(&clientapi.Ping{}) // The replica answers with any further proofs.
		case *clientapi.Ping:
		default:
			return fmt.Errorf("replica sent %T", message)
		}
	}
}

func (r *replica) hasCurrentKey(c *connection) bool {
	return signing.PublicKey(c.link.RemoteKey()) == r.client.GetEpochs().Latest().Members[r.id].ReplicaKey
}

// setConnection records c, which may be nil, unless the replica's key has changed since its handshake.
func (r *replica) setConnection(c *connection) (isSet bool) {
	defer r.endFirstDial()
	r.client.mutex.Lock()
	defer r.client.mutex.Unlock()
	if isSet = c == nil || r.hasCurrentKey(c); isSet {
		r.replaceConnection(c)
	}
	return isSet
}

// replaceConnection tells the sessions. The caller holds the client's mutex.
func (r *replica) replaceConnection(c *connection) {
	if c != r.connection {
		for _, s := range r.client.sessions {
			s.setConnection(r.id, c)
		}
	}
	r.connection = c
}

// checkConnections closes silently dead connections, which TCP would retry for minutes.
func (c *Client) checkConnections() {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for checkCount := 1; ; checkCount++ {
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
		}
		for id := range c.replicas {
			if current, err := c.getConnection(id); err == nil {
				current.checkLiveness(checkCount%keepAliveCheckCount == 0)
			}
		}
	}
}

func (c *connection) checkLiveness(isKeepAliveDue bool) {
	c.silentCheckCount++
	if receivedSize := c.link.ReceivedSize(); receivedSize != c.checkedReceivedSize {
		c.checkedReceivedSize, c.silentCheckCount = receivedSize, 0
	}
	if c.silentCheckCount == silentCheckLimit {
		c.link.Abort()
	} else if c.silentCheckCount == 1 || isKeepAliveDue {
		c.send(&clientapi.Ping{})
	}
}

// enqueue queues message for the next flush. A dropped frame would break the order of the rest, so
// it closes the connection.
func (c *connection) enqueue(message clientapi.Message) {
	frame := clientapi.Encode(message)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	droppedCount := 0
	if len(frame) > clientapi.MaxUnannouncedSize {
		droppedCount = c.link.Enqueue(clientapi.Encode(&clientapi.Announce{Size: uint32(len(frame))}))
	}
	if droppedCount+c.link.Enqueue(frame) > 0 {
		c.link.Abort()
	}
}

func (c *connection) send(message clientapi.Message) {
	c.enqueue(message)
	c.link.Flush()
}
