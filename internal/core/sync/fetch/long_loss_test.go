package fetch

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
)

// Each lost probe lengthens the wait for the next one.
func TestFetchResumesAfterALongLossBesideAPeerThatTricklesBytes(t *testing.T) {
	link := newTestLink(t, 7, 100_000_000)
	link.maxRunTime = 5 * time.Minute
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
	link.runFor(2 * time.Minute)
	delayPeers(link, never, faultyPeer)
	actual := link.fetchState(1000)
	knownbug.ExpectFailure(t, "R961", func(t testing.TB) {
		if actual > 10*time.Second {
			t.Errorf("the job ended %s after the loss, expected at most 10s", actual)
		}
	})
}
