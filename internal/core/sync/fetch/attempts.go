package fetch

import (
	"cmp"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// A request times out after timeoutPercent of the time that the link needs for it, and at the latest
	// after maxTimeoutFactor base timeouts, plus the time that its connection may need.
	timeoutPercent   = 250
	maxTimeoutFactor = 2
	// lateResponseTimeouts is for how many base timeouts the response to an expired request is accepted.
	lateResponseTimeouts = 20
	// demotionTimeouts is for how many base timeouts a peer that timed out is asked last.
	demotionTimeouts = 10
	// idleTimeouts is the number of base timeouts without a request after which the window is forgotten.
	idleTimeouts = 2
)

type attemptState uint8

const (
	awaited attemptState = iota
	// An overdue attempt has timed out, so its job may ask another peer.
	overdue
	// An expired attempt is assumed to be lost, and no longer occupies the window or its peer.
	expired
)

// attempt is one unanswered request.
type attempt struct {
	id     uint64
	job    *Job
	peer   protocol.MemberID
	size   int
	sentAt time.Duration
	state  attemptState
	// earlierBytes is what had been received at sentAt.
	earlierBytes uint64
	expiredAt    time.Duration
}

// getTimeout returns how long to wait for the response to a while size bytes are outstanding.
func (s *Scheduler) getTimeout(a *attempt, size int) time.Duration {
	timeout := s.timing.StatusInterval()/2 + 2*s.timing.RoundTrip() + s.window.serviceTime + s.window.getTransferTime(size)*timeoutPercent/100
	return min(timeout, maxTimeoutFactor*s.peers.Committee().BaseTimeout+s.window.getConnectionTime(a.size))
}

// measureOutstanding returns the responses and bytes that are on their way for priority and earlier ones. It leaves out
// the overdue requests of up to f peers, which may be faulty. If more are overdue, the link is the cause.
func (s *Scheduler) measureOutstanding(priority Priority) (count, size int) {
	var excusedPeers []protocol.MemberID
	for _, a := range s.attempts {
		if a.state == expired || a.job.Priority > priority {
			continue
		}
		if a.state == overdue && len(excusedPeers) < s.peers.Committee().MaxFaulty() && !slices.Contains(excusedPeers, a.peer) {
			excusedPeers = append(excusedPeers, a.peer)
		}
		if a.state == awaited || !slices.Contains(excusedPeers, a.peer) {
			count, size = count+1, size+a.size
		}
	}
	return count, size
}

// getLossTimeout returns the age up to which an overdue response may still be queued on the link. It has no cap,
// because a slower link would then receive new copies faster than it delivers them.
func (s *Scheduler) getLossTimeout() time.Duration {
	size := 0
	for _, a := range s.attempts {
		if a.state != expired {
			size += a.size
		}
	}
	windowTime := s.getWindowTime()
	rate := float64(s.window.size) / windowTime.Seconds()
	if s.window.isLatencyAbove(maxTimeoutFactor * windowTime) {
		rate = min(rate, max(cmp.Or(s.window.rate, rate), minWindowSize/windowTime.Seconds())) // The window follows a falling rate slowly.
	}
	return time.Duration(float64(size) / rate * timeoutPercent / 100 * float64(time.Second))
}

// getWindowTime returns how long the link is assumed to need for one window.
func (s *Scheduler) getWindowTime() time.Duration {
	return max(s.window.getTargetLatency(), s.peers.Committee().BaseTimeout)
}

// isProbeDue reports whether one request of priority may exceed a window that holds only overdue requests, which may be
// lost. The previous request must have been answered, or be older than its own loss timeout at the lowest rate.
func (s *Scheduler) isProbeDue(priority Priority) bool {
	return priority != PriorityBackfill && !slices.ContainsFunc(s.attempts, func(a *attempt) bool {
		if a.state == overdue && a.id == s.lastIDs[priority] {
			return s.runtime.Now()-a.sentAt <= s.getWindowTime()/minWindowSize*time.Duration(a.size)*timeoutPercent/100
		}
		return a.state == awaited && a.job.Priority <= priority
	})
}

