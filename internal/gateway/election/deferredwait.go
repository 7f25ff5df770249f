package election

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/support/wait"
)

const (
	deferredPollTimeout = deferredPollTime + 4*time.Second
	deferredRetryDelay  = 50 * time.Millisecond
)

// deferredWaits is the standby's side of the deferred requests of one Peer. It is safe for concurrent use.
type deferredWaits struct {
	// standbyID is random.
	standbyID uint64

	mutex      sync.Mutex
	lastNumber uint64
	// receivers has each request in progress, because a poll may bring its response before statusDeferred has arrived.
	receivers map[uint64]chan *Response
	// deferredCount is the number of requests that wait for a poll.
	deferredCount int
	// releasedNumbers go into the next poll.
	releasedNumbers []uint64
	isPolling       bool
}

// addReceiver sets the ticket of a request in header. The caller must call removeReceiver.
func (d *deferredWaits) addReceiver(header http.Header) (number uint64, _ <-chan *Response) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastNumber++
	receiver := make(chan *Response, 1)
	d.receivers[d.lastNumber] = receiver
	header.Set(ticketHeader, fmt.Sprintf(ticketFormat, d.standbyID, d.lastNumber))
	return d.lastNumber, receiver
}

func (d *deferredWaits) removeReceiver(number uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.receivers, number)
}

// waitForDeferred returns the response to the request with number, which the peer has deferred.
func (p *Peer) waitForDeferred(ctx context.Context, number uint64, receiver <-chan *Response) (response *Response, err error) {
	d := &p.deferred
	d.mutex.Lock()
	d.deferredCount++
	if !d.isPolling {
		d.isPolling = true
		go p.pollDeferred()
	}
	d.mutex.Unlock()
	select {
	case response = <-receiver:
	case <-ctx.Done():
		err = fmt.Errorf("the amount is reserved, and the payee's decision is not known: %w", context.Cause(ctx))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.deferredCount--
	if err != nil {
		d.releasedNumbers = append(d.releasedNumbers, number)
	}
	return response, err
}

// pollDeferred returns once there is nothing to collect or release, or this gateway has abandoned the peer.
func (p *Peer) pollDeferred() {
	for {
		poll := p.deferred.preparePoll()
		if poll == nil {
			return
		}
		page, err := p.sendDeferredPoll(poll)
		if err == nil {
			p.deferred.deliverResponses(len(poll.ReleasedNumbers), page)
		} else if wait.Sleep(p.lifetime, deferredRetryDelay) != nil {
			return
		}
	}
}

// preparePoll returns nil, and clears isPolling, if no poll is needed.
func (d *deferredWaits) preparePoll() *deferredPoll {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isPolling = d.deferredCount > 0 || len(d.releasedNumbers) > 0
	if !d.isPolling {
		return nil
	}
	return &deferredPoll{StandbyID: d.standbyID, ReleasedNumbers: d.releasedNumbers}
}

// deliverResponses takes the page of a poll that has released the first releasedCount numbers.
func (d *deferredWaits) deliverResponses(releasedCount int, page map[uint64]*Response) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.releasedNumbers = d.releasedNumbers[releasedCount:]
	for number, response := range page {
		d.releasedNumbers = append(d.releasedNumbers, number)
		if receiver := d.receivers[number]; receiver != nil {
			receiver <- response
			delete(d.receivers, number)
		}
	}
}

func (p *Peer) sendDeferredPoll(poll *deferredPoll) (page map[uint64]*Response, _ error) {
	ctx, cancel := context.WithTimeout(p.lifetime, deferredPollTimeout)
	defer cancel()
	body, _ := json.Marshal(poll) // It holds only numbers.
	response, err := p.sendRequest(ctx, http.MethodPost, DeferredPath, http.Header{}, body)
	if err != nil {
		return nil, err
	}
	if response.Status != http.StatusOK {
		return nil, fmt.Errorf("the poll has the status %d: %.200s", response.Status, response.Body)
	}
	err = json.Unmarshal(response.Body, &page)
	return page, err
}
