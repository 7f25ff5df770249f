package frontend

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// queueWeightLimit is the weight of a member's unverified requests from which more are refused.
	queueWeightLimit = 2 << 20
	// memberTurnWeight is admission.turnWeight for the members with a replica.
	memberTurnWeight = 128 << 10
	// unavailablePeriod is how long requests are refused unread after the node was unavailable.
	unavailablePeriod = 20 * time.Millisecond

	firstOfferDelay = time.Millisecond
	maxOfferDelay   = 8 * time.Millisecond
)

// submission is one Submit frame.
type submission struct {
	connection *connection
	*clientapi.Submit
	weight   int
	queuedAt time.Time
}

// memberQueue holds a member's unverified submissions in order of arrival.
type memberQueue struct {
	submissions []submission
	weight      int
	// debt is the weight by which earlier turns exceeded turnWeight.
	debt int
	// isServed is true from the start of a turn until the node has accepted or refused all of it.
	isServed bool
}

// turn is a member's share of one round.
type turn struct {
	member      *member
	submissions []submission
	// requests are verified and not yet accepted.
	requests []*protocol.Request
}

// admission verifies requests and offers them to the node, by deficit round robin over members.
// It verifies only as fast as the node accepts, so overload fills the queues and is refused unverified.
// A member whose turn the node defers waits alone, because the node may have room for the others.
type admission struct {
	config    *Config
	counters  *Counters
	getEpochs func() *protocol.Epochs
	wake      chan struct{}
	// turnWeight is a member's share of one round. No turn starts while maxDeferredCount are deferred. From
	// totalWeightLimit on, only a key with nothing queued may add to it.
	turnWeight, maxDeferredCount, totalWeightLimit int

	// deferred holds the turns that are offered again at retryAt. The goroutine of run owns these fields.
	deferred   []*turn
	retryDelay time.Duration
	retryAt    time.Time
	expiredAt  time.Time

	mutex sync.Mutex
	// turns lists the members that have submissions and are not being served, next first.
	turns            []*member
	unavailableUntil time.Time
	// totalWeight is the sum of the members' memberQueue.weight.
	totalWeight int
}

func newAdmission(config *Config, counters *Counters, getEpochs func() *protocol.Epochs) *admission {
	return &admission{
		config: config, counters: counters, getEpochs: getEpochs, wake: make(chan struct{}, 1),
		turnWeight: memberTurnWeight, maxDeferredCount: math.MaxInt, totalWeightLimit: math.MaxInt,
	}
}

func (a *admission) isAvailable() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return time.Until(a.unavailableUntil) <= 0
}

// isQueueFull reports whether the member of c may queue no submission. Each of its keys may always have one.
func (a *admission) isQueueFull(c *connection) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	queue := &c.member.queue
	isFull := queue.weight >= queueWeightLimit || a.totalWeight >= a.totalWeightLimit
	return isFull && slices.ContainsFunc(queue.submissions, func(queued submission) bool { return queued.connection.key == c.key })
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
		if c.key.IsParticipant() && *request.PublicKey != c.publicKey {
			return fmt.Errorf("%w: request has public key %x, expected that of the connection", errInvalidInput, *request.PublicKey)
		}
		entry.weight += request.Weight()
	}
	a.mutex.Lock()
	queue := &c.member.queue
	if len(queue.submissions) == 0 && !queue.isServed {
		a.turns = append(a.turns, c.member)
	}
	entry.queuedAt = time.Now()
	queue.submissions = append(queue.submissions, entry)
	queue.weight += entry.weight
	a.totalWeight += entry.weight
	a.mutex.Unlock()
	wait.Notify(a.wake)
	return nil
}

