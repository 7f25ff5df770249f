package fetch

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
)

// never is the delay of a peer that does not answer.
const never = time.Hour

type event struct {
	at       time.Duration
	callback func()
}

type period struct{ start, end time.Duration }

// testLink is replica 0 behind a link with one unlimited queue. Its clock moves in steps of 1 ms.
type testLink struct {
	environment.Environment
	t testing.TB
	// maxRunTime is the simulated time after which runUntil fails the test.
	maxRunTime     time.Duration
	table          *peers.Table
	scheduler      *Scheduler
	bytesPerSecond int
	// getDelay returns the time from a request until its response reaches the link.
	getDelay func(peer protocol.MemberID) time.Duration
	// roundTrip, if set, is what statuses measure. Each connection then delivers connectionWindowSize bytes per round trip.
	roundTrip            time.Duration
	connectionWindowSize int
	connectionsBusyUntil [protocol.MaxReplicas]time.Duration

	now, busyUntil, longestQueue time.Duration
	events                       []event
	refusedIDs                   []uint64
	// transfers holds, by peer, the periods in which bytes of its responses arrive.
	transfers                  [protocol.MaxReplicas][]period
	requestedSize, servedCount int
}

func newTestLink(t testing.TB, replicaCount, bytesPerSecond int) *testLink {
	l := &testLink{
		t: t, maxRunTime: time.Minute, now: time.Second, bytesPerSecond: bytesPerSecond,
		getDelay: func(protocol.MemberID) time.Duration { return 2 * time.Millisecond },
	}
	runtime := environment.Runtime{Environment: l}
	l.table = peers.NewTable(runtime, 0, fixture.NewCommittee(replicaCount))
	l.table.SetReceptionSource(l.getReception)
	l.scheduler = NewScheduler(runtime, l.table, func() protocol.MemberID { return 0 })
	l.runFor(time.Second)
	return l
}

// getReception counts a byte for each nanosecond of a transfer.
func (l *testLink) getReception(peer protocol.MemberID, _ protocol.Class) (size, drainedSize uint64) {
	for _, transfer := range l.transfers[peer] {
		size += uint64(max(min(l.now, transfer.end)-transfer.start, 0))
		if transfer.end <= l.now {
			drainedSize += uint64(transfer.end - transfer.start)
		}
	}
	return size, drainedSize
}

// trickleBytes makes bytes arrive from peer for duration, too few to occupy the link.
func (l *testLink) trickleBytes(peer protocol.MemberID, duration time.Duration) {
	l.transfers[peer] = append(l.transfers[peer], period{l.now, l.now + duration})
}

func (l *testLink) Now() time.Duration { return l.now }

func (l *testLink) After(delay time.Duration, callback func()) {
	l.events = append(l.events, event{l.now + delay, callback})
}

func (l *testLink) Submit(_ environment.Queue, work, done func()) {
	work()
	l.After(0, done)
}

func (l *testLink) Send(to protocol.MemberID, message protocol.Message) {
	switch m := message.(type) {
	case *protocol.HistoryRequest:
		l.scheduleResponse(to, m)
	case *protocol.HeaderResponse:
		if len(m.Headers) == 0 {
			l.refusedIDs = append(l.refusedIDs, m.ID)
		} else {
			l.servedCount++
		}
	}
}

func (l *testLink) scheduleResponse(to protocol.MemberID, request *protocol.HistoryRequest) {
	l.requestedSize += int(request.SizeLimit)
	delay := l.getDelay(to)
	if l.roundTrip > 0 {
		busyUntil := &l.connectionsBusyUntil[to]
		*busyUntil = max(*busyUntil, l.now) + l.roundTrip*time.Duration(request.SizeLimit)/time.Duration(l.connectionWindowSize)
		firstByteAt := l.now + delay + l.roundTrip
		delay += max(*busyUntil-l.now, l.roundTrip)
		l.transfers[to] = append(l.transfers[to], period{firstByteAt, l.now + delay})
	}
	l.After(delay, func() {
		firstByteAt := max(l.busyUntil, l.now)
		l.busyUntil = firstByteAt + time.Duration(request.SizeLimit)*time.Second/time.Duration(l.bytesPerSecond)
		l.transfers[to] = append(l.transfers[to], period{firstByteAt, l.busyUntil})
		l.longestQueue = max(l.longestQueue, l.busyUntil-l.now)
		l.After(l.busyUntil-l.now, func() { l.scheduler.HandleResponse(to, &protocol.HistoryResponse{FetchID: request.FetchID}) })
	})
}

// runUntil calls produceJobs after each step until it reports completion, and returns the elapsed time.
func (l *testLink) runUntil(produceJobs func() (isComplete bool)) time.Duration {
	start := l.now
	for isComplete := false; !isComplete; {
		if l.now-start >= l.maxRunTime {
			l.t.Fatalf("the jobs are incomplete after maxRunTime=%s", l.maxRunTime)
		}
		if l.now += time.Millisecond; l.now%l.table.Timing().TickInterval() == 0 {
			for _, peer := range l.table.Committee().ListVoters()[1:] {
				if l.table.RecordMessage(peer); l.roundTrip > 0 {
					l.table.RecordStatus(peer, &protocol.Status{Echo: l.now - l.roundTrip}, 0)
				}
			}
			l.table.Tick(0, 0)
			l.scheduler.Tick()
		}
		isDue := func(e event) bool { return e.at <= l.now }
		events := slices.Clone(l.events)
		l.events = slices.DeleteFunc(l.events, isDue)
		for _, e := range events {
			if isDue(e) {
				e.callback()
			}
		}
		l.scheduler.Advance()
		isComplete = produceJobs()
		l.scheduler.RepeatRequests()
	}
	return l.now - start
}

func (l *testLink) runFor(duration time.Duration) {
	end := l.now + duration
	l.runUntil(func() bool { return l.now >= end })
}

func (l *testLink) startJob(priority Priority, size int) *Job {
	isAnswered := false
	job := &Job{
		Priority: priority,
		NewRequest: func() (protocol.FetchMessage, int) {
			if isAnswered {
				return nil, 0
			}
			return &protocol.HistoryRequest{SizeLimit: uint32(size)}, size
		},
		HandleResponse: func(_ protocol.MemberID, _ protocol.FetchMessage, done func(Outcome)) {
			isAnswered = true
			done(Outcome{Size: size})
		},
	}
	l.scheduler.StartJob(job)
	return job
}

// fetchState returns how long size bytes take.
func (l *testLink) fetchState(size int) time.Duration { return l.fetchChunks(size, 1) }

// fetchChunks returns how long size bytes take in indivisible chunks of chunkSize.
func (l *testLink) fetchChunks(size, chunkSize int) time.Duration {
	var jobs []*Job
	return l.runUntil(func() bool {
		for size > 0 && l.scheduler.HasRoom(PriorityState) {
			requestSize := min(size, max(l.scheduler.GetRequestSize()/chunkSize, 1)*chunkSize)
			jobs, size = append(jobs, l.startJob(PriorityState, requestSize)), size-requestSize
		}
		return size == 0 && !slices.ContainsFunc(jobs, (*Job).IsRunning)
	})
}
