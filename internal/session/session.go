// Package session is the client's state machine for one session: it registers the session, signs
// and pipelines requests, changes origin on failure and counts replies.
//
// It has no goroutine, clock or I/O. A driver passes it events with the current time, calls Advance
// after them, and calls Advance again at the time that it returns.
package session

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/protocol/signing"
)

// Never is the time that Advance returns when it needs no timer.
const Never = time.Duration(math.MaxInt64)

// Errors of calls. A failed call wraps exactly one of ErrRefused and ErrOutcomeUnknown.
var (
	// ErrRefused means that the request was never signed, so it was not executed and never will be.
	ErrRefused = errors.New("refused")
	// ErrOutcomeUnknown means that the request may have been executed, or may still be.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrClosed means that the session takes no more requests.
	ErrClosed = errors.New("session is closed")
	// ErrKeyRetired means that the key was replaced or suspended, or that its member has left.
	ErrKeyRetired = errors.New("the client key is retired")
)

// Config holds the parameters of a Session.
type Config struct {
	Committee *protocol.Committee
	Key       protocol.KeyID
	Signer    signing.Signer
	// Stream identifies the session on its connections.
	Stream uint32
	// PublicKey is that of Signer if Key is a participant's, and otherwise nil.
	PublicKey *signing.PublicKey
	// Origin is the preferred origin.
	Origin protocol.MemberID
	// Fence closes the key's earlier sessions.
	Fence bool
	// NumberAtTimeZero plus the microseconds since time 0 is the lowest session number to try. With a
	// wall clock behind it, clients of one key seldom need a second try. Any value is safe.
	NumberAtTimeZero uint64
	// WindowWeight bounds the weight of the requests in flight. One request is always allowed.
	WindowWeight int
	// ScalesWindow multiplies WindowWeight on a network with long round trips, and at a high rate.
	ScalesWindow bool
	// SendInterval is the least time between two sends of new requests, which coalesces them.
	SendInterval time.Duration
	// FollowsOrigin replaces SendInterval with the schedule of the origin, once that has sent one.
	FollowsOrigin bool
	// SubscribeToAll always takes replies from every replica; see subscriptions.
	SubscribeToAll bool

	// NewNonce returns a value that no client of Key has used.
	NewNonce func() protocol.Nonce
	// Send passes a message to a connected replica, in order. It must not call the Session.
	Send func(protocol.MemberID, clientapi.Message)
	// OnOpen receives the registration, confirmed or failed. It must not call the Session.
	OnOpen func(*Call)
}

// Call is one request and its outcome.
type Call struct {
	// Request needs InstructionCount and Payload from the caller. The session sets the other fields, and signs copies.
	Request protocol.Request
	// IsDue says that the caller has waited for GetNextSendTime itself, or has a full request, so the session does not wait.
	IsDue bool
	// OnDone runs once, in order of submission, when Reply or Err is set. It must not call the Session.
	OnDone func(*Call)
	// Reply is what f+1 replicas answered. Its status is ReplyExecuted.
	Reply *protocol.Reply
	Err   error

	tally        tally
	confirmed    *protocol.Reply
	signedAt     time.Duration
	firstReplyAt time.Duration
	// sentAt is when the request first went to the origin with originEpoch.
	sentAt      time.Duration
	originEpoch uint64
	// copiedAt is when the request was first sent again, or Never.
	copiedAt time.Duration
}

// Statistics counts a session's recovery actions.
type Statistics struct {
	OriginFailures   int
	OverloadRefusals int
	ResentRequests   int
	Widenings        int
}

// Session is not safe for concurrent use.
type Session struct {
	config Config
	random *rand.Rand

	// previousKey signed the requests that executed up to block keyAddedAfter.
	previousKey   protocol.KeyID
	keyAddedAfter protocol.Sequence

	isOpen     bool
	closeErr   error
	number     uint64
	nextNumber uint64

	// highestNumber is the key's highest session number according to the refusal at refusedAt.
	highestNumber uint64
	refusedAt     time.Duration
	refusalCount  int

	// calls holds the unfinished calls in order; the first is the registration until isOpen.
	// calls[:signedCount] are signed, and calls[:sentCount] went to the origin in this attempt.
	calls       []*Call
	signedCount int

	sender        sender
	sendTimes     sendTimes
	hedging       hedging
	latencyProbe  latencyProbe
	timeoutReview timeoutReview
	origins       origins
	subscriptions subscriptions
	statistics    Statistics
}

