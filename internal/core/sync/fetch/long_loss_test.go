package fetch

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Each lost probe lengthens the wait for the next one, so the loss ends at every phase of the longest wait.
func TestFetchResumesAfterALongLossBesideAPeerThatTricklesBytes(t *testing.T) {
	for phase := range time.Duration(maxProbeBackoff + 1) {
		checkFetchAfterLoss(t, 2*time.Minute+phase*time.Second)
	}
	checkFetchAfterLoss(t, 290*time.Second)
}

func checkFetchAfterLoss(t *testing.T, lossDuration time.Duration) {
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
	link.runFor(lossDuration)
	delayPeers(link, never, faultyPeer)
	actual := link.fetchState(1000)
	if actual > 10*time.Second {
		t.Errorf("the job ended %s after a loss of %s, expected at most 10s", actual, lossDuration)
	}
}
