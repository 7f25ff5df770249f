package frontend

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/query"
)

const (
	// feedSubscriptionLimit bounds the subscriptions of one member. A further one ends the oldest.
	feedSubscriptionLimit = 8
	// feedBytesPerSecond bounds the pages for one member. Those for the replica's own have no bound.
	feedBytesPerSecond = 16 << 20
	// maxFeedQueueSize is the unread output from which a connection misses pages and digests.
	maxFeedQueueSize = 1 << 20
)

var errNoFeed = errors.New("this replica has no feed for the member")

// FeedSelector is an optional interface of an application whose members follow query.KindFeed.
type FeedSelector interface {
	// SelectFeedMembers returns the members whose feeds have result, and whether they also have instruction. A negative
	// number is no member. The results must depend on nothing but the arguments.
	SelectFeedMembers(instruction, result []byte) (members [2]int, includesInstruction bool)
}

type feedSubscription struct {
	connection *connection
	// queryID is that of the response, and id is query.Request.Listing.
	queryID, id uint64
	mode        query.FeedMode
}

// memberFeed is the state of a member that has subscribed.
type memberFeed struct {
	subscriptions []feedSubscription
	budget        *rate.Limiter
	// page is the next one. Its First is 0 until a block follows the first subscription.
	page query.FeedPage
}

// feedPublisher sends each member that has subscribed its part of each block.
type feedPublisher struct {
	selector FeedSelector
	// encoded and unflushed belong to the router's goroutine.
	encoded   []byte
	unflushed []*connection

	mutex sync.Mutex
	// feeds is indexed by member, and has nil for one that has never subscribed.
	feeds             [protocol.MaxReplicas]*memberFeed
	subscriptionCount int
	lastSequence      protocol.Sequence
}

// serveFeedRequest starts or ends a subscription of c.
func (f *Frontend) serveFeedRequest(c *connection, queryID uint64, request *query.Request) {
	publisher, committee := f.router.feed, f.getEpochs().Latest()
	member := committee.GetKeyOwner(c.key)
	if publisher.selector == nil || c.key.IsParticipant() || int(member) >= len(publisher.feeds) {
		c.sendQueryError(queryID, errNoFeed)
		return
	}
	added := feedSubscription{connection: c, queryID: queryID, id: request.Listing, mode: query.FeedMode(request.Index)}
	if evicted := publisher.replaceSubscription(member, added, member == f.config.Self); evicted != nil {
		evicted.connection.sendQueryError(evicted.queryID, fmt.Errorf("the member has %d newer subscriptions", feedSubscriptionLimit))
	}
	if added.mode == query.FeedOff {
		c.send(clientapi.Encode(&clientapi.Response{ID: queryID, IsLast: true}))
	}
}

// replaceSubscription ends the subscription with the connection and ID of added, and starts added unless its mode is
// query.FeedOff. It returns the subscription that this has displaced, or nil.
func (p *feedPublisher) replaceSubscription(member protocol.MemberID, added feedSubscription, isOwnMember bool) (evicted *feedSubscription) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.feeds[member] == nil {
		p.feeds[member] = &memberFeed{budget: rate.NewLimiter(feedBytesPerSecond, feedSubscriptionLimit*query.MaxFeedPageSize)}
		if isOwnMember {
			p.feeds[member].budget.SetLimit(rate.Inf)
		}
	}
	feed := p.feeds[member]
	p.removeSubscriptions(feed, func(other feedSubscription) bool { return other.connection == added.connection && other.id == added.id })
	if added.mode == query.FeedOff {
		return nil
	}
	if len(feed.subscriptions) == feedSubscriptionLimit {
		evicted = new(feed.subscriptions[0])
		p.removeSubscriptions(feed, func(other feedSubscription) bool { return other == *evicted })
	}
	feed.subscriptions = append(feed.subscriptions, added)
	p.subscriptionCount++
	return evicted
}

