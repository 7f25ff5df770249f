package storage_test

import (
	"testing"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

func TestCopyInterruptedBeforeTheIndexKeepsTheNewerLog(t *testing.T) {
	backup, disk := newBackupAndLaterDisk(t, 0)
	copyFiles(t, disk, backup, append(listSegments(t, backup), "head")...)
	store, recovery := openStore(t, disk)
	require.Equal(t, recovery.Intact, false)
	requireHistory(t, store, 1, backupSequence)
	knownbug.ExpectFailure(t, "L331", func(t testing.TB) {
		require.Equal(t, store.ListStoredRanges().Max(), leftoverSequence)
	})
}
