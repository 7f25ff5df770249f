package simulation

import (
	"testing"
	"time"
)

// The rejoiner reaches only the 10 Byzantine replicas, which answer correctly but late. After the heal, all 21 correct
// replicas are connected and the Byzantine replicas only stop answering the rejoiner's fetches.
func TestSlowResponsesBeforeHealDoNotDelayRejoin(t *testing.T) {
	for name, responseDelay := range map[string]time.Duration{"control": 0, "delay_9s": 9 * time.Second} {
		t.Run(name, func(t *testing.T) {
			const rejoiner = 0
			byzantineReplicas, correct := listRange(21, 10), listRange(1, 20)
			config := Config{Size: 31, Byzantine: listScriptedByzantine(byzantineReplicas...), CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30}
			runSchedule(t, config, func(s *Simulation) {
				cutBothWays(s, replicas{rejoiner}, correct)
				delayed := s.Delay(blockResponses.SentBy(byzantineReplicas...).SentTo(rejoiner), responseDelay)
				for range 5 {
					s.SaveRequest(1, time.Second)
					s.WaitForConvergence(time.Minute, rejoiner)
				}
				delayed.Remove()
				s.Drop(blockResponses.SentBy(byzantineReplicas...).SentTo(rejoiner))
				s.SaveRequest(1, time.Second)
				s.RunFor(time.Second)
				s.Heal()
				requireTimelyRejoin(t, s, rejoiner)
			})
		})
	}
}
