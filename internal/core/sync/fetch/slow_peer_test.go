package fetch

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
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

func TestLiveRequestIsRepeatedOnceAMuchLaterOneOfItsSizeIsAnswered(t *testing.T) {
	const delay = 3 * time.Second
	for name, test := range map[string]struct {
		size       int
		isRepeated bool
	}{
		"equal size":     {liveBatchSize, true},
		"larger request": {4 * liveBatchSize, false},
	} {
		t.Run(name, func(t *testing.T) {
			link := newDistantLink(t)
			delayPeers(link, delay, link.table.Committee().ListVoters()...)
			job := link.startJob(PriorityLive, test.size)
			delayPeers(link, delay, job.askedPeers[0])
			isRepeated, deadline := false, link.now+1500*time.Millisecond
			link.runUntil(func() bool {
				if link.now%(250*time.Millisecond) == 0 {
					link.startJob(PriorityLive, liveBatchSize)
				}
				isRepeated = len(job.askedPeers) > 1
				return isRepeated || link.now >= deadline
			})
			if test.isRepeated {
				knownbug.ExpectFailure(t, "R8", func(t testing.TB) { require.Equal(t, isRepeated, true) })
			} else {
				require.Equal(t, isRepeated, false)
			}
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
		checkCount := func(t testing.TB) { require.Equal(t, len(link.scheduler.attempts), expectedCount) }
		if delay > 0 {
			knownbug.ExpectFailure(t, "R8", checkCount)
		} else {
			checkCount(t)
		}
	}
}
