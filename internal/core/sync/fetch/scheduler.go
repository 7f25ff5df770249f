package fetch

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// Scheduler spreads jobs over peers, within one window for this replica's link.
type Scheduler struct {
	runtime   environment.Runtime
	peers     *peers.Table
	timing    *peers.Timing
	getLeader func() protocol.MemberID

	window window
	// jobs holds the unfinished jobs of each priority, oldest first.
	jobs     [priorityCount][]*Job
	attempts []*attempt
	// lanes is indexed by member.
	lanes []laneState
	// handlingSize is the size of the responses that are being verified.
	handlingSize int
	// demotedUntil holds, by member, until when a peer that was slow or refused is asked last.
	demotedUntil []time.Duration
	lastPeer     protocol.MemberID
	probe        probe
	// respondedAt is when the last response arrived.
	respondedAt time.Duration
	lastID      uint64

	// These are set by each event that may allow a request.
	areRequestsDue, areRepeatsDue bool
	wasQuorumReachable            bool
	// busyAt is when a request was last outstanding, as of updatedAt.
	busyAt, updatedAt time.Duration
	statistics        Statistics
}

// Statistics describe what a Scheduler has received.
type Statistics struct {
	// BytesPerSecond is the recent delivery rate, or 0 if nothing is being fetched.
	BytesPerSecond float64
	// DuplicateBytes arrived after their job had finished. They are part of ReceivedBytes.
	ReceivedBytes, DuplicateBytes uint64
}

// NewScheduler returns a scheduler with no jobs.
func NewScheduler(runtime environment.Runtime, table *peers.Table, getLeader func() protocol.MemberID) *Scheduler {
	// IDs start at the clock, so that a response to an earlier process is unlikely to match.
	s := &Scheduler{
		runtime: runtime, peers: table, timing: table.Timing(), getLeader: getLeader,
		window: newWindow(table), lastPeer: table.Self(), lastID: uint64(runtime.Now()),
	}
	s.EnterEpoch()
	return s
}

// EnterEpoch makes the new members sources, and ends the lane requests, whose batches were those of the previous epoch.
func (s *Scheduler) EnterEpoch() {
	s.resetLanes()
	s.demotedUntil = peers.ExtendList(s.demotedUntil, s.peers.Committee())
	s.window.samples = peers.ExtendList(s.window.samples, s.peers.Committee())
}

// GetStatistics returns the totals of this process and the current rate.
func (s *Scheduler) GetStatistics() Statistics {
	statistics := s.statistics
	statistics.BytesPerSecond = s.window.rate
	return statistics
}

// GetRequestSize returns the response size, in bytes, for one of many jobs that run in parallel.
func (s *Scheduler) GetRequestSize() int { return s.window.getRequestSize() }

// GetSerialRequestSize returns the response size, in bytes, for a job that the next one depends on.
func (s *Scheduler) GetSerialRequestSize() int { return min(s.window.size/2, MaxSerialRequestSize) }

// GetTransferTime returns how long the link needs for size bytes.
func (s *Scheduler) GetTransferTime(size int) time.Duration { return s.window.getTransferTime(size) }

// GetConnectionTime returns how long slow start and packet loss may make one connection take for size bytes.
func (s *Scheduler) GetConnectionTime(size int) time.Duration {
	return s.window.getConnectionTime(size)
}

// GetInFlightSize returns the bytes of priority that are requested and have not timed out.
func (s *Scheduler) GetInFlightSize(priority Priority) (size int) {
	for _, a := range s.attempts {
		if a.state == inFlight && a.job.Priority == priority {
			size += a.size
		}
	}
	return size
}

// HasRoom reports whether a new job of priority would be sent at once. A producer of many jobs starts
// them only while it does, so that each gets the current request size.
func (s *Scheduler) HasRoom(priority Priority) bool {
	return s.isWindowOpen(priority) && !slices.ContainsFunc(s.jobs[priority], func(j *Job) bool { return !j.wasSent && !j.isFinished })
}

func (s *Scheduler) isWindowOpen(priority Priority) bool {
	count, size := s.measureOutstanding(priority)
	return (size < s.window.size || count < s.window.getConnectionCount() || s.probe.isDue) &&
		(priority == PriorityLive || s.handlingSize < maxWindowSize)
}

// StartJob sends the first request of j, now or once the window and a peer allow.
func (s *Scheduler) StartJob(j *Job) {
	s.jobs[j.Priority] = append(s.jobs[j.Priority], j)
	s.advanceJob(j, false)
}

func (s *Scheduler) markJobsDue() { s.areRequestsDue, s.areRepeatsDue = true, true }

// Advance retires finished jobs, and sends a request for each job that has none outstanding. Call it
// before the producers of jobs.
func (s *Scheduler) Advance() {
	if s.areRequestsDue {
		s.areRequestsDue = false
		s.advanceJobs(false)
	}
}

