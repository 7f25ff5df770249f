package fetch

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// lostRequestSize fills the smallest window four times.
const lostRequestSize = 4 * minWindowSize

// newLinkWithLostRequests returns a fast link with a low measured rate, and a window that is full of unanswered requests.
// Its peers are reachable, and receive no request until getDelay is replaced.
func newLinkWithLostRequests(t *testing.T, priority Priority) (*testLink, []*Job) {
	link := newTestLink(t, 7, 100_000_000)
	link.getDelay = func(protocol.MemberID) time.Duration { return 2 * queueTarget }
	link.fetchState(1000)
	link.runUntil(func() bool { return len(link.scheduler.attempts) == 0 })
	link.getDelay = func(protocol.MemberID) time.Duration { return never }
	jobs := []*Job{link.startJob(priority, lostRequestSize), link.startJob(priority, lostRequestSize)}
	link.runFor(3 * time.Second)
	return link, jobs
}

func TestLostRequestsDoNotKeepTheWindowClosed(t *testing.T) {
	for name, priority := range map[string]Priority{"live": PriorityLive, "state": PriorityState} {
		t.Run(name, func(t *testing.T) {
			link, jobs := newLinkWithLostRequests(t, priority)
			delayPeers(link, 0)
			actual := link.fetchState(1_000_000)
			actual += link.runUntil(func() bool { return !slices.ContainsFunc(jobs, (*Job).IsRunning) })
			if actual > 4*time.Second {
				t.Errorf("the jobs ended %s after the loss, expected at most 4s", actual)
			}
		})
	}
}

func TestLargeLostRequestDoesNotDelayARejoinBeyondItsBound(t *testing.T) {
	link, _ := newLinkWithLostRequests(t, PriorityLive)
	link.startJob(PriorityState, MaxRequestSize)
	delayPeers(link, 0)
	if actual := link.fetchState(1000); actual > 2*time.Second {
		t.Errorf("the job ended %s after the loss, expected at most 2s", actual)
	}
}

// The two responses take 17 s, and the second peer is silent for half of that.
func TestArrivingResponsesKeepTheWindowClosed(t *testing.T) {
	link := newTestLink(t, 4, 30_000)
	link.startJob(PriorityState, initialWindowSize-1)
	link.startJob(PriorityState, initialWindowSize)
	link.runFor(8 * time.Second)
	require.Equal(t, link.requestedSize, 2*initialWindowSize-1)
}

func TestResetRepeatsARequestWithoutATimeout(t *testing.T) {
	link := newTestLink(t, 4, 100_000_000)
	link.getDelay = func(protocol.MemberID) time.Duration { return never }
	job := link.startJob(PriorityState, MaxRequestSize)
	delayPeers(link, 0)
	link.scheduler.HandleConnectionReset(job.askedPeers[0])
	link.runFor(link.table.Timing().TickInterval())
	require.Equal(t, job.IsRunning(), false)
}
