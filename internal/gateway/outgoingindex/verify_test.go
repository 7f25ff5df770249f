package outgoingindex

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestVerifyRefusesFilesThatAreReplacedAfterTheyWereRead(t *testing.T) {
	forgedPath, storePath := t.TempDir(), filepath.Join(t.TempDir(), storeDirectoryName)
	forged, err := Open(t.Context(), t.TempDir(), testIdentity, 1000, testLogger, withFileSystem(storage.NewDirectory(forgedPath)))
	require.NoError(t, err)
	commitRecords(t, forged, newRecord(t, 1, payment.Transfer{ID: "forged"}))
	require.NoError(t, forged.Close())
	var shouldReplace bool
	o, err := Open(t.Context(), t.TempDir(), testIdentity, 1000, testLogger, withFileSystem(faultfs.Wrap(storage.NewDirectory(storePath), func(operation faultfs.Operation, name string) error {
		if !shouldReplace || operation != faultfs.Open || name != "manifest" {
			return nil
		}
		shouldReplace = false
		return errors.Join(os.RemoveAll(storePath), os.CopyFS(storePath, os.DirFS(forgedPath)))
	})))
	require.NoError(t, err)
	defer o.Close()
	commitRecords(t, o, newRecord(t, 1, payment.Transfer{ID: "genuine"}))
	require.NoError(t, verifyOutbox(t, o))
	shouldReplace = true
	require.ErrorIs(t, verifyOutbox(t, o), ErrUnusable)
}
