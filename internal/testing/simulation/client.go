package simulation

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/session"
)

// NoRetryTimeout, as Config.RetryTimeout, never freezes the timers of sessions.
const NoRetryTimeout time.Duration = -1

// Submission is a request that a client retries until it is saved.
type Submission struct {
	// Request is signed alone once the session has sent it, so that a script can replay it.
	Request *protocol.Request
	// Reply is the result on which f+1 replicas agreed, or nil.
	Reply *protocol.Reply
	// SubmittedAt and SavedAt are simulated times.
	SubmittedAt, SavedAt time.Duration
	// Admissions lists, in order, each time that an origin accepted the request.
	Admissions []Admission
}

// Admission is the acceptance of a request by an origin.
type Admission struct {
	Origin protocol.MemberID
	At     time.Duration
}

// IsSaved reports whether the client has accepted a result.
func (s *Submission) IsSaved() bool { return s.Reply != nil }

// client drives one production session. It reaches every replica whatever the partition, over lossy links.
type client struct {
	simulation *Simulation
	key        protocol.KeyID
	// signingKey is key, or its successor after a rotation.
	signingKey protocol.KeyID
	// session is nil until the first request.
	session   *session.Session
	committee *protocol.Committee
	// origin is the replica that received the last request, unless a script has chosen the next.
	origin protocol.MemberID
	// connections is indexed by replica.
	connections []*clientConnection
	nextSerial  uint64
	// pending holds the unsaved requests in order. That of the registration has no Request.
	pending []*Submission
	clock   sessionClock
	// timerAt is the simulated time of the next call of Advance.
	timerAt time.Duration
}

// sessionClock is the time that a session sees. It stands still until resumeAt, so that a script can
// show what the replicas achieve without a client's retries.
type sessionClock struct {
	elapsed, resumeAt time.Duration
}

func (k *sessionClock) getTime(now time.Duration) time.Duration {
	return k.elapsed + max(now-k.resumeAt, 0)
}

func (c *client) freezeClock(duration time.Duration) {
	now := c.simulation.Now()
	c.clock = sessionClock{elapsed: c.clock.getTime(now), resumeAt: now + max(duration, 0)}
}

func (c *client) openSession() {
	// The window is left to the load and to scripts.
	const windowWeight = 1 << 30
	s := c.simulation
	c.committee, c.connections, c.timerAt = s.Committee, make([]*clientConnection, len(s.processes)), session.Never
	c.pending = append(c.pending, &Submission{SubmittedAt: s.Now()})
	c.signingKey, _ = s.epochs.FindLatestKey(c.key)
	c.session = session.New(session.Config{
		Committee: c.committee, Key: c.signingKey, Signer: plainKey(c.committee.ClientKeys[c.signingKey].PublicKey), Origin: c.committee.ClientKeys[c.key].Member,
		WindowWeight: windowWeight, FollowsOrigin: true, NewNonce: s.newNonce, Send: c.sendMessage, OnOpen: c.finishCall,
	})
	c.refreshConnections()
}

// updateSession passes an event to the session, advances it and sets its timer.
func (c *client) updateSession(handleEvent func(now time.Duration)) {
	s := c.simulation
	now := c.clock.getTime(s.Now())
	handleEvent(now)
	nextAt := c.session.Advance(now)
	if nextAt == session.Never {
		return
	}
	if len(c.pending) > 0 && c.pending[0].Request != nil && c.pending[len(c.pending)-1].Request.Number == 0 {
		// The open session holds a request back for pacing, which is no retry.
		c.freezeClock(0)
	}
	if dueAt := max(s.Now(), c.clock.resumeAt) + nextAt - now; dueAt < c.timerAt {
		c.timerAt = dueAt
		s.After(dueAt-s.Now(), func() {
			if c.timerAt == dueAt {
				c.updateSession(func(time.Duration) { c.timerAt = session.Never })
			}
		})
	}
}

// submit sends a request of instructionCount instructions through c.origin.
func (c *client) submit(instructionCount, paddingSize int) *Submission {
	return c.submitCall(&session.Call{IsDue: true}, instructionCount, paddingSize, true)
}

