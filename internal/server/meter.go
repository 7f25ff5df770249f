package server

import (
	"runtime"
	"sync"
	"time"

	"mirova.example/viewsync/internal/network/transport"
)

// A step that takes longer than maxImmediateCharge has probably waited for a core. Its excess is added to the same peer's
// later steps, at most deferredChargeFactor times their own time to each. What exceeds maxDeferredCharge is charged at once.
// No step counts for more than maxStepTime, which is also the transport's limit for a frame, so it takes a series of long steps to get there.
// See journal/bugs/r1304-saturated-cores.md.
const (
	maxImmediateCharge   = 4 * time.Millisecond
	deferredChargeFactor = 7
	maxDeferredCharge    = 200 * time.Millisecond
	maxStepTime          = 40 * time.Millisecond
)

// startCoreCount is read once, because runtime.GOMAXPROCS takes a global lock.
var startCoreCount = runtime.GOMAXPROCS(0)

// stepMeter sums elapsed times, and spreads long ones over the later steps. One stall of the process would otherwise
// exceed the burst of the share of whichever peer it hits.
type stepMeter struct {
	mutex                     sync.Mutex
	dueCharge, deferredCharge time.Duration
}

// addStep takes a step of which coreCount can run at once. The limits on its time and on the deferred charge grow by that factor.
func (m *stepMeter) addStep(elapsed time.Duration, coreCount int) {
	elapsed = min(elapsed, maxStepTime*time.Duration(coreCount))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	total := m.deferredCharge + elapsed
	charge := max(min(total, (1+deferredChargeFactor)*elapsed, maxImmediateCharge), total-maxDeferredCharge*time.Duration(coreCount))
	m.dueCharge, m.deferredCharge = m.dueCharge+charge, total-charge
}

func (m *stepMeter) takeCharge() (charge time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	charge, m.dueCharge = m.dueCharge, 0
	return charge
}

// workMeter sums the time of one peer's events, of their effects, and of the signature checks that follow from them.
// A nil workMeter measures nothing.
type workMeter struct {
	loopSteps, concurrentSteps stepMeter
}

func (m *workMeter) addLoopTime(duration time.Duration) {
	if m != nil {
		m.loopSteps.addStep(duration, 1)
	}
}

// runWork runs work, which is off the loop and does not block.
func (m *workMeter) runWork(work func()) {
	if m == nil {
		work()
		return
	}
	start := time.Since(processStartTime)
	work()
	m.concurrentSteps.addStep(time.Since(processStartTime)-start, startCoreCount)
}

// takeWork returns what has become due since the last call.
func (m *workMeter) takeWork() transport.Work {
	loopTime := m.loopSteps.takeCharge()
	return transport.Work{SerialTime: loopTime, TotalTime: loopTime + m.concurrentSteps.takeCharge()}
}
