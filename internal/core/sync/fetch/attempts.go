package fetch

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// A request may take timeoutPercent of the time that the link needs for it.
	timeoutPercent = 250
	// maxSilenceTimeouts bounds, in base timeouts, how long a request without progress keeps its job from asking another peer.
	maxSilenceTimeouts = 2
	// maxProbeBackoff bounds the wait for a probe, in units of the first wait, so that a lost one leaves time for a rejoin.
	maxProbeBackoff = 7
	// demotionTimeouts is for how many base timeouts a peer that timed out is asked last.
	demotionTimeouts = 10
	// idleTimeouts is the number of base timeouts without a request after which the window is forgotten.
	idleTimeouts = 2
)

// attemptState only ever advances. The response counts in each state.
type attemptState uint8

const (
	inFlight attemptState = iota
	// A timedOut attempt is silent or slow, so its job may ask another peer too.
	timedOut
	// An abandoned attempt no longer occupies the window or its peer: its connection was reset, or nothing arrives.
	abandoned
)

// attempt is one unanswered request. A job has at most one for each peer.
type attempt struct {
	id     uint64
	job    *Job
	peer   protocol.MemberID
	size   int
	sentAt time.Duration
	state  attemptState
	// earlierBytes is what had been received at sentAt.
	earlierBytes uint64
	// progressAt is when bytes last arrived from peer, or for an earlier request, whose response may be ahead in the
	// queue of the link. It is at least sentAt.
	progressAt time.Duration
	// isOvertaken is set once a much later request was answered. That disproves the queue, so only bytes from peer count then.
	isOvertaken bool
}

// probe is the state of scheduleProbe.
type probe struct {
	isDue       bool
	count       int
	scheduledAt time.Duration
}

// getTimeout returns how long a correct peer may take for a response that shares the link with others, size bytes in all.
func (s *Scheduler) getTimeout(size int) time.Duration {
	firstByteTime := s.timing.StatusInterval()/2 + 2*s.timing.RoundTrip() + s.window.serviceTime
	return firstByteTime + s.window.getTransferTime(size)*timeoutPercent/100
}

// getSilenceTimeout is getTimeout for a response of which nothing arrives.
func (s *Scheduler) getSilenceTimeout(size int) time.Duration {
	return min(s.getTimeout(size), maxSilenceTimeouts*s.peers.Committee().BaseTimeout+s.timing.RoundTrip())
}

// measureOutstanding returns the responses and bytes that are on their way for priority and earlier ones. It leaves out
// the timed-out requests of up to f peers, which may be faulty. If more have timed out, the link is the cause.
func (s *Scheduler) measureOutstanding(priority Priority) (count, size int) {
	var excludedPeers []protocol.MemberID
	for _, a := range s.attempts {
		if a.state == abandoned || a.job.Priority > priority {
			continue
		}
		if a.state == timedOut && len(excludedPeers) < s.peers.Committee().MaxFaulty() && !slices.Contains(excludedPeers, a.peer) {
			excludedPeers = append(excludedPeers, a.peer)
		}
		if a.state == inFlight || !slices.Contains(excludedPeers, a.peer) {
			count++
			size += a.size
		}
	}
	return count, size
}

func (s *Scheduler) countAttempts(j *Job) (inFlightCount, timedOutCount int) {
	for _, a := range s.attempts {
		if a.job == j && a.state == inFlight {
			inFlightCount++
		} else if a.job == j && a.state == timedOut {
			timedOutCount++
		}
	}
	return inFlightCount, timedOutCount
}

// updateBusyTime must precede every change of the set of attempts that are not abandoned.
func (s *Scheduler) updateBusyTime() {
	now := s.runtime.Now()
	if slices.ContainsFunc(s.attempts, func(a *attempt) bool { return a.state != abandoned }) {
		s.window.measurement.busyTime += now - s.updatedAt
		s.busyAt = now
	}
	s.updatedAt = now
}

// Tick checks the timeouts. It computes them from the current estimates, so none outlasts its cause.
func (s *Scheduler) Tick() {
	s.updateBusyTime()
	s.markJobsDue()
	s.forgetOutdatedEstimates()
	s.updateProgress()
	s.checkTimeouts()
	s.scheduleProbe()
	s.attempts = slices.DeleteFunc(s.attempts, func(a *attempt) bool { return a.state == abandoned && a.job.isFinished })
}

func (s *Scheduler) forgetOutdatedEstimates() {
	if s.peers.IsQuorumReachable() && !s.wasQuorumReachable {
		// Whoever controlled the network may have chosen every earlier sample.
		s.window = newWindow(s.peers)
		clear(s.demotedUntil)
	} else if s.busyAt > 0 && s.runtime.Now()-s.busyAt > idleTimeouts*s.peers.Committee().BaseTimeout {
		s.window = newWindow(s.peers)
		s.busyAt = 0
	}
	s.wasQuorumReachable = s.peers.IsQuorumReachable()
}