func (c *client) submitCall(call *session.Call, instructionCount, paddingSize int, isOriginChosen bool) *Submission {
	s := c.simulation
	call.OnDone = c.finishCall
	if len(c.pending) == 0 {
		c.freezeClock(s.config.RetryTimeout)
	}
	if c.session == nil {
		c.openSession()
	}
	call.Request.InstructionCount = uint16(instructionCount)
	for range instructionCount {
		call.Request.Payload = protocol.AppendItem(call.Request.Payload, instructionID{c.key, c.nextSerial}.encode(paddingSize))
		c.nextSerial++
	}
	submission := &Submission{Request: &call.Request, SubmittedAt: s.Now()}
	c.pending = append(c.pending, submission)
	c.updateSession(func(now time.Duration) {
		if isOriginChosen && c.committee.IsVoter(c.origin) {
			c.session.SetOrigin(now, c.origin)
		}
		if err := c.session.Submit(call); err != nil {
			s.Failf("saved: client %d cannot submit: %v", c.key, err)
		}
	})
	return submission
}

// signSubmissions signs the Submission.Request of each of sent, which are the session's copies.
func (c *client) signSubmissions(sent []*protocol.Request) {
	for _, request := range sent {
		if request.Kind == protocol.RequestExecute {
			submission := c.pending[request.Number-c.pending[0].Request.Number]
			submission.Request.Sign(c.committee, plainKey(c.committee.ClientKeys[request.Key].PublicKey))
		}
	}
}

// recordAdmissions notes that origin has accepted admitted, some of which may have been saved since they were sent.
func (c *client) recordAdmissions(origin protocol.MemberID, admitted []*protocol.Request) {
	if len(c.pending) == 0 || c.pending[0].Request == nil {
		return
	}
	for _, request := range admitted {
		if first := c.pending[0].Request.Number; request.Kind == protocol.RequestExecute && first > 0 && request.Number >= first {
			submission := c.pending[request.Number-first]
			submission.Admissions = append(submission.Admissions, Admission{origin, c.simulation.Now()})
		}
	}
}

func (c *client) finishCall(call *session.Call) {
	s, submission := c.simulation, c.pending[0]
	if call.Err != nil {
		s.Failf("saved: request %d of client %d failed: %v", call.Request.Number, c.key, call.Err)
	}
	s.history.checkSaved(&call.Request, call.Reply)
	submission.Reply, submission.SavedAt = call.Reply, s.Now()
	c.pending = slices.Delete(c.pending, 0, 1)
	c.freezeClock(s.config.RetryTimeout)
	s.result.SavedCount++
}

// Submit makes the client with key send one new instruction through origin.
func (s *Simulation) Submit(key protocol.KeyID, origin protocol.MemberID) *Submission {
	return s.SubmitInstructions(key, origin, 1)
}

// SubmitInstructions is Submit for a request of instructionCount instructions.
func (s *Simulation) SubmitInstructions(key protocol.KeyID, origin protocol.MemberID, instructionCount int) *Submission {
	s.clients[key].origin = origin
	return s.clients[key].submit(instructionCount, 0)
}

// SubmitToPreferredOrigin makes the client with key send a request through the origin that its session chooses. Each
// instruction has paddingSize unused bytes.
func (s *Simulation) SubmitToPreferredOrigin(key protocol.KeyID, instructionCount, paddingSize int) *Submission {
	return s.clients[key].submitCall(&session.Call{IsDue: true}, instructionCount, paddingSize, false)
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
		c.generateLoad(&load, true)
	}
}

func (c *client) generateLoad(load *Load, isFirst bool) {
	s := c.simulation
	s.After(s.drawLatency(load.Interval), func() {
		if s.load != load {
			return
		}
		if isFirst {
			c.origin = chooseOne(s.random, s.Committee.ListVoters()...)
		}
		if len(c.pending) < load.Window {
			c.submitCall(&session.Call{}, 1+s.random.IntN(1+load.MaxExtraInstructions), load.PaddingSize, isFirst)
		}
		c.generateLoad(load, false)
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
