package fetch

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// lostRequestSize takes 5 s at minWindowSize per 1.25 s.
const lostRequestSize = 4 * minWindowSize

// newLinkWithLostRequests returns a fast link with a low measured rate, and a window that is full of overdue requests.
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

func TestUnansweredProbeDelaysTheNext(t *testing.T) {
	link, _ := newLinkWithLostRequests(t, PriorityState)
	link.requestedSize = 0
	link.runFor(10 * time.Second)
	require.Equal(t, link.requestedSize, 2*lostRequestSize)
}

func TestLostProbeDoesNotDelayARejoinBeyondItsBound(t *testing.T) {
	link, _ := newLinkWithLostRequests(t, PriorityLive)
	link.startJob(PriorityState, MaxRequestSize)
	delayPeers(link, 0)
	actual := link.fetchState(1000)
	knownbug.ExpectFailure(t, "R961", func(t testing.TB) {
		if actual > 10*time.Second {
			t.Errorf("the job ended %s after the loss, expected at most 10s", actual)
		}
	})
}
