package fetch

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

const (
	// The cost of serving, which stands for CPU and disk time, is limited to servedBytesPerSecond plus twice the commit
	// rate. The busy queues share that equally. The transport paces the responses to the speed of the link.
	servedBytesPerSecond = 64 << 20
	// burstBytes is what the queues of one class together may save up.
	burstBytes = 96 << 20
	// ReadCost is what a request and each read from the store count in bytes.
	ReadCost = 1 << 10
	// MaxResponseSize is the size from which a response takes no further item.
	MaxResponseSize = 2 * MaxRequestSize
	// maxQueuedRequests leaves room for two priorities, and for requests that the peer has given up on.
	maxQueuedRequests = 3 * maxRequestsPerPeer
	// maxSuspendedIntervals bounds the status intervals for which a peer is not served after its queue was last full.
	maxSuspendedIntervals = 20
)

// Class is a queue and a share of each peer, so that no kind of request uses up or delays another.
type Class uint8

// Classes.
const (
	ClassNewBlocks Class = iota
	ClassOldBlocks
	ClassState
	ClassHistory
	classCount
)

// Budget says how a request is served.
type Budget struct {
	Class Class
	// ExtraBurstBytes is added to what the queues of the class together may save up.
	ExtraBurstBytes int
	// Queue runs the Reader. QueueBackground runs one at a time, so that many rejoiners together occupy one
	// core and not those that votes need. QueueServe is for what commits wait for, and for what may block.
	Queue environment.Queue
}

// Reader completes a response off the loop and returns its cost in bytes. A read error only shortens the
// response: the store records the damage, and the peer asks someone else.
type Reader func() (response protocol.FetchMessage, cost int)

// Service answers one kind of request. Both functions run on the loop.
type Service[Request protocol.FetchMessage] struct {
	GetBudget func(Request) Budget
	// Prepare takes what the request needs from memory.
	Prepare func(from protocol.MemberID, request Request) Reader
}

// Server sends one response or refusal for each request, within each peer's budgets.
type Server struct {
	runtime  environment.Runtime
	peers    *peers.Table
	services map[protocol.Kind]Service[protocol.FetchMessage]
	clients  map[protocol.MemberID]*client
	buckets  tokenbucket.Shared[*requestQueue]
}

type client struct {
	suspendedUntil time.Duration
	queues         [classCount]requestQueue
}

type requestQueue struct {
	requests []protocol.FetchMessage
	isBusy   bool
}

// NewServer returns a server without services.
func NewServer(runtime environment.Runtime, table *peers.Table) *Server {
	return &Server{runtime: runtime, peers: table, services: map[protocol.Kind]Service[protocol.FetchMessage]{}, clients: map[protocol.MemberID]*client{}}
}

// Register makes service answer the requests of its type.
func Register[Request protocol.FetchMessage](s *Server, service Service[Request]) {
	var zero Request
	s.services[zero.Kind()] = Service[protocol.FetchMessage]{
		GetBudget: func(request protocol.FetchMessage) Budget { return service.GetBudget(request.(Request)) },
		Prepare: func(from protocol.MemberID, request protocol.FetchMessage) Reader {
			return service.Prepare(from, request.(Request))
		},
	}
}

// HasService reports whether kind is a request.
func (s *Server) HasService(kind protocol.Kind) bool {
	_, found := s.services[kind]
	return found
}

func (s *Server) getLimit(budget Budget) tokenbucket.Limit {
	commitRate := float64(s.peers.Timing().GetRecentWeight()) / s.peers.Timing().NetworkTimeout().Seconds()
	return tokenbucket.Limit{
		Rate:  servedBytesPerSecond + 2*commitRate,
		Burst: float64(burstBytes+budget.ExtraBurstBytes) / float64(s.peers.Committee().VoterCount()-1),
	}
}

func (s *Server) isAuthorized(peer protocol.MemberID, request protocol.FetchMessage) bool {
	committee := s.peers.Committee()
	return committee.IsActive(peer) || isForBlocksUpTo(request, committee.Base.Sequence)
}

// isForBlocksUpTo reports whether request asks for no state and no block above last. A retired member gets no more.
func isForBlocksUpTo(request protocol.FetchMessage, last protocol.Sequence) bool {
	switch r := request.(type) {
	case *protocol.HeaderRequest:
		return r.Sequence <= last
	case *protocol.HistoryRequest:
		return r.Last <= last
	case *protocol.BatchRequest:
		return !slices.ContainsFunc(r.Locations, func(location protocol.BatchLocation) bool { return location.Sequence > last })
	}
	return false
}

// HandleRequest queues a request for which HasService holds, or refuses it if it is unauthorized or the peer's queue is full.
func (s *Server) HandleRequest(from protocol.MemberID, request protocol.FetchMessage) {
	if !s.isAuthorized(from, request) {
		s.runtime.Send(from, protocol.NewRefusal(request))
		return
	}
	if s.clients[from] == nil {
		s.clients[from] = &client{}
	}
	peer := s.clients[from]
	queue := &peer.queues[s.services[request.Kind()].GetBudget(request).Class]
	if len(queue.requests) >= maxQueuedRequests {
		s.runtime.Mark("serve_queue_full")
		s.suspendClient(peer)
		s.runtime.Send(from, protocol.NewRefusal(request))
		return
	}
	queue.requests = append(queue.requests, request)
	s.serveNext(from, queue)
}

// suspendClient delays all responses to peer by one more status interval. The delays add up, so that a flood
// is not served whenever it slows down.
func (s *Server) suspendClient(peer *client) {
	now, interval := s.runtime.Now(), s.peers.Timing().StatusInterval()
	peer.suspendedUntil = min(max(peer.suspendedUntil, now)+interval, now+maxSuspendedIntervals*interval)
}

func (s *Server) serveNext(to protocol.MemberID, queue *requestQueue) {
	if queue.isBusy || len(queue.requests) == 0 {
		return
	}
	queue.isBusy = true
	resume := func() {
		queue.isBusy = false
		s.serveNext(to, queue)
	}
	peer, request := s.clients[to], queue.requests[0]
	service := s.services[request.Kind()]
	budget := service.GetBudget(request)
	now, limit := s.runtime.Now(), s.getLimit(budget)
	if wait := max(peer.suspendedUntil-now, s.buckets.GetWait(now, limit, queue)); wait > 0 {
		s.runtime.Mark("serve_throttled")
		s.runtime.After(wait, resume)
		return
	}
	queue.requests = queue.requests[1:]
	read := service.Prepare(to, request)
	var response protocol.FetchMessage
	var cost int
	s.runtime.Submit(budget.Queue, func() { response, cost = read() }, func() {
		response.GetFetchID().ID = request.GetFetchID().ID
		// The peer may have been removed while the request was queued or read.
		if !s.isAuthorized(to, request) {
			response = protocol.NewRefusal(request)
		}
		s.runtime.Send(to, response)
		s.buckets.Take(s.runtime.Now(), limit, queue, float64(ReadCost+cost))
		resume()
	})
}
