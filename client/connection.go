package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// dialTimeout is short so that a healed link is not left waiting for a SYN retransmission.
	dialTimeout      = time.Second
	handshakeTimeout = 5 * time.Second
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
	client    *Client
	id        protocol.MemberID
	address   string
	tlsConfig *tls.Config

	// The client's mutex guards these.
	connection *connection
	lastErr    error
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
	for delay := firstRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		c, err := r.dial(ctx)
		if err == nil {
			connectTime := time.Now()
			if err = r.serve(ctx, c); time.Since(connectTime) >= stableConnectionAge {
				delay = firstRedialDelay
			}
		}
		r.setConnection(nil, err)
		if wait.Sleep(ctx, delay/2+rand.N(delay/2)) != nil {
			return
		}
	}
}

// dial returns once the replica has answered a ping. In TLS 1.3 a client's handshake ends before the
// server has checked the client's key.
func (r *replica) dial(ctx context.Context) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	dialer := net.Dialer{Timeout: dialTimeout}
	tcp, err := dialer.DialContext(ctx, "tcp", r.address)
	if err != nil {
		return nil, err
	}
	secured, err := link.NewClient(ctx, tcp.(*net.TCPConn), r.tlsConfig, sendQueueLimit)
	if err != nil {
		return nil, fmt.Errorf("handshake with %s: %w", r.address, err)
	}
	defer context.AfterFunc(ctx, secured.Abort)()
	c := &connection{link: secured}
	c.send(&clientapi.Ping{})
	if _, err := secured.ReadFrame(clientapi.MaxUnannouncedSize); err != nil {
		secured.Close()
		return nil, fmt.Errorf("%s did not accept the connection: %w", r.address, err)
	}
	return c, nil
}

func (r *replica) serve(ctx context.Context, c *connection) error {
	defer c.failQueries()
	defer c.link.Close()
	defer context.AfterFunc(ctx, c.link.Close)()
	r.setConnection(c, nil)
	for {
		frame, err := c.link.ReadFrame(clientapi.MaxReplicaFrameSize)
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
				s.handleReplies(r.id, message.Replies)
			}
		case *clientapi.Refusal:
			if s := r.client.getSession(message.Stream); s != nil {
				s.handleRefusal(r.id, message)
			}
		case *clientapi.Response:
			c.handleResponse(message)
		case *clientapi.Ping:
		default:
			return fmt.Errorf("replica sent %T", message)
		}
	}
}

// setConnection records c, or nil with the reason, and tells the sessions.
func (r *replica) setConnection(c *connection, err error) {
	r.client.mutex.Lock()
	defer r.client.mutex.Unlock()
	if c != r.connection {
		for _, s := range r.client.sessions {
			s.setConnection(r.id, c)
		}
	}
	r.connection, r.lastErr = c, err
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
