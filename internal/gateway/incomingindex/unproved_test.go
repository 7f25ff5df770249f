package incomingindex

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore/recordstoretest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestImportOfAnUnprovedIndexRestoresItsLostKeysAndRepeatsNoPayment(t *testing.T) {
	const paymentCount = importPageSize - 1
	x := newTestIndex(t, nil)
	x.Directory = filepath.Join(t.TempDir(), "incoming")
	require.NoError(t, errors.Join(x.lockDirectory(), x.openStore(t.Context())))
	defer func() { _ = x.directoryLock.Close() }()
	for sequence := range protocol.Sequence(3) {
		require.NoError(t, x.appendPage(newPage(t, sequence+1, paymentCount, "")))
	}
	// Failed appends of release 7ebecb2 raised this count.
	x.encoder.keyCounts.counts["lost"] = 2 * MaxPaymentsPerIdentifier
	require.NoError(t, x.appendPage(newPage(t, 4, 1, "lost")))
	x.closeStore()
	recordstoretest.SignAsRelease7ebecb2(t, x.Directory, "incoming", testKey)

	require.NoError(t, errors.Join(x.openStore(t.Context()), x.appendPage(newPage(t, 1, paymentCount, "")), x.removeUnprovedIndex(t.Context())))
	require.Equal(t, x.GetCursor(), 1)
	require.NoError(t, x.importUnprovedDay(t.Context(), &missingHistoryError{day: 1, last: 9}))
	require.Equal(t, x.GetCursor(), 4)
	selectors := []*payment.Selector{{EndToEndID: "lost"}}
	for index := range 3 * paymentCount {
		selectors = append(selectors, &payment.Selector{ID: fmt.Sprint(1+index/paymentCount, "-", index%paymentCount)})
	}
	matches, err := x.FindPayments(t.Context(), selectors, 0, 4)
	require.NoError(t, err)
	for _, match := range matches {
		require.Equal(t, match.Payment != nil && !match.IsAmbiguous, true)
	}
	require.NoError(t, x.removeUnprovedIndex(t.Context()))
	require.Equal(t, x.hasUnprovedIndex(), false)
}

func TestUnprovedIndexIsKeptUntilARestoredOneIsLoaded(t *testing.T) {
	var canLoad atomic.Bool
	x := newTestIndex(t, nil)
	x.Directory, x.IsLoadingPaused = filepath.Join(t.TempDir(), "incoming"), func() bool { return !canLoad.Load() }
	require.NoError(t, errors.Join(x.lockDirectory(), x.openStore(t.Context()), x.appendPage(newPage(t, 1, 1, ""))))
	defer func() { _ = x.directoryLock.Close() }()
	x.closeStore()
	recordstoretest.SignAsRelease7ebecb2(t, x.Directory, "incoming", testKey)
	require.NoError(t, errors.Join(x.openStore(t.Context()), x.appendPage(newPage(t, 1, 1, ""))))
	// Like a restored store, a reopened one has verified none of its pages.
	x.closeStore()
	require.NoError(t, errors.Join(x.openStore(t.Context()), x.removeUnprovedIndex(t.Context())))
	require.Equal(t, x.hasUnprovedIndex(), true)
	canLoad.Store(true)
	require.WaitUntil(t, time.Minute, "the unproved index is deleted", func() bool {
		require.NoError(t, x.removeUnprovedIndex(t.Context()))
		return !x.hasUnprovedIndex()
	})
}
