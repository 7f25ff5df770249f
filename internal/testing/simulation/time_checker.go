package simulation

import (
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// maxLagTimeouts is the promised age of a block's time when it is first prepared, in units of the view
// timeout plus the write delay.
const maxLagTimeouts = 20

// roundTripsPerTimeout is the lowest number of round trips in a timeout.
const roundTripsPerTimeout = 12

// timeChecker checks the time of executed blocks against the true time.
type timeChecker struct {
	simulation *Simulation
	// prepares describes the PREPAREs of correct replicas, by block hash.
	prepares map[protocol.Hash]prepareRecord
	// maxWriteDelay is the longest that any replica has reported, and maxCorrectWriteDelay that a correct one has.
	maxWriteDelay, maxCorrectWriteDelay time.Duration
}

type prepareRecord struct {
	// firstAt is the simulated time of the first PREPARE.
	firstAt time.Duration
	// maxLag is the highest age of the block's time that one of its voters may accept.
	maxLag time.Duration
}

func (t *timeChecker) recordWriteDelay(sender *process, delay time.Duration) {
	delay = min(delay, peers.MaxWriteDelay)
	if t.maxWriteDelay = max(t.maxWriteDelay, delay); !sender.isFaulty {
		t.maxCorrectWriteDelay = max(t.maxCorrectWriteDelay, delay)
	}
}

func (t *timeChecker) recordPrepare(voter *process, block protocol.BlockID) {
	s := t.simulation
	record, found := t.prepares[block.Hash]
	if !found {
		record.firstAt = s.Now()
	}
	record.maxLag = max(record.maxLag, t.getMaxLag(voter.instance))
	t.prepares[block.Hash] = record
}

// getMaxLag returns the age of a block's time up to which voter may now send its PREPARE.
func (t *timeChecker) getMaxLag(voter *instance) time.Duration {
	s := t.simulation
	timeout := s.Committee.BaseTimeout
	// A status is expensive, and matters only if the time may be too old for the base timeout.
	if time.Duration(s.GetTrueTime()-s.history.getTip().Time) > maxLagTimeouts*timeout {
		// The view timeout grows with claimed write delays too, so it must not count unless the voter needs a Byzantine replica.
		if voter.hasCorrectQuorum(timeout + 2*t.maxCorrectWriteDelay) {
			roundTrip := time.Duration(voter.node.GetStatus().RoundTripMs+1) * time.Millisecond
			return maxLagTimeouts * (max(timeout, roundTripsPerTimeout*roundTrip) + t.maxCorrectWriteDelay)
		}
		timeout = max(timeout, voter.getViewTimeout())
	}
	// A vote is sent after the write in progress and its own, and the timeout may have fallen meanwhile.
	if previous := voter.previousTimeout; s.Now()-previous.endedAt <= 2*t.maxWriteDelay+s.Committee.TickInterval() {
		timeout = max(timeout, previous.timeout)
	}
	return maxLagTimeouts * (timeout + t.maxWriteDelay)
}

// statusRun is a series of statuses of a correct, voting peer on one connection in one epoch.
type statusRun struct {
	firstAt, lastAt time.Duration
	epoch           protocol.Epoch
	generation      int
}

// continuesRun reports whether the connection and the epoch of run last, and whether its last status is recent.
func (i *instance) continuesRun(sender *process, run statusRun) bool {
	s := i.simulation
	return s.Now()-run.lastAt < s.Committee.BaseTimeout/2 && run.epoch == i.epochs.Latest().Epoch &&
		run.generation == s.network.links[i.process.address][sender.address].generation
}

func (i *instance) recordStatus(sender *process, received packet) {
	status, isStatus := received.message.(*protocol.Status)
	if !isStatus || sender.isFaulty {
		return
	}
	if !status.Voting || received.epoch != i.epochs.Latest().Epoch {
		delete(i.statusRuns, sender)
		return
	}
	s := i.simulation
	run, found := i.statusRuns[sender]
	if !found || !i.continuesRun(sender, run) {
		run = statusRun{firstAt: s.Now(), epoch: received.epoch, generation: s.network.links[i.process.address][sender.address].generation}
	}
	run.lastAt = s.Now()
	i.statusRuns[sender] = run
}

// hasCorrectQuorum reports whether the instance has heard enough correct voters for a quorum throughout the last duration.
func (i *instance) hasCorrectQuorum(duration time.Duration) bool {
	committee, voterCount := i.epochs.Latest(), 1
	for sender, run := range i.statusRuns {
		if committee.IsVoter(sender.replica) && i.continuesRun(sender, run) && i.simulation.Now()-run.firstAt >= duration {
			voterCount++
		}
	}
	return voterCount >= committee.Quorum()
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
	if len(block.Batches) > 0 && lag > record.maxLag {
		s.Failf("time: sequence %d orders requests at a time that was %v old when it was prepared, expected at most %v", block.Sequence, lag, record.maxLag)
	}
}
