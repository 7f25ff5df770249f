package session

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
)

const (
	// maxStall, or a longer base timeout, bounds the timeout while no request at all is confirmed.
	maxStall = 1500 * time.Millisecond
	// maxResendDelay bounds the wait for the next request that a previous origin may deliver.
	maxResendDelay = 5 * time.Second
	// constantTimeoutCount consecutive origins get the plain timeout before it starts to double.
	constantTimeoutCount = 6

	firstRetryDelay = 4 * time.Millisecond
	maxRetryDelay   = 200 * time.Millisecond
	// overloadLimit overload refusals move the session on, so that no origin can throttle it for ever.
	overloadLimit = 8

	// immediateResendWeight is a backlog so small that resending it is cheaper than waiting for it.
	immediateResendWeight = 64 << 10
	// submitSize is the size at which a Submit takes no further request.
	submitSize = 64 << 10
)

// sender is the state of transmission through one origin at a time.
type sender struct {
	hasOrigin bool
	origin    protocol.MemberID
	// originEpoch counts changes of origin; attempt also counts retries after overload.
	originEpoch uint64
	attempt     uint32

	sentCount  int
	sentWeight int
	// weightLimit is the window. An overload refusal halves it and progress restores it.
	weightLimit int
	throughput  throughputMeter
	// overloadCount counts the overload refusals since the window was last whole.
	overloadCount int
	// isStopAndWait limits the window to the oldest request until that is confirmed. A timeout may mean
	// a stalled cluster or lost replies as well as a failed origin, so each costs only one request.
	isStopAndWait bool
	// sendAt is the end of the delay after a refusal.
	sendAt time.Duration

	// The first previousCount calls were sent through previousOrigin, which did not refuse them and was left at leftAt. While
	// they are being confirmed anyway, resendAt postpones their resending: under overload it would
	// add a window of duplicates for every change of origin.
	previousOrigin protocol.MemberID
	previousCount  int
	leftAt         time.Duration
	resendAt       time.Duration

	// requestLatency samples every request, so it follows a growing queue at once. roundLatency takes
	// one sample per round trip, so the backlog of a single stall hardly raises it.
	requestLatency latencyEstimate
	roundLatency   latencyEstimate
	progressAt     time.Duration
	// timeoutCount and refusalCount count failures since the last progress.
	timeoutCount int
	refusalCount int
}

func newSender(windowWeight int) sender {
	initial := latencyEstimate{value: initialLatency, lowest: initialLatency}
	return sender{originEpoch: 1, weightLimit: windowWeight, requestLatency: initial, roundLatency: initial}
}

func (t *sender) isOrigin(replica protocol.MemberID) bool { return t.hasOrigin && t.origin == replica }

// delayRetry postpones sending after a refusal, except after the first immediateCount of them.
func (t *sender) delayRetry(now time.Duration, immediateCount int) {
	if t.refusalCount >= immediateCount {
		t.sendAt = now + getBackoff(firstRetryDelay, t.refusalCount-immediateCount, maxRetryDelay)
	}
	t.refusalCount++
}

// isOldestCallSent reports whether the current origin has been sent the oldest request.
func (s *Session) isOldestCallSent() bool {
	return s.signedCount > 0 && s.calls[0].originEpoch == s.sender.originEpoch
}

// getTimeoutTime returns when the oldest request is too old or nothing was confirmed for too long.
// Overload refusals do not postpone it, so an origin cannot hold a request by refusing it.
func (s *Session) getTimeoutTime() time.Duration {
	t := &s.sender
	if !s.isOldestCallSent() {
		return Never
	}
	sentAt, doublingCount := s.calls[0].sentAt, t.timeoutCount-constantTimeoutCount
	baseTimeout := s.config.Committee.BaseTimeout
	return min(sentAt+t.requestLatency.getTimeout(doublingCount, baseTimeout),
		max(sentAt, t.progressAt)+min(t.roundLatency.getTimeout(doublingCount, baseTimeout), max(maxStall, baseTimeout)))
}

