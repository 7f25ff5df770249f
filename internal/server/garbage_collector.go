package server

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// The heap may exceed the live data by minHeapHeadroom or minGCPercent, whichever is more.
	minHeapHeadroom = 64 << 20
	minGCPercent    = 25
	maxGCPercent    = 400
)

// TuneGarbageCollector adapts the process's GC percentage to its live heap, unless GOGC is set. The
// default of 100 would double a large application state, which is cheap to mark, and collect a
// small one many times a second. A memory limit would thrash once the state outgrew it.
func TuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(0)
	}
}

// adjustGCPercent runs again after every collection.
func adjustGCPercent(current int) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	// SetGCPercent stops the world, so small differences are ignored.
	if target := getGCPercent(sample[0].Value.Uint64()); 5*max(target-current, current-target) > current {
		debug.SetGCPercent(target)
		current = target
	}
	runtime.AddCleanup(new(*int), adjustGCPercent, current)
}

func getGCPercent(liveBytes uint64) int {
	return int(min(maxGCPercent, max(minGCPercent, 100*minHeapHeadroom/max(liveBytes, 1))))
}
