package backfill

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// scrubPeriod is the time from the end of one pass over the history to the start of the next.
const scrubPeriod = 24 * time.Hour

// Scrubber checks the snapshots and the stored history, so that damage is repaired while the state or the peers
// still have the data.
type Scrubber struct {
	config      Config
	isScrubbing bool
	// next is the next sequence to check in the pass that ends at last.
	next, last protocol.Sequence
	snapshots  storage.SnapshotScrub
	nextPassAt time.Duration
}

// NewScrubber returns a scrubber whose first pass ends at lastStored.
func NewScrubber(config Config, lastStored protocol.Sequence) *Scrubber {
	return &Scrubber{config: config, next: 1, last: lastStored}
}

// Scrub checks the next part of the history. It is called once per status interval.
func (s *Scrubber) Scrub() {
	c, position := &s.config, s.config.GetPosition()
	if s.isScrubbing || c.Tuning.ScrubBytesPerSecond == 0 || c.Runtime.Now() < s.nextPassAt || position.IsCatchingUp || position.HasBacklog {
		return
	}
	if s.next == 0 {
		s.next, s.last, s.snapshots = 1, position.Top.Sequence, storage.SnapshotScrub{}
	}
	// A process that started without a block has just written its snapshots.
	if s.last == 0 || s.next > s.last && s.snapshots.IsDone() {
		s.next, s.nextPassAt = 0, c.Runtime.Now()+scrubPeriod
		return
	}
	s.isScrubbing = true
	byteLimit := max(1, int(float64(c.Tuning.ScrubBytesPerSecond)*c.Peers.Timing().StatusInterval().Seconds()))
	c.Runtime.Submit(environment.QueueBackground, func() { s.checkNextPart(byteLimit) }, func() { s.isScrubbing = false })
}

// checkNextPart runs off the loop, which leaves the position of the pass alone meanwhile.
func (s *Scrubber) checkNextPart(byteLimit int) {
	if byteLimit -= s.config.Store.ScrubSnapshots(&s.snapshots, byteLimit); byteLimit <= 0 || s.next > s.last {
		return
	}
	next := s.config.Store.Scrub(s.next, byteLimit)
	if next <= s.next {
		// The store has wrapped around.
		next = s.last + 1
	}
	s.next = next
}
