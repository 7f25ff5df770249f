package server

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/network/transport"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/support/wallclock"
)

// loop is the production environment.Environment. It is a mutex, not a goroutine: whoever has an
// event runs it, then releases the mutex and carries out its effects. A message therefore travels
// from a socket through the node to other sockets without a hand-off between threads.
type loop struct {
	transport *transport.Transport
	origin    time.Time
	timers    *timers
	queues    [environment.QueueCount]*queue
	onEpoch   func(*protocol.Epochs)
	onFailure func(error)
	// goroutines holds every goroutine that runs tasks or timers.
	goroutines sync.WaitGroup
	// stopContext ends with stop.
	stopContext context.Context
	cancel      context.CancelFunc
	busyTime    atomic.Int64

	mutex     sync.Mutex
	isStopped bool
	committee *protocol.Committee
	effects   *effects // of the running event
}

// effects is the part of an event's work that happens after it has left the loop.
type effects struct {
	// meter is that of the peer that caused the event, or nil.
	meter  *workMeter
	outbox transport.Outbox
	// bulkMessages are large and need no order, so they are also encoded outside the loop.
	bulkMessages []addressedMessage
	verifyTasks  []task
	wakeQueues   [environment.QueueCount]bool
}

type addressedMessage struct {
	to      protocol.MemberID
	epoch   protocol.Epoch
	message protocol.Message
}

var effectsPool = sync.Pool{New: func() any { return new(effects) }}

// newLoop starts the goroutines of the timers and the serial queues. The callbacks must not block.
func newLoop(t *transport.Transport, onEpoch func(*protocol.Epochs), onFailure func(error)) (*loop, error) {
	timers, err := newTimers()
	if err != nil {
		return nil, err
	}
	// Now must be positive even if the clock has not advanced.
	l := &loop{transport: t, committee: t.Genesis, onEpoch: onEpoch, origin: time.Now().Add(-time.Second), timers: timers, onFailure: onFailure}
	l.stopContext, l.cancel = context.WithCancel(context.Background())
	for name := range environment.QueueCount {
		l.queues[name] = newQueue(name)
		if name.IsSerial() {
			l.goroutines.Go(func() { l.runSerialQueue(l.queues[name]) })
		}
	}
	l.goroutines.Go(func() { timers.run(func() { l.runEvent(func() { timers.runExpired(l.Now) }) }) })
	return l, nil
}

// stop drops every later event and waits for running tasks and for the queued log writes.
func (l *loop) stop() {
	l.mutex.Lock()
	l.isStopped = true
	l.mutex.Unlock()
	l.cancel()
	l.timers.close()
	for _, q := range l.queues {
		q.close()
	}
	l.goroutines.Wait()
}

// runEvent runs event on the loop, unless the loop has stopped, and reports whether it ran.
// Signature checks that event submits run on other goroutines.
func (l *loop) runEvent(event func()) bool { return l.runMeteredEvent(nil, event) }

func (l *loop) runMeteredEvent(meter *workMeter, event func()) bool {
	e := l.enter(meter, event)
	if e != nil {
		l.applyEffects(e, false)
	}
	return e != nil
}

// runPeerEvent is runEvent for the goroutine that reads from a peer. It runs the event's signature
// check itself, so a peer that sends expensive input delays only its own later messages.
func (l *loop) runPeerEvent(meter *workMeter, event func()) {
	e := l.enter(meter, event)
	if e == nil {
		return
	}
	if check := l.applyEffects(e, true); check.work != nil {
		meter.runWork(func() { l.queues[environment.QueueVerify].runWork(check) })
		if check.done != nil {
			l.runMeteredEvent(meter, check.done)
		}
	}
}

// enter returns the effects of event, or nil if the loop has stopped.
func (l *loop) enter(meter *workMeter, event func()) *effects {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped {
		return nil
	}
	start := l.Now()
	l.effects = effectsPool.Get().(*effects)
	l.effects.meter = meter
	event()
	duration := l.Now() - start
	l.busyTime.Add(int64(duration))
	meter.addLoopTime(duration)
	return l.effects
}

