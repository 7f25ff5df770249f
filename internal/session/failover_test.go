package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// runPipelinedAndSparse runs test with several requests in flight, and with at most one.
func runPipelinedAndSparse(t *testing.T, test func(*testing.T, *model, *modelClient)) {
	for _, interval := range []time.Duration{2 * millisecond, 120 * millisecond} {
		for seed := range uint64(12) {
			t.Run(fmt.Sprint("interval ", interval, " seed ", seed), func(t *testing.T) {
				m, c := startLoadedClient(t, seed)
				c.interval = interval
				test(t, m, c)
			})
		}
	}
}

// getHighestLatency offers load for duration and returns the highest latency of the calls that finished.
func (c *modelClient) getHighestLatency(duration time.Duration) time.Duration {
	firstIndex := len(c.calls)
	c.offerLoad(duration)
	return slices.Max(c.latencies[firstIndex:])
}

func TestSlowOriginIsLeftAfterTwoLateRequests(t *testing.T) {
	runPipelinedAndSparse(t, func(t *testing.T, m *model, c *modelClient) {
		m.behaviors[0].extraDelay = 150 * millisecond
		c.offerLoad(240 * millisecond)
		if actual := c.getHighestLatency(10 * time.Second); actual > 12*millisecond {
			t.Errorf("highest latency after 240 ms is %v, expected the fault-free 12 ms", actual)
		}
		c.requireAllSaved(60 * millisecond)
	})
}

func TestTenOriginsThatAreSlowWithinTheTimeoutAreLeft(t *testing.T) {
	runPipelinedAndSparse(t, func(t *testing.T, m *model, c *modelClient) {
		for replica := range 10 {
			m.behaviors[replica].extraDelay = 150 * millisecond
		}
		c.offerLoad(time.Second)
		if actual := c.getHighestLatency(10 * time.Second); actual > 11*millisecond {
			t.Errorf("highest latency after 1 s is %v, expected the fault-free 11 ms", actual)
		}
		c.requireAllSaved(165 * millisecond)
	})
}

func TestOriginThatWasAlwaysSlowIsLeft(t *testing.T) {
	for _, interval := range []time.Duration{2 * millisecond, 120 * millisecond} {
		m := newModel(t, 31, 1)
		m.behaviors[0].extraDelay = 100 * millisecond
		c := m.addClient(nil)
		c.interval = interval
		m.runFor(200 * millisecond)
		c.offerLoad(3 * time.Second)
		if actual := c.getHighestLatency(10 * time.Second); actual > 11*millisecond {
			t.Errorf("interval %v: highest latency after 3 s is %v, expected the fault-free 11 ms", interval, actual)
		}
		c.requireAllSaved(111 * millisecond)
	}
}

func TestShortStallCostsOnlyCopiesOfOneRequest(t *testing.T) {
	runPipelinedAndSparse(t, func(t *testing.T, m *model, c *modelClient) {
		m.stalledUntil = m.now + 200*millisecond
		c.offerLoad(220 * millisecond)
		if actual, expected := c.session.GetStatistics(), (Statistics{ResentRequests: copyLimit}); actual != expected {
			t.Fatalf("statistics = %+v, expected %+v", actual, expected)
		}
		c.offerLoad(2 * time.Second)
		c.requireAllSaved(210 * millisecond)
		if actual := c.session.GetStatistics().OriginFailures; actual > 0 {
			t.Fatalf("%d origin failures, expected 0", actual)
		}
	})
}

func TestSlowClusterDoesNotKeepASessionFromItsOrigin(t *testing.T) {
	runPipelinedAndSparse(t, func(t *testing.T, m *model, c *modelClient) {
		for replica := range m.behaviors {
			m.behaviors[replica].extraDelay = 100 * millisecond
		}
		c.offerLoad(3 * time.Second)
		if statistics := c.session.GetStatistics(); c.lastOrigin != 0 || statistics.ResentRequests > 10+len(c.calls)/10 {
			t.Errorf("origin is %d and statistics = %+v, expected origin 0 and a tenth of %d requests resent at most", c.lastOrigin, statistics, len(c.calls))
		}
		c.requireAllSaved(220 * millisecond)
	})
}

