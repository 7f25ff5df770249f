package session

import (
	"testing"
	"time"
)

func TestWindowFollowsTheRateUpToALimit(t *testing.T) {
	const windowWeight = 20_000
	m := newModel(t, 4, 1)
	m.delay = 2 * millisecond
	c := m.addClient(func(config *Config) { config.WindowWeight, config.ScalesWindow = windowWeight, true })
	c.offerLoad(time.Second)
	requestWeight := c.calls[0].Request.Weight()
	for _, step := range []struct {
		interval       time.Duration
		expectedWeight int
	}{
		{5 * millisecond, 60 * requestWeight},
		{millisecond, maxBusyWindowFactor * windowWeight},
		{50 * millisecond, windowWeight},
	} {
		c.interval = step.interval
		c.offerLoad(time.Second)
		if actual := c.session.getWindowWeight(); 10*actual < 9*step.expectedWeight || 10*actual > 11*step.expectedWeight {
			t.Errorf("the window is %d with a request every %v, expected about %d", actual, step.interval, step.expectedWeight)
		}
	}
	c.requireAllSaved(time.Second)
}
