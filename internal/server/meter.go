package server

import (
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/network/transport"
)

// workMeter sums the time of one peer's events, of their effects, and of the signature checks that follow from them.
// A nil workMeter measures nothing.
type workMeter struct {
	loopTime, concurrentTime atomic.Int64
}

func (m *workMeter) addLoopTime(duration time.Duration) {
	if m != nil {
		m.loopTime.Add(int64(duration))
	}
}

// runWork runs work, which is off the loop and does not block.
func (m *workMeter) runWork(work func()) {
	if m == nil {
		work()
		return
	}
	start := time.Now()
	work()
	m.concurrentTime.Add(int64(time.Since(start)))
}

// takeWork returns what was measured since the last call.
func (m *workMeter) takeWork() transport.Work {
	loopTime := time.Duration(m.loopTime.Swap(0))
	return transport.Work{SerialTime: loopTime, TotalTime: loopTime + time.Duration(m.concurrentTime.Swap(0))}
}
