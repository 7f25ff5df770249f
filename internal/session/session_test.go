package session

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const millisecond = time.Millisecond

// startLoadedClient returns a client that has run without faults long enough to narrow.
func startLoadedClient(t *testing.T, seed uint64) (*model, *modelClient) {
	m := newModel(t, 31, seed)
	c := m.addClient(nil)
	m.runFor(20 * millisecond)
	c.offerLoad(1500 * millisecond)
	return m, c
}

func TestFaultFreeLoadIsSentOnceAndAnsweredByFewReplicas(t *testing.T) {
	m, c := startLoadedClient(t, 1)
	m.runFor(20 * millisecond)
	m.replyCount = 0
	c.offerLoad(500 * millisecond)
	c.requireAllSaved(11 * millisecond)
	if m.submittedCount != 1+len(c.calls) || m.replyCount != 14*100 {
		t.Fatalf("%d requests and %d replies, expected %d and 1400", m.submittedCount, m.replyCount, 1+len(c.calls))
	}
	if last := c.calls[len(c.calls)-1].Request; last.Acknowledged != last.Number-3 {
		t.Fatalf("request %d acknowledges %d with two in flight", last.Number, last.Acknowledged)
	}
}

func TestNothingIsSignedBeforeTheNonceIsConfirmed(t *testing.T) {
	m := newModel(t, 4, 1)
	m.behaviors = []behavior{{}, {isMute: true}, {isMute: true}, {isMute: true}}
	c := m.addClient(nil)
	call := c.submit()
	m.runFor(5 * time.Second)
	c.session.Close()
	if call.Request.Number != 0 || !errors.Is(call.Err, ErrRefused) || c.registration.Err == nil {
		t.Fatalf("call has number %d and error %v, expected an unsigned refusal", call.Request.Number, call.Err)
	}
}

func TestOriginFailures(t *testing.T) {
	for name, test := range map[string]struct {
		behavior     behavior
		disconnects  bool
		latencyLimit time.Duration
	}{
		"closed connection":      {behavior{withholds: true}, true, 20 * millisecond},
		"unavailable":            {behavior{isUnavailable: true}, false, 30 * millisecond},
		"withholding":            {behavior{withholds: true}, false, 60 * millisecond},
		"overloaded without end": {behavior{isOverloaded: true}, false, 300 * millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			m, c := startLoadedClient(t, 1)
			m.behaviors[0] = test.behavior
			if test.disconnects {
				c.setConnected(0, false)
			}
			c.offerLoad(5 * time.Second)
			c.requireAllSaved(test.latencyLimit)
		})
	}
}

func TestTenWithholdingOriginsCostLessThanTwoSeconds(t *testing.T) {
	for seed := range uint64(20) {
		m, c := startLoadedClient(t, seed)
		for replica := range 10 {
			m.behaviors[replica].withholds = true
		}
		c.offerLoad(2 * time.Second)
		c.requireAllSaved(2 * time.Second)
		if failureCount := c.session.GetStatistics().OriginFailures; failureCount > 6 {
			t.Fatalf("seed %d: %d origin failures", seed, failureCount)
		}
	}
}

func TestSessionReturnsToItsPreferredOrigin(t *testing.T) {
	_, c := startLoadedClient(t, 1)
	c.setConnected(0, false)
	c.offerLoad(200 * millisecond)
	c.setConnected(0, true)
	if c.offerLoad(200 * millisecond); c.lastOrigin == 0 {
		t.Fatal("the session returned during the penalty")
	}
	if c.offerLoad(time.Second); c.lastOrigin != 0 {
		t.Fatalf("origin is %d after the penalty, expected 0", c.lastOrigin)
	}
	c.requireAllSaved(30 * millisecond)
}

func TestStalledClusterGetsOneRequestPerTimeout(t *testing.T) {
	m, c := startLoadedClient(t, 1)
	m.stalledUntil = m.now + time.Minute
	countBefore := m.submittedCount
	c.offerLoad(time.Second)
	m.runFor(58 * time.Second)
	if count := m.submittedCount - countBefore; count > 50+50 {
		t.Fatalf("%d requests were sent during the stall, expected 50 new ones and at most 50 retries", count)
	}
	c.requireAllSaved(time.Minute + 30*millisecond)
}

