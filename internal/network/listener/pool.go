// Package listener bounds the inbound connections of a process so that they fit its open-file limit and memory.
package listener

import (
	"container/list"
	"net"
	"sync"
	"time"
)

// Pool bounds a set of connections. At its limit it closes the oldest unprotected connection of the
// IP address that has the most, so idle or flooding connections cannot lock others out.
type Pool struct {
	getLimit func() int
	// evictsByAge selects the oldest connection of all, unless one address has over half of the entries.
	evictsByAge bool

	mutex sync.Mutex
	count int
	// hosts holds the IP addresses that have an entry.
	hosts map[string]*host
}

// host holds the entries of one IP address.
type host struct {
	address     string
	connectedAt time.Time
	entryCount  int
	// wasProtected means that an entry has been protected since connectedAt.
	wasProtected bool
	// evictable holds the unprotected entries, oldest first.
	evictable list.List
}

// Entry is a connection's membership in a Pool.
type Entry struct {
	pool       *Pool
	connection net.Conn
	host       *host
	addedAt    time.Time
	// element is nil unless the entry is evictable.
	element         *list.Element
	protectionCount int
	isRemoved       bool
}

// NewPool returns a Pool of at most getLimit() connections.
func NewPool(getLimit func() int) *Pool { return &Pool{getLimit: getLimit, hosts: map[string]*host{}} }

// Add adds connection. If the pool is full of protected connections, it closes connection and returns nil.
func (p *Pool) Add(connection net.Conn) *Entry {
	entry := p.tryAdd(connection, func(*Entry) bool { return true })
	if entry == nil {
		_ = connection.Close()
	}
	return entry
}

// tryAdd returns nil if the pool is full, unless shouldEvict accepts the next entry to evict.
func (p *Pool) tryAdd(connection net.Conn, shouldEvict func(*Entry) bool) *Entry {
	entry, evicted := p.insertEntry(connection, p.getLimit(), shouldEvict)
	if evicted != nil {
		_ = evicted.connection.Close()
	}
	return entry
}

func (p *Pool) insertEntry(connection net.Conn, limit int, shouldEvict func(*Entry) bool) (entry, evicted *Entry) {
	address, _, _ := net.SplitHostPort(connection.RemoteAddr().String())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count >= limit {
		if evicted = p.findEvictable(); evicted == nil || !shouldEvict(evicted) {
			return nil, nil
		}
		defer evicted.removeLocked()
	}
	if p.hosts[address] == nil {
		p.hosts[address] = &host{address: address, connectedAt: time.Now()}
	}
	entry = &Entry{pool: p, connection: connection, host: p.hosts[address], addedAt: time.Now()}
	p.count++
	entry.host.entryCount++
	entry.updateEvictable()
	return entry, evicted
}

func (p *Pool) findEvictable() *Entry {
	var oldest, oldestOfLargestHost *Entry
	for _, current := range p.hosts {
		if current.evictable.Len() == 0 {
			continue
		}
		candidate := current.evictable.Front().Value.(*Entry)
		if oldest == nil || candidate.addedAt.Before(oldest.addedAt) {
			oldest = candidate
		}
		if oldestOfLargestHost == nil || current.evictable.Len() > oldestOfLargestHost.host.evictable.Len() {
			oldestOfLargestHost = candidate
		}
	}
	if p.evictsByAge && oldest != nil && oldestOfLargestHost.host.entryCount <= p.count/2 {
		return oldest
	}
	return oldestOfLargestHost
}

// Remove frees the entry's slot without closing its connection. A second call has no effect.
func (e *Entry) Remove() {
	e.pool.mutex.Lock()
	defer e.pool.mutex.Unlock()
	e.removeLocked()
}

func (e *Entry) removeLocked() {
	if e.isRemoved {
		return
	}
	e.isRemoved = true
	e.pool.count--
	e.updateEvictable()
	if e.host.entryCount--; e.host.entryCount == 0 {
		delete(e.pool.hosts, e.host.address)
	}
}

func (e *Entry) addProtection(delta int) {
	e.pool.mutex.Lock()
	defer e.pool.mutex.Unlock()
	e.protectionCount += delta
	e.host.wasProtected = true
	e.updateEvictable()
}

func (e *Entry) updateEvictable() {
	switch isEvictable := !e.isRemoved && e.protectionCount == 0; {
	case isEvictable && e.element == nil:
		e.element = e.host.evictable.PushBack(e)
	case !isEvictable && e.element != nil:
		e.host.evictable.Remove(e.element)
		e.element = nil
	}
}
