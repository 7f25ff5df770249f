package uplink

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

const (
	megabit   = 125_000
	timeStep  = 500 * time.Microsecond
	peerCount = 30
)

type probeReply struct {
	peer                 protocol.MemberID
	arrivesAt, roundTrip time.Duration
}

// testLink is an uplink with one queue, which TCP fills up to 100 ms. The first downloaderCount peers take all that they can get.
type testLink struct {
	capacity, liveRate float64
	downloaderCount    int
	distance           time.Duration
	// changeRoundTrip, if set, returns the round trip that is measured instead of the true one.
	changeRoundTrip func(peer protocol.MemberID, roundTrip time.Duration) time.Duration

	pacer            *Pacer
	now, queueTime   time.Duration
	replies          []probeReply
	writesAt         [peerCount]time.Duration
	grantedSizes     [peerCount]int
	sentSizeThisTick float64
}

func (l *testLink) ListPeers() (peers []protocol.MemberID) {
	for peer := range protocol.MemberID(peerCount) {
		peers = append(peers, peer)
	}
	return peers
}

func (l *testLink) SendProbe(peer protocol.MemberID) {
	roundTrip := l.distance + l.queueTime
	if l.changeRoundTrip != nil {
		roundTrip = l.changeRoundTrip(peer, roundTrip)
	}
	l.replies = append(l.replies, probeReply{peer, l.now + roundTrip, roundTrip})
}

func (l *testLink) enqueueBytes(size float64) {
	l.queueTime += time.Duration(size / l.capacity * float64(time.Second))
}

func (l *testLink) advanceTime() (bulkSize int) {
	const maxQueueTime, tickInterval = 100 * time.Millisecond, 100 * time.Millisecond
	if l.now%time.Second == 0 {
		for _, peer := range l.ListPeers() {
			l.SendProbe(peer)
		}
	}
	l.now += timeStep
	for peer := range l.downloaderCount {
		for l.writesAt[peer] <= l.now && l.queueTime < maxQueueTime {
			bulkSize += l.grantedSizes[peer]
			l.enqueueBytes(float64(l.grantedSizes[peer]))
			size, delay := l.pacer.ReserveWrite(l.now, protocol.MemberID(peer), 64<<10)
			l.grantedSizes[peer], l.writesAt[peer] = size, l.now+delay
		}
	}
	if l.queueTime < maxQueueTime/2 {
		l.enqueueBytes(l.liveRate * timeStep.Seconds())
	}
	l.sentSizeThisTick += l.capacity * min(l.queueTime, timeStep).Seconds()
	l.queueTime = max(l.queueTime-timeStep, 0)
	l.replies = slices.DeleteFunc(l.replies, func(reply probeReply) bool {
		if reply.arrivesAt <= l.now {
			l.pacer.RecordRoundTrip(l.now, reply.peer, reply.roundTrip)
		}
		return reply.arrivesAt <= l.now
	})
	if l.now%tickInterval == 0 {
		l.pacer.SetThroughput(l.sentSizeThisTick / tickInterval.Seconds())
		l.sentSizeThisTick = 0
	}
	if l.now%UpdateInterval == 0 {
		l.pacer.Update(l.now)
	}
	return bulkSize
}

// runFor returns the bulk bytes per second and the 99th percentile of the queue.
func (l *testLink) runFor(duration time.Duration) (bulkRate float64, queueTime time.Duration) {
	l.pacer = cmp.Or(l.pacer, NewPacer(l, 1))
	var queueTimes []time.Duration
	for range duration / timeStep {
		bulkRate += float64(l.advanceTime()) / duration.Seconds()
		queueTimes = append(queueTimes, l.queueTime)
	}
	slices.Sort(queueTimes)
	return bulkRate, queueTimes[len(queueTimes)*99/100]
}

func checkLink(t *testing.T, l *testLink, duration time.Duration, minMegabits float64, maxQueueTime time.Duration) {
	t.Helper()
	bulkRate, queueTime := l.runFor(duration)
	t.Logf("%.1f Mbit/s, queue of %v", bulkRate/megabit, queueTime)
	if bulkRate < minMegabits*megabit || queueTime > maxQueueTime {
		t.Errorf("bulk traffic has %.1f Mbit/s and a queue of %v, expected at least %.0f and at most %v", bulkRate/megabit, queueTime, minMegabits, maxQueueTime)
	}
}

// fixThirdOfRoundTrips returns a changeRoundTrip under which every third peer, after its first reply, always takes fixed.
func fixThirdOfRoundTrips(fixed time.Duration) func(protocol.MemberID, time.Duration) time.Duration {
	var hasReplied [peerCount]bool
	return func(peer protocol.MemberID, roundTrip time.Duration) time.Duration {
		if peer%3 == 0 && hasReplied[peer] {
			return fixed
		}
		hasReplied[peer] = true
		return roundTrip
	}
}

