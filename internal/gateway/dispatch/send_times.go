package dispatch

import "time"

// readLeadTime covers the granularity of timers, and the work between reading a request and its being ready to sign.
const readLeadTime = 2 * time.Millisecond

// schedule gives the times at which a write to the audit log must start, so that its requests are just in time for a batch
// of the origin. The sync then overlaps the wait for that batch. See journal/gateway-send-times.md.
type schedule struct {
	// getSendTimeAfter is the method of client.Session.
	getSendTimeAfter func(time.Time) time.Time
	writeDuration    time.Duration
}

// getSchedule delays nothing until Run has set the session.
func (t *Term) getSchedule() schedule {
	session := t.session.Load()
	if session == nil {
		return schedule{getSendTimeAfter: func(time.Time) time.Time { return time.Now() }}
	}
	return schedule{session.GetSendTimeAfter, t.auditDuration.getMedian()}
}

// getStartTime returns the start of the write for the first batch after sendTime.
func (s schedule) getStartTime(sendTime time.Time) time.Time {
	return s.getSendTimeAfter(sendTime).Add(-s.writeDuration)
}

func (s schedule) getReadTime(previousReadTime time.Time) time.Time {
	return s.getStartTime(previousReadTime.Add(readLeadTime + s.writeDuration)).Add(-readLeadTime)
}

// GetNextReadTime returns the first time after previousReadTime at which a payment is read just in time for a batch. While
// the origin has no regular schedule, the result may be earlier.
func (t *Term) GetNextReadTime(previousReadTime time.Time) time.Time {
	return t.getSchedule().getReadTime(previousReadTime)
}

// plannedWrite is what a schedule expects of a write.
type plannedWrite struct {
	duration time.Duration
	// servedUntil is halfway to the following batch, because the origin corrects the time of the write's own.
	servedUntil time.Time
}

func (s schedule) planWrite(startTime time.Time) plannedWrite {
	sendTime := startTime.Add(s.writeDuration)
	return plannedWrite{s.writeDuration, sendTime.Add(max(s.getSendTimeAfter(sendTime).Sub(sendTime)/2, 0))}
}

// sendTimes makes the dispatcher write partly filled requests once for each batch of the origin.
type sendTimes struct {
	// servedUntil is the send time up to which the batches have their requests, or can no longer be reached.
	servedUntil time.Time
}

// recordWrite takes a write to the audit log that has ended at endTime.
func (t *sendTimes) recordWrite(planned plannedWrite, endTime time.Time) {
	t.servedUntil = planned.servedUntil
	// The next write may start late by readLeadTime and still reach its batch.
	if unreachableUntil := endTime.Add(planned.duration - readLeadTime); unreachableUntil.After(t.servedUntil) {
		t.servedUntil = unreachableUntil
	}
}

// getDelay returns how long the dispatcher still collects operations.
func (t *sendTimes) getDelay(current schedule, now time.Time) time.Duration {
	if t.servedUntil.IsZero() {
		return 0
	}
	delay := current.getStartTime(t.servedUntil).Sub(now)
	if delay >= -readLeadTime {
		return max(delay, 0)
	}
	// A batch has passed without a request. The next one waits for nothing but the other payments of its read.
	if delay = current.getStartTime(now.Add(current.writeDuration)).Sub(now); delay > readLeadTime {
		return 0
	}
	return max(delay, 0)
}
