package server

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"mirova.example/viewsync/internal/network/listener"
)

const (
	// The heap may exceed the live data by minHeapHeadroom or minGCPercent, whichever is more.
	minHeapHeadroom = 64 << 20
	minGCPercent    = 25
	maxGCPercent    = 400
	// Scanning a stack is slow, so the headroom is also stackHeadroomFactor times the stacks, up to the size of the live
	// data. That concerns a gateway with thousands of waiting requests. See journal/gateway-priority.md.
	stackHeadroomFactor = 16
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
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	for current := 0; ; time.Sleep(gcTuningInterval) {
		metrics.Read(sample)
		target := max(getGCPercent(sample[0].Value.Uint64()), getGCPercentForStacks(sample[0].Value.Uint64(), sample[1].Value.Uint64()))
		target = limitGCPercent(target, sample[0].Value.Uint64(), sample[1].Value.Uint64(), listener.GetMemoryLimit())
		// SetGCPercent stops the world, so small differences are ignored.
		if 5*max(target-current, current-target) > current {
			debug.SetGCPercent(target)
			current = target
		}
	}
}

func getGCPercent(liveBytes uint64) int {
	return int(min(maxGCPercent, max(minGCPercent, 100*minHeapHeadroom/max(liveBytes, 1))))
}

func getGCPercentForStacks(liveBytes, stackBytes uint64) int {
	return int(min(100, 100*stackHeadroomFactor*stackBytes/max(liveBytes, 1)))
}

// limitGCPercent lowers percent, but not below minGCPercent, so that the heap and the stacks stay within half of
// memoryLimit. The other half is for the sockets, the runtime, and what is allocated during a collection.
func limitGCPercent(percent int, liveBytes, stackBytes, memoryLimit uint64) int {
	usedBytes := max(liveBytes+stackBytes, 1)
	freeBytes := max(memoryLimit/2, usedBytes) - usedBytes
	return max(minGCPercent, int(min(uint64(percent), freeBytes/max(usedBytes/100, 1))))
}
