package server

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestGCPercentFollowsTheLastOfConsecutiveCollections(t *testing.T) {
	t.Setenv("GOGC", "")
	TuneGarbageCollector()
	isCurrent := func() bool {
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		actual, expected := int(samples[0].Value.Uint64()), getGCPercent(samples[1].Value.Uint64())
		return 2*max(actual, expected) <= 3*min(actual, expected)
	}
	for range 5 {
		runtime.GC()
		require.WaitUntil(t, 20*time.Second, "the percentage suits a small heap", isCurrent)
		var state [][]byte
		for range 20 {
			state = append(state, make([]byte, 10<<20))
		}
		require.WaitUntil(t, 20*time.Second, "the percentage suits a large heap", isCurrent)
		runtime.KeepAlive(state)
	}
}

func TestManyStacksRaiseTheGCPercentUpToTheDefault(t *testing.T) {
	const liveBytes = 320 << 20
	require.Equal(t, getGCPercentForStacks(liveBytes, 1<<20), 5)
	require.Equal(t, getGCPercentForStacks(liveBytes, 10<<20), 50)
	require.Equal(t, getGCPercentForStacks(liveBytes, 100<<20), 100)
}

func TestHeadroomShrinksNearTheMemoryLimit(t *testing.T) {
	const memoryLimit = 1 << 30
	require.Equal(t, limitGCPercent(100, 100<<20, 10<<20, memoryLimit), 100)
	require.Equal(t, limitGCPercent(100, 300<<20, 20<<20, memoryLimit), 60)
	require.Equal(t, limitGCPercent(100, 900<<20, 20<<20, memoryLimit), minGCPercent)
}
