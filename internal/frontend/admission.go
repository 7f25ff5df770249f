package frontend

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/clientapi"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/signing"
)

const (
	// queueWeightLimit is the weight of a member's unverified requests from which more are refused.
	queueWeightLimit = 2 << 20
	// turnWeight is a member's share of one round.
	turnWeight = 128 << 10
	// unavailablePeriod is how long requests are refused unread after the node was unavailable.
	unavailablePeriod = 20 * time.Millisecond

	firstOfferDelay = time.Millisecond
	maxOfferDelay   = 8 * time.Millisecond
)

// submission is one Submit frame.
type submission struct {
	connection *connection
	*clientapi.Submit
	weight int
}

// memberQueue holds a member's unverified submissions in order of arrival.
type memberQueue struct {
	submissions []submission
	weight      int
	// debt is the weight by which earlier turns exceeded turnWeight.
	debt int
}

// admission verifies requests and offers them to the node, by deficit round robin over members.
// It verifies only as fast as the node accepts, so overload fills the queues and is refused unverified.
type admission struct {
	config   *Config
	counters *Counters
	wake     chan struct{}

	mutex sync.Mutex
	// turns lists the members that have submissions, next first.
	turns            []*member
	unavailableUntil time.Time
}

func newAdmission(config *Config, counters *Counters) *admission {
	return &admission{config: config, counters: counters, wake: make(chan struct{}, 1)}
}

func (a *admission) isAvailable() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return time.Until(a.unavailableUntil) <= 0
}

func (a *admission) isQueueFull(m *member) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return m.queue.weight >= queueWeightLimit
}

func (a *admission) enqueue(c *connection, submit *clientapi.Submit) error {
	if len(submit.Requests) == 0 {
		return fmt.Errorf("%w: submission without requests", errInvalidInput)
	}
	entry := submission{connection: c, Submit: submit}
	for _, request := range submit.Requests {
		if request.Key != c.key {
			return fmt.Errorf("%w: request has key %d, expected the connection's key %d", errInvalidInput, request.Key, c.key)
		}
		entry.weight += request.Weight()
	}
	a.mutex.Lock()
	queue := &c.member.queue
	if len(queue.submissions) == 0 {
		a.turns = append(a.turns, c.member)
	}
	queue.submissions = append(queue.submissions, entry)
	queue.weight += entry.weight
	a.mutex.Unlock()
	select {
	case a.wake <- struct{}{}:
	default:
	}
	return nil
}

func (a *admission) run(ctx context.Context) {
	for ctx.Err() == nil {
		turn, hasTurn := a.takeTurn()
		if hasTurn {
			a.offerSubmissions(ctx, turn)
			continue
		}
		select {
		case <-a.wake:
		case <-ctx.Done():
		}
	}
}

// takeTurn removes the next member's share of submissions, which is empty while it repays its debt.
func (a *admission) takeTurn() (turn []submission, hasTurn bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.turns) == 0 {
		return nil, false
	}
	m := a.turns[0]
	a.turns = slices.Delete(a.turns, 0, 1)
	queue := &m.queue
	count := 0
	for queue.debt -= turnWeight; queue.debt < 0 && count < len(queue.submissions); count++ {
		queue.debt += queue.submissions[count].weight
		queue.weight -= queue.submissions[count].weight
	}
	queue.debt = max(queue.debt, 0)
	turn = slices.Clone(queue.submissions[:count])
	if queue.submissions = slices.Delete(queue.submissions, 0, count); len(queue.submissions) > 0 {
		a.turns = append(a.turns, m)
	}
	return turn, true
}

func (a *admission) offerSubmissions(ctx context.Context, turn []submission) {
	if a.isAvailable() {
		turn = a.removeForgeries(turn)
		if a.offerRequests(ctx, listRequests(turn)) {
			return
		}
		a.mutex.Lock()
		a.unavailableUntil = time.Now().Add(unavailablePeriod)
		a.mutex.Unlock()
	}
	for _, entry := range turn {
		entry.connection.refuse(entry.SubmitHeader, false)
	}
}

// offerRequests waits out overload. It reports false if the node is unavailable.
func (a *admission) offerRequests(ctx context.Context, requests []*protocol.Request) bool {
	for delay := firstOfferDelay; len(requests) > 0; delay = min(2*delay, maxOfferDelay) {
		acceptedCount, err := a.config.Submit(requests)
		a.counters.AcceptedRequests.Add(int64(acceptedCount))
		requests = requests[acceptedCount:]
		if len(requests) > 0 && (!errors.Is(err, ErrOverloaded) || !sleep(ctx, delay)) {
			return false
		}
	}
	return true
}

// removeForgeries checks a turn in one batch. Only if that fails does it check each submission, and
// it then closes the connections that sent a bad signature.
func (a *admission) removeForgeries(turn []submission) []submission {
	if a.verifyRequests(listRequests(turn)) {
		return turn
	}
	isForger := make(map[*connection]bool)
	return slices.DeleteFunc(turn, func(entry submission) bool {
		if !isForger[entry.connection] && !a.verifyRequests(entry.Requests) {
			isForger[entry.connection] = true
			a.counters.InvalidInputs.Add(1)
			entry.connection.link.Abort()
		}
		return isForger[entry.connection]
	})
}

func (a *admission) verifyRequests(requests []*protocol.Request) bool {
	checks := make([]signing.Check, len(requests))
	for index, request := range requests {
		var err error
		if checks[index], err = a.config.Cluster.GetRequestCheck(request); err != nil {
			return false
		}
	}
	return a.config.Cluster.Verifier.Verify(checks...)
}

func listRequests(turn []submission) (requests []*protocol.Request) {
	if len(turn) == 1 {
		return turn[0].Requests
	}
	for _, entry := range turn {
		requests = append(requests, entry.Requests...)
	}
	return requests
}