// removeSubscriptions needs the mutex.
func (p *feedPublisher) removeSubscriptions(feed *memberFeed, isRemoved func(feedSubscription) bool) {
	previousCount := len(feed.subscriptions)
	feed.subscriptions = slices.DeleteFunc(feed.subscriptions, isRemoved)
	p.subscriptionCount -= previousCount - len(feed.subscriptions)
	if len(feed.subscriptions) == 0 {
		feed.page = query.FeedPage{}
	}
}

func (p *feedPublisher) removeConnection(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, feed := range &p.feeds {
		if feed != nil {
			p.removeSubscriptions(feed, func(other feedSubscription) bool { return other.connection == c })
		}
	}
}

// enqueueBlock queues the pages that block ends, for flushConnections.
func (p *feedPublisher) enqueueBlock(block *protocol.ExecutedBlock) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.subscriptionCount == 0 {
		return
	}
	requests, err := protocol.DecodeResults(&block.FullBlock, block.Results)
	if err != nil {
		return
	}
	p.selectEntries(requests)
	sequence := block.Block.Sequence
	// No page may cover a block that the publisher has missed.
	hasGap := sequence != p.lastSequence+1
	p.lastSequence = sequence
	for _, feed := range &p.feeds {
		if feed == nil || len(feed.subscriptions) == 0 {
			continue
		}
		page := &feed.page
		if hasGap || page.First == 0 {
			page.First = sequence
		}
		if len(page.Entries) > 0 || sequence%query.FeedPageLength == 0 {
			page.Last = sequence
			page.Time = block.Block.Time
			p.enqueuePage(feed)
			clear(page.Entries)
			*page = query.FeedPage{First: sequence + 1, Entries: page.Entries[:0]}
		}
	}
}

// selectEntries adds the instructions of requests to the next pages.
func (p *feedPublisher) selectEntries(requests []protocol.ExecutedRequest) {
	for index := range requests {
		for executed := range requests[index].ListInstructions() {
			members, includesInstruction := p.selector.SelectFeedMembers(executed.Data, executed.Result)
			if max(members[0], members[1]) < 0 {
				continue
			}
			entry := query.Entry{Index: executed.Index, Member: requests[index].Member, Result: executed.Result}
			if includesInstruction {
				entry.Instruction = executed.Data
			}
			p.addEntry(members[0], &entry)
			if members[1] != members[0] {
				p.addEntry(members[1], &entry)
			}
		}
	}
}

func (p *feedPublisher) addEntry(member int, entry *query.Entry) {
	if member < 0 || member >= len(p.feeds) {
		return
	}
	if feed := p.feeds[member]; feed != nil && len(feed.subscriptions) > 0 {
		feed.page.Entries = append(feed.page.Entries, *entry)
	}
}

func (p *feedPublisher) enqueuePage(feed *memberFeed) {
	p.encoded = protocol.Append(p.encoded[:0], &feed.page)
	digest := sha256.Sum256(p.encoded)
	for _, subscription := range feed.subscriptions {
		if subscription.connection.link.QueuedSize() > maxFeedQueueSize {
			continue
		}
		p.unflushed = append(p.unflushed, subscription.connection)
		if subscription.mode != query.FeedPages || len(p.encoded) > query.MaxFeedPageSize || !feed.budget.AllowN(time.Now(), len(p.encoded)) {
			subscription.enqueuePart(query.FeedPartDigest, digest[:])
			continue
		}
		const maxFragmentSize = clientapi.MaxResponsePartSize - 1
		rest := p.encoded
		for ; len(rest) > maxFragmentSize; rest = rest[maxFragmentSize:] {
			subscription.enqueuePart(query.FeedPartFragment, rest[:maxFragmentSize])
		}
		subscription.enqueuePart(query.FeedPartEnd, rest)
	}
}

func (s *feedSubscription) enqueuePart(partType query.FeedPartType, data []byte) {
	s.connection.enqueue(clientapi.Encode(&clientapi.Response{ID: s.queryID, Data: append([]byte{partType}, data...)}))
}

func (p *feedPublisher) flushConnections() {
	for _, c := range p.unflushed {
		c.flush()
	}
	clear(p.unflushed)
	p.unflushed = p.unflushed[:0]
}
