package simulation

import (
	"bytes"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Submission is a request that a client retries until it is saved.
type Submission struct {
	// Request is the signed request.
	Request *protocol.Request
	// Reply is the result on which f+1 replicas agreed, or nil.
	Reply *protocol.Reply
	// SubmittedAt and SavedAt are simulated times.
	SubmittedAt, SavedAt time.Duration

	// replies holds the last reply of each replica.
	replies []*protocol.Reply
}

// IsSaved reports whether the client has accepted a result.
func (s *Submission) IsSaved() bool { return s.Reply != nil }

// client uses one session. It reaches every replica whatever the partition, over lossy links.
type client struct {
	simulation *Simulation
	key        protocol.KeyID
	origin     protocol.MemberID
	// nextNumber is 0 until the registration of the session has been signed.
	nextNumber uint64
	nextSerial uint64
	// pending holds the unsaved requests by ascending number.
	pending      []*Submission
	isRetryArmed bool
	isRefused    bool
}

const clientSession = 1

// submit signs a request of instructionCount instructions and sends it to the client's origin.
func (c *client) submit(instructionCount, paddingSize int) *Submission {
	firstIndex := len(c.pending)
	if c.nextNumber == 0 {
		c.addRequest(&protocol.Request{Kind: protocol.RequestOpen, InstructionCount: 1, Payload: protocol.AppendItem(nil, make([]byte, len(protocol.Nonce{})))})
	}
	request := &protocol.Request{Kind: protocol.RequestExecute, InstructionCount: uint16(instructionCount), Acknowledged: c.nextNumber - 1}
	if len(c.pending) > 0 {
		request.Acknowledged = max(c.pending[0].Request.Number, 1) - 1
	}
	for range instructionCount {
		request.Payload = protocol.AppendItem(request.Payload, instructionID{c.key, c.nextSerial}.encode(paddingSize))
		c.nextSerial++
	}
	submission := c.addRequest(request)
	c.send(c.pending[firstIndex:])
	c.armRetry()
	return submission
}

func (c *client) addRequest(request *protocol.Request) *Submission {
	s := c.simulation
	request.Key, request.Session, request.Number = c.key, clientSession, c.nextNumber
	request.Sign(s.Committee, newPlainKey(clientKeyTag, int(c.key)))
	c.nextNumber++
	submission := &Submission{Request: request, SubmittedAt: s.Now(), replies: make([]*protocol.Reply, s.config.Size)}
	c.pending = append(c.pending, submission)
	return submission
}

// armRetry resends every pending request to another origin when the oldest one times out.
func (c *client) armRetry() {
	if c.isRetryArmed || len(c.pending) == 0 {
		return
	}
	s, oldest := c.simulation, c.pending[0]
	c.isRetryArmed = true
	s.After(s.config.RetryTimeout, func() {
		c.isRetryArmed = false
		if !oldest.IsSaved() {
			c.resendPending()
		}
		c.armRetry()
	})
}

// selectNextOrigin moves on to the next process that accepts connections.
func (c *client) selectNextOrigin() {
	processes := c.simulation.processes
	for range processes {
		c.origin = (c.origin + 1) % protocol.MemberID(len(processes))
		if p := processes[c.origin]; p.getListener() != nil && (!p.isFaulty || !c.simulation.config.AvoidFaultyOrigins) {
			return
		}
	}
}

func (c *client) send(submissions []*Submission) {
	s := c.simulation
	target := s.processes[c.origin].getListener()
	if target == nil {
		c.handleRefusal()
		return
	}
	if s.drawEvent(s.network.conditions.LossRate) {
		return
	}
	requests := make([]*protocol.Request, len(submissions))
	for index, submission := range submissions {
		requests[index] = submission.Request
	}
	target.After(s.network.conditions.Delay.Min, func() {
		acceptedCount, err := target.node.SubmitRequests(requests)
		if s.config.Trace != nil {
			s.tracef("client %d submits %d requests from number %d to %d: %d accepted, error %v",
				c.key, len(requests), requests[0].Number, target.process.address, acceptedCount, err)
		}
		s.forgeReplies(requests)
		if err != nil {
			c.handleRefusal()
		}
	})
}

// handleRefusal retries at another origin after a tenth of the retry timeout.
func (c *client) handleRefusal() {
	if c.isRefused {
		return
	}
	c.isRefused = true
	c.simulation.After(c.simulation.config.RetryTimeout/10, func() {
		c.isRefused = false
		c.resendPending()
	})
}

func (c *client) resendPending() {
	if len(c.pending) > 0 {
		c.selectNextOrigin()
		c.send(c.pending)
	}
}

// forgeReplies lets every liar answer requests before they are ordered.
func (s *Simulation) forgeReplies(requests []*protocol.Request) {
	for _, p := range s.processes {
		if p.isForgingReplies() {
			s.sendReplies(p, p.instance.liar.ForgeReplies(requests))
		}
	}
}

func (s *Simulation) sendReplies(sender *process, replies []protocol.Reply) {
	if len(replies) == 0 || s.drawEvent(s.network.conditions.LossRate) {
		return
	}
	s.After(s.drawLatency(s.network.conditions.Delay), func() {
		for index := range replies {
			if reply := &replies[index]; int(reply.Key) < len(s.clients) {
				s.clients[reply.Key].handleReply(sender.replica, reply)
			}
		}
	})
}

func (c *client) handleReply(from protocol.MemberID, reply *protocol.Reply) {
	index := slices.IndexFunc(c.pending, func(pending *Submission) bool { return pending.Request.Digest == reply.Digest })
	if index < 0 || reply.Status == protocol.ReplyOutOfOrder || reply.Status == protocol.ReplySessionClosed {
		// The last two mean that a copy was ordered before its predecessor; the retry repairs that.
		return
	}
	s, submission := c.simulation, c.pending[index]
	submission.replies[from] = reply
	matchCount := 0
	for _, other := range submission.replies {
		if other != nil && other.Status == reply.Status && other.Sequence == reply.Sequence && other.Index == reply.Index &&
			bytes.Equal(other.Results, reply.Results) {
			matchCount++
		}
	}
	if matchCount < s.Committee.WeakQuorum() {
		return
	}
	s.history.checkSaved(submission.Request, reply)
	submission.Reply, submission.SavedAt, submission.replies = reply, s.Now(), nil
	c.pending = slices.Delete(c.pending, index, index+1)
	s.result.SavedCount++
}

// Submit makes the client with key send one new instruction to the process at origin.
func (s *Simulation) Submit(key protocol.KeyID, origin protocol.MemberID) *Submission {
	return s.SubmitInstructions(key, origin, 1)
}

// SubmitInstructions is Submit for a request of instructionCount instructions.
func (s *Simulation) SubmitInstructions(key protocol.KeyID, origin protocol.MemberID, instructionCount int) *Submission {
	s.clients[key].origin = origin
	return s.clients[key].submit(instructionCount, 0)
}

// SaveRequest submits a request of client 0 to origin and waits up to timeout until it is saved.
func (s *Simulation) SaveRequest(origin protocol.MemberID, timeout time.Duration) *Submission {
	submission := s.Submit(0, origin)
	s.WaitUntil("a new request is saved", timeout, submission.IsSaved)
	return submission
}

// Load describes the requests of every client.
type Load struct {
	// Interval is the time between two requests of a client.
	Interval Latency
	// Window is the number of unsaved requests at which a client waits.
	Window int
	// A request has 1 to 1+MaxExtraInstructions instructions, each with PaddingSize unused bytes.
	MaxExtraInstructions int
	PaddingSize          int
}

// StartLoad makes every client submit requests, to a random origin at first, until StopLoad.
func (s *Simulation) StartLoad(load Load) {
	s.load = &load
	for _, c := range s.clients {
		c.origin = protocol.MemberID(s.random.IntN(len(s.processes)))
		c.generateLoad(&load)
	}
}

func (c *client) generateLoad(load *Load) {
	s := c.simulation
	s.After(s.drawLatency(load.Interval), func() {
		if s.load != load {
			return
		}
		if len(c.pending) < load.Window {
			c.submit(1+s.random.IntN(1+load.MaxExtraInstructions), load.PaddingSize)
		}
		c.generateLoad(load)
	})
}

// StopLoad ends new requests. Clients still retry the unsaved ones.
func (s *Simulation) StopLoad() { s.load = nil }

// CountUnsavedRequests returns the number of requests that clients are still retrying.
func (s *Simulation) CountUnsavedRequests() int {
	count := 0
	for _, c := range s.clients {
		count += len(c.pending)
	}
	return count
}
