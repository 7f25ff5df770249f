package simulation

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/byzantine"
)

// maxPausedMessages is the number of messages that the sockets of a paused process buffer.
const maxPausedMessages = 256

// instance is one run of a process, from its start to its death. It is the node's Environment.
type instance struct {
	simulation       *Simulation
	process          *process
	node             *node.Node
	byzantineReplica *byzantine.Replica
	application      *hashApplication
	// epochs ends with the one that the node's messages carry.
	epochs *protocol.Epochs
	// clockOffset is the difference between the instance's clock and the simulated time.
	clockOffset  time.Duration
	serialQueues [environment.QueueCount]serialQueue
	eventQueue   eventQueue
	// lastExecuted is the last block that this instance executed, or 0.
	lastExecuted protocol.Sequence
	// recentReplies holds the replies of the latest blocks.
	recentReplies   [][]protocol.Reply
	previousTimeout endedTimeout
	statusRuns      map[*process]statusRun
	// receptions is indexed by the sending replica.
	receptions [][protocol.ClassCount]reception
	// isListening is false while the process opens its data directory.
	isListening    bool
	hasFailed      bool
	isShuttingDown bool

	isPaused                     bool
	pausedEvents, pausedMessages []func()
}

type task struct {
	work, done func()
}

type serialQueue struct {
	// tasks holds the running task, then the waiting ones.
	tasks          []task
	lastCompletion time.Duration
}

// runEvent runs callback unless the instance has died or is paused.
func (i *instance) runEvent(callback func()) {
	switch {
	case i.process.instance != i || i.hasFailed:
	case i.isPaused:
		i.pausedEvents = append(i.pausedEvents, callback)
	default:
		callback()
	}
}

func (i *instance) receive(sender *process, received packet) {
	if i.isPaused {
		if len(i.pausedMessages) < maxPausedMessages {
			i.pausedMessages = append(i.pausedMessages, func() { i.receive(sender, received) })
		} else {
			i.simulation.network.losePacket(sender, i.process, received)
		}
		return
	}
	i.scheduleEvent(func() {
		s := i.simulation
		i.chargeMessage()
		route := uint64(sender.address)<<48 | uint64(i.process.address)<<32
		s.result.TraceDigest = mixHash(mixHash(s.result.TraceDigest, uint64(s.Now())), route|uint64(received.checksum))
		s.traceMessage(sender, i.process, received.message)
		s.epochMessages[received.epoch].recordReceived(i.process, received.message)
		i.recordStatus(sender, received)
		if i.byzantineReplica == nil || i.byzantineReplica.AcceptMessage(sender.replica, received.message) {
			i.node.HandleMessage(sender.replica, received.epoch, received.message)
		}
	})
}

// resume runs what became due during a pause. A real process may see either its expired timers or its
// buffered messages first.
func (i *instance) resume() {
	first, second := i.pausedEvents, i.pausedMessages
	if i.simulation.drawEvent(0.5) {
		first, second = second, first
	}
	i.isPaused, i.pausedEvents, i.pausedMessages = false, nil, nil
	for _, callback := range append(first, second...) {
		i.runEvent(callback)
	}
}

func (i *instance) Now() time.Duration { return i.simulation.Now() + i.clockOffset }

func (i *instance) After(delay time.Duration, callback func()) {
	i.simulation.After(delay, func() { i.scheduleEvent(callback) })
}

func (i *instance) Submit(queue environment.Queue, work, done func()) {
	if done == nil {
		done = func() {}
	}
	if queue.IsSerial() {
		serial := &i.serialQueues[queue]
		if serial.tasks = append(serial.tasks, task{work, done}); len(serial.tasks) == 1 {
			i.runSerialTask(queue)
		}
		return
	}
	i.After(i.drawTaskDuration(queue), func() {
		i.runMeteredWork(work, done)
	})
}

// drawTaskDuration also records when a slowed task and its completion end, which may be after the fault.
func (i *instance) drawTaskDuration(queue environment.Queue) time.Duration {
	s := i.simulation
	duration := s.drawLatency(i.process.queueLatencies[queue]) + i.drawTaskStall()
	if duration > defaultQueueLatencies[queue].Max {
		s.slowTasksEndAt = max(s.slowTasksEndAt, s.Now()+duration+duration/4)
	}
	return duration
}

// runSerialTask runs work and done as separate events, so that a crash, a message or the next task's
// work can fall between them.
func (i *instance) runSerialTask(queue environment.Queue) {
	s, serial := i.simulation, &i.serialQueues[queue]
	duration := i.drawTaskDuration(queue)
	i.After(duration, func() {
		current := serial.tasks[0]
		i.runMeteredWork(current.work, func() {
			serial.lastCompletion = max(serial.lastCompletion, s.Now()+s.drawLatency(Latency{0, duration / 4}))
			i.After(serial.lastCompletion-s.Now(), current.done)
			if serial.tasks = slices.Delete(serial.tasks, 0, 1); len(serial.tasks) > 0 {
				i.runSerialTask(queue)
			}
		})
	})
}

func (i *instance) Send(to protocol.MemberID, message protocol.Message) {
	if !i.hasFailed {
		i.simulation.network.send(i.process, to, message)
	}
}

func (i *instance) Broadcast(message protocol.Message, excluded ...protocol.MemberID) {
	if !i.hasFailed {
		i.simulation.network.broadcast(i.process, message, excluded...)
	}
}

func (i *instance) NewNonce() protocol.Nonce { return i.simulation.newNonce() }

func (s *Simulation) newNonce() (nonce protocol.Nonce) {
	binary.BigEndian.PutUint64(nonce[:], s.random.Uint64())
	// The checker reads the time back, to tell whether a recovery began after a disk loss.
	binary.BigEndian.PutUint64(nonce[8:], uint64(s.Now()))
	return nonce
}

func getNonceTime(nonce protocol.Nonce) time.Duration {
	return time.Duration(binary.BigEndian.Uint64(nonce[8:]))
}

// Fail turns an injected disk error into a power loss in the middle of a write.
func (i *instance) Fail(err error) {
	if !errors.Is(err, errInjected) {
		i.simulation.Failf("replica %d stopped: %v", i.process.replica, err)
	}
	i.hasFailed = true
	i.simulation.After(0, func() {
		if i.process.instance == i {
			i.process.handleDiskError()
		}
	})
}

// Sleep implements environment.Environment. The duration of simulated work is drawn when it is submitted.
func (i *instance) Sleep(time.Duration) {}
