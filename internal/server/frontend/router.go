package frontend

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
)

const (
	// blockQueueLength bounds the blocks whose replies wait for the router.
	blockQueueLength = 256
	// coalescedBlockLimit bounds the waiting blocks that share one write per connection.
	coalescedBlockLimit = 16
	// subscriberLimit bounds the copies of one reply. Only clients that race for one session number
	// share it, and the loser asks again.
	subscriberLimit = 4
	// replyFrameSize is the size at which a frame takes no further reply.
	replyFrameSize = 64 << 10
)

type sessionID struct {
	key     protocol.KeyID
	session uint64
}

type subscription struct {
	id         sessionID
	connection *connection
	stream     uint32
	// pending belongs to the router's goroutine. It may alias the replies of a block.
	pending []protocol.Reply
}

// routedBlock holds the replies of block, whose Block may be nil.
type routedBlock struct {
	replies []protocol.Reply
	block   protocol.ExecutedBlock
}

// router sends replies and feeds to subscribers from its own goroutine, so that both share one write.
type router struct {
	counters *Counters
	blocks   chan routedBlock
	feed     *feedPublisher
	// ready lists the subscriptions with pending replies. It belongs to the router's goroutine.
	ready []*subscription

	mutex       sync.Mutex
	subscribers map[sessionID][]*subscription
	// keySubscriptionCounts has no key without a subscription.
	keySubscriptionCounts map[protocol.KeyID]int
	recent                recentReplies
}

func newRouter(counters *Counters, selector FeedSelector) *router {
	return &router{
		counters:    counters,
		blocks:      make(chan routedBlock, blockQueueLength),
		feed:        &feedPublisher{selector: selector},
		subscribers: make(map[sessionID][]*subscription),

		keySubscriptionCounts: make(map[protocol.KeyID]int),
	}
}

func (r *router) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case routed := <-r.blocks:
			r.routeBlock(&routed)
			for range min(len(r.blocks), coalescedBlockLimit) {
				r.routeBlock(new(<-r.blocks))
			}
			r.sendPendingReplies()
			r.feed.flushConnections()
		}
	}
}

func (r *router) routeBlock(routed *routedBlock) {
	if len(routed.replies) > 0 {
		r.routeReplies(routed.replies)
	}
	if routed.block.Block != nil {
		r.feed.enqueueBlock(&routed.block)
	}
}

func (r *router) routeReplies(replies []protocol.Reply) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	size, start := 0, 0
	for index := range replies {
		reply, end := &replies[index], index+1
		size += clientapi.GetReplySize(reply)
		if end < len(replies) && replies[end].Session == reply.Session && replies[end].Key == reply.Key {
			continue
		}
		for _, subscriber := range r.subscribers[sessionID{reply.Key, reply.Session}] {
			if len(subscriber.pending) == 0 {
				r.ready, subscriber.pending = append(r.ready, subscriber), replies[start:end:end]
			} else {
				subscriber.pending = append(subscriber.pending, replies[start:end]...)
			}
		}
		start = end
	}
	r.recent.addBlock(replies, size)
}

// sendPendingReplies queues every frame before it flushes, so a connection gets one write however
// many sessions it carries.
func (r *router) sendPendingReplies() {
	for _, subscriber := range r.ready {
		r.enqueueReplies(subscriber, subscriber.pending)
		subscriber.pending = nil
	}
	for _, subscriber := range r.ready {
		subscriber.connection.flush()
	}
	clear(r.ready)
	r.ready = r.ready[:0]
}

func (r *router) enqueueReplies(subscriber *subscription, replies []protocol.Reply) (totalSize int) {
	r.counters.SentReplies.Add(int64(len(replies)))
	for len(replies) > 0 {
		count := 0
		for size := 0; size < replyFrameSize && count < min(len(replies), clientapi.MaxFrameReplies); count++ {
			size += clientapi.GetReplySize(&replies[count])
		}
		frame := clientapi.Encode(&clientapi.Replies{Stream: subscriber.stream, Replies: replies[:count]})
		subscriber.connection.enqueue(frame)
		replies, totalSize = replies[count:], totalSize+len(frame)
	}
	return totalSize
}

// subscribe returns the size of the recent replies that it sent.
func (r *router) subscribe(c *connection, message *clientapi.Subscribe) (sentSize int, err error) {
	subscriber := &subscription{id: sessionID{c.key, message.Session}, connection: c, stream: message.Stream}
	recent, err := r.addSubscription(subscriber)
	if err != nil {
		return 0, err
	}
	sentSize = r.enqueueReplies(subscriber, recent.findReplies(subscriber.id, message.FirstNumber))
	c.flush()
	return sentSize, nil
}

// addSubscription returns the recent blocks that were routed without subscriber.
func (r *router) addSubscription(subscriber *subscription) (recentReplies, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c := subscriber.connection
	r.removeSubscription(c.subscriptions[subscriber.stream])
	if others := r.subscribers[subscriber.id]; len(others) == subscriberLimit {
		r.removeSubscription(others[0])
	}
	if c.member.subscriptionCount >= c.member.subscriptionLimit && r.keySubscriptionCounts[c.key] >= reservedKeySubscriptions {
		return recentReplies{}, fmt.Errorf("%w: the member has %d subscriptions already", errInvalidInput, c.member.subscriptionLimit)
	}
	if c.subscriptions == nil {
		c.subscriptions = make(map[uint32]*subscription)
	}
	c.subscriptions[subscriber.stream] = subscriber
	c.member.subscriptionCount++
	r.keySubscriptionCounts[c.key]++
	r.subscribers[subscriber.id] = append(r.subscribers[subscriber.id], subscriber)
	return r.recent, nil
}

func (r *router) unsubscribe(c *connection, stream uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeSubscription(c.subscriptions[stream])
}

func (r *router) removeConnection(c *connection) {
	r.feed.removeConnection(c)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, subscriber := range c.subscriptions {
		r.removeSubscription(subscriber)
	}
}

// removeSubscription accepts nil. The caller holds the mutex.
func (r *router) removeSubscription(subscriber *subscription) {
	if subscriber == nil {
		return
	}
	c := subscriber.connection
	if delete(c.subscriptions, subscriber.stream); len(c.subscriptions) == 0 {
		c.subscriptions = nil
	}
	c.member.subscriptionCount--
	if r.keySubscriptionCounts[c.key]--; r.keySubscriptionCounts[c.key] == 0 {
		delete(r.keySubscriptionCounts, c.key)
	}
	others := slices.DeleteFunc(r.subscribers[subscriber.id], func(other *subscription) bool { return other == subscriber })
	if r.subscribers[subscriber.id] = others; len(others) == 0 {
		delete(r.subscribers, subscriber.id)
	}
}
