package client

import (
	"context"
	"fmt"

	"mirova.example/viewsync/internal/protocol/clientapi"
	history "mirova.example/viewsync/internal/query"
)

// QueryError is the error message with which a replica answered a query.
type QueryError struct {
	Message string
}

func (e *QueryError) Error() string { return fmt.Sprintf("replica answered %.300q", e.Message) }

type query struct {
	data []byte
	err  error
	done chan struct{}
	// handlePart, unless it is nil, takes the parts in place of data.
	handlePart func([]byte) error
}

// Query sends payload to one replica and returns its answer. The query is not ordered, and the
// replica may be stale or Byzantine, so the caller must verify the answer. It waits up to a second for the
// first connection; after that it fails at once with ErrNotConnected if there is none.
func (c *Client) Query(ctx context.Context, replicaID int, payload []byte) ([]byte, error) {
	return c.sendQuery(ctx, replicaID, payload, nil)
}

// streamQuery is a history.StreamTransport.
func (c *Client) streamQuery(ctx context.Context, replicaID int, payload []byte, handlePart func([]byte) error) error {
	_, err := c.sendQuery(ctx, replicaID, payload, handlePart)
	return err
}

func (c *Client) sendQuery(ctx context.Context, replicaID int, payload []byte, handlePart func([]byte) error) ([]byte, error) {
	if len(payload) > clientapi.MaxQuerySize {
		return nil, fmt.Errorf("query has %d bytes, expected at most %d", len(payload), clientapi.MaxQuerySize)
	}
	if replicaID >= 0 && replicaID < len(c.listReplicas()) {
		r := c.listReplicas()[replicaID]
		r.runningQueryCount.Add(1)
		defer r.runningQueryCount.Add(-1)
		c.mutex.Lock()
		r.requestConnection()
		firstDial := r.firstDial
		c.mutex.Unlock()
		select {
		case <-firstDial.Done():
		case <-ctx.Done():
		}
	}
	current, err := c.getConnection(replicaID)
	if err != nil {
		return nil, err
	}
	q := &query{done: make(chan struct{}), handlePart: handlePart}
	initialSize := current.getResponseSize()
	history.ReportReceivedSize(ctx, func() uint64 { return uint64(max(current.getResponseSize()-initialSize, 0)) })
	id := current.addQuery(q)
	current.send(&clientapi.Query{ID: id, Payload: payload})
	select {
	case <-q.done:
	case <-ctx.Done():
		current.mutex.Lock()
		current.finishQuery(id, ctx.Err())
		current.mutex.Unlock()
	}
	if q.err != nil {
		return nil, fmt.Errorf("query replica %d: %w", replicaID, q.err)
	}
	return q.data, nil
}

// getResponseSize returns about the bytes of the responses that have arrived, including a frame that is still incomplete.
func (c *connection) getResponseSize() int64 {
	return int64(c.link.ReceivedSize()) - c.otherMessageSize.Load()
}

func (c *connection) addQuery(q *query) (id uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queries == nil {
		c.queries = make(map[uint64]*query)
	}
	c.lastQueryID++
	c.queries[c.lastQueryID] = q
	if c.isClosed {
		c.finishQuery(c.lastQueryID, ErrNotConnected)
	}
	return c.lastQueryID
}

func (c *connection) handleResponse(response *clientapi.Response) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch q := c.queries[response.ID]; {
	case q == nil:
	case response.IsError:
		c.finishQuery(response.ID, &QueryError{Message: string(response.Data)})
	case q.handlePart != nil:
		c.otherMessageSize.Add(int64(len(response.Data)))
		if err := q.handlePart(response.Data); err != nil || response.IsLast {
			c.finishQuery(response.ID, err)
		}
	case c.bufferedSize+len(response.Data) > clientapi.MaxResponseSize:
		c.finishQuery(response.ID, fmt.Errorf("the incomplete responses of the replica exceed %d bytes", clientapi.MaxResponseSize))
	default:
		c.bufferedSize += len(response.Data)
		if q.data = append(q.data, response.Data...); response.IsLast {
			c.finishQuery(response.ID, nil)
		}
	}
}

func (c *connection) failQueries() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	for id := range c.queries {
		c.finishQuery(id, ErrNotConnected)
	}
}

// finishQuery does nothing if the query has finished. The caller holds the mutex.
func (c *connection) finishQuery(id uint64, err error) {
	if q := c.queries[id]; q != nil {
		delete(c.queries, id)
		c.bufferedSize -= len(q.data)
		if q.err = err; err != nil {
			q.data = nil
		}
		close(q.done)
	}
}