func (s *Scheduler) countAttempts(j *Job) (awaitedCount, overdueCount int) {
	for _, a := range s.attempts {
		if a.job == j && a.state == awaited {
			awaitedCount++
		} else if a.job == j && a.state == overdue {
			overdueCount++
		}
	}
	return awaitedCount, overdueCount
}

// updateBusyTime must precede every change of the set of unexpired attempts.
func (s *Scheduler) updateBusyTime() {
	now := s.runtime.Now()
	if slices.ContainsFunc(s.attempts, func(a *attempt) bool { return a.state != expired }) {
		s.window.measurement.busyTime += now - s.updatedAt
		s.busyAt = now
	}
	s.updatedAt = now
}

// Tick checks the timeouts. It computes them from the current estimates, so none outlasts its cause.
func (s *Scheduler) Tick() {
	now, baseTimeout := s.runtime.Now(), s.peers.Committee().BaseTimeout
	s.updateBusyTime()
	s.markJobsDue()
	if s.peers.IsQuorumReachable() && !s.wasQuorumReachable {
		// Whoever controlled the network may have chosen every earlier sample.
		s.window = newWindow(s.peers)
		clear(s.demotedUntil)
	} else if s.busyAt > 0 && now-s.busyAt > idleTimeouts*baseTimeout {
		s.window, s.busyAt = newWindow(s.peers), 0
	}
	s.wasQuorumReachable = s.peers.IsQuorumReachable()

	// A request may wait for the responses that have shared the link with it, up to a whole window. Once
	// they stop, it waits only for what is outstanding.
	_, outstandingSize := s.measureOutstanding(PriorityBackfill)
	lossTimeout, hasExpired := s.getLossTimeout(), false
	for _, a := range s.attempts {
		age, sharedSize := now-a.sentAt, outstandingSize+int(s.statistics.ReceivedBytes-a.earlierBytes)
		maxSharedSize, silenceTimeout := s.window.getCapacity(a.size), s.getTimeout(a, outstandingSize)
		if a.state == awaited && (age > s.getTimeout(a, min(sharedSize, maxSharedSize)) || now-max(a.sentAt, s.respondedAt) > silenceTimeout) {
			s.runtime.Mark("fetch_hedged")
			a.state, s.demotedUntil[a.peer] = overdue, now+demotionTimeouts*baseTimeout
			a.job.lostTimeouts++
		}
		if a.state != overdue {
			continue
		}
		s.window.recordSilence(a.peer, age)
		isToHolder := a.job.Holder != nil && *a.job.Holder == a.peer
		if age > max(s.getTimeout(a, maxSharedSize)+baseTimeout, lossTimeout) || isToHolder && age > silenceTimeout+s.timing.StatusInterval() || !s.peers.IsReachable(a.peer) {
			a.state, a.expiredAt, hasExpired = expired, now, true
		}
	}
	if hasExpired {
		s.window.resize(s.window.size / 2)
	}
	s.attempts = slices.DeleteFunc(s.attempts, func(a *attempt) bool {
		return a.state == expired && (a.job.isFinished || now-a.expiredAt > lateResponseTimeouts*baseTimeout)
	})
}

// HandlePeerConnected repeats the requests whose responses the peer had no connection for.
func (s *Scheduler) HandlePeerConnected(peer protocol.MemberID) {
	s.updateBusyTime()
	s.markJobsDue()
	for _, a := range s.attempts {
		if a.peer == peer {
			if a.state == awaited {
				s.recordFailure(a, s.runtime.Now()-a.sentAt)
			}
			a.state, a.expiredAt = expired, s.runtime.Now()
		}
	}
}

// recordFailure charges a job and a peer for the share of a timeout that an attempt took before it failed.
func (s *Scheduler) recordFailure(a *attempt, latency time.Duration) {
	share := min(float64(latency)/float64(s.getTimeout(a, a.size)), 1)
	if a.state == awaited {
		a.job.lostTimeouts += share
	}
	demotion := time.Duration(max(share*demotionTimeouts, 1) * float64(s.peers.Committee().BaseTimeout))
	s.demotedUntil[a.peer] = max(s.demotedUntil[a.peer], s.runtime.Now()+demotion)
}
