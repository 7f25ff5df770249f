package election

// A payee decides how long an instant payment waits. So that the wait holds no connection between gateways, the payer
// answers such a request with statusDeferred, and continues it. The standby collects all deferred responses with one
// long poll. This file is the payer's side, and deferredwait.go the standby's.

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/support/recovery"
)

const (
	// DeferredPath is where a payer serves ServeDeferredPoll.
	DeferredPath = ProbePath + "/deferred"
	// ticketHeader holds a ticket in ticketFormat. A standby of v0.5.0 sends none, and a payer of v0.5.0 ignores it.
	ticketHeader = peerHeaderPrefix + "Ticket"
	ticketFormat = "%d.%d"
	// The API does not use statusDeferred.
	statusDeferred = http.StatusLocked

	// deferredPollTime is the longest wait of a poll for a response.
	deferredPollTime = time.Second
	// deferredPageSize is the size of the bodies from which a poll takes no further response.
	deferredPageSize = 1 << 20
	// deferredRetention is the time after a request's timeout for which the payer keeps a response that no standby collects.
	deferredRetention = 5 * time.Second
)

// ticket identifies a forwarded request.
type ticket struct{ standbyID, number uint64 }

// deferredPoll asks for the responses to the deferred requests of one standby. It gets a JSON object with a Response for each
// ticket number. A response is repeated until a poll has released its number.
type deferredPoll struct {
	StandbyID uint64
	// ReleasedNumbers are those of the requests whose responses have arrived, or whose callers have gone.
	ReleasedNumbers []uint64
}

// deferredRequests holds the deferred requests of a term. The zero value is empty, and it is safe for concurrent use.
type deferredRequests struct {
	mutex sync.Mutex
	// cancels ends each request that has not been released.
	cancels map[ticket]func()
	// responses holds those of cancels that have ended.
	responses map[ticket]*Response
	// added is nil, or is closed when responses grows.
	added chan struct{}
}

// addRequest calls cancel when the request is released, which is after retention at the latest.
func (d *deferredRequests) addRequest(added ticket, retention time.Duration, cancel context.CancelFunc) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.cancels == nil {
		d.cancels = map[ticket]func(){}
		d.responses = map[ticket]*Response{}
	}
	expiry := time.AfterFunc(retention, func() { d.releaseRequest(added) })
	d.cancels[added] = func() {
		expiry.Stop()
		cancel()
	}
}

func (d *deferredRequests) releaseRequest(released ticket) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if cancel := d.cancels[released]; cancel != nil {
		cancel()
	}
	delete(d.cancels, released)
	delete(d.responses, released)
}

func (d *deferredRequests) addResponse(ended ticket, response *Response) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.cancels[ended] == nil {
		return
	}
	d.responses[ended] = response
	if d.added != nil {
		close(d.added)
		d.added = nil
	}
}

// listResponses returns a page of the responses for a standby, and a channel that is closed once there may be more.
func (d *deferredRequests) listResponses(standbyID uint64) (page map[uint64]*Response, added <-chan struct{}) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	page = map[uint64]*Response{}
	size := 0
	for current, response := range d.responses {
		if size >= deferredPageSize {
			break
		}
		if current.standbyID == standbyID {
			page[current.number] = response
			size += len(response.Body)
		}
	}
	if d.added == nil {
		d.added = make(chan struct{})
	}
	return page, d.added
}

// deferral is the state of a StandbyRequest that has a ticket. Only the goroutine that serves the request uses it.
type deferral struct {
	ticket     ticket
	isDeferred bool
	// detach lets the request outlive its connection, and cancel ends it.
	detach func() bool
	cancel context.CancelFunc
	// isWritten is closed once the connection has its response.
	isWritten chan struct{}
}

// ServeDeferrable calls serve, which responds through r, with the request that r has authenticated. It returns with serve,
// or when that calls DeferResponse. The body must have been read by then.
func (r *StandbyRequest) ServeDeferrable(request *http.Request, serve func(*http.Request)) {
	var received ticket
	if _, err := fmt.Sscanf(request.Header.Get(ticketHeader), ticketFormat, &received.standbyID, &received.number); err != nil {
		serve(request)
		return
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
	current := &deferral{ticket: received, detach: context.AfterFunc(request.Context(), cancel), cancel: cancel, isWritten: make(chan struct{})}
	r.deferral = current
	r.request = r.request.WithContext(ctx)
	go func() {
		defer cancel()
		if err := recovery.Run(ctx, func() { serve(request.WithContext(ctx)) }); err != nil {
			r.WriteResponse(&Response{Status: statusTermEnded, Body: []byte(err.Error())})
		}
		if !current.isDeferred {
			current.detach()
			close(current.isWritten)
		}
	}()
	<-current.isWritten
}

// DeferResponse frees the request's connection, if its standby can collect the response later. It is for the serve of
// ServeDeferrable.
func (r *StandbyRequest) DeferResponse() {
	current := r.deferral
	if current == nil || !current.detach() {
		return
	}
	r.term.deferred.addRequest(current.ticket, r.GetTimeout()+deferredRetention, current.cancel)
	r.WriteResponse(&Response{Status: statusDeferred})
	current.isDeferred = true
	close(current.isWritten)
}

// ServeDeferredPoll responds to a request for DeferredPath.
func (r *StandbyRequest) ServeDeferredPoll() {
	var poll deferredPoll
	body, err := r.readVerifiedBody()
	if err == nil {
		err = json.Unmarshal(body, &poll)
	}
	if err != nil {
		r.WriteResponse(&Response{Status: http.StatusServiceUnavailable, Body: []byte(err.Error())})
		return
	}
	for _, number := range poll.ReleasedNumbers {
		r.term.deferred.releaseRequest(ticket{poll.StandbyID, number})
	}
	ctx, cancel := context.WithTimeout(r.request.Context(), deferredPollTime)
	defer cancel()
	for {
		page, added := r.term.deferred.listResponses(poll.StandbyID)
		if len(page) > 0 || ctx.Err() != nil {
			encoded, _ := json.Marshal(page) // The headers of the API are ASCII.
			r.WriteResponse(&Response{Status: http.StatusOK, Body: encoded})
			return
		}
		select {
		case <-added:
		case <-ctx.Done():
		}
	}
}
