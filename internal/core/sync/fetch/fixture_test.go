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
	requestedSize, servedCount   int
}

func newTestLink(t testing.TB, replicaCount, bytesPerSecond int) *testLink {
	l := &testLink{
		t: t, maxRunTime: time.Minute, now: time.Second, bytesPerSecond: bytesPerSecond,
		getDelay: func(protocol.MemberID) time.Duration { return 2 * time.Millisecond },
	}
	runtime := environment.Runtime{Environment: l}
	l.table = peers.NewTable(runtime, 0, fixture.NewCommittee(replicaCount))
	l.scheduler = NewScheduler(runtime, l.table, func() protocol.MemberID { return 0 })
	l.runFor(time.Second)
	return l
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
	request, isRequest := message.(*protocol.HistoryRequest)
	if !isRequest {
		l.servedCount++
		return
	}
	l.requestedSize += int(request.SizeLimit)
	delay := l.getDelay(to)
	if l.roundTrip > 0 {
		busyUntil := &l.connectionsBusyUntil[to]
		*busyUntil = max(*busyUntil, l.now) + l.roundTrip*time.Duration(request.SizeLimit)/time.Duration(l.connectionWindowSize)
		delay += max(*busyUntil-l.now, l.roundTrip)
	}
	l.After(delay, func() {
		l.busyUntil = max(l.busyUntil, l.now) + time.Duration(request.SizeLimit)*time.Second/time.Duration(l.bytesPerSecond)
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