func TestSessionReturnsOnlyToAnOriginThatReplies(t *testing.T) {
	runPipelinedAndSparse(t, func(t *testing.T, m *model, c *modelClient) {
		c.setConnected(0, false)
		m.behaviors[0] = behavior{withholds: true, isMute: true}
		c.setConnected(0, true)
		if c.offerLoad(5 * time.Second); c.session.GetStatistics().OriginFailures != 1 {
			t.Errorf("statistics = %+v, expected no origin failure but the closed connection", c.session.GetStatistics())
		}
		m.behaviors[0] = behavior{}
		if c.offerLoad(300 * millisecond); c.lastOrigin != 0 {
			t.Errorf("origin is %d, expected 0 once it replies", c.lastOrigin)
		}
		c.requireAllSaved(20 * millisecond)
	})
}

func TestSessionsOfASilentOriginSpreadOverReplicasThatReply(t *testing.T) {
	counts := make(map[protocol.MemberID]int)
	for seed := range uint64(40) {
		m := newModel(t, 31, seed)
		for replica := 1; replica < 10; replica++ {
			m.behaviors[replica] = behavior{withholds: true, isMute: true}
		}
		c := m.addClient(nil)
		m.runFor(20 * millisecond)
		c.offerLoad(100 * millisecond)
		m.behaviors[0] = m.behaviors[1]
		c.offerLoad(300 * millisecond)
		c.requireAllSaved(60 * millisecond)
		counts[c.lastOrigin]++
	}
	for origin, count := range counts {
		if count > 8 {
			t.Errorf("%d of 40 sessions moved to replica %d, expected at most 8", count, origin)
		}
	}
}

func TestGrowingQueuesDoNotChangeTheOrigin(t *testing.T) {
	m, c := startLoadedClient(t, 1)
	for _, delay := range []time.Duration{30, 70, 140} {
		m.stalledUntil = m.now + delay*millisecond
		c.offerLoad((delay + 10) * millisecond)
	}
	c.requireAllSaved(150 * millisecond)
	if statistics := c.session.GetStatistics(); statistics.OriginFailures > 0 || statistics.ResentRequests < 3 {
		t.Fatalf("statistics = %+v, expected a copy for each delay and no origin failure", statistics)
	}
}

func TestLargeBacklogIsNotCopiedBeforeTheTimeout(t *testing.T) {
	m, c := startLoadedClient(t, 1)
	m.stalledUntil = m.now + 200*millisecond
	for range 200 {
		c.submit()
	}
	c.requireAllSaved(210 * millisecond)
	if statistics := c.session.GetStatistics(); statistics != (Statistics{}) {
		t.Fatalf("statistics = %+v, expected no recovery action", statistics)
	}
}

func TestTimeoutSkipsTheReplicasThatIgnoredACopy(t *testing.T) {
	m, c := startLoadedClient(t, 1)
	m.behaviors[0].withholds = true
	for _, replica := range slices.DeleteFunc(slices.Clone(c.session.origins.order), func(id protocol.MemberID) bool { return id == 0 })[:copyLimit] {
		m.behaviors[replica].withholds = true
	}
	c.offerLoad(time.Second)
	c.requireAllSaved(minTimeout + 30*millisecond)
}

// With 45 ms, the slow origin delivers just after the second copy, which then appears to have helped.
func TestSessionsLeaveSlowOriginsEvenIfEveryCopyWentToOne(t *testing.T) {
	for _, delay := range []time.Duration{45 * millisecond, 150 * millisecond} {
		slowCount := 0
		for seed := range uint64(100) {
			m := newModel(t, 31, seed)
			c := m.addClient(nil)
			c.interval = 80 * millisecond
			c.offerLoad(10 * time.Second)
			for replica := range 10 {
				m.behaviors[replica].extraDelay = delay
			}
			if c.offerLoad(3 * time.Second); c.getHighestLatency(time.Second) > delay {
				slowCount++
			}
		}
		if slowCount > 1 {
			t.Errorf("delay %v: %d of 100 sessions are slow after 3 s, expected at most 1", delay, slowCount)
		}
	}
}

func TestQueueWithinTenBaseTimeoutsCausesNoResend(t *testing.T) {
	m, c := startLoadedClient(t, 1)
	m.committee.BaseTimeout = 3 * time.Second
	for delay := millisecond; delay < 8*time.Second; delay += delay / 4 {
		for replica := range m.behaviors {
			m.behaviors[replica].extraDelay = delay
		}
		c.offerLoad(2 * delay)
	}
	expected := c.session.GetStatistics().OriginFailures
	if c.offerLoad(20 * time.Second); c.session.GetStatistics().OriginFailures != expected {
		t.Errorf("statistics = %+v, expected still %d origin failures at a steady latency of 7 s", c.session.GetStatistics(), expected)
	}
}
