package listener

import (
	"context"
	"net"
	"time"
)

// inputGracePeriod is how long a connection without a credential keeps its entry in a full inputPool. It covers the round
// trips between the start of a large TLS record and its end.
const inputGracePeriod = time.Second

// inputPool is a Pool that evicts by age. An ordinary caller holds its entries briefly, but may hold more at once than
// each of many addresses without a credential.
type inputPool struct {
	*Pool
	gracePeriod time.Duration
	// queueLock is held by the first waiting connection. A channel serves its senders in order.
	queueLock chan struct{}
}

func newInputPool(getLimit func() int, gracePeriod time.Duration) *inputPool {
	pool := NewPool(getLimit)
	pool.evictsByAge = true
	return &inputPool{Pool: pool, gracePeriod: gracePeriod, queueLock: make(chan struct{}, 1)}
}

// acquireEntry waits until an entry is free or has exceeded gracePeriod, and returns nil if ctx ends first. Without a
// gracePeriod it neither waits nor uses ctx.
func (p *inputPool) acquireEntry(ctx context.Context, connection net.Conn) *Entry {
	if p.gracePeriod == 0 {
		return p.Add(connection)
	}
	select {
	case p.queueLock <- struct{}{}:
		defer func() { <-p.queueLock }()
	case <-ctx.Done():
		return nil
	}
	isExpired := func(entry *Entry) bool { return time.Since(entry.addedAt) >= p.gracePeriod }
	for {
		if entry := p.tryAdd(connection, isExpired); entry != nil {
			return entry
		}
		select {
		case <-time.After(evictionInterval):
		case <-ctx.Done():
			return nil
		}
	}
}
