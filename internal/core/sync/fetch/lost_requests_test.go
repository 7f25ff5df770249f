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

// The first response takes 33 s. Probes follow after 1, 3, 6 and 10 s.
func TestArrivingResponseKeepsTheWindowClosedExceptForProbes(t *testing.T) {
	const probeSize = 1000
	link := newTestLink(t, 7, 32_000)
	for range 3 {
		link.startJob(PriorityState, MaxRequestSize)
	}
	link.runUntil(func() bool { return link.requestedSize == 3*MaxRequestSize })
	for range 100 {
		link.startJob(PriorityState, probeSize)
	}
	link.runFor(12 * time.Second)
	if actual := (link.requestedSize - 3*MaxRequestSize) / probeSize; actual < 1 || actual > 4 {
		t.Errorf("%d further requests were sent, expected 1 to 4 probes", actual)
	}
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

func TestPeerThatTricklesBytesDoesNotHideLostRequests(t *testing.T) {
	link := newTestLink(t, 7, 100_000_000)
	loseRequests := func(protocol.MemberID) time.Duration { return never }
	link.getDelay = loseRequests
	faultyPeer := link.startJob(PriorityLive, 1000).askedPeers[0]
	link.trickleBytes(faultyPeer, never)
	delayPeers(link, never, faultyPeer)
	link.runFor(2 * time.Second)
	link.getDelay = loseRequests
	for range 4 {
		link.startJob(PriorityState, initialWindowSize/2)
	}
	link.runFor(2 * time.Second)
	delayPeers(link, never, faultyPeer)
	if actual := link.fetchState(1_000_000); actual > 4*time.Second {
		t.Errorf("the jobs ended %s after the loss, expected at most 4s", actual)
	}
}
