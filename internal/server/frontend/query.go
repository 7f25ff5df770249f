package frontend

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// queryTimeout covers waiting, answering and sending.
	queryTimeout = 30 * time.Second

	firstDrainDelay = 200 * time.Microsecond
	maxDrainDelay   = 20 * time.Millisecond
)

var errNoQueryHandler = errors.New("this replica answers no queries")

// queryQueue bounds one member's queries of one kind, and the responses that they hold.
type queryQueue struct {
	limit int
	// reserve is for a key that has no query in shared while that is busy, so that a leaked key cannot keep the other from a rotation.
	shared, reserve queryLane

	mutex sync.Mutex
}

// queryLane runs the queries that a queryQueue has admitted to it. The mutex of the queue guards its counts.
type queryLane struct {
	running *semaphore.Weighted
	length  int
	// keyLengths holds each key's part of length, unless that is 0.
	keyLengths map[protocol.KeyID]int
}

func newQueryQueue(limit int) *queryQueue {
	return &queryQueue{
		limit:   limit,
		shared:  queryLane{running: semaphore.NewWeighted(runningQueryLimit), keyLengths: map[protocol.KeyID]int{}},
		reserve: queryLane{running: semaphore.NewWeighted(1), keyLengths: map[protocol.KeyID]int{}},
	}
}

// addQuery returns the lane of a query of key, or nil if the queue is full.
func (q *queryQueue) addQuery(key protocol.KeyID) *queryLane {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lane := &q.shared
	if lane.length >= min(runningQueryLimit, q.limit) && lane.keyLengths[key] == 0 && q.reserve.length < reservedKeyQueries {
		lane = &q.reserve
	} else if lane.length >= q.limit {
		return nil
	}
	lane.length++
	lane.keyLengths[key]++
	return lane
}

func (q *queryQueue) removeQuery(key protocol.KeyID, lane *queryLane) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lane.length--
	if lane.keyLengths[key]--; lane.keyLengths[key] == 0 {
		delete(lane.keyLengths, key)
	}
}

func (f *Frontend) startQuery(ctx context.Context, c *connection, message *clientapi.Query) {
	if request, isFeed := query.DecodeFeedRequest(message.Payload); isFeed {
		f.serveFeedRequest(c, message.ID, &request)
		return
	}
	f.enqueueQuery(ctx, c, message, c.member.queries, f.config.HandleQuery)
}

func (f *Frontend) enqueueQuery(ctx context.Context, c *connection, message *clientapi.Query, queue *queryQueue, handle QueryHandler) {
	lane := queue.addQuery(c.key)
	if lane == nil {
		c.sendQueryError(message.ID, fmt.Errorf("the member has %d queries in progress; retry later", queue.limit))
		return
	}
	f.goroutines.Go(func() {
		defer queue.removeQuery(c.key, lane)
		switch err := c.answerQuery(ctx, message, lane, handle); {
		case errors.Is(err, query.ErrNeedsArchive):
			f.enqueueQuery(ctx, c, message, c.member.archiveQueries, f.config.HandleArchiveQuery)
		case err != nil:
			c.sendQueryError(message.ID, err)
		}
	})
}

func (c *connection) answerQuery(ctx context.Context, message *clientapi.Query, lane *queryLane, handle QueryHandler) error {
	if handle == nil {
		return errNoQueryHandler
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if err := lane.running.Acquire(ctx, 1); err != nil {
		return err
	}
	defer lane.running.Release(1)
	data, err := handle(ctx, c.key, message.Payload)
	if err != nil {
		return err
	}
	if len(data) > clientapi.MaxResponseSize {
		return fmt.Errorf("response has %d bytes, expected at most %d", len(data), clientapi.MaxResponseSize)
	}
	return c.sendResponse(ctx, message.ID, data)
}

// sendResponse sends data in parts, each once the previous ones have nearly left the queue. A large
// response therefore neither counts as unread output nor holds up replies. That of a participant is queued
// at once, since their shared output budget must cover everything that they leave unread.
func (c *connection) sendResponse(ctx context.Context, id uint64, data []byte) error {
	for isLast := false; !isLast; {
		for delay := firstDrainDelay; !c.key.IsParticipant() && c.link.QueuedSize() > 2*clientapi.MaxResponsePartSize; delay = min(2*delay, maxDrainDelay) {
			if err := wait.Sleep(ctx, delay); err != nil {
				return err
			}
		}
		size := min(len(data), clientapi.MaxResponsePartSize)
		isLast = size == len(data)
		c.send(clientapi.Encode(&clientapi.Response{ID: id, IsLast: isLast, Data: data[:size]}))
		data = data[size:]
	}
	return nil
}

func (c *connection) sendQueryError(id uint64, err error) {
	text := []byte(err.Error())
	text = text[:min(len(text), clientapi.MaxResponsePartSize)]
	c.send(clientapi.Encode(&clientapi.Response{ID: id, IsLast: true, IsError: true, Data: text}))
}