// recordProgress accounts for the answer to the oldest call.
func (s *Session) recordProgress(now time.Duration, call *Call) {
	t, baseTimeout := &s.sender, s.config.Committee.BaseTimeout
	wasWindowWhole := t.weightLimit >= s.getWindowWeight()
	t.requestLatency.addSample(now, call.signedAt, baseTimeout)
	// The latency of a latency probe's copy is not that of the origin.
	isCopied := s.latencyProbe.originEpoch == t.originEpoch && call.signedAt <= s.latencyProbe.sentAt
	endsRound := call.signedAt >= t.roundLatency.sampledAt && !isCopied
	if endsRound {
		if t.isOrigin(s.origins.preferred) && call.copiedAt == Never && now-call.signedAt < getLateAge(t.roundLatency.value) {
			s.origins.recordTimelyRound()
		}
		t.roundLatency.addSample(now, call.signedAt, baseTimeout)
		s.origins.roundNumber = call.Request.Number
		s.latencyProbe.countRound(t.roundLatency.value)
	}
	s.evaluateHedging(now, call, endsRound)
	t.progressAt, t.timeoutCount, t.refusalCount, t.isStopAndWait = now, 0, 0, false
	weight := call.Request.Weight()
	t.throughput.recordConfirmation(now, weight)
	if t.weightLimit += weight / 4; wasWindowWhole || t.weightLimit >= s.getWindowWeight() {
		t.weightLimit, t.overloadCount = s.getWindowWeight(), 0
	}
	resendDelay := t.roundLatency.value / 2
	if t.sentCount > 0 {
		t.sentCount--
		t.sentWeight -= weight
	} else if t.previousCount > 0 {
		// The call was not resent, so the previous origin delivered it and will likely deliver the rest.
		s.origins.shortenPenalty(now, t.previousOrigin)
		resendDelay = t.requestLatency.value
	}
	t.previousCount, t.resendAt = max(0, t.previousCount-1), 0
	if t.previousCount*weight > immediateResendWeight {
		t.resendAt = min(now+resendDelay, now+maxResendDelay, t.leftAt+t.requestLatency.getTimeout(0, baseTimeout))
	}
}

// HandleRefusal handles a refusal from replica.
func (s *Session) HandleRefusal(now time.Duration, replica protocol.MemberID, refusal *clientapi.Refusal) {
	t := &s.sender
	if !t.isOrigin(replica) || refusal.Attempt != t.attempt {
		return
	}
	t.weightLimit = t.sentWeight / 2
	for t.sentCount > 0 && s.calls[t.sentCount-1].Request.Number >= refusal.FirstNumber {
		t.sentCount--
		t.sentWeight -= s.calls[t.sentCount].Request.Weight()
	}
	if !refusal.IsOverloaded {
		s.origins.recordUnavailable(now, replica)
		s.retryAtNextOrigin(now)
		return
	}
	if t.overloadCount == overloadLimit {
		s.handleUnavailableOrigin(now)
		return
	}
	s.statistics.OverloadRefusals++
	t.overloadCount++
	t.attempt++
	t.delayRetry(now, 0)
}

// SetOrigin makes replica the preferred origin, and the current one if it is a connected voter.
func (s *Session) SetOrigin(now time.Duration, replica protocol.MemberID) {
	s.origins.preferred = replica
	if s.origins.states[replica].isConnectedVoter() && !s.sender.isOrigin(replica) {
		s.leaveOrigin(now)
		s.sender.origin, s.sender.hasOrigin = replica, true
	}
}

func (s *Session) handleUnavailableOrigin(now time.Duration) {
	s.origins.recordFailure(now, s.sender.origin, unavailablePenalty)
	s.retryAtNextOrigin(now)
}

func (s *Session) retryAtNextOrigin(now time.Duration) {
	const immediateCount = 4
	s.statistics.OriginFailures++
	s.leaveOrigin(now)
	s.sender.delayRetry(now, immediateCount)
}

func (s *Session) abandonOrigin(now time.Duration, penalty time.Duration) {
	s.statistics.OriginFailures++
	s.origins.recordFailure(now, s.sender.origin, penalty)
	s.leaveOrigin(now)
}

// replaceOrigin continues with a replica that delivered a copy, unless that has failed since.
func (s *Session) replaceOrigin(now, penalty time.Duration, replacement protocol.MemberID) {
	s.abandonOrigin(now, penalty)
	if s.origins.isUsable(now, replacement) {
		s.sender.origin, s.sender.hasOrigin = replacement, true
	}
}

// leaveOrigin makes the next origin receive every outstanding request, so that its lane alone holds
// them in order.
func (s *Session) leaveOrigin(now time.Duration) {
	t := &s.sender
	if t.previousCount == 0 {
		t.previousOrigin = t.origin
	}
	t.previousCount, t.leftAt = max(t.previousCount, t.sentCount), now
	t.isStopAndWait = s.signedCount > 0 && (t.timeoutCount > 0 || s.signedCount*s.calls[0].Request.Weight() > immediateResendWeight)
	t.hasOrigin, t.sentCount, t.sentWeight = false, 0, 0
	t.weightLimit, t.overloadCount = s.getWindowWeight(), 0
	t.originEpoch++
	t.attempt++
}

