package idlegate

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestInputOvertakesTheBacklogOfAGate(t *testing.T) {
	const workerCount, sampleCount = 100, 21
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	gate, err := New()
	require.NoError(t, err)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	var taskCount atomic.Int64
	var isInputDue atomic.Bool
	var inputTaskCount atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for gate.Wait(t.Context()) == nil {
				for start := time.Now(); time.Since(start) < 100*time.Microsecond; {
					continue
				}
				count := taskCount.Add(1)
				if isInputDue.Swap(false) {
					inputTaskCount.Store(count)
					_, _ = writer.Write([]byte{0}) // A failure ends the test at its timeout.
				}
			}
		})
	}
	var delays []int64
	for range sampleCount {
		isInputDue.Store(true)
		_, err := reader.Read(make([]byte, 1))
		require.NoError(t, err)
		delays = append(delays, taskCount.Load()-inputTaskCount.Load())
	}
	require.NoError(t, gate.Close())
	workers.Wait()
	require.NoError(t, reader.Close())
	require.NoError(t, writer.Close())
	slices.Sort(delays)
	if median := delays[sampleCount/2]; median > 2 {
		t.Errorf("the reader of the input waited for %v tasks, expected a median of at most 2", delays)
	}
}

func TestWaitFailsAfterItsContextHasEnded(t *testing.T) {
	gate, err := New()
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	require.NoError(t, gate.Wait(ctx))
	cancel()
	require.ErrorIs(t, gate.Wait(ctx), context.Canceled)
	require.NoError(t, gate.Close())
}
