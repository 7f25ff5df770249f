package groupcommit

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
)

// runningClock advances with every reading, as a real clock does and the simulator's does not.
type runningClock struct {
	environment.Environment
	now          time.Duration
	completeTask func()
}

func (c *runningClock) Now() time.Duration {
	c.now++
	return c.now
}

func (c *runningClock) Submit(_ environment.Queue, _, done func()) { c.completeTask = done }

func TestFinishedWriteCountsInTheWriteDelayUntilItDecays(t *testing.T) {
	for name, durations := range map[string][]time.Duration{
		"one slow write":                {450 * time.Millisecond},
		"a slow write, then a fast one": {2 * time.Second, time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			clock := &runningClock{}
			queue := New(clock, nil)
			for _, duration := range durations {
				queue.AfterSync(func() {})
				queue.Advance()
				clock.now += duration
				clock.completeTask()
			}
			if delay := queue.GetWriteDelay(); delay < durations[0]*99/100 {
				t.Errorf("the write delay is %v, expected about %v", delay, durations[0])
			}
			clock.now += maxWriteMemory
			if delay := queue.GetWriteDelay(); delay != 0 {
				t.Errorf("the write delay is %v after %v, expected 0", delay, maxWriteMemory)
			}
		})
	}
}
