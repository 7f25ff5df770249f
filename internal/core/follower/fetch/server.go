package fetch

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

const (
	// peakBytesPerSecond is divided among the peers. A rejoiner that asks all of them gets this rate.
	peakBytesPerSecond = 768 << 20
	// peakBurstTime is how much of its unused peak rate a peer may save up.
	peakBurstTime = 250 * time.Millisecond
	// SustainedBytesPerSecond and BurstBytes are the least that all peers together get of each class.
	SustainedBytesPerSecond = 28 << 20
	BurstBytes              = 96 << 20
	// requestCost and ReadCost are what a request and each read from the store count in bytes.
	requestCost = 32 << 10
	ReadCost    = 1 << 10
	// MaxResponseSize is the size from which a response takes no further item.
	MaxResponseSize = 2 * MaxRequestSize
	// maxQueuedRequests leaves room for two priorities, and for requests that the peer has given up on.
	maxQueuedRequests = 3 * maxRequestsPerPeer
	// maxSuspendedIntervals bounds the status intervals for which a peer is not served after its last dropped request.
	maxSuspendedIntervals = 20
)

// Class is a queue and a budget of each peer, so that no kind of request uses up or delays another.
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
	// Limit bounds the bytes of the class for one peer.
	Limit tokenbucket.Limit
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

// Server answers requests within each peer's budgets.
type Server struct {
	runtime  environment.Runtime
	peers    *peers.Table
	services map[protocol.Kind]Service[protocol.FetchMessage]
	clients  map[protocol.MemberID]*client
}

type client struct {
	peak   tokenbucket.Bucket
	queues [classCount]requestQueue
}

type requestQueue struct {
	requests []protocol.FetchMessage
	isBusy   bool
	bucket   tokenbucket.Bucket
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

func (s *Server) getPeerCount() float64 { return float64(s.peers.Committee().VoterCount() - 1) }

// GetCommitRate returns the bytes per second that the cluster has recently committed.
func (s *Server) GetCommitRate() float64 {
	return float64(s.peers.Timing().GetRecentWeight()) / s.peers.Timing().NetworkTimeout().Seconds()
}

// GetSharedLimit returns one peer's share of a burst, and of a rate that exceeds the commit rate. A correct
// peer may have to get that rate from two thirds of the replicas.
func (s *Server) GetSharedLimit(burstBytes float64) tokenbucket.Limit {
	return tokenbucket.Limit{Rate: 1.5 * (SustainedBytesPerSecond + s.GetCommitRate()) / s.getPeerCount(), Burst: burstBytes / s.getPeerCount()}
}

func (s *Server) getPeakLimit() tokenbucket.Limit {
	rate := peakBytesPerSecond / s.getPeerCount()
	return tokenbucket.Limit{Rate: rate, Burst: rate * peakBurstTime.Seconds()}
}

// HandleRequest queues a request for which HasService holds, or drops it if the peer's queue is full.
func (s *Server) HandleRequest(from protocol.MemberID, request protocol.FetchMessage) {
	if s.clients[from] == nil {
		s.clients[from] = &client{}
	}
	peer := s.clients[from]
	queue := &peer.queues[s.services[request.Kind()].GetBudget(request).Class]
	if len(queue.requests) >= maxQueuedRequests {
		s.runtime.Mark("serve_queue_full")
		s.suspendClient(peer)
		return
	}
	queue.requests = append(queue.requests, request)
	s.serveNext(from, queue)
}

// suspendClient delays all responses to peer by one more status interval. The delays add up, so that a flood
// is not served whenever it slows down.
func (s *Server) suspendClient(peer *client) {
	now, limit := s.runtime.Now(), s.getPeakLimit()
	penalty := limit.Rate * s.peers.Timing().StatusInterval().Seconds()
	peer.peak.SetTokens(now, limit, max(min(peer.peak.GetTokens(now, limit), 0)-penalty, -maxSuspendedIntervals*penalty))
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
	if wait := max(peer.peak.GetWait(s.runtime.Now(), s.getPeakLimit()), queue.bucket.GetWait(s.runtime.Now(), budget.Limit)); wait > 0 {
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
		s.runtime.Send(to, response)
		peer.peak.Take(s.runtime.Now(), s.getPeakLimit(), float64(requestCost+cost))
		queue.bucket.Take(s.runtime.Now(), budget.Limit, float64(cost))
		resume()
	})
}
