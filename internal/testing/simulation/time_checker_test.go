package simulation

import (
	"testing"
	"time"
)

func TestTimeCheckerCountsAByzantineWriteDelayOnlyWhileAQuorumNeedsIt(t *testing.T) {
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(3)}, func(s *Simulation) {
		s.times.recordWriteDelay(s.processes[3], time.Hour)
		s.RunFor((maxLagTimeouts + 1) * baseTimeout)
		if actual := s.times.getMaxLag(s.processes[0].instance); actual >= 11*time.Second {
			s.Failf("with a correct quorum, a time may be %v old, expected about 10s", actual)
		}
		s.Kill(2)
		if actual := s.times.getMaxLag(s.processes[0].instance); actual < 70*time.Second {
			s.Failf("without a correct quorum, a time may be %v old, expected 70s", actual)
		}
	})
}
