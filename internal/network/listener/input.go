package listener

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// crypto/tls and net/http hold an incomplete message in up to 20 times its size. A connection therefore needs an entry in
// one of the inputPools before it reads more than its own share of the memory covers.
// See journal/bugs/h3202-callers-exhaust-memory.md.
const (
	// smallInputSize holds an ordinary handshake and request header.
	smallInputSize = 4 << 10
	// mediumInputSize also holds a whole TLS record. Such input takes up to 300 KiB, and larger input up to 2 MiB.
	mediumInputSize = 24 << 10
	// maxVerifiedHandshakeSize bounds the client certificates that are parsed.
	maxVerifiedHandshakeSize = 32 << 10

	// Each pool holds 1/divisor of the connection limit, and at least its minimum.
	mediumDivisor, minMediumCount = 8, 32
	largeDivisor, minLargeCount   = 64, 8
	headerDivisor, minHeaderCount = 16, 128
	// minAdmittedCount exceeds the payment streams, which may hold input while they wait for their outcomes.
	admittedDivisor, minAdmittedCount = 32, 128
)

var errHandshakeTooLarge = errors.New("the TLS handshake exceeds 32 KiB")

// inputPools bound the connections that hold input which no request has consumed. Callers without a credential
// have the pools medium and large, and cannot displace or delay an admitted connection. Those two grant their entries in
// order and for at least inputGracePeriod, so the wait for a medium one is at most mediumDivisor such periods.
// The pools header and admitted close a connection at once, because a waiting one would already hold the memory.
type inputPools struct{ medium, large, header, admitted *inputPool }

func newInputPools(getLimit func() int) *inputPools {
	newShare := func(divisor, minimum int, gracePeriod time.Duration) *inputPool {
		return newInputPool(func() int { return max(getLimit()/divisor, minimum) }, gracePeriod)
	}
	return &inputPools{
		medium:   newShare(mediumDivisor, minMediumCount, inputGracePeriod),
		large:    newShare(largeDivisor, minLargeCount, inputGracePeriod),
		header:   newShare(headerDivisor, minHeaderCount, 0),
		admitted: newShare(admittedDivisor, minAdmittedCount, 0),
	}
}

// inputMeter keeps one connection in the pool that its pending input needs.
type inputMeter struct {
	pools      *inputPools
	connection *queuedConnection
	// waitContext ends the wait for an entry once the connection is admitted or closed.
	waitContext context.Context
	cancelWait  context.CancelFunc
	isWaiting   atomic.Bool
	// waitEndTime is nil unless a full pool has delayed the connection.
	waitEndTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	// pendingSize counts the bytes that have been read, less those that are known to hold no memory.
	pendingSize int
	// discardedSize is the argument of DiscardInput until the next ConsumeInput.
	discardedSize        int
	isAdmitted, isClosed bool
	// isVerifying is true from LimitHandshake until the client's certificates have been verified.
	isVerifying bool
	headerState headerState
	// entry is nil while the connection needs no pool.
	entry *Entry
}

// selectPool returns the pool that the next read needs, or nil, and how much it may read. It needs the mutex.
func (m *inputMeter) selectPool(bufferSize int) (_ *inputPool, readSize int) {
	switch {
	case m.isClosed:
		return nil, bufferSize
	case m.isAdmitted && m.pendingSize >= mediumInputSize:
		return m.pools.admitted, bufferSize
	case m.isAdmitted && m.headerState == headerIncomplete:
		return m.pools.header, bufferSize
	case m.isAdmitted:
		return nil, bufferSize
	case m.pendingSize < smallInputSize:
		return nil, min(bufferSize, smallInputSize-m.pendingSize)
	case m.pendingSize < mediumInputSize:
		return m.pools.medium, min(bufferSize, mediumInputSize-m.pendingSize)
	}
	return m.pools.large, bufferSize
}

// prepareRead returns how much of a buffer the next read may fill.
func (m *inputMeter) prepareRead(bufferSize int) (readSize int, _ error) {
	m.mutex.Lock()
	pool, readSize := m.selectPool(bufferSize)
	needsEntry := pool != nil && (m.entry == nil || m.entry.pool != pool.Pool)
	isTooLarge := m.isVerifying && m.pendingSize >= maxVerifiedHandshakeSize
	m.mutex.Unlock()
	if isTooLarge {
		return 0, errHandshakeTooLarge
	}
	if needsEntry {
		entry := m.waitForEntry(pool)
		m.update(func() {
			m.removeEntry()
			m.entry = entry
		})
	}
	return readSize, nil
}

