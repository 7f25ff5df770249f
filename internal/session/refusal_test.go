package session

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol/clientapi"
)

func TestSessionReturnsSoonToAnOriginThatRefusedItDuringAStart(t *testing.T) {
	m := newModel(t, 4, 1)
	c := m.addClient(nil)
	c.offerLoad(time.Second)
	m.behaviors = slices.Repeat([]behavior{{isUnavailable: true}}, 4)
	c.submit()
	m.runFor(5 * time.Second)
	clear(m.behaviors)
	m.behaviors[0].isUnavailable = true
	m.runFor(time.Second)
	clear(m.behaviors)
	if c.offerLoad(2 * unavailablePenalty); c.lastOrigin != 0 {
		t.Errorf("origin is %d, expected 0 once it admits requests", c.lastOrigin)
	}
}

func TestRefusedRequestsAreNotAwaitedFromTheOriginThatWasLeft(t *testing.T) {
	const submittedCount, admittedCount = 1000, 10
	m, c := startLoadedClient(t, 1)
	for range submittedCount {
		c.submit()
	}
	s := c.session
	s.Advance(m.now + millisecond)
	refused := clientapi.SubmitHeader{Attempt: s.sender.attempt, FirstNumber: s.calls[admittedCount].Request.Number}
	if s.HandleRefusal(m.now, 0, &clientapi.Refusal{SubmitHeader: refused}); s.sender.previousCount != admittedCount {
		t.Errorf("%d of %d requests are awaited, expected %d", s.sender.previousCount, s.signedCount, admittedCount)
	}
	c.offerLoad(time.Second)
	c.requireAllSaved(time.Second)
}
