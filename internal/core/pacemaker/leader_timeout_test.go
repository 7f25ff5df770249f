package pacemaker

import (
	"cmp"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

const ms, timeout = time.Millisecond, 500 * time.Millisecond

func TestCheckLeaderTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		observation
		expected reason
	}{
		"idle":                          {observation{}, ""},
		"idle and silent for 500 ms":    {observation{Silence: 500 * ms}, ""},
		"idle and silent for longer":    {observation{Silence: 501 * ms}, reasonUnresponsive},
		"silent while batches wait":     {observation{Silence: 201 * ms, IsUrgent: true}, reasonUnresponsive},
		"silent for 300 ms in its view": {observation{Silence: 300 * ms, IsUrgent: true, HasProposal: true}, ""},
		"silent for longer in its view": {observation{Silence: 301 * ms, IsUrgent: true, HasProposal: true}, reasonUnresponsive},
		"pending commit of 750 ms":      {observation{Age: 750 * ms, LeaderWait: 750 * ms}, ""},
		"older pending commit":          {observation{Age: 751 * ms, LeaderWait: 751 * ms}, reasonDeadline},
		"inherited 300 ms ago":          {observation{Age: time.Minute, LeaderWait: 300 * ms}, ""},
		"inherited earlier":             {observation{Age: time.Minute, LeaderWait: 301 * ms}, reasonDeadline},
		"behind a queue of 1 s":         {observation{Age: 1750 * ms, LeaderWait: 1750 * ms, QueueAllowance: time.Second}, ""},
		"older behind that queue":       {observation{Age: 1751 * ms, LeaderWait: 301 * ms, QueueAllowance: time.Second}, reasonDeadline},
		"late for 2.5 s":                {observation{Score: 2500 * ms}, ""},
		"late for longer":               {observation{Score: 2501 * ms}, reasonScore},
		"2.85 s in an extended view":    {observation{Timeout: 8 * timeout, Extension: 7 * timeout, Age: 2850 * ms, LeaderWait: 2850 * ms}, ""},
		"longer in an extended view":    {observation{Timeout: 8 * timeout, Extension: 7 * timeout, Age: 2851 * ms, LeaderWait: 2851 * ms}, reasonDeadline},
		"inherited in an extended view": {observation{Timeout: 2 * timeout, Age: time.Minute, LeaderWait: 600 * ms}, ""},
	} {
		test.Timeout = cmp.Or(test.Timeout, timeout)
		if checkLeaderTimeout(test.observation) != test.expected {
			t.Errorf("%s: the reason is %q, expected %q", name, checkLeaderTimeout(test.observation), test.expected)
		}
	}
}

func TestScoreToleratesALeaderThatIsLateAFifthOfTheTime(t *testing.T) {
	for lateTickCount, expected := range map[int]reason{0: "", 20: "", 25: reasonScore, 100: reasonScore} {
		o := observation{Timeout: timeout}
		for tick := range 10_000 {
			if o.LeaderWait = 250 * ms; tick%100 < lateTickCount {
				o.LeaderWait++
			}
			o.Score = computeScore(o, 20*ms)
		}
		require.Equal(t, checkLeaderTimeout(o), expected)
	}
}
