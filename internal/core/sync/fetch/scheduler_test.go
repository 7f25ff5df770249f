package fetch

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

func TestWindowFillsALinkWithoutFloodingIt(t *testing.T) {
	for _, replicaCount := range []int{4, 31} {
		for _, megabits := range []int{2, 10, 120, 1000} {
			const limit = 8 * time.Second
			link := newTestLink(t, replicaCount, megabits*125_000)
			size := link.bytesPerSecond * int(limit.Seconds())
			if actual := link.fetchState(size); actual > limit*110/100 || link.requestedSize > size*110/100 {
				t.Errorf("%d replicas, %d Mbit/s: %d bytes took %s and %d requested bytes, expected at most 10%% over %s and the size",
					replicaCount, megabits, size, actual, link.requestedSize, limit)
			}
			link.longestQueue = 0
			if link.fetchState(size / 4); link.longestQueue > link.table.Committee().BaseTimeout*3/2 {
				t.Errorf("%d replicas, %d Mbit/s: the queue reached %s, expected at most 1.5 base timeouts", replicaCount, megabits, link.longestQueue)
			}
		}
	}
}

// delayFirstPeers delays the f peers that the rotation reaches first.
func delayFirstPeers(link *testLink, delay time.Duration) {
	committee := link.table.Committee()
	var faulty []protocol.MemberID
	for turn := range committee.MaxFaulty() {
		faulty = append(faulty, protocol.MemberID((turn+1)*getStride(committee.MemberCount())%committee.MemberCount()))
	}
	delayPeers(link, delay, faulty...)
}

func delayPeers(link *testLink, delay time.Duration, delayed ...protocol.MemberID) {
	link.getDelay = func(peer protocol.MemberID) time.Duration {
		if slices.Contains(delayed, peer) {
			return delay
		}
		return 2 * time.Millisecond
	}
}

func TestFaultyPeersCannotStarveTheLink(t *testing.T) {
	for _, delay := range []time.Duration{40 * time.Millisecond, 120 * time.Millisecond, 250 * time.Millisecond, time.Second, never} {
		link := newTestLink(t, 31, 10_000_000)
		delayFirstPeers(link, delay)
		if actual := link.fetchState(12_000_000); actual > 2*time.Second {
			t.Errorf("with a delay of %s, 1.2 s of data took %s, expected at most 2s", delay, actual)
		}
	}
}

func TestSlowResponsesOfFaultyPeersDoNotLengthenLaterTimeouts(t *testing.T) {
	link := newTestLink(t, 31, 100_000_000)
	for delay := 40 * time.Millisecond; delay < 5*time.Second; delay *= 2 {
		delayFirstPeers(link, delay)
		for range 30 {
			link.fetchState(1000)
		}
	}
	delayFirstPeers(link, never)
	clear(link.scheduler.demotedUntil)
	link.scheduler.lastPeer = 0
	if actual := link.fetchState(1000); actual > 400*time.Millisecond {
		t.Errorf("a request that met 10 silent peers first took %s, expected 4 timeouts of about 60ms", actual)
	}
}

func TestSmallResponsesDoNotExtendTheWaitForASilentPeer(t *testing.T) {
	link := newTestLink(t, 4, 1_000_000)
	delayFirstPeers(link, never)
	job := link.startJob(PriorityLive, 1000)
	actual := link.runUntil(func() bool {
		if link.now%(20*time.Millisecond) == 0 {
			link.startJob(PriorityLive, 1000)
		}
		return !job.IsRunning()
	})
	if actual > 100*time.Millisecond {
		t.Errorf("the job took %s, expected one timeout of about 60ms", actual)
	}
}

func TestLateResponseCounts(t *testing.T) {
	link := newTestLink(t, 4, 100_000_000)
	link.getDelay = func(protocol.MemberID) time.Duration { return 5 * time.Second }
	if actual := link.fetchState(1000); actual > 5100*time.Millisecond {
		t.Errorf("the job took %s, expected the 5s of its first request", actual)
	}
}

func TestEarlierPrioritiesDoNotWaitForLaterOnes(t *testing.T) {
	link := newTestLink(t, 4, 1_000_000)
	link.startJob(PriorityState, initialWindowSize)
	if link.startJob(PriorityBackfill, 1000).wasSent || link.scheduler.HasRoom(PriorityState) {
		t.Error("state or backfill may be requested, although state fills the window")
	}
	if !link.startJob(PriorityLive, 1000).wasSent {
		t.Error("a live request waits for state")
	}
}

func TestEachOfSeveralRefusedJobsAsksEveryPeer(t *testing.T) {
	// Two jobs that share one rotation over four peers would each ask only two of them.
	const size, jobCount = 5, 2
	link := newTestLink(t, size, 1_000_000)
	var asked [jobCount][size]bool
	for index := range asked {
		link.scheduler.StartJob(&Job{
			NewRequest: func() (protocol.FetchMessage, int) { return &protocol.HistoryRequest{}, 1000 },
			HandleResponse: func(from protocol.MemberID, _ protocol.FetchMessage, done func(Outcome)) {
				asked[index][from] = true
				done(Outcome{})
			},
		})
	}
	link.runFor(20 * time.Millisecond)
	for index, actual := range asked {
		if expected := [size]bool{false, true, true, true, true}; actual != expected {
			t.Errorf("job %d asked the peers %v, expected %v", index, actual, expected)
		}
	}
}

