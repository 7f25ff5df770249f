// Package poller serves the most frequent route of an http.Server without a goroutine for each connection or request.
// It adopts keep-alive connections, reads them once a tick, parses them with fasthttp and delivers their requests in
// groups. A connection with any other input returns to the http.Server, which reads that input from its first byte.
// See journal/single-calls-in-groups.md.
package poller

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// maxReadyCount bounds the connections of one tick, and so the time for which the poller or a group holds a processor.
	maxReadyCount = 128
	// A tick is shortened until it has about targetReadyCount connections, but not below minInterval.
	targetReadyCount = 48
	minInterval      = time.Millisecond
	maxInterval      = 25 * time.Millisecond
	// partialRequestTimeout is the time after which an incomplete request goes to the http.Server and its timeouts.
	partialRequestTimeout = 500 * time.Millisecond
)

// Config describes the requests that a Poller delivers.
type Config struct {
	// Path is that of the POST requests. They may have any query.
	Path string
	// HeaderNames lists, in canonical form, the headers on which a response depends.
	HeaderNames []string
	// A request with a header whose name has one of UnsupportedPrefixes goes to the http.Server.
	UnsupportedPrefixes        []string
	MaxHeaderFields            int
	MaxHeaderSize, MaxBodySize int
	IdleTimeout, WriteTimeout  time.Duration
	// GetNextReadTime returns the time before which delivering a request that has arrived after previousReadTime would not
	// make its response earlier.
	GetNextReadTime func(previousReadTime time.Time) time.Time
	// WaitForProcessor separates the ticks of a poller that has a backlog. It fails only after ctx has ended.
	WaitForProcessor func(ctx context.Context) error
	// ServeGroup runs on a goroutine of its own. It must call Respond or Release once for each request before it
	// returns, and return soon after ctx ends.
	ServeGroup func(ctx context.Context, group *Group)
}

// Poller holds the adopted connections. It is also the net.Listener from which the http.Server accepts them again.
type Poller struct {
	config Config
	ready  *readySet
	// released carries connections to Accept until closed is closed.
	released  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once

	// mutex may be locked under that of a connection.
	mutex sync.Mutex
	// watched has descriptors as its keys. It is nil after Run.
	watched map[int]*connection
}

// New returns a poller. The caller must then call Run.
func New(config Config) (*Poller, error) {
	ready, err := newReadySet()
	if err != nil {
		return nil, err
	}
	return &Poller{config: config, ready: ready, released: make(chan net.Conn), closed: make(chan struct{}), watched: map[int]*connection{}}, nil
}

// Run delivers requests until ctx ends. It then waits for their groups, and closes the adopted connections.
func (p *Poller) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() {
		defer p.ready.stopWaiting()
		for wait.Sleep(ctx, partialRequestTimeout) == nil {
			p.applyTimeouts(time.Now())
		}
	})
	reader := newRequestReader(&p.config)
	var previousTickTime time.Time
	for ctx.Err() == nil {
		tickTime := time.Now()
		readyCount := p.readConnections(ctx, reader, tickTime)
		for _, group := range reader.groups {
			tasks.Go(func() { p.serveGroup(ctx, group) })
		}
		clear(reader.groups)
		p.waitForTick(ctx, readyCount, tickTime, tickTime.Sub(previousTickTime))
		previousTickTime = tickTime
	}
	tasks.Wait()
	p.closeConnections()
	p.ready.close()
}

// serveGroup treats a panic as net/http does: it closes the connection of each request that has no response.
func (p *Poller) serveGroup(ctx context.Context, group *Group) {
	_ = recovery.Run(ctx, func() { p.config.ServeGroup(ctx, group) }) // It logs the cause.
	for index := range group.Requests {
		group.Requests[index].abort()
	}
}

func (p *Poller) readConnections(ctx context.Context, reader *requestReader, now time.Time) (readyCount int) {
	descriptors := p.ready.listReady()
	for index, descriptor := range descriptors {
		p.mutex.Lock()
		current := p.watched[descriptor]
		p.mutex.Unlock()
		if current == nil {
			continue
		}
		err := recovery.Run(ctx, func() { current.handleInput(reader, p.ready.hasPeerClosed(index), now) })
		if err != nil {
			current.abort()
		}
	}
	return len(descriptors)
}

// waitForTick follows the tick at tickTime, which has found readyCount connections, elapsed after the previous one.
func (p *Poller) waitForTick(ctx context.Context, readyCount int, tickTime time.Time, elapsed time.Duration) {
	switch readyCount {
	case maxReadyCount:
		_ = p.config.WaitForProcessor(ctx) // Run checks ctx.
	case 0:
		p.ready.waitForInput()
	default:
		delay := min(time.Until(p.config.GetNextReadTime(tickTime)), maxInterval)
		fillTime := min(elapsed, maxInterval) * targetReadyCount / time.Duration(readyCount)
		time.Sleep(max(min(delay, fillTime), minInterval))
	}
}

func (p *Poller) applyTimeouts(now time.Time) {
	p.mutex.Lock()
	connections := slices.Collect(maps.Values(p.watched))
	p.mutex.Unlock()
	for _, current := range connections {
		current.applyTimeouts(now)
	}
}

func (p *Poller) closeConnections() {
	p.mutex.Lock()
	connections := p.watched
	p.watched = nil
	p.mutex.Unlock()
	for _, current := range connections {
		current.mutex.Lock()
		if current.isWatched {
			current.close()
		}
		current.mutex.Unlock()
	}
}

// CountConnections returns the number of connections that the poller reads.
func (p *Poller) CountConnections() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.watched)
}

// watchConnection and unwatchConnection need the mutex of the connection.
func (p *Poller) watchConnection(added *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added.isWatched = p.watched != nil && p.ready.addDescriptor(added.socket.descriptor) == nil
	if added.isWatched {
		added.adoptionTime = time.Now()
		p.watched[added.socket.descriptor] = added
	}
}

func (p *Poller) unwatchConnection(removed *connection) {
	if !removed.isWatched {
		return
	}
	removed.isWatched = false
	p.ready.removeDescriptor(removed.socket.descriptor)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.watched, removed.socket.descriptor)
}
