package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
)

// Each disk is replaced only after the previous replica votes again, so at most 1 replica is faulty at a time.
// Nothing is dropped or delayed. The low backfill rate stands for a history of some hundred GB.
func TestRollingDiskLossesKeepHistory(t *testing.T) {
	config := Config{Size: 4, AdjustTuning: func(tuning *environment.Tuning) { tuning.BackfillBytesPerSecond = 20 << 10 }}
	runSchedule(t, config, func(s *Simulation) {
		first := s.SaveRequest(0, time.Second).Reply.Sequence
		s.StartLoad(Load{Interval: Latency{5 * time.Millisecond, 10 * time.Millisecond}, Window: 4, PaddingSize: 4000})
		s.RunFor(3 * time.Second)
		s.StopLoad()
		for _, replica := range s.ListReplicas() {
			replaceWithEmptyDisk(s, replica)
			s.RunFor(5 * time.Second)
		}
		s.RunFor(10 * time.Minute)
		if holders := listHolders(s, first); len(holders) == 0 {
			t.Errorf("no replica holds saved block %d of %d, expected at least 1", first, s.GetLastExecuted())
		}
	})
}