func TestFalseTimeoutUnderOverloadDoesNotResendTheWindow(t *testing.T) {
	m, c := startLoadedClient(t, 1)
	m.stalledUntil, m.requestCost = m.now+400*millisecond, 2*millisecond
	for range 1000 {
		c.submit()
	}
	c.offerLoad(8 * time.Second)
	c.requireAllSaved(3 * time.Second)
	if statistics := c.session.GetStatistics(); statistics.OriginFailures == 0 || statistics.ResentRequests > 250 || c.lastOrigin != 0 {
		t.Fatalf("statistics = %+v and origin = %d, expected a timeout, at most 250 of 1000 resent, and origin 0", statistics, c.lastOrigin)
	}
}

func TestBacklogOfAStallDoesNotLengthenTheNextTimeout(t *testing.T) {
	m, c := startLoadedClient(t, 1)
	m.stalledUntil = m.now + 600*millisecond
	c.offerLoad(550 * millisecond)
	m.behaviors[c.lastOrigin].withholds = true
	c.offerLoad(2 * time.Second)
	c.requireAllSaved(700 * millisecond)
}

func TestSlowLinkCausesNoRetries(t *testing.T) {
	m := newModel(t, 31, 1)
	m.delay = 100 * millisecond
	c := m.addClient(nil)
	m.runFor(time.Second)
	c.offerLoad(5 * time.Second)
	c.requireAllSaved(501 * millisecond)
	if statistics := c.session.GetStatistics(); statistics != (Statistics{}) {
		t.Fatalf("statistics = %+v, expected no recovery action", statistics)
	}
}

func TestTenIdenticalFalseRepliesAreNotAccepted(t *testing.T) {
	m, c := startLoadedClient(t, 1)
	for replica := range 10 {
		m.behaviors[replica].forgesReplies = true
	}
	c.offerLoad(5 * time.Second)
	c.requireAllSaved(40 * millisecond)
	if c.session.GetStatistics().Widenings != 1 || slices.Max(c.subscribed[:10]) != 0 {
		t.Fatalf("statistics = %+v and subscriptions = %v, expected one widening and no Byzantine replica", c.session.GetStatistics(), c.subscribed)
	}
}

// Counterexample 14: the replicas that executed a request are too few to confirm it.
func TestResendingRecoversMissingReplies(t *testing.T) {
	m, c := startLoadedClient(t, 1)
	for replica := range m.behaviors {
		m.behaviors[replica].isMute = replica > 0
	}
	c.offerLoad(100 * millisecond)
	clear(m.behaviors)
	c.requireAllSaved(300 * millisecond)
}

// Counterexample 17: cached replies for other content under the same number confirm nothing.
func TestRepliesForAnotherDigestAreIgnored(t *testing.T) {
	m, c := startLoadedClient(t, 1)
	m.runFor(time.Second)
	m.stalledUntil = m.now + time.Hour
	call := c.submit()
	reply := *c.calls[0].Reply
	reply.Number = call.Request.Number
	for replica := range m.behaviors {
		c.session.HandleReply(m.now, protocol.MemberID(replica), &reply)
	}
	if call.Reply != nil || call.Err != nil {
		t.Fatalf("call finished with %+v and %v", call.Reply, call.Err)
	}
}

