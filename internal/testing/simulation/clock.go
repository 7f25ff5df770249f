package simulation

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// startTime is the true time of day at which every run starts.
var startTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// GetTrueTime returns what a correct wall clock reads.
func (s *Simulation) GetTrueTime() protocol.Timestamp {
	return protocol.Timestamp(startTime.Add(s.Now()).UnixNano())
}

// SetWallClockError makes the wall clocks of machines jump to the true time plus offset. Monotonic
// clocks and timers are not affected.
func (s *Simulation) SetWallClockError(offset time.Duration, addresses ...protocol.MemberID) {
	s.tracef("wall clocks of %v are off by %v", addresses, offset)
	s.forEachProcess(addresses, func(p *process) { p.wallClockError, p.hadWrongClock = offset, true })
}

// ClearClockOrigins makes the next start of stopped processes the first one after a reboot.
func (s *Simulation) ClearClockOrigins(addresses ...protocol.MemberID) {
	s.forEachProcess(addresses, func(p *process) { p.clockOrigin = time.Time{} })
}

// ConfirmClocks does what the operators of running processes do with "viewsync clock confirm".
func (s *Simulation) ConfirmClocks(addresses ...protocol.MemberID) {
	s.forEachProcess(addresses, func(p *process) { p.instance.node.ConfirmClock(startTime.Add(p.wallClockError)) })
}

func (i *instance) ReadWallClock() protocol.Timestamp {
	return i.simulation.GetTrueTime() + protocol.Timestamp(i.process.wallClockError)
}

func (i *instance) ReadBootClock() time.Duration { return i.simulation.Now() }