// New returns a session that registers itself once a replica is connected.
func New(config Config) *Session {
	seed := config.NewNonce()
	random := rand.New(rand.NewPCG(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:])))
	s := &Session{config: config, random: random, nextNumber: 1}
	s.origins.preferred = config.Origin
	s.origins.setCommittee(config.Committee, random)
	s.sender = newSender(config.WindowWeight)
	s.latencyProbe = latencyProbe{interval: firstProbeInterval, usualLatency: maxTimeoutFactor * config.Committee.BaseTimeout}
	s.subscriptions.widePeriod = firstWidePeriod
	s.subscriptions.addMembers(config.Committee)
	s.renewSubscriptions(0)
	registration := &Call{OnDone: config.OnOpen}
	registration.Request.InstructionCount = 1
	registration.Request.Payload = protocol.AppendItem(nil, make([]byte, len(protocol.Nonce{})))
	s.calls = []*Call{registration}
	return s
}

// Submit queues call, whose request must satisfy Validate, or refuses it if the session has ended.
// The driver bounds the queue.
func (s *Session) Submit(call *Call) error {
	if s.closeErr != nil {
		return fmt.Errorf("%w: %w", ErrRefused, s.closeErr)
	}
	s.calls = append(s.calls, call)
	return nil
}

// GetStatistics returns the counts so far.
func (s *Session) GetStatistics() Statistics { return s.statistics }

// Err returns nil, or the error that ended the session, which wraps ErrClosed.
func (s *Session) Err() error { return s.closeErr }

// Advance acts on earlier events and on timeouts. It returns the time at which to call it again.
func (s *Session) Advance(now time.Duration) time.Duration {
	if s.closeErr != nil {
		return Never
	}
	if now >= s.getTimeoutTime() {
		s.widenSubscriptions(now, false)
		s.sender.timeoutCount++
		s.discardHedgeTarget()
		s.startTimeoutReview()
		s.abandonOrigin(now, s.origins.getTimeoutPenalty(s.sender.origin))
	}
	if now >= s.getHedgeTime() {
		s.handleLateRequest(now)
	}
	sendTime := s.sendRequests(now)
	return min(sendTime, s.adjustSubscriptions(now), s.getTimeoutTime(), s.getHedgeTime())
}

// HandleConnected reports a new connection to replica, which has proved its key of the current committee.
func (s *Session) HandleConnected(replica protocol.MemberID) {
	s.origins.states[replica].isConnected = true
	if s.closeErr == nil && s.subscriptions.isSubscribed[replica] {
		s.sendSubscription(replica)
	}
}

// HandleDisconnected reports that the connection to replica closed.
func (s *Session) HandleDisconnected(now time.Duration, replica protocol.MemberID) {
	s.origins.states[replica].recordDisconnection()
	if s.closeErr != nil {
		return
	}
	if s.subscriptions.isSubscribed[replica] {
		s.widenSubscriptions(now, false)
	}
	if s.sender.isOrigin(replica) {
		s.handleUnavailableOrigin(now)
	}
}

// HandleReply counts the reply of replica, if that is a connected voter. It does not retain reply.
func (s *Session) HandleReply(now time.Duration, replica protocol.MemberID, reply *protocol.Reply) {
	if !s.origins.states[replica].isConnectedVoter() {
		return
	}
	s.subscriptions.compareWithReference(replica, reply)
	s.origins.states[replica].repliedNumber = max(s.origins.states[replica].repliedNumber, reply.Number)
	if s.signedCount == 0 {
		return
	}
	index := reply.Number - s.calls[0].Request.Number
	if index >= uint64(s.signedCount) {
		return
	}
	call := s.calls[index]
	// ReplyOutOfOrder is ignored: any replica can cause it by ordering its own copy of a request early.
	if call.confirmed != nil || reply.Digest != call.Request.Digest || reply.Status == protocol.ReplyOutOfOrder {
		return
	}
	if call.firstReplyAt == Never && s.subscriptions.isSubscribed[replica] {
		call.firstReplyAt = now
	}
	call.confirmed = call.tally.addVote(s.config.Committee, replica, reply, int(call.Request.InstructionCount))
	if call.confirmed == nil {
		return
	}
	s.subscriptions.recordConfirmation(call, replica)
	s.finishConfirmedCalls(now)
}

