// Package listener bounds the inbound connections of a process so that they fit its open-file limit.
package listener

import (
	"container/list"
	"net"
	"sync"
)

// Pool bounds a set of connections. At its limit it closes the oldest unprotected connection of the
// IP address that has the most, so idle or flooding connections cannot lock others out.
type Pool struct {
	mutex sync.Mutex
	limit int
	count int
	// evictable holds the unprotected entries by IP address, oldest first.
	evictable map[string]*list.List
}

// Entry is a connection's membership in a Pool.
type Entry struct {
	pool       *Pool
	connection net.Conn
	host       string
	// element is nil unless the entry is evictable.
	element         *list.Element
	protectionCount int
	isRemoved       bool
}

// NewPool returns a Pool of at most limit connections.
func NewPool(limit int) *Pool { return &Pool{limit: limit, evictable: map[string]*list.List{}} }

// Add adds connection. If the pool is full of protected connections, it closes connection and returns nil.
func (p *Pool) Add(connection net.Conn) *Entry {
	host, _, _ := net.SplitHostPort(connection.RemoteAddr().String())
	entry := &Entry{pool: p, connection: connection, host: host}
	evicted := p.insertEntry(entry)
	if evicted != nil {
		_ = evicted.connection.Close()
	}
	if evicted == entry {
		return nil
	}
	return entry
}

func (p *Pool) insertEntry(entry *Entry) (evicted *Entry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count >= p.limit {
		var busiest *list.List
		for _, entries := range p.evictable {
			if busiest == nil || entries.Len() > busiest.Len() {
				busiest = entries
			}
		}
		if busiest == nil {
			return entry
		}
		evicted = busiest.Front().Value.(*Entry)
		evicted.removeLocked()
	}
	p.count++
	entry.updateEvictable()
	return evicted
}

// Remove frees the entry's slot without closing its connection. A second call has no effect.
func (e *Entry) Remove() {
	e.pool.mutex.Lock()
	defer e.pool.mutex.Unlock()
	e.removeLocked()
}

func (e *Entry) removeLocked() {
	if !e.isRemoved {
		e.isRemoved = true
		e.pool.count--
		e.updateEvictable()
	}
}

func (e *Entry) addProtection(delta int) {
	e.pool.mutex.Lock()
	defer e.pool.mutex.Unlock()
	e.protectionCount += delta
	e.updateEvictable()
}

func (e *Entry) updateEvictable() {
	evictable := e.pool.evictable
	switch isEvictable := !e.isRemoved && e.protectionCount == 0; {
	case isEvictable && e.element == nil:
		if evictable[e.host] == nil {
			evictable[e.host] = list.New()
		}
		e.element = evictable[e.host].PushBack(e)
	case !isEvictable && e.element != nil:
		evictable[e.host].Remove(e.element)
		if e.element = nil; evictable[e.host].Len() == 0 {
			delete(evictable, e.host)
		}
	}
}
