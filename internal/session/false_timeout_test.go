package session

import (
	"fmt"
	"testing"
	"time"
)

// startDistantClient returns a client with a latency of 100 ms that sends every 15 ms.
func startDistantClient(t *testing.T, seed uint64) (*model, *modelClient) {
	m := newModel(t, 31, seed)
	m.delay = 20 * millisecond
	c := m.addClient(nil)
	c.interval = 15 * millisecond
	m.runFor(200 * millisecond)
	c.offerLoad(3 * time.Second)
	return m, c
}

func TestSessionKeepsItsOriginAfterStallsOfTheCluster(t *testing.T) {
	for stall := 300 * millisecond; stall < 2*time.Second; stall += 70 * millisecond {
		t.Run(fmt.Sprint(stall), func(t *testing.T) {
			m, c := startDistantClient(t, 1)
			for index := range 5 {
				m.stalledUntil = m.now + stall
				c.offerLoad(stall + 300*millisecond)
				if c.lastOrigin != 0 {
					t.Fatalf("origin is %d at 300 ms after stall %d, expected 0", c.lastOrigin, index)
				}
				c.offerLoad(2 * time.Second)
			}
			c.requireAllSaved(stall + 200*millisecond)
		})
	}
}

// The lateness before the timeout must not count against the origin when the backlog of the stall is late too.
func TestSessionKeepsItsOriginAfterTwoStallsInARow(t *testing.T) {
	m, c := startDistantClient(t, 1)
	m.stalledUntil = m.now + 500*millisecond
	c.offerLoad(570 * millisecond)
	m.stalledUntil = m.now + 400*millisecond
	if c.offerLoad(1500 * millisecond); c.lastOrigin != 0 {
		t.Fatalf("origin is %d and statistics = %+v, expected origin 0", c.lastOrigin, c.session.GetStatistics())
	}
	c.requireAllSaved(700 * millisecond)
}

// A session with one request in flight gets no proof that its origin has delivered.
func TestSparseSessionReturnsSoonAfterEachStall(t *testing.T) {
	m, c := startDistantClient(t, 1)
	for index := range 5 {
		m.runFor(200 * millisecond)
		m.stalledUntil = m.now + time.Second
		c.submit()
		m.runFor(1100 * millisecond)
		if c.offerLoad(500 * millisecond); c.lastOrigin != 0 {
			t.Fatalf("origin is %d at 600 ms after stall %d, expected 0", c.lastOrigin, index)
		}
		c.offerLoad(2 * time.Second)
	}
	c.requireAllSaved(1200 * millisecond)
}

func TestOriginThatTimesOutAgainGetsTheLongPenalty(t *testing.T) {
	m, c := startDistantClient(t, 1)
	m.behaviors[0].withholds = true
	for range 14 {
		// Such a backlog is not copied before the timeout.
		for range 200 {
			c.submit()
		}
		m.runFor(time.Second)
	}
	if actual := c.session.GetStatistics().OriginFailures; actual != 2 {
		t.Fatalf("%d origin failures, expected 2", actual)
	}
	c.requireAllSaved(time.Second)
}

func TestOriginThatDeliversAfterTheTimeoutKeepsItsPenalty(t *testing.T) {
	for delay := 250 * millisecond; delay < 2*time.Second; delay += 70 * millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			m, c := startDistantClient(t, 1)
			m.behaviors[0].extraDelay = delay
			c.offerLoad(3 * time.Second)
			if c.lastOrigin == 0 {
				t.Fatal("origin is 0, expected another")
			}
			failureCount := c.session.GetStatistics().OriginFailures
			if c.offerLoad(20 * time.Second); c.session.GetStatistics().OriginFailures > failureCount+3 {
				t.Fatalf("statistics = %+v, expected at most 3 more origin failures than %d", c.session.GetStatistics(), failureCount)
			}
		})
	}
}
