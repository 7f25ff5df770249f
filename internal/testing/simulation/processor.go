package simulation

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// taskStallDivisor divides Processor.StealShare into the probability that a task starts on a core that is stalled.
const taskStallDivisor = 4

// Processor describes a machine whose events take time, and whose host withholds its cores. The zero value takes no time.
type Processor struct {
	// MessageTime is the time for which each message that is sent or received delays the later events.
	MessageTime time.Duration
	// StealShare is the fraction of the time, below 1, for which the machine is stalled. Each stall lasts for Stall.
	StealShare float64
	Stall      Latency
}

// eventQueue holds the events that wait for the Processor of an instance.
type eventQueue struct {
	events []func()
	// The last event occupies the processor until busyUntil. The next stall begins at stallsAt.
	busyUntil, stallsAt time.Duration
}

// SetProcessor changes the processors of machines.
func (s *Simulation) SetProcessor(processor Processor, addresses ...protocol.MemberID) {
	s.tracef("processor of %v is %+v", addresses, processor)
	s.forEachProcess(addresses, func(p *process) { p.processor, p.processorSetAt = processor, s.Now() })
}

// scheduleEvent calls runEvent once the processor has run the earlier events.
func (i *instance) scheduleEvent(callback func()) {
	queue := &i.eventQueue
	if i.process.processor == (Processor{}) && len(queue.events) == 0 {
		i.runEvent(callback)
	} else if queue.events = append(queue.events, callback); len(queue.events) == 1 {
		i.runQueuedEvents()
	}
}

func (i *instance) runQueuedEvents() {
	s, queue := i.simulation, &i.eventQueue
	for len(queue.events) > 0 {
		if wait := i.getProcessorFreeAt() - s.Now(); wait > 0 {
			s.After(wait, i.runQueuedEvents)
			return
		}
		i.runEvent(queue.events[0])
		queue.events = queue.events[1:]
	}
}

// getProcessorFreeAt returns the end of the last event, including each stall that begins before that or before now.
func (i *instance) getProcessorFreeAt() time.Duration {
	s, queue, processor := i.simulation, &i.eventQueue, i.process.processor
	queue.stallsAt = max(queue.stallsAt, i.process.processorSetAt)
	for processor.StealShare > 0 && queue.stallsAt <= max(queue.busyUntil, s.Now()) {
		stall := s.drawLatency(processor.Stall)
		queue.busyUntil = max(queue.busyUntil, queue.stallsAt) + stall
		queue.stallsAt += stall + time.Duration(float64(s.drawLatency(processor.Stall))*(1-processor.StealShare)/processor.StealShare)
	}
	return queue.busyUntil
}

// chargeMessage occupies the processor for one message of the running event.
func (i *instance) chargeMessage() {
	i.eventQueue.busyUntil = max(i.eventQueue.busyUntil, i.simulation.Now()) + i.process.processor.MessageTime
}

// drawTaskStall returns the time for which a task waits for its core.
func (i *instance) drawTaskStall() time.Duration {
	if processor := i.process.processor; i.simulation.drawEvent(processor.StealShare / taskStallDivisor) {
		return i.simulation.drawLatency(Latency{0, processor.Stall.Max})
	}
	return 0
}
