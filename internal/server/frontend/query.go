package frontend

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// queryTimeout covers waiting, answering and sending.
	queryTimeout = 30 * time.Second

	firstDrainDelay = 200 * time.Microsecond
	maxDrainDelay   = 20 * time.Millisecond
)

var (
	errNoQueryHandler = errors.New("this replica answers no queries")
	errTooManyQueries = fmt.Errorf("the member has %d queries in progress; retry later", queryLimit)
)

func (f *Frontend) startQuery(ctx context.Context, c *connection, query *clientapi.Query) {
	if c.member.queryCount.Add(1) > queryLimit {
		c.member.queryCount.Add(-1)
		c.sendQueryError(query.ID, errTooManyQueries)
		return
	}
	f.goroutines.Go(func() {
		defer c.member.queryCount.Add(-1)
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		if err := f.answerQuery(ctx, c, query); err != nil {
			c.sendQueryError(query.ID, err)
		}
	})
}

func (f *Frontend) answerQuery(ctx context.Context, c *connection, query *clientapi.Query) error {
	if f.config.HandleQuery == nil {
		return errNoQueryHandler
	}
	if err := c.member.runningQueries.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.member.runningQueries.Release(1)
	data, err := f.config.HandleQuery(ctx, c.key, query.Payload)
	if err != nil {
		return err
	}
	if len(data) > clientapi.MaxResponseSize {
		return fmt.Errorf("response has %d bytes, expected at most %d", len(data), clientapi.MaxResponseSize)
	}
	return c.sendResponse(ctx, query.ID, data)
}

// sendResponse sends data in parts, each once the previous ones have nearly left the queue. A large
// response therefore neither counts as unread output nor holds up replies.
func (c *connection) sendResponse(ctx context.Context, id uint64, data []byte) error {
	for isLast := false; !isLast; {
		for delay := firstDrainDelay; c.link.QueuedSize() > 2*clientapi.MaxResponsePartSize; delay = min(2*delay, maxDrainDelay) {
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
