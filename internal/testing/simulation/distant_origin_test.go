package simulation

import (
	"testing"
	"time"
)

// No Byzantine replica. One origin is 30 ms away, so its lane weight is 4 times that of its receivers.
func TestDistantOriginDoesNotOverflowItsLane(t *testing.T) {
	for name, requestCount := range map[string]int{"control_1.5MiB": 15, "2.5MiB": 25} {
		t.Run(name, func(t *testing.T) {
			const origin = 30
			runSchedule(t, Config{Size: 31, RetryTimeout: time.Minute, CheckpointBlocks: 8192, CheckpointBytes: 1 << 30}, func(s *Simulation) {
				s.Kill(origin)
				s.Delay(Match{From: replicas{origin}}, 15*time.Millisecond)
				s.Delay(Match{To: replicas{origin}}, 15*time.Millisecond)
				s.Start(origin)
				s.RunFor(3 * time.Second)
				s.Crash(s.GetLeader())
				s.clients[0].origin = origin
				start := s.Now()
				for range requestCount {
					s.clients[0].submit(100, 1000)
				}
				s.WaitForSavedRequests(time.Minute)
				t.Logf("saved after %v, with %d refusals and %d resends", s.Now()-start, countMarks(s, "request_refused"), countMarks(s, "lane_requested"))
				if elapsed := s.Now() - start; elapsed > 3*baseTimeout {
					t.Errorf("the requests took %v, expected one view change of about 0.6s", elapsed)
				}
			})
		})
	}
}
