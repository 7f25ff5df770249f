package mempool

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/testing/fixture"
)

type manualClock struct {
	environment.Environment
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

func newTestLanes(clock *manualClock, size int) *Lanes {
	runtime := environment.Runtime{Environment: clock}
	return NewLanes(runtime, peers.NewTable(runtime, 1, fixture.NewCommittee(size)), nil, new(environment.NewDefaultTuning(size)))
}

func (c *manualClock) Submit(_ environment.Queue, work, done func()) {
	work()
	done()
}
