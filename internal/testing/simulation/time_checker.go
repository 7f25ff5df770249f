package simulation

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// maxLagTimeouts is the promised age of a block's time when it is first prepared, in units of the view
// timeout plus the write delay.
const maxLagTimeouts = 20

// timeChecker checks the time of executed blocks against the true time.
type timeChecker struct {
	simulation *Simulation
	// prepares describes the PREPAREs of correct replicas, by block hash.
	prepares map[protocol.Hash]prepareRecord
	// maxWriteDelay is the longest that a replica has reported. A liar's claim counts while a quorum needs its vote.
	maxWriteDelay time.Duration
}

type prepareRecord struct {
	// firstAt is the simulated time of the first PREPARE.
	firstAt time.Duration
	// timeout is the longest view timeout among the voters.
	timeout time.Duration
}

func (t *timeChecker) recordPrepare(voter *process, block protocol.BlockID) {
	s := t.simulation
	record, found := t.prepares[block.Hash]
	if !found {
		record.firstAt = s.Now()
	}
	record.timeout = max(record.timeout, s.Committee.BaseTimeout)
	// A status is expensive, and matters only if the time may be too old for the base timeout.
	if time.Duration(s.GetTrueTime()-s.history.getTip().Time) > maxLagTimeouts*s.Committee.BaseTimeout {
		record.timeout = max(record.timeout, voter.instance.getViewTimeout())
	}
	// A vote is sent after the write in progress and its own, and the timeout may have fallen meanwhile.
	if previous := voter.instance.previousTimeout; s.Now()-previous.endedAt <= 2*t.maxWriteDelay+s.Committee.TickInterval() {
		record.timeout = max(record.timeout, previous.timeout)
	}
	t.prepares[block.Hash] = record
}

// endedTimeout is the view timeout that a replica had until its backoff was reset or halved.
type endedTimeout struct {
	timeout, endedAt time.Duration
}

func (i *instance) getViewTimeout() time.Duration {
	return time.Duration(i.node.GetStatus().TimeoutMs) * time.Millisecond
}

func (s *Simulation) countUntrustedClocks() (count int) {
	for _, p := range s.processes {
		if p.address == p.replica && (p.isFaulty || p.hadWrongClock) {
			count++
		}
	}
	return count
}

func (t *timeChecker) checkTime(parent, block *protocol.Block) {
	s := t.simulation
	if block.Time < parent.Time {
		s.Failf("time: sequence %d has time %v, expected at least its parent's %v", block.Sequence, block.Time.ToTime(), parent.Time.ToTime())
	}
	if s.countUntrustedClocks() > s.getFaultBudget() {
		return
	}
	record := t.prepares[block.Hash]
	lag := startTime.Add(record.firstAt).Sub(block.Time.ToTime())
	if block.Time > s.GetTrueTime() {
		s.Failf("time: sequence %d has time %v, which is ahead of every correct clock", block.Sequence, block.Time.ToTime())
	}
	if maxLag := maxLagTimeouts * (record.timeout + t.maxWriteDelay); len(block.Batches) > 0 && lag > maxLag {
		s.Failf("time: sequence %d orders requests at a time that was %v old when it was prepared, expected at most %v", block.Sequence, lag, maxLag)
	}
}