// Counterexample 18: a request that executed before its session closed is never reported as refused.
func TestFenceMakesSignedRequestsUnknownAndOthersRefused(t *testing.T) {
	m := newModel(t, 4, 1)
	c := m.addClient(func(config *Config) { config.WindowWeight = 1 })
	m.runFor(time.Second)
	m.behaviors = slices.Repeat([]behavior{{isMute: true}}, 4)
	executed, queued := c.submit(), c.submit()
	m.runFor(20 * millisecond)
	clear(m.behaviors)
	m.addClient(func(config *Config) { config.Fence = true })
	m.runFor(time.Second)
	if len(m.application.instructions) != 1 || !errors.Is(executed.Err, ErrOutcomeUnknown) || !errors.Is(queued.Err, ErrRefused) {
		t.Fatalf("executed %v with errors %v and %v", m.application.instructions, executed.Err, queued.Err)
	}
	if err := c.session.Submit(&Call{}); !errors.Is(err, ErrRefused) || !errors.Is(err, ErrClosed) {
		t.Fatalf("error = %v, expected ErrRefused and ErrClosed", err)
	}
}

func TestRacingClientsOpenDistinctSessionsQuickly(t *testing.T) {
	m := newModel(t, 4, 1)
	for index := range 300 {
		m.addClient(func(config *Config) {
			config.NumberAtTimeZero = uint64(m.random.Int64N(time.Hour.Microseconds())) * uint64(index%2)
		})
	}
	m.runFor(time.Second)
	isTaken := make(map[uint64]bool)
	for index, c := range m.clients {
		if c.registration == nil || isTaken[c.registration.Request.Session] {
			t.Fatalf("client %d has registration %+v", index, c.registration)
		}
		isTaken[c.registration.Request.Session] = true
	}
}

// Counterexample 25: requests that are retried through different origins keep their order.
func TestRandomFaultsKeepOrderAndExecuteOnce(t *testing.T) {
	faults := []behavior{{}, {withholds: true}, {isMute: true}, {isUnavailable: true}, {isOverloaded: true}}
	for seed := range uint64(400) {
		if seed == 200 {
			faults = append(faults, behavior{extraDelay: 90 * millisecond})
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := newModel(t, 7, seed)
			m.behaviors[5].forgesReplies, m.behaviors[6].forgesReplies = true, true
			c := m.addClient(func(config *Config) { config.WindowWeight, config.SendInterval = 20_000, 7*millisecond })
			for range 40 {
				replica := m.random.IntN(5)
				m.behaviors[replica] = faults[m.random.IntN(len(faults))]
				if m.random.IntN(4) == 0 {
					c.setConnected(protocol.MemberID(replica), false)
					c.setConnected(protocol.MemberID(replica), true)
				}
				c.offerLoad(time.Duration(m.random.IntN(150)) * millisecond)
			}
			clear(m.behaviors[:5])
			c.requireAllSaved(6 * time.Second)
		})
	}
}

// A process restored with its clock chooses the same session number again. If it repeated the whole
// fence, it would get the cached reply and miss everything that executed after the first one.
func TestFencesSignedAtTheSameTimeOpenDistinctSessions(t *testing.T) {
	m := newModel(t, 4, 1)
	setFence := func(config *Config) { config.Fence = true }
	first, second := m.addClient(setFence), m.addClient(setFence)
	m.runFor(time.Second)
	if first.registration.Err != nil || second.registration.Err != nil {
		t.Fatalf("the fences failed with %v and %v, expected no error", first.registration.Err, second.registration.Err)
	}
	if number := first.registration.Request.Session; number == second.registration.Request.Session {
		t.Fatalf("both fences opened session %d, expected distinct sessions", number)
	}
}

func TestWindowGrowsWithDistanceUpToALimit(t *testing.T) {
	for delay, expectedFactor := range map[time.Duration]int{2 * millisecond: 1, 13 * millisecond: 3, 40 * millisecond: maxWindowFactor} {
		m := newModel(t, 4, 1)
		m.delay = delay
		c := m.addClient(func(config *Config) { config.WindowWeight, config.ScalesWindow = 50_000, true })
		c.interval = 20 * millisecond
		c.offerLoad(time.Second)
		m.runFor(time.Second)
		for range 500 {
			c.submit()
		}
		if actual, expected := c.session.sender.sentCount, expectedFactor*50_000/c.calls[0].Request.Weight(); actual != expected {
			t.Errorf("%d requests are in flight at a delay of %v, expected %d", actual, delay, expected)
		}
		c.requireAllSaved(2 * time.Second)
	}
}