func (a *admission) run(ctx context.Context) {
	for ctx.Err() == nil {
		if len(a.deferred) > 0 && time.Until(a.retryAt) <= 0 {
			a.retryDeferredTurns()
		}
		if next := a.takeTurn(); next != nil {
			a.serveTurn(next)
			continue
		}
		var retry <-chan time.Time
		if len(a.deferred) > 0 {
			retry = time.After(time.Until(a.retryAt))
		}
		select {
		case <-a.wake:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// takeTurn removes the next member's share of submissions, which is empty while it repays its debt.
// It returns nil if no member is waiting, or if too many turns are deferred.
func (a *admission) takeTurn() *turn {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.turns) == 0 || len(a.deferred) >= a.maxDeferredCount {
		return nil
	}
	m := a.turns[0]
	a.turns = slices.Delete(a.turns, 0, 1)
	queue := &m.queue
	count := 0
	for queue.debt -= a.turnWeight; queue.debt < 0 && count < len(queue.submissions); count++ {
		queue.debt += queue.submissions[count].weight
		queue.weight -= queue.submissions[count].weight
		a.totalWeight -= queue.submissions[count].weight
	}
	queue.debt, queue.isServed = max(queue.debt, 0), true
	next := &turn{member: m, submissions: slices.Clone(queue.submissions[:count])}
	queue.submissions = slices.Delete(queue.submissions, 0, count)
	return next
}

func (a *admission) serveTurn(t *turn) {
	if !a.isAvailable() {
		a.endTurn(t, false)
		return
	}
	t.submissions = a.removeForgeries(t.submissions)
	t.requests = listRequests(t.submissions)
	if a.offerTurn(t) {
		return
	}
	if a.deferred = append(a.deferred, t); len(a.deferred) == 1 {
		a.retryDelay, a.retryAt = firstOfferDelay, time.Now().Add(firstOfferDelay)
	}
}

func (a *admission) retryDeferredTurns() {
	if now := time.Now(); now.Sub(a.expiredAt) >= expiryInterval {
		a.expiredAt = now
		for _, t := range a.deferred {
			a.expireIdleStreams(t, now.Add(-clientapi.GetIdleStreamTimeout(a.getEpochs().Latest())))
		}
	}
	count := len(a.deferred)
	a.deferred = slices.DeleteFunc(a.deferred, a.offerTurn)
	if a.retryDelay = min(2*a.retryDelay, maxOfferDelay); len(a.deferred) < count {
		a.retryDelay = firstOfferDelay
	}
	a.retryAt = time.Now().Add(a.retryDelay)
}

// offerTurn reports whether the turn has ended, which it has not if the node is overloaded.
func (a *admission) offerTurn(t *turn) bool {
	if len(t.requests) > 0 {
		acceptedCount, err := a.config.Submit(t.requests)
		a.counters.AcceptedRequests.Add(int64(acceptedCount))
		if t.requests = t.requests[acceptedCount:]; len(t.requests) > 0 && errors.Is(err, ErrOverloaded) {
			return false
		}
	}
	if len(t.requests) > 0 {
		a.mutex.Lock()
		a.unavailableUntil = time.Now().Add(unavailablePeriod)
		a.mutex.Unlock()
	}
	a.endTurn(t, len(t.requests) == 0)
	return true
}

func (a *admission) endTurn(t *turn, isAccepted bool) {
	if isAccepted {
		a.sendSchedules(t.submissions)
	} else {
		for _, entry := range t.submissions {
			entry.connection.refuse(entry.SubmitHeader, false)
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	queue := &t.member.queue
	if queue.isServed = false; len(queue.submissions) > 0 {
		a.turns = append(a.turns, t.member)
	}
}

// removeForgeries checks a turn in one batch. Only if that fails does it check each submission, and
// it then closes the connections that sent a bad signature.
func (a *admission) removeForgeries(submissions []submission) []submission {
	if a.verifyRequests(listRequests(submissions)) {
		return submissions
	}
	isForger := make(map[*connection]bool)
	return slices.DeleteFunc(submissions, func(entry submission) bool {
		if !isForger[entry.connection] && !a.verifyRequests(entry.Requests) {
			isForger[entry.connection] = true
			a.counters.InvalidInputs.Add(1)
			entry.connection.link.Abort()
		}
		return isForger[entry.connection]
	})
}

func (a *admission) verifyRequests(requests []*protocol.Request) bool {
	return a.getEpochs().Latest().VerifyRequests(requests) == nil
}

func listRequests(submissions []submission) (requests []*protocol.Request) {
	if len(submissions) == 1 {
		return submissions[0].Requests
	}
	for _, entry := range submissions {
		requests = append(requests, entry.Requests...)
	}
	return requests
}
