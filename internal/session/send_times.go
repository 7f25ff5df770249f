package session

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
)

// maxScheduledDelay bounds the time after a send for which an origin can hold back the next one.
const maxScheduledDelay = 25 * time.Millisecond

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
	nextAt := times.lastSentAt + s.config.SendInterval
	hasSchedule := s.hasSchedule()
	switch {
	case hasSchedule && times.scheduledAt > times.lastSentAt:
		nextAt = times.scheduledAt
	case hasSchedule && times.interval > 0:
		nextAt = times.getScheduledTimeAfter(times.lastSentAt)
	default:
		return nextAt
	}
	return min(nextAt, times.lastSentAt+maxScheduledDelay)
}

// GetSendTimeAfter is GetNextSendTime for requests that cannot be sent until after readyAt. It may return an earlier time
// only if the origin has sent no interval.
func (s *Session) GetSendTimeAfter(readyAt time.Duration) time.Duration {
	nextAt := s.GetNextSendTime()
	if nextAt > readyAt || !s.hasSchedule() || s.sendTimes.interval == 0 {
		return nextAt
	}
	return min(s.sendTimes.getScheduledTimeAfter(readyAt), readyAt+maxScheduledDelay)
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