func TestBulkTrafficUsesSpareCapacityWithAShortQueue(t *testing.T) {
	for name, test := range map[string]struct {
		link         testLink
		minMegabits  float64
		maxQueueTime time.Duration
	}{
		"one downloader":       {testLink{capacity: 20 * megabit, liveRate: 5 * megabit, downloaderCount: 1}, 12, 20 * time.Millisecond},
		"ten downloaders":      {testLink{capacity: 40 * megabit, liveRate: 20 * megabit, downloaderCount: 10}, 16, 20 * time.Millisecond},
		"fast link":            {testLink{capacity: 1000 * megabit, liveRate: 40 * megabit, downloaderCount: 10, distance: 20 * time.Millisecond}, 768, 50 * time.Millisecond},
		"a third feign queues": {testLink{capacity: 40 * megabit, downloaderCount: 10, changeRoundTrip: fixThirdOfRoundTrips(time.Hour)}, 28, 25 * time.Millisecond},
		"a third hide queues":  {testLink{capacity: 40 * megabit, downloaderCount: 10, changeRoundTrip: fixThirdOfRoundTrips(0)}, 32, 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			test.link.runFor(2 * time.Second)
			checkLink(t, &test.link, 30*time.Second, test.minMegabits, test.maxQueueTime)
		})
	}
}

func TestBulkTrafficKeepsItsShareOfALinkThatLiveTrafficFills(t *testing.T) {
	l := &testLink{capacity: 100 * megabit, liveRate: 100 * megabit, downloaderCount: 1}
	l.runFor(time.Second)
	checkLink(t, l, 2*time.Second, 24, 55*time.Millisecond)
}

func TestRateFollowsChangesOfCapacityAndRoute(t *testing.T) {
	l := &testLink{capacity: 1000 * megabit, downloaderCount: 3}
	l.runFor(time.Second)
	for _, megabits := range []float64{20, 500} {
		l.capacity = megabits * megabit
		l.runFor(time.Second)
		checkLink(t, l, 2*time.Second, 0.8*megabits, 25*time.Millisecond)
	}
	l.distance = 20 * time.Millisecond
	l.runFor(3 * baselineWindow)
	checkLink(t, l, 2*time.Second, 400, 50*time.Millisecond)
}

func TestLinkWithoutAQueueIsNotPaced(t *testing.T) {
	l := &testLink{capacity: 2 * maxRate, downloaderCount: 10}
	l.runFor(time.Second)
	require.Equal(t, l.pacer.GetRate(l.now), maxRate)
}

func TestSmallResponseDoesNotWaitForTransfers(t *testing.T) {
	l := &testLink{capacity: 20 * megabit, downloaderCount: 10}
	l.runFor(2 * time.Second)
	for pendingSize := 16_000; pendingSize > 0; {
		size, delay := l.pacer.ReserveWrite(l.now, peerCount-1, pendingSize)
		require.Equal(t, delay, 0)
		pendingSize -= size
	}
}

func TestIdlePacerKeepsItsRateUntilTheTimeoutAndSendsNoProbes(t *testing.T) {
	l := &testLink{capacity: 20 * megabit, downloaderCount: 1}
	l.runFor(2 * time.Second)
	l.downloaderCount = 0
	l.runFor(idleTimeout - time.Second)
	require.Equal(t, l.pacer.GetRate(l.now) < 2*l.capacity, true)
	require.Equal(t, l.pacer.Update(l.now), false)
	l.runFor(2 * time.Second)
	require.Equal(t, l.pacer.GetRate(l.now), initialRate)
}

// addJitter returns a changeRoundTrip that adds up to jitter in each direction.
func addJitter(jitter time.Duration) func(protocol.MemberID, time.Duration) time.Duration {
	random := rand.New(rand.NewPCG(1, 0))
	return func(_ protocol.MemberID, roundTrip time.Duration) time.Duration {
		return roundTrip + time.Duration((random.Float64()+random.Float64())*float64(jitter))
	}
}

func TestJitterIsNotTakenForAQueue(t *testing.T) {
	for _, jitter := range []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond} {
		maxQueueTime := 30*time.Millisecond + 2*jitter
		t.Run(fmt.Sprint(jitter, " before the transfer"), func(t *testing.T) {
			l := &testLink{capacity: 100 * megabit, distance: 20 * time.Millisecond, changeRoundTrip: addJitter(jitter)}
			l.runFor(12 * time.Second)
			l.downloaderCount = 2
			checkLink(t, l, 5*time.Second, 70, 100*time.Millisecond+timeStep)
			checkLink(t, l, 30*time.Second, 70, maxQueueTime)
		})
		t.Run(fmt.Sprint(jitter, " during the transfer"), func(t *testing.T) {
			l := &testLink{capacity: 100 * megabit, distance: 20 * time.Millisecond, downloaderCount: 2}
			l.runFor(2 * time.Second)
			l.changeRoundTrip = addJitter(jitter)
			checkLink(t, l, 10*time.Second, 10, 100*time.Millisecond+timeStep)
			checkLink(t, l, 30*time.Second, 60, maxQueueTime)
		})
	}
}

func TestLongerRouteAfterAnOutageIsNotTakenForAQueue(t *testing.T) {
	l := &testLink{capacity: 100 * megabit}
	l.runFor(2 * time.Second)
	l.now += 30 * time.Second
	l.distance, l.downloaderCount = 40*time.Millisecond, 2
	checkLink(t, l, 3*time.Second, 70, 100*time.Millisecond+timeStep)
}
