package incomingindex

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// appendBlocks extends x to block last, with one payment in each block.
func appendBlocks(t *testing.T, x *Index, last protocol.Sequence) (err error) {
	if x.store == nil {
		err = x.openStore(t.Context())
	}
	for err == nil && x.cursor < last {
		if err = x.appendPage(newPage(t, x.cursor+1, 1, "shared")); err == nil {
			err = x.store.Sync()
		}
	}
	return err
}

// findCoveredPayments requires that a lookup either fails or finds each payment up to the cursor once.
func findCoveredPayments(t *testing.T, x *Index) error {
	t.Helper()
	cursor := x.GetCursor()
	for sequence := range cursor {
		matches, err := x.FindPayments(t.Context(), []*payment.Selector{{ID: fmt.Sprint(sequence+1, "-0")}, {EndToEndID: "shared"}}, 0, cursor)
		if err != nil {
			return err
		}
		require.Equal(t, matches[0].Payment != nil && !matches[0].IsAmbiguous, true)
		require.Equal(t, matches[1].IsAmbiguous, cursor > 1)
	}
	return nil
}

func TestNoFailedCallOrPowerLossHidesOrRepeatsAnIncomingPayment(t *testing.T) {
	const blockCount = 3
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		// The clock stands, so no background task makes a call.
		synctest.Test(t, func(t *testing.T) {
			fileSystem := memoryfs.New()
			x := newTestIndex(t, faultfs.Wrap(fileSystem, fault.FailCall))
			x.readErrorTimeout = 0
			for range 2 {
				if err := errors.Join(appendBlocks(t, x, blockCount-1), findCoveredPayments(t, x)); errors.Is(err, recordstore.ErrUnusable) {
					_ = x.discardDamage(err)
				}
			}
			survivor := fileSystem.Clone()
			survivor.Crash(uint64(fault.CallIndex))
			restarted := newTestIndex(t, survivor)
			require.NoError(t, errors.Join(appendBlocks(t, restarted, blockCount), findCoveredPayments(t, restarted)))
		})
	})
}

func TestLookupStartsTheRepairOfAFormerMembersIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memoryfs.New()
		x := newTestIndex(t, fileSystem)
		x.Directory, x.retirement = t.TempDir(), 1
		x.Reader = query.NewReader(fixture.NewCommittee(4), func(context.Context, int, []byte) ([]byte, error) { return nil, errors.New("no replica answers") }, 0)
		require.NoError(t, appendBlocks(t, x, x.retirement))
		for _, name := range fileSystem.ListAll() {
			if strings.HasPrefix(name, "runs/") {
				require.NoError(t, fileSystem.EditFile(name, func(data []byte) { data[0]++ }))
			}
		}
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { x.Run(t.Context(), func(error) {}) })
		require.ErrorIs(t, findCoveredPayments(t, x), recordstore.ErrIndexDamaged)
		time.Sleep(3 * time.Second)
		require.Equal(t, x.GetCursor(), x.retirement)
		require.NoError(t, findCoveredPayments(t, x))
	})
}

func TestLookupEndsByItsDeadlineWhileAReadStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		x := newTestIndex(t, faultfs.Wrap(memoryfs.New(), func(operation faultfs.Operation, _ string) error {
			if operation == faultfs.Read && isStalled.Swap(false) {
				time.Sleep(time.Minute)
			}
			return nil
		}))
		require.NoError(t, appendBlocks(t, x, 1))
		isStalled.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		startTime := time.Now()
		_, err := x.FindPayments(ctx, []*payment.Selector{{ID: "1-0"}}, 0, 1)
		require.Equal(t, time.Since(startTime), time.Second)
		require.ErrorContains(t, err, "has not finished")
		time.Sleep(time.Minute)
		require.NoError(t, findCoveredPayments(t, x))
	})
}