func TestSmallTransferPaysOneTimeoutForASilentSite(t *testing.T) {
	link := newTestLink(t, 31, 100_000_000)
	delayPeers(link, never, link.table.Committee().ListVoters()[1:11]...)
	if actual := link.fetchState(1_000_000); actual > 200*time.Millisecond {
		t.Errorf("1 MB took %s, expected one timeout, at most 200ms", actual)
	}
}

func TestSilentPeersRarelyDelayBackfill(t *testing.T) {
	link := newTestLink(t, 31, 25_000_000)
	delayFirstPeers(link, never)
	var job *Job
	remainingSize := 750_000_000
	actual := link.runUntil(func() bool {
		if !job.IsRunning() {
			size := min(500_000, link.scheduler.GetSerialRequestSize())
			job, remainingSize = link.startJob(PriorityBackfill, size), remainingSize-size
		}
		return remainingSize <= 0
	})
	if actual > 36*time.Second {
		t.Errorf("33 s of backfill took %s, expected at most 36s", actual)
	}
}

func TestSlowConnectionsAreNotTakenForAFullLink(t *testing.T) {
	const chunkCount, chunkSize = 46, 156_000
	for name, test := range map[string]struct {
		replicaCount, connectionWindowSize int
		roundTrip, maxDuration             time.Duration
	}{
		"slow start at 220 ms": {10, 40_000, 220 * time.Millisecond, 7 * time.Second},
		"2% loss at 60 ms":     {7, 13_000, 60 * time.Millisecond, 8 * time.Second},
		"2% loss at 150 ms":    {31, 13_000, 150 * time.Millisecond, 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			link := newTestLink(t, test.replicaCount, 125_000_000)
			link.roundTrip, link.connectionWindowSize = test.roundTrip, test.connectionWindowSize
			link.runFor(time.Second)
			for range test.replicaCount {
				link.fetchState(1000) // Headers precede the chunks.
			}
			actual := link.fetchChunks(chunkCount*chunkSize, chunkSize)
			if actual > test.maxDuration {
				t.Errorf("%d chunks took %s, expected at most %s", chunkCount, actual, test.maxDuration)
			}
		})
	}
}

func TestLargeChunksOnAThinLinkAreFetchedAboutOnce(t *testing.T) {
	const chunkCount, chunkSize = 46, 400_000
	for _, replicaCount := range []int{4, 31} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 150 * time.Millisecond} {
			for _, bytesPerSecond := range []int{30_000, 125_000, 1_000_000} {
				link := newTestLink(t, replicaCount, bytesPerSecond)
				link.roundTrip, link.connectionWindowSize = roundTrip, 1<<20
				link.runFor(time.Second)
				limit := chunkCount * chunkSize * time.Second / time.Duration(bytesPerSecond)
				link.maxRunTime = 2 * limit
				actual := link.fetchChunks(chunkCount*chunkSize, chunkSize)
				if actual > limit*5/4 {
					t.Errorf("%d replicas, round trip %s, %d bytes/s: the chunks took %s, expected at most 25%% over %s", replicaCount, roundTrip, bytesPerSecond, actual, limit)
				}
			}
		}
	}
}

func TestFetchEndsOnAnyLink(t *testing.T) {
	const size = 500_000
	for _, bytesPerSecond := range []int{30_000, 15_000, 2000} {
		link := newTestLink(t, 4, bytesPerSecond)
		link.maxRunTime = 3 * size * time.Second / time.Duration(bytesPerSecond)
		link.fetchState(size)
	}
}

func TestLargeChunksAreSpreadOverSlowConnections(t *testing.T) {
	link := newTestLink(t, 7, 125_000_000)
	link.roundTrip, link.connectionWindowSize = 60*time.Millisecond, 13_000
	link.runFor(time.Second)
	for peer := 1; peer <= 4; peer++ {
		link.scheduler.demotedUntil[peer] = link.now + 5*time.Second // Each has just had a retransmission timeout.
	}
	if actual := link.fetchChunks(46*156_000, 156_000); actual > 7500*time.Millisecond {
		t.Errorf("5.8 s of chunks took %s, expected at most 7.5s", actual)
	}
}

func TestPeerThatAnswersJustAfterEachTimeoutStaysDemoted(t *testing.T) {
	const faultyPeer = 1
	link := newTestLink(t, 4, 125_000_000)
	link.roundTrip, link.connectionWindowSize = 20*time.Millisecond, 1<<20
	link.runFor(time.Second)
	requestCount := 0
	link.getDelay = func(peer protocol.MemberID) time.Duration {
		if peer != faultyPeer {
			return 0
		}
		requestCount++
		return never
	}
	for range 30 {
		job := link.startJob(PriorityBackfill, 128<<10)
		link.runUntil(func() bool {
			for _, a := range slices.Clone(link.scheduler.attempts) {
				if a.peer == faultyPeer && a.state == timedOut {
					link.scheduler.HandleResponse(faultyPeer, &protocol.HistoryResponse{FetchID: protocol.FetchID{ID: a.id}})
				}
			}
			return !job.IsRunning()
		})
	}
	if requestCount != 1 {
		t.Errorf("peer %d received %d of 30 requests, expected 1", faultyPeer, requestCount)
	}
}
