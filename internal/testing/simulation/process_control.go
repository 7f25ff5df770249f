package simulation

import (
	"errors"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/memoryfs"
)

func (s *Simulation) forEachProcess(addresses []protocol.MemberID, action func(*process)) {
	for _, address := range addresses {
		action(s.processes[address])
	}
}

// Start starts the stopped processes among addresses.
func (s *Simulation) Start(addresses ...protocol.MemberID) {
	s.forEachProcess(addresses, (*process).start)
}

// Kill ends processes as SIGKILL does: unsynced writes survive, and peers are refused.
func (s *Simulation) Kill(addresses ...protocol.MemberID) {
	s.forEachProcess(addresses, func(p *process) { p.stop(false) })
}

// Crash cuts the power of machines: unsynced writes may be lost, and peers hear nothing.
func (s *Simulation) Crash(addresses ...protocol.MemberID) {
	s.forEachProcess(addresses, func(p *process) { p.stop(true) })
	s.ClearClockOrigins(addresses...)
}

// Shutdown ends a process as SIGTERM does, once it has handed over its view or after 1 s. It returns
// at once, and calls onStopped, unless it is nil, when the process has ended.
func (s *Simulation) Shutdown(address protocol.MemberID, onStopped func()) {
	const pollInterval, timeout = 5 * time.Millisecond, time.Second
	p := s.processes[address]
	stopping, deadline := p.getListener(), s.Now()+timeout
	if stopping == nil {
		return
	}
	s.tracef("shutdown %d", address)
	stopping.isShuttingDown = true
	var poll func()
	poll = func() {
		if s.Now() < deadline && !stopping.node.IsHandoverComplete() {
			stopping.After(pollInterval, poll)
			return
		}
		if err := stopping.node.Close(); err != nil && !errors.Is(err, errInjected) {
			s.Failf("replica %d cannot close: %v", p.replica, err)
		}
		p.stop(false)
		if onStopped != nil {
			onStopped()
		}
	}
	stopping.After(0, func() {
		stopping.node.BeginShutdown()
		stopping.After(0, poll)
	})
}

// Pause freezes running processes as SIGSTOP does.
func (s *Simulation) Pause(addresses ...protocol.MemberID) {
	s.tracef("pause %v", addresses)
	s.forEachProcess(addresses, func(p *process) {
		if p.instance != nil {
			p.instance.isPaused = true
		}
	})
}

// Resume continues paused processes.
func (s *Simulation) Resume(addresses ...protocol.MemberID) {
	s.tracef("resume %v", addresses)
	s.forEachProcess(addresses, func(p *process) {
		if p.instance != nil && p.instance.isPaused {
			p.instance.resume()
		}
	})
}

// SetQueueLatency sets the duration of later tasks of one queue. QueueLog is the disk.
func (s *Simulation) SetQueueLatency(address protocol.MemberID, queue environment.Queue, latency Latency) {
	s.tracef("queue %d of %d takes %v", queue, address, latency)
	s.processes[address].queueLatencies[queue] = latency
}

// ResetQueueLatencies restores the default task durations of a process.
func (s *Simulation) ResetQueueLatencies(address protocol.MemberID) {
	s.processes[address].queueLatencies = defaultQueueLatencies
}

// FailDiskAfter makes the disk fail after operationCount more writes, which stops the process.
func (s *Simulation) FailDiskAfter(address protocol.MemberID, operationCount int) {
	s.tracef("disk of %d fails after %d operations", address, operationCount)
	s.processes[address].disk.FailAfter(operationCount, errInjected)
	s.processes[address].hasInjectedError = true
}

// GetDisk returns the live disk of a process. Clone it to keep a backup.
func (s *Simulation) GetDisk(address protocol.MemberID) *memoryfs.FileSystem {
	return s.processes[address].disk
}

// ReplaceDisk kills a process and gives it disk, which is empty or a backup. The checks then accept
// that the replica has forgotten its votes.
func (s *Simulation) ReplaceDisk(address protocol.MemberID, disk *memoryfs.FileSystem) {
	p := s.processes[address]
	p.stop(false)
	p.disk, p.diskLoss = disk, &diskLoss{at: s.Now(), isEmpty: len(disk.ListAll()) == 0}
	s.tracef("replace disk of %d, empty %t", address, p.diskLoss.isEmpty)
	p.isDamaged, p.mayLoseVotes = false, true
	s.ClearClockOrigins(address)
	p.dataLostAt = s.Now()
	for _, checker := range s.epochMessages {
		checker.forgetVotes(p)
	}
}

// PruneLogs deletes as much history as running processes may, so that a stale replica cannot replay it.
func (s *Simulation) PruneLogs(addresses ...protocol.MemberID) {
	s.tracef("prune %v", addresses)
	for _, address := range addresses {
		store := s.GetNode(address).Store()
		s.processes[address].dataLostAt = s.Now()
		if _, err := store.Prune(store.PruneLimit()); err != nil {
			s.Failf("replica %d cannot prune: %v", address, err)
		}
	}
}

// DamageDisk inverts bitCount random bits on the disk of a running or stopped process.
func (s *Simulation) DamageDisk(address protocol.MemberID, bitCount int) {
	p := s.processes[address]
	for range bitCount {
		s.tracef("damage file %q of %d", p.disk.FlipRandomBit(s.random.Uint64()), address)
	}
	p.isDamaged, p.mayLoseVotes = true, true
}

// IsRunning reports whether the process has started and not stopped. A paused process is running.
func (s *Simulation) IsRunning(address protocol.MemberID) bool {
	p := s.processes[address]
	return p.instance != nil && p.instance.node != nil
}

// GetNode returns the node of a running process.
func (s *Simulation) GetNode(address protocol.MemberID) *node.Node {
	if !s.IsRunning(address) {
		s.Failf("process %d is not running", address)
	}
	return s.processes[address].instance.node
}

// GetStatus returns the status of a running process.
func (s *Simulation) GetStatus(address protocol.MemberID) node.Status {
	return s.GetNode(address).GetStatus()
}

// FreezeViewTimers disables or enables every timeout that leads to a SUSPECT, in running processes
// and in those that start later.
func (s *Simulation) FreezeViewTimers(isFrozen bool) {
	s.Tuning.FreezeViewTimers = isFrozen
	for _, p := range s.processes {
		if s.IsRunning(p.address) {
			p.instance.node.FreezeViewTimers(isFrozen)
		}
	}
}