// RepeatRequests asks further peers for what has timed out. Call it after the producers of jobs, so that a
// repeat gets only the room that no first request needs, and the late response has time to arrive.
func (s *Scheduler) RepeatRequests() {
	if s.areRepeatsDue {
		s.areRepeatsDue = false
		s.advanceJobs(true)
	}
}

func (s *Scheduler) advanceJobs(mayRepeat bool) {
	for priority := range s.jobs {
		for _, j := range s.jobs[priority] {
			if !mayRepeat || j.lostTimeouts >= 1 {
				s.advanceJob(j, mayRepeat)
			}
		}
		s.jobs[priority] = slices.DeleteFunc(s.jobs[priority], func(j *Job) bool { return j.isFinished })
	}
}

func (s *Scheduler) advanceJob(j *Job, mayRepeat bool) {
	for !j.isFinished && j.handlingCount == 0 {
		request, size := j.NewRequest()
		if request == nil {
			j.isFinished = j.IsResponseUseful == nil || !j.IsResponseUseful() ||
				!slices.ContainsFunc(s.attempts, func(a *attempt) bool { return a.job == j })
			return
		}
		inFlightCount, timedOutCount := s.countAttempts(j)
		parallelCount := min(int(j.lostTimeouts), s.peers.Committee().MaxFaulty()+1)
		if j.Priority == PriorityBackfill {
			parallelCount = min(parallelCount, 1) // Its responses are large, and no vote waits for them.
		}
		if isDue := inFlightCount+timedOutCount == 0 || mayRepeat && inFlightCount < parallelCount; !isDue || !s.isWindowOpen(j.Priority) {
			return
		}
		peer, found := s.choosePeer(j)
		if !found {
			return
		}
		s.sendRequest(j, peer, request, size)
	}
}

// sendRequest reuses the ID of an abandoned attempt of j at peer, so that the response to either request counts.
func (s *Scheduler) sendRequest(j *Job, peer protocol.MemberID, request protocol.FetchMessage, size int) {
	s.updateBusyTime()
	s.lastID++
	now := s.runtime.Now()
	sent := &attempt{id: s.lastID, job: j, peer: peer, size: size, sentAt: now, progressAt: now, earlierBytes: s.statistics.ReceivedBytes}
	if index := slices.IndexFunc(s.attempts, func(a *attempt) bool { return a.job == j && a.peer == peer }); index >= 0 {
		sent.id = s.attempts[index].id
		s.attempts = slices.Delete(s.attempts, index, index+1)
	}
	s.attempts = append(s.attempts, sent)
	s.probe.isDue = false
	j.wasSent = true
	j.askedPeers = append(j.askedPeers, peer)
	request.GetFetchID().ID = sent.id
	s.runtime.Send(peer, request)
}

// HandleResponse passes a response to the job that asked this peer for it, however late it is.
func (s *Scheduler) HandleResponse(from protocol.MemberID, response protocol.FetchMessage) {
	index := slices.IndexFunc(s.attempts, func(a *attempt) bool { return a.id == response.GetFetchID().ID && a.peer == from })
	if index < 0 {
		return
	}
	s.updateBusyTime()
	s.markJobsDue()
	a, j := s.attempts[index], s.attempts[index].job
	s.attempts = slices.Delete(s.attempts, index, index+1)
	s.respondedAt = s.runtime.Now()
	for _, later := range s.attempts[index:] {
		later.progressAt = s.respondedAt
	}
	for _, earlier := range s.attempts[:index] {
		earlier.isOvertaken = earlier.isOvertaken || earlier.sentAt+s.timing.NetworkTimeout() < a.sentAt
	}
	if j.isFinished {
		s.statistics.ReceivedBytes += uint64(a.size)
		s.statistics.DuplicateBytes += uint64(a.size)
		return
	}
	latency := s.runtime.Now() - a.sentAt
	j.handlingCount++
	s.handlingSize += a.size
	j.HandleResponse(from, response, func(outcome Outcome) {
		j.handlingCount--
		s.handlingSize -= a.size
		s.markJobsDue()
		if outcome.Size > 0 {
			s.statistics.ReceivedBytes += uint64(outcome.Size)
			if a.state != inFlight && latency <= s.window.getConnectionTime(maxSlowRequestsPerPeer*outcome.Size) &&
				s.window.isLatencyAbove(s.window.getTargetLatency()) {
				s.demotedUntil[from] = 0 // A correct peer is slow too, so loss explains the timeout, and every connection is needed.
			}
			s.window.recordDelivery(from, outcome.Size, latency, len(s.attempts) == 0)
		}
		if outcome.Size == 0 || outcome.IsPartial {
			s.recordFailure(a, latency)
			if j.Holder != nil && *j.Holder == from {
				j.Holder = nil
			}
		}
	})
}
