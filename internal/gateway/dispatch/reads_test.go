package dispatch

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func TestRequestsEndAndReportAStalledReadOfTheOutbox(t *testing.T) {
	stall, endStall := context.WithTimeout(t.Context(), 30*time.Second)
	var isStalled atomic.Bool
	fileSystem := faultfs.Wrap(memoryfs.New(), func(operation faultfs.Operation, _ string) error {
		if operation == faultfs.Read && isStalled.Load() {
			<-stall.Done()
		}
		return nil
	})
	known := newRows(t, "known", 10_000)
	own := startTerm(t, known, outgoingindex.WithFileSystem(fileSystem))
	defer endStall()

	isStalled.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := own.Lookup(ctx, known[0].subjects[0], true)
	require.ErrorIs(t, err, ErrReadUnfinished)
	require.WaitUntil(t, time.Minute, "the stall is a problem", func() bool { return own.CheckProgress() != nil })
	_, err = own.Submit(ctx, known[:1], &Attempt{})
	require.ErrorIs(t, err, ErrReadUnfinished)
	require.Equal(t, own.GetLongestWait() > StallThreshold, true)

	endStall()
	outcomes, err := own.Submit(t.Context(), known[:1], &Attempt{})
	require.NoError(t, err)
	require.Equal(t, outcomes[0].State, StateRepeated)
}
