package session

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
)

const (
	// maxScheduledDelay bounds the time after a send for which an origin can hold back the next one. The preferred origin has
	// maxPreferredDelay, which covers the longest interval of a leader with the default timeout.
	maxScheduledDelay = 25 * time.Millisecond
	maxPreferredDelay = 64 * time.Millisecond
	// Without a schedule, the time between two sends is at least the age of the oldest request divided by ageDivisor.
	// That does not apply to unsent requests of fullSendWeight, beside which a signature costs little.
	ageDivisor     = 8
	fullSendWeight = 16 << 10
)

// sendTimes holds what decides the time of the next send. The requests of one send share a signature, so a session
// sends once for each batch of its origin.
type sendTimes struct {
	lastSentAt time.Duration
	// The origin with originEpoch has asked for requests at scheduledAt and, unless interval is 0, once in each interval from then on.
	originEpoch           uint64
	scheduledAt, interval time.Duration
}

// HandleSchedule takes the times at which replica, if it is the origin, expects further requests.
func (s *Session) HandleSchedule(replica protocol.MemberID, schedule *clientapi.Schedule) {
	if !s.sender.isOrigin(replica) || s.signedCount == 0 {
		return
	}
	index := schedule.FirstNumber - s.calls[0].Request.Number
	if index >= uint64(s.signedCount) {
		return
	}
	// The delay counts from the arrival of the Submit, so the next one has the same time for its way.
	times, limit := &s.sendTimes, s.config.Committee.BaseTimeout
	times.originEpoch = s.sender.originEpoch
	times.scheduledAt = s.calls[index].sentAt + min(max(schedule.Delay, 0), limit)
	times.interval = min(max(schedule.Interval, 0), limit)
}

// GetNextSendTime returns the earliest time at which the session sends further requests, unless they have Call.IsDue.
func (s *Session) GetNextSendTime() time.Duration {
	times := &s.sendTimes
	if times.lastSentAt == 0 {
		return 0
	}
	var nextAt time.Duration
	hasSchedule := s.hasSchedule()
	switch {
	case hasSchedule && times.scheduledAt > times.lastSentAt:
		nextAt = times.scheduledAt
	case hasSchedule && times.interval > 0:
		nextAt = times.getScheduledTimeAfter(times.lastSentAt)
	default:
		return times.lastSentAt + s.getUnscheduledInterval()
	}
	return min(nextAt, times.lastSentAt+s.getMaxScheduledDelay())
}

func (s *Session) getMaxScheduledDelay() time.Duration {
	if s.sender.isOrigin(s.origins.preferred) {
		return maxPreferredDelay
	}
	return maxScheduledDelay
}

// getUnscheduledInterval grows with the wait for the cluster. A stall ends the origin's regular schedule, and every further
// send costs each replica a signature check.
func (s *Session) getUnscheduledInterval() time.Duration {
	if !s.config.FollowsOrigin || s.signedCount == 0 || s.hasFullSend() {
		return s.config.SendInterval
	}
	age := s.sendTimes.lastSentAt - s.calls[0].signedAt
	return max(s.config.SendInterval, min(age/ageDivisor, maxScheduledDelay))
}

func (s *Session) hasFullSend() bool {
	weight := 0
	for index := s.sender.sentCount; index < len(s.calls) && weight < fullSendWeight; index++ {
		weight += s.calls[index].Request.Weight()
	}
	return weight >= fullSendWeight
}

// GetSendTimeAfter is GetNextSendTime for requests that cannot be sent until after readyAt. It may return an earlier time
// only if the origin has sent no interval.
func (s *Session) GetSendTimeAfter(readyAt time.Duration) time.Duration {
	nextAt := s.GetNextSendTime()
	if nextAt > readyAt || !s.hasSchedule() || s.sendTimes.interval == 0 {
		return nextAt
	}
	return min(s.sendTimes.getScheduledTimeAfter(readyAt), readyAt+s.getMaxScheduledDelay())
}

func (s *Session) hasSchedule() bool {
	return s.config.FollowsOrigin && s.sendTimes.originEpoch == s.sender.originEpoch
}

// getScheduledTimeAfter needs an interval.
func (t *sendTimes) getScheduledTimeAfter(instant time.Duration) time.Duration {
	if t.scheduledAt > instant {
		return t.scheduledAt
	}
	return instant + t.interval - (instant-t.scheduledAt)%t.interval
}

// getSendTime returns when the requests that the window allows may be sent. There is at least one.
func (s *Session) getSendTime() time.Duration {
	retryAt := max(s.sender.sendAt, s.sender.resendAt)
	if s.calls[len(s.calls)-1].IsDue {
		return retryAt
	}
	return max(retryAt, s.GetNextSendTime())
}
