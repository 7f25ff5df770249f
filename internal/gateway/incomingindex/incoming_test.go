package incomingindex

import (
	"crypto/ed25519"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

var testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func newTestIndex(t *testing.T, fileSystem storage.FileSystem) *Index {
	x := New(Config{FileSystem: fileSystem, MaxOpenFiles: 100, GetKey: func() ed25519.PrivateKey { return testKey }})
	t.Cleanup(x.closeStore)
	return x
}

// newPage returns block sequence with paymentCount payments to member 0, which share endToEndID.
func newPage(t *testing.T, sequence protocol.Sequence, paymentCount int, endToEndID string) page {
	created := page{day: 1, last: sequence}
	for index := range paymentCount {
		instruction, err := payment.AppendTransfer(nil, payment.Transfer{ID: fmt.Sprint(sequence, "-", index), EndToEndID: endToEndID, Debtor: "a", Creditor: "b", Amount: 1})
		require.NoError(t, err)
		created.entries = append(created.entries, query.Entry{Sequence: sequence, Index: uint32(index), Member: 1, Instruction: instruction, Result: payment.AppendResult(nil, payment.Result{})})
	}
	return created
}

func TestRepeatedAppendToAFullDiskLosesNoIdentifier(t *testing.T) {
	var isFull atomic.Bool
	x := newTestIndex(t, faultfs.Wrap(memoryfs.New(), func(operation faultfs.Operation, _ string) error {
		if operation == faultfs.Write && isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	require.NoError(t, x.openStore(t.Context()))
	require.NoError(t, x.appendPage(newPage(t, 1, 1, "shared")))
	isFull.Store(true)
	for range MaxPaymentsPerIdentifier + 2 {
		require.ErrorIs(t, x.appendPage(newPage(t, 2, 1, "shared")), syscall.ENOSPC)
	}
	isFull.Store(false)
	require.NoError(t, x.appendPage(newPage(t, 2, 1, "shared")))
	matches, err := x.FindPayments(t.Context(), []*payment.Selector{{EndToEndID: "shared"}, {ID: "2-0"}}, 0, 2)
	require.NoError(t, err)
	require.Equal(t, matches[0].IsAmbiguous, true)
	require.Equal(t, matches[1].Payment != nil && !matches[1].IsAmbiguous, true)
}