// applyEffects starts the tasks and sends the messages of an event. If shouldKeepCheck is true, it
// returns the first signature check, if any, instead of starting it.
func (l *loop) applyEffects(e *effects, shouldKeepCheck bool) (kept task) {
	meter := e.meter
	for name, shouldWake := range e.wakeQueues {
		if shouldWake {
			l.queues[name].wake()
		}
	}
	for index, check := range e.verifyTasks {
		if index == 0 && shouldKeepCheck {
			kept = check
		} else {
			l.goroutines.Go(func() { l.runConcurrentTask(meter, l.queues[environment.QueueVerify], check) })
		}
	}
	meter.runWork(func() { l.sendMessages(e) })
	clear(e.verifyTasks)
	clear(e.bulkMessages)
	clear(e.wakeQueues[:])
	e.verifyTasks, e.bulkMessages = e.verifyTasks[:0], e.bulkMessages[:0]
	effectsPool.Put(e)
	return kept
}

func (l *loop) sendMessages(e *effects) {
	e.outbox.Flush()
	for _, bulk := range e.bulkMessages {
		l.enqueueMessage(&e.outbox, bulk)
		e.outbox.Flush()
	}
}

func (l *loop) enqueueMessage(outbox *transport.Outbox, addressed addressedMessage) {
	kind := addressed.message.Kind()
	payload := protocol.EncodeMessage(addressed.epoch, addressed.message)
	if kind.IsReliable() {
		l.transport.EnqueueReliable(outbox, addressed.to, kind.Class(), payload)
	} else {
		l.transport.Enqueue(outbox, addressed.to, kind.Class(), payload)
	}
}

// Now implements environment.Environment.
func (l *loop) Now() time.Duration { return time.Since(l.origin) }

// After implements environment.Environment.
func (l *loop) After(delay time.Duration, callback func()) {
	l.timers.add(l.Now(), delay, callback)
}

// Submit implements environment.Environment.
func (l *loop) Submit(name environment.Queue, work func(), done func()) {
	if l.isStopped {
		return
	}
	q, submitted := l.queues[name], task{work: work, done: done}
	q.length.Add(1)
	switch {
	case name.IsSerial():
		q.push(submitted)
		l.effects.wakeQueues[name] = true
	case name == environment.QueueVerify:
		l.effects.verifyTasks = append(l.effects.verifyTasks, submitted)
	default:
		l.goroutines.Go(func() { l.runConcurrentTask(nil, q, submitted) })
	}
}

// Sleep implements environment.Environment.
func (l *loop) Sleep(duration time.Duration) {
	_ = wait.Sleep(l.stopContext, duration) // A stop only shortens the sleep.
}

// Send implements environment.Environment.
func (l *loop) Send(to protocol.MemberID, message protocol.Message) {
	switch class := message.Kind().Class(); {
	case l.isStopped:
	case class == protocol.ClassBulk:
		l.effects.bulkMessages = append(l.effects.bulkMessages, addressedMessage{to, l.committee.Epoch, message})
	default:
		l.enqueueMessage(&l.effects.outbox, addressedMessage{to, l.committee.Epoch, message})
	}
}

// Broadcast implements environment.Environment. It begins after this replica, so that no replica is
// always served last.
func (l *loop) Broadcast(message protocol.Message, excluded ...protocol.MemberID) {
	if l.isStopped {
		return
	}
	class, payload, members := message.Kind().Class(), protocol.EncodeMessage(l.committee.Epoch, message), l.committee.ListActive()
	ownIndex, _ := slices.BinarySearch(members, l.transport.Self)
	for offset := range members {
		if member := members[(ownIndex+offset)%len(members)]; member != l.transport.Self && !slices.Contains(excluded, member) {
			l.transport.Enqueue(&l.effects.outbox, member, class, payload)
		}
	}
}

// EnterEpoch implements environment.Environment.
func (l *loop) EnterEpoch(epochs *protocol.Epochs) {
	l.committee = epochs.Latest()
	l.onEpoch(epochs)
}

// ReadWallClock implements environment.Environment.
func (l *loop) ReadWallClock() protocol.Timestamp { return protocol.Timestamp(time.Now().UnixNano()) }

// ReadBootClock implements environment.Environment.
func (l *loop) ReadBootClock() time.Duration { return wallclock.ReadBootClock() }

// NewNonce implements environment.Environment.
func (l *loop) NewNonce() (nonce protocol.Nonce) {
	_, _ = rand.Read(nonce[:]) // documented never to return an error
	return nonce
}

// Fail implements environment.Environment. Nothing is sent or submitted afterwards, and no further event runs.
func (l *loop) Fail(err error) {
	l.isStopped = true
	l.onFailure(err)
}