// sendRequests sends what the window allows. It returns the time at which it can send more without
// a further event.
func (s *Session) sendRequests(now time.Duration) time.Duration {
	t := &s.sender
	if !s.canSendNextCall() {
		return Never
	}
	if sendAt := s.getSendTime(); now < sendAt {
		return sendAt
	}
	s.returnToPreferredOrigin(now)
	if !t.hasOrigin {
		if t.origin, t.hasOrigin = s.origins.selectOrigin(now); !t.hasOrigin {
			return Never
		}
	}
	if !t.isStopAndWait {
		t.previousCount = 0
	}
	s.sendCalls(t.origin, s.takeCalls(now))
	s.startProbeIfDue(now)
	s.sendTimes.lastSentAt = now
	return Never
}

// returnToPreferredOrigin leaves another origin once the preferred one has no penalty and replies.
func (s *Session) returnToPreferredOrigin(now time.Duration) {
	t, preferred := &s.sender, s.origins.preferred
	isOriginIdle := t.sentCount == 0 && !t.isStopAndWait
	if !t.hasOrigin || t.origin == preferred || t.previousCount > 0 && !isOriginIdle || !s.origins.isUsable(now, preferred) {
		return
	}
	s.setSubscribed(preferred, true)
	if s.origins.isCurrent(preferred) {
		s.leaveOrigin(now)
		// An idle origin delivers nothing for which the resending could wait.
		t.isStopAndWait = t.isStopAndWait && !isOriginIdle
	}
}

func (s *Session) canSendNextCall() bool {
	t := &s.sender
	if t.sentCount == len(s.calls) {
		return false
	}
	return t.sentCount == 0 ||
		s.isOpen && !t.isStopAndWait && t.sentWeight+s.calls[t.sentCount].Request.Weight() <= t.weightLimit
}

// takeCalls marks the calls that the window allows as sent, numbering those that are new.
func (s *Session) takeCalls(now time.Duration) []*Call {
	t := &s.sender
	first := t.sentCount
	for s.canSendNextCall() {
		if t.sentCount == s.signedCount {
			s.numberNextCall(now)
		} else {
			s.recordCopies(now, s.calls[t.sentCount:t.sentCount+1])
		}
		call := s.calls[t.sentCount]
		if call.originEpoch != t.originEpoch {
			call.originEpoch, call.sentAt = t.originEpoch, now
		}
		t.sentCount++
		t.sentWeight += call.Request.Weight()
	}
	return s.calls[first:t.sentCount]
}

// recordCopies precedes each sending of calls but the first.
func (s *Session) recordCopies(now time.Duration, calls []*Call) {
	s.statistics.ResentRequests += len(calls)
	for _, call := range calls {
		call.copiedAt = min(call.copiedAt, now)
	}
}

// sendCalls sends calls to replica, in Submits that fit the frame limit of the session's key.
func (s *Session) sendCalls(replica protocol.MemberID, calls []*Call) {
	sizeLimit := min(submitSize, s.config.Key.GetMaxRequestSize())
	for len(calls) > 0 {
		count, size := 0, 0
		for count < min(len(calls), clientapi.MaxSubmitRequests) && size < sizeLimit {
			size += calls[count].Request.Size()
			count++
		}
		s.sendSubmit(replica, copyRequests(calls[:count]))
		calls = calls[count:]
	}
}

func copyRequests(calls []*Call) []*protocol.Request {
	copies, requests := make([]protocol.Request, len(calls)), make([]*protocol.Request, len(calls))
	for index, call := range calls {
		copies[index] = call.Request
		requests[index] = &copies[index]
	}
	return requests
}

// sendSubmit signs requests each time that it sends them, because a run cannot be resent in part.
func (s *Session) sendSubmit(replica protocol.MemberID, requests []*protocol.Request) {
	s.config.Committee.SignRequests(requests, s.config.Signer)
	header := clientapi.SubmitHeader{Stream: s.config.Stream, Attempt: s.sender.attempt, FirstNumber: requests[0].Number}
	s.config.Send(replica, &clientapi.Submit{SubmitHeader: header, Requests: requests})
}
