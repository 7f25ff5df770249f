package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/network/dial"
	"mirova.example/viewsync/internal/network/handshake"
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
)

// replica keeps a connection to one replica.
type replica struct {
	client   *Client
	id       protocol.MemberID
	failures dial.FailureLog

	// needsProofs is set by a refusal, which may mean that the client's own key is retired.
	needsProofs atomic.Bool
	// refusesKey is set while the replica's latest statement is that the client's key is not in force.
	refusesKey atomic.Bool
	// claimsRemoval is set from the replica's claim that the key's participant has been removed until it accepts the key.
	claimsRemoval atomic.Bool

	// The client's mutex guards these fields. endAttempt ends the current dial, connection or delay.
	connection  *connection
	destination destination
	endAttempt  context.CancelFunc
	// firstDial begins when isNeeded is set, and ends with the first outcome.
	isNeeded     bool
	firstDial    context.Context
	endFirstDial context.CancelFunc
	// idleCheckCount counts the calls of releaseIfIdle since the last use.
	idleCheckCount    int
	runningQueryCount atomic.Int64
}

// destination is a replica in the latest epoch. It is zero for a retired member.
type destination struct {
	address string
	key     signing.PublicKey
}

// newReplica is called with the client's mutex held.
func (c *Client) newReplica(id protocol.MemberID) *replica {
	r := &replica{client: c, id: id, endAttempt: func() {}}
	r.failures.Logger = c.logger.With("client_of", id)
	if c.needsEveryReplica() {
		r.requestConnection()
	}
	return r
}

// needsEveryReplica is called with the client's mutex held.
func (c *Client) needsEveryReplica() bool { return !c.isLazy || len(c.sessions) > 0 }

// requestConnection is called with the client's mutex held.
func (r *replica) requestConnection() {
	if r.idleCheckCount = 0; !r.isNeeded {
		r.isNeeded = true
		r.firstDial, r.endFirstDial = context.WithTimeout(r.client.ctx, firstDialTimeout)
		r.endAttempt()
	}
}

// releaseIfIdle ends the connection, or the dialing, that a lazy client no longer uses.
func (r *replica) releaseIfIdle() {
	r.client.mutex.Lock()
	defer r.client.mutex.Unlock()
	if r.client.needsEveryReplica() || r.runningQueryCount.Load() > 0 {
		r.idleCheckCount = 0
	} else if r.idleCheckCount++; r.idleCheckCount == idleCheckLimit {
		r.isNeeded = false
		r.reconnect()
	}
}

func (r *replica) run(ctx context.Context) {
	for ctx.Err() == nil {
		attemptContext, endAttempt := context.WithCancel(ctx)
		r.client.mutex.Lock()
		address, isNeeded := r.destination.address, r.isNeeded
		if r.endAttempt = endAttempt; isNeeded && address == "" {
			r.endFirstDial()
		}
		r.client.mutex.Unlock()
		if r.needsProofs.Store(false); !isNeeded || address == "" {
			<-attemptContext.Done()
		} else {
			r.keepConnected(attemptContext)
		}
		endAttempt()
	}
}

// reconnect drops the connection and dials again without a delay. The caller holds the client's mutex.
func (r *replica) reconnect() {
	r.endAttempt()
	if r.connection != nil {
		r.connection.link.Abort()
		r.replaceConnection(nil)
	}
}

func (r *replica) getAddress() string {
	r.client.mutex.RLock()
	defer r.client.mutex.RUnlock()
	return r.destination.address
}

// keepConnected reads the address for each dial, because an announcement leaves an open connection in place.
func (r *replica) keepConnected(ctx context.Context) {
	for delay := firstRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		c, err := r.dialAnyAddress(ctx, r.getAddress())
		if err == nil {
			connectTime := time.Now()
			if err = r.serve(ctx, c); time.Since(connectTime) >= stableConnectionAge {
				delay = firstRedialDelay
			}
		}
		if ctx.Err() == nil {
			r.failures.ReportFailure(err)
		}
		r.setConnection(ctx, nil)
		if wait.Sleep(ctx, delay/2+rand.N(delay/2)) != nil {
			return
		}
	}
}

func (r *replica) serve(ctx context.Context, c *connection) error {
	defer c.failQueries()
	defer c.link.Close()
	defer context.AfterFunc(ctx, c.link.Close)()
	if !r.setConnection(ctx, c) {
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
		if _, isResponse := message.(*clientapi.Response); !isResponse {
			c.otherMessageSize.Add(int64(len(frame)))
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
		case *clientapi.Schedule:
			if s := r.client.getSession(message.Stream); s != nil {
				s.update(func(time.Duration) { s.state.HandleSchedule(r.id, message) })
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

// setConnection records c, which may be nil, unless the attempt of ctx has ended or the replica's key has
// changed since the handshake.
func (r *replica) setConnection(ctx context.Context, c *connection) (isSet bool) {
	r.client.mutex.Lock()
	defer r.client.mutex.Unlock()
	if isSet = ctx.Err() == nil && (c == nil || signing.PublicKey(c.link.RemoteKey()) == r.destination.key); isSet || c == nil {
		r.replaceConnection(c)
	}
	if isSet {
		r.endFirstDial()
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
