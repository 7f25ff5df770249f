package fetch

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// liveBatchSize is the size of a batch of 1,000 payments, in bytes.
const liveBatchSize = 78_000

func newDistantLink(t *testing.T) *testLink {
	link := newTestLink(t, 7, 750_000)
	link.roundTrip, link.connectionWindowSize = 150*time.Millisecond, 1<<20
	link.runFor(time.Second)
	return link
}

func TestLiveRequestIsRepeatedUnlessItsResponseIsArriving(t *testing.T) {
	const delay = 3 * time.Second
	for name, test := range map[string]struct {
		size       int
		isRepeated bool
	}{
		"silent":              {liveBatchSize, true},
		"larger and arriving": {4 * liveBatchSize, false},
	} {
		t.Run(name, func(t *testing.T) {
			link := newDistantLink(t)
			delayPeers(link, delay, link.table.Committee().ListVoters()...)
			job := link.startJob(PriorityLive, test.size)
			delayPeers(link, delay, job.askedPeers[0])
			if !test.isRepeated {
				link.trickleBytes(job.askedPeers[0], delay)
			}
			isRepeated, deadline := false, link.now+1500*time.Millisecond
			link.runUntil(func() bool {
				if link.now%(250*time.Millisecond) == 0 {
					link.startJob(PriorityLive, liveBatchSize)
				}
				isRepeated = len(job.askedPeers) > 1
				return isRepeated || link.now >= deadline
			})
			require.Equal(t, isRepeated, test.isRepeated)
		})
	}
}

func TestPeerWhoseLastResponseWasSlowGetsFewerLiveRequests(t *testing.T) {
	const peer = 1
	for delay, expectedCount := range map[time.Duration]int{0: maxRequestsPerPeer, 600 * time.Millisecond: maxSlowRequestsPerPeer} {
		link := newDistantLink(t)
		delayPeers(link, delay, link.table.Committee().ListVoters()...)
		for link.scheduler.window.samples[peer].latest == 0 {
			link.fetchState(1000)
		}
		link.runUntil(func() bool { return len(link.scheduler.attempts) == 0 })
		for range maxRequestsPerPeer + 1 {
			link.scheduler.StartJob(&Job{
				Priority:   PriorityLive,
				NewRequest: func() (protocol.FetchMessage, int) { return &protocol.HistoryRequest{}, liveBatchSize },
				IsExcluded: func(other protocol.MemberID) bool { return other != peer },
			})
		}
		require.Equal(t, len(link.scheduler.attempts), expectedCount)
	}
}

func TestPeersThatSendOneByteAtATimeDoNotHoldAJob(t *testing.T) {
	for size, limit := range map[int]time.Duration{1000: 400 * time.Millisecond, 12_000_000: 2 * time.Second} {
		link := newTestLink(t, 31, 10_000_000)
		delayFirstPeers(link, never)
		for _, peer := range link.table.Committee().ListVoters() {
			if link.getDelay(peer) == never {
				link.trickleBytes(peer, never)
			}
		}
		if actual := link.fetchState(size); actual > limit {
			t.Errorf("%d bytes took %s, expected at most %s", size, actual, limit)
		}
	}
}
