package session

import (
	"testing"
	"time"
)

func TestOnlyADenseStreamOfSmallRequestsIsSentLessOften(t *testing.T) {
	for name, test := range map[string]struct {
		sentCount, requestWeight    int
		interval, latency, expected time.Duration
	}{
		"dense":          {40, 1000, 3 * millisecond, 60 * millisecond, 12 * millisecond},
		"sparse":         {11, 1000, 3 * millisecond, 60 * millisecond, 3 * millisecond},
		"large requests": {40, 12_000, 3 * millisecond, 60 * millisecond, 3 * millisecond},
		"low latency":    {40, 1000, 3 * millisecond, 20 * millisecond, 5 * millisecond},
		"long interval":  {40, 1000, 20 * millisecond, time.Second, 25 * millisecond},
	} {
		s := &Session{config: Config{SendInterval: test.interval}}
		s.sender.sentCount, s.sender.sentWeight = test.sentCount, test.sentCount*test.requestWeight
		s.sender.roundLatency = latencyEstimate{value: test.latency, lowest: test.latency}
		if actual := s.getSendInterval(); actual != test.expected {
			t.Errorf("%s: send interval is %v, expected %v", name, actual, test.expected)
		}
	}
}
