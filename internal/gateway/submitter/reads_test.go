package submitter

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestCallsEndAndReportAStalledReadOfTheOutbox(t *testing.T) {
	stall, endStall := context.WithTimeout(t.Context(), 30*time.Second)
	var isStalled atomic.Bool
	fileSystem := faultfs.Wrap(memoryfs.New(), func(operation faultfs.Operation, _ string) error {
		if operation == faultfs.Read && isStalled.Load() {
			<-stall.Done()
		}
		return nil
	})
	opened, err := outgoingindex.Open(t.Context(), t.TempDir(), outgoingindex.Identity{}, 1000, slog.New(slog.DiscardHandler), outgoingindex.WithFileSystem(fileSystem))
	require.NoError(t, err)
	defer opened.Close()
	defer endStall()
	own, known := newTerm(t.Context(), "", opened, newReadMonitor()), newInstructions(t, "known", 10_000)
	close(own.ready)
	var records []*outgoingindex.Record
	for index, current := range known {
		records = append(records, &outgoingindex.Record{Sequence: 1, Index: uint32(index), Time: 1, Instruction: current.data, Result: payment.AppendResult(nil, payment.Result{})})
	}
	require.NoError(t, opened.Commit(records, outgoingindex.Progress{}))

	isStalled.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = own.findPayments(ctx, known[0].identifiers, fenceAbsent)
	require.ErrorIs(t, err, errReadUnfinished)
	paying := &Submitter{payer: own}
	require.WaitUntil(t, time.Minute, "the stall is a problem", func() bool { return paying.checkPayer() != nil })
	_, err = own.submitInstructions(ctx, known[:1])
	require.ErrorIs(t, err, errReadUnfinished)
	require.Equal(t, own.getLongestWait() > stallThreshold, true)

	endStall()
	outcomes, err := own.submitInstructions(t.Context(), known[:1])
	require.NoError(t, err)
	require.Equal(t, outcomes[0].State, StateRepeated)
}