func (m *inputMeter) waitForEntry(pool *inputPool) *Entry {
	m.isWaiting.Store(true)
	defer m.isWaiting.Store(false)
	startTime := time.Now()
	entry := pool.acquireEntry(m.waitContext, evictedInput{m.connection})
	if time.Since(startTime) >= evictionInterval {
		m.waitEndTime.Store(new(time.Now()))
	}
	return entry
}

// isDelayed reports whether the connection waits for an entry, or has done so within inputGracePeriod.
func (m *inputMeter) isDelayed() bool {
	if m.isWaiting.Load() {
		return true
	}
	endTime := m.waitEndTime.Load()
	return endTime != nil && time.Since(*endTime) < inputGracePeriod
}

// update runs change under the mutex, and then leaves a pool that the connection no longer needs.
func (m *inputMeter) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	if pool, _ := m.selectPool(0); m.entry != nil && (pool == nil || m.isAdmitted && m.entry.pool != pool.Pool) {
		m.removeEntry()
	}
}

func (m *inputMeter) removeEntry() {
	if m.entry != nil {
		m.entry.Remove()
		m.entry = nil
	}
}

func (m *inputMeter) addPending(size int) {
	m.update(func() { m.pendingSize = max(m.pendingSize+size, 0) })
}

// admit deducts the handshake and the first request.
func (m *inputMeter) admit() {
	m.update(func() {
		m.isAdmitted = true
		m.pendingSize = max(m.pendingSize-mediumInputSize, 0)
	})
	m.cancelWait()
}

// evictedInput fails the reads and writes of its connection, whose owner then closes it.
type evictedInput struct{ *queuedConnection }

func (c evictedInput) Close() error {
	c.listener.overflowCount.Add(1)
	defer c.input.cancelWait()
	return c.getTCP().Close()
}

func getMeter(ctx context.Context) *inputMeter {
	if connection, isQueued := ctx.Value(connectionKey{}).(*queuedConnection); isQueued {
		return &connection.input
	}
	return nil
}

// ConsumeInput tells the listener that a request has taken size bytes of plaintext from the connection of ctx. It does
// nothing before Admit.
func ConsumeInput(ctx context.Context, size int) {
	// The surplus covers the framing of TLS and HTTP.
	const framingFactor, framingSize = 2, 64
	m := getMeter(ctx)
	if m == nil {
		return
	}
	m.update(func() {
		if m.isAdmitted {
			m.pendingSize = max(m.pendingSize-framingFactor*(size+m.discardedSize)-framingSize, 0)
		}
		m.discardedSize = 0
	})
}

// DiscardInput tells the listener that the server will skip size bytes before it reads another request.
func DiscardInput(ctx context.Context, size int) {
	if m := getMeter(ctx); m != nil {
		m.update(func() { m.discardedSize = size })
	}
}

// ChargeInput treats the connection of ctx as one with large input, for a protocol whose buffers outlast a request.
func ChargeInput(ctx context.Context) {
	if m := getMeter(ctx); m != nil {
		m.addPending(mediumInputSize)
		_, _ = m.prepareRead(0) // Only a handshake fails.
	}
}

// HasLargeInput reports whether the connection of ctx is in a pool.
func HasLargeInput(ctx context.Context) (isInPool bool) {
	if m := getMeter(ctx); m != nil {
		m.update(func() { isInPool = m.entry != nil })
	}
	return isInPool
}

// LimitHandshake bounds the input of a TLS handshake on connection, which a Queueing listener has accepted, until finish
// is called. That deducts verifiedSize bytes of certificates, so that an idle connection with a long chain needs no pool.
func LimitHandshake(connection net.Conn) (finish func(verifiedSize int)) {
	m := &connection.(*queuedConnection).input
	m.update(func() { m.isVerifying = true })
	return func(verifiedSize int) {
		m.update(func() { m.isVerifying = false })
		m.addPending(-verifiedSize)
	}
}