// updateProgress relies on s.attempts being in the order of sending.
func (s *Scheduler) updateProgress() {
	var latestAt time.Duration
	for _, a := range s.attempts {
		if a.state == abandoned {
			continue
		}
		ownAt := s.peers.GetProgressAt(a.peer, protocol.ClassBulk)
		latestAt = max(latestAt, ownAt)
		a.progressAt = max(a.progressAt, ownAt)
		if !a.isOvertaken {
			a.progressAt = max(a.progressAt, latestAt)
		}
	}
}

// scheduleProbe lets one request exceed the window if requests have timed out and no response completes. A faulty peer
// that sends one byte at a time looks like a thin link, until the probe overtakes the silent requests. Each probe lengthens
// the wait for the next, so they become rare on a link that is really thin.
func (s *Scheduler) scheduleProbe() {
	now := s.runtime.Now()
	if !slices.ContainsFunc(s.attempts, func(a *attempt) bool { return a.state == timedOut && !a.isOvertaken }) {
		s.probe = probe{scheduledAt: now}
		return
	}
	interval := time.Duration(min(s.probe.count+1, maxProbeBackoff)) * maxSilenceTimeouts * s.peers.Committee().BaseTimeout
	if !s.probe.isDue && now-max(s.probe.scheduledAt, s.respondedAt) > interval {
		s.probe = probe{isDue: true, count: s.probe.count + 1, scheduledAt: now}
	}
}

func (s *Scheduler) checkTimeouts() {
	now := s.runtime.Now()
	baseTimeout := s.peers.Committee().BaseTimeout
	_, outstandingSize := s.measureOutstanding(PriorityBackfill)
	silenceTimeout := s.getSilenceTimeout(outstandingSize)
	isAnyAbandoned := false
	for _, a := range s.attempts {
		silence := now - a.progressAt
		if a.state == inFlight && (silence > silenceTimeout || s.isSlow(a, outstandingSize)) {
			s.runtime.Mark("fetch_hedged")
			a.state = timedOut
			a.job.lostTimeouts++
			s.demotedUntil[a.peer] = now + demotionTimeouts*baseTimeout
		}
		if a.state != timedOut {
			continue
		}
		s.window.recordSilence(a.peer, now-a.sentAt)
		if silence > silenceTimeout+s.getAbandonDelay(a) {
			a.state = abandoned
			isAnyAbandoned = true
		}
	}
	if isAnyAbandoned {
		s.window.resize(s.window.size / 2)
	}
}

// getAbandonDelay returns for how long beyond its timeout a silent attempt occupies the window and its peer.
func (s *Scheduler) getAbandonDelay(a *attempt) time.Duration {
	switch {
	case !s.peers.IsReachable(a.peer):
		return 0
	case a.job.Holder != nil && *a.job.Holder == a.peer:
		return s.timing.StatusInterval() // No other peer may have the data, so the holder is asked again soon.
	}
	return s.peers.Committee().BaseTimeout
}

// isSlow reports whether a has taken longer than the responses that have shared the link with it explain, up to a whole
// window of them. A faulty peer could otherwise hold a job for ever, by sending one byte at a time.
func (s *Scheduler) isSlow(a *attempt, outstandingSize int) bool {
	sharedSize := outstandingSize + int(s.statistics.ReceivedBytes-a.earlierBytes)
	return s.runtime.Now()-a.sentAt > s.getTimeout(min(sharedSize, s.window.getCapacity(a.size)))
}

// HandleConnectionReset repeats the requests that the connections to peer may have lost, or whose responses they may have.
func (s *Scheduler) HandleConnectionReset(peer protocol.MemberID) {
	s.updateBusyTime()
	s.markJobsDue()
	s.lanes[peer].progressAt = 0
	for _, a := range s.attempts {
		if a.peer == peer {
			if a.state == inFlight {
				s.recordFailure(a, s.runtime.Now()-a.sentAt)
			}
			a.state = abandoned
		}
	}
}

// recordFailure charges a job and a peer for the share of a timeout that an attempt took before it failed.
func (s *Scheduler) recordFailure(a *attempt, latency time.Duration) {
	share := min(float64(latency)/float64(s.getSilenceTimeout(a.size)), 1)
	if a.state == inFlight {
		a.job.lostTimeouts += share
	}
	demotion := time.Duration(max(share*demotionTimeouts, 1) * float64(s.peers.Committee().BaseTimeout))
	s.demotedUntil[a.peer] = max(s.demotedUntil[a.peer], s.runtime.Now()+demotion)
}
