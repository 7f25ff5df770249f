package server

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// The heap may exceed the live data by minHeapHeadroom or minGCPercent, whichever is more.
	minHeapHeadroom = 64 << 20
	minGCPercent    = 25
	maxGCPercent    = 400
	// gcTuningInterval is the time between two readings of the live heap.
	gcTuningInterval = 100 * time.Millisecond
)

// TuneGarbageCollector adapts the process's GC percentage to its live heap, unless GOGC is set. The
// default of 100 would double a large application state, which is cheap to mark, and collect a
// small one many times a second. A memory limit would thrash once the state outgrew it.
func TuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		startGCTuning()
	}
}

var startGCTuning = sync.OnceFunc(func() { go adjustGCPercent() })

// adjustGCPercent polls until the process exits. A cleanup that registers itself again would miss a
// collection that is already running, and leave the percentage of a far smaller heap in effect.
func adjustGCPercent() {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := 0; ; time.Sleep(gcTuningInterval) {
		metrics.Read(sample)
		// SetGCPercent stops the world, so small differences are ignored.
		if target := getGCPercent(sample[0].Value.Uint64()); 5*max(target-current, current-target) > current {
			debug.SetGCPercent(target)
			current = target
		}
	}
}

func getGCPercent(liveBytes uint64) int {
	return int(min(maxGCPercent, max(minGCPercent, 100*minHeapHeadroom/max(liveBytes, 1))))
}
