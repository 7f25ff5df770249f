package mempool

import "time"

const (
	minCredit = 32 << 10
	// idleCredit, times the window factor, is the least credit of a lane whose batches wait in no queue, so that a burst starts at once.
	idleCredit = 256 << 10
)

// computeCredit returns the weight that a lane delivers to a quorum within target, given that it delivered weight within latency.
func computeCredit(weight int, latency, target time.Duration, windowFactor int) int {
	credit := int(float64(weight) * float64(target) / float64(max(latency, time.Millisecond)))
	if latency < target/2 {
		return max(credit, idleCredit*windowFactor)
	}
	return max(credit, minCredit)
}