func (s *Session) finishConfirmedCalls(now time.Duration) {
	for s.signedCount > 0 && s.calls[0].confirmed != nil {
		call := s.calls[0]
		switch {
		case call.confirmed.Status == protocol.ReplyExecuted:
			s.isOpen = true
			s.recordProgress(now, call)
			s.reviewTimeout(now, call)
			s.calls[0] = nil
			s.calls, s.signedCount = s.calls[1:], s.signedCount-1
			s.evaluateProbe(now, call)
			call.Reply, call.tally = call.confirmed, tally{}
			if s.keyAddedAfter > 0 && call.Reply.Sequence <= s.keyAddedAfter {
				call.Request.Key, call.Request.Digest = s.previousKey, call.Request.ComputeDigest(s.previousKey)
			}
			call.OnDone(call)
		case !s.isOpen:
			s.retryRegistration(now, call)
		case call.confirmed.Status == protocol.ReplySessionClosed:
			s.failCalls(fmt.Errorf("%w: the cluster has fenced or evicted session %d", ErrClosed, s.number))
		default:
			s.failCalls(fmt.Errorf("%w: the cluster no longer holds the reply to request %d of session %d",
				ErrClosed, call.Request.Number, s.number))
		}
	}
}

// retryRegistration waits for a random delay, which prepareRegistration adds to the session number.
// Clients that were refused together therefore retry in ascending order, and all of them succeed.
func (s *Session) retryRegistration(now time.Duration, registration *Call) {
	const firstDelay, maxDelay = 8 * time.Millisecond, 500 * time.Millisecond
	s.recordProgress(now, registration)
	s.highestNumber, s.refusedAt = registration.confirmed.Expected, now
	s.sender.sendAt = now + time.Duration(s.random.Int64N(int64(getBackoff(firstDelay, s.refusalCount, maxDelay))))
	s.refusalCount++
	*registration = Call{Request: registration.Request, OnDone: registration.OnDone}
	s.signedCount = 0
}

// numberNextCall completes calls[signedCount] for sendSubmit. Calls are signed as late as possible, because only an
// unsigned call can be refused with certainty.
func (s *Session) numberNextCall(now time.Duration) {
	call := s.calls[s.signedCount]
	request := &call.Request
	if s.isOpen {
		request.Number = s.nextNumber
		request.Acknowledged = s.nextNumber - uint64(s.signedCount) - 1
		s.nextNumber++
	} else {
		s.prepareRegistration(now, request)
	}
	request.Key, request.Session = s.config.Key, s.number
	request.PublicKey = s.config.PublicKey
	request.Digest = request.ComputeDigest(request.Key)
	call.signedAt, call.firstReplyAt, call.copiedAt = now, Never, Never
	s.signedCount++
}

func (s *Session) prepareRegistration(now time.Duration, request *protocol.Request) {
	s.number = max(1, s.config.NumberAtTimeZero+uint64(now.Microseconds()))
	if s.refusalCount > 0 {
		s.number = max(s.number, s.highestNumber+1+uint64((now-s.refusedAt).Microseconds()))
	}
	request.Kind = protocol.RequestOpen
	if s.config.Fence {
		request.Kind = protocol.RequestFence
	}
	nonce := s.config.NewNonce()
	request.Payload = protocol.AppendItem(nil, nonce[:])
	for replica, isSubscribed := range s.subscriptions.isSubscribed {
		if isSubscribed {
			s.sendSubscription(protocol.MemberID(replica))
		}
	}
}

// Close fails the unfinished calls and asks the cluster, once, to release the session.
func (s *Session) Close() {
	if s.closeErr != nil {
		return
	}
	if s.isOpen && s.sender.hasOrigin {
		request := &protocol.Request{Key: s.config.Key, PublicKey: s.config.PublicKey, Kind: protocol.RequestClose, Session: s.number}
		request.Digest = request.ComputeDigest(request.Key)
		s.sendSubmit(s.sender.origin, []*protocol.Request{request})
	}
	s.failCalls(ErrClosed)
}

func (s *Session) failCalls(cause error) {
	for replica := range s.subscriptions.isSubscribed {
		s.setSubscribed(protocol.MemberID(replica), false)
	}
	calls, signedCount := s.calls, s.signedCount
	s.closeErr, s.calls, s.signedCount, s.sender.sentCount = cause, nil, 0, 0
	for index, call := range calls {
		switch {
		case call.confirmed != nil && call.confirmed.Status == protocol.ReplyExecuted:
			call.Reply = call.confirmed
		case index < signedCount:
			call.Err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, cause)
		default:
			call.Err = fmt.Errorf("%w: %w", ErrRefused, cause)
		}
		call.OnDone(call)
	}
}

// getBackoff returns first doubled doublingCount times, but at most limit.
func getBackoff(first time.Duration, doublingCount int, limit time.Duration) time.Duration {
	return min(limit, first<<min(max(doublingCount, 0), 16))
}
