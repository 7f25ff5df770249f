package listener

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/support/wait"
)

const (
	// A full listener gives a caller authenticationTimeout for its credential, and silenceTimeout for each part of it.
	authenticationTimeout = 15 * time.Second
	silenceTimeout        = 5 * time.Second
	// unknownHostTimeout is for all connections of an IP address that has shown no credential, so that it cannot keep
	// the accept queue full.
	unknownHostTimeout = time.Second
	// evictionInterval is the time between two checks for a connection that has exceeded one.
	evictionInterval = 20 * time.Millisecond
	// Two reserves, for single calls and for refusals, each hold 1/reserveDivisor of the limit, up to maxReserve.
	reserveDivisor = 8
	maxReserve     = 1024
)

// Admission says how an authenticated connection may be used.
type Admission int

// The admissions, in the order in which a filling listener gives them.
const (
	// Persistent means that the connection may stay open.
	Persistent Admission = iota
	// SingleCall means that the server must close the connection after this call.
	SingleCall
	// Refused means that the server must refuse the call and close the connection.
	Refused
)

// Queueing is a listener that lets its server answer every caller that has a credential. At its limit, new
// connections wait in the kernel's accept queue, which keeps moving because a share of the limit is reserved for
// refusals. See journal/gateway-overload.md.
type Queueing struct {
	net.Listener
	pool       *Pool
	inputPools *inputPools
	// released signals that a connection has closed.
	released      chan struct{}
	isClosed      atomic.Bool
	overflowCount atomic.Int64

	mutex           sync.Mutex
	admissionCounts [Refused + 1]int
}

// NewQueueing returns a listener that holds at most getLimit() connections of inner, which is a TCP listener.
func NewQueueing(inner net.Listener, getLimit func() int) *Queueing {
	return &Queueing{Listener: inner, pool: NewPool(getLimit), inputPools: newInputPools(getLimit), released: make(chan struct{}, 1)}
}

// GetLimit returns the current limit.
func (l *Queueing) GetLimit() int { return l.pool.getLimit() }

// CountConnections returns the number of open connections.
func (l *Queueing) CountConnections() int {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	return l.pool.count
}

// CountOverflows returns the total of the connections that were evicted, or were not admitted as Persistent.
func (l *Queueing) CountOverflows() int64 { return l.overflowCount.Load() }

// Accept implements net.Listener.
func (l *Queueing) Accept() (net.Conn, error) {
	accepted, err := RetryAccept(l.Listener.Accept)
	if err != nil {
		return nil, err
	}
	connection := &queuedConnection{pooledConnection: pooledConnection{Conn: accepted}, listener: l}
	connection.input.pools = l.inputPools
	connection.input.connection = connection
	connection.input.waitContext, connection.input.cancelWait = context.WithCancel(context.Background())
	for !l.isClosed.Load() {
		if connection.entry = l.pool.tryAdd(connection, l.approveEviction); connection.entry != nil {
			return connection, nil
		}
		select {
		case <-l.released:
		case <-time.After(evictionInterval):
		}
	}
	_ = accepted.Close()
	return nil, net.ErrClosed
}

// Close implements net.Listener.
func (l *Queueing) Close() error {
	l.isClosed.Store(true)
	return l.Listener.Close()
}

func (l *Queueing) approveEviction(entry *Entry) bool {
	connection := entry.connection.(*queuedConnection)
	// The delay is not the caller's, and the full input pool closes other connections meanwhile. In a flood every connection
	// is delayed, so an address without a credential gets the exemption for only one.
	if connection.input.isDelayed() && (entry.host.wasProtected || entry.host.entryCount == 1) {
		return false
	}
	isApproved := !entry.host.wasProtected && time.Since(entry.host.connectedAt) > unknownHostTimeout ||
		time.Since(entry.addedAt) > authenticationTimeout || connection.isSilent()
	if isApproved {
		l.overflowCount.Add(1)
	}
	return isApproved
}

type queuedConnection struct {
	pooledConnection
	listener *Queueing
	input    inputMeter
	// readSize is the number of bytes read, and lastRead the latest call of Read, or nil.
	readSize atomic.Uint64
	lastRead atomic.Pointer[readCall]
	// The listener's mutex guards the remaining fields. admission is nil until Admit, and after Close.
	admission *Admission
	isClosed  bool
}

type readCall struct {
	offset    uint64
	startTime time.Time
}

func (c *queuedConnection) Read(buffer []byte) (int, error) {
	// The poller bounds the input of a socket that it has detached.
	if socket, isSocket := c.Conn.(interface{ IsDetached() bool }); isSocket && socket.IsDetached() {
		return c.Conn.Read(buffer)
	}
	allowedSize, err := c.input.prepareRead(len(buffer))
	if err != nil {
		return 0, err
	}
	c.lastRead.Store(&readCall{c.readSize.Load(), time.Now()})
	count, err := c.Conn.Read(buffer[:allowedSize])
	c.readSize.Add(uint64(count))
	c.input.addPending(count)
	return count, err
}

// isSilent reports whether the server waits for input, and nothing has been exchanged for silenceTimeout.
// The kernel's times include the accept queue, so a queue of silent connections takes one timeout in all.
func (c *queuedConnection) isSilent() bool {
	lastRead := c.lastRead.Load()
	// net/http also starts a read just before it calls the handler of a request without a body.
	return lastRead != nil && time.Since(lastRead.startTime) >= evictionInterval && getSilence(c.getTCP(), lastRead.offset) >= silenceTimeout
}

func (c *queuedConnection) Close() error {
	l, err := c.listener, c.pooledConnection.Close()
	c.input.update(func() { c.input.isClosed = true })
	c.input.cancelWait()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.admission != nil {
		l.admissionCounts[*c.admission]--
	}
	c.admission, c.isClosed = nil, true
	wait.Notify(l.released)
	return err
}

// Admit exempts the connection of a request's context from eviction, because it has shown a credential. It returns
// Persistent for a context without a connection of a Queueing listener.
func Admit(ctx context.Context) Admission {
	c, isQueued := ctx.Value(connectionKey{}).(*queuedConnection)
	if !isQueued {
		return Persistent
	}
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.isClosed {
		return Refused
	}
	if c.admission == nil {
		c.entry.addProtection(1)
		c.input.admit()
		c.admission = new(l.selectAdmission())
		if l.admissionCounts[*c.admission]++; *c.admission != Persistent {
			l.overflowCount.Add(1)
		}
	}
	return *c.admission
}

// AdmitsPersistent reports whether Admit would now return Persistent for a new connection.
func (l *Queueing) AdmitsPersistent() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.selectAdmission() == Persistent
}

func (l *Queueing) selectAdmission() Admission {
	limit := l.GetLimit()
	switch reserve := min(limit/reserveDivisor, maxReserve); {
	case l.admissionCounts[Persistent]+l.admissionCounts[SingleCall] >= limit-reserve:
		return Refused
	case l.admissionCounts[Persistent] >= limit-2*reserve:
		return SingleCall
	}
	return Persistent
}
