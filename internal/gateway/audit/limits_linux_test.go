package audit

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// The limit on the size of files stands in for a disk with little space. It applies to the process, so the test is not parallel.
func TestFailureLastsWhileTheFailedEntryDoesNotFit(t *testing.T) {
	const freeSize = 1 << 20
	log := newTestLog(t, t.TempDir(), 0)
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &original))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: freeSize, Max: original.Max}))
	err := log.WriteEntries(t.Context(), Entry{Action: ActionTransfer, Value: strings.Repeat("x", freeSize)})
	hasFailed := log.HasFailed()
	log.maintainFiles(t.Context(), false)
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &original))
	require.Equal(t, err != nil && hasFailed, true)
	knownbug.ExpectFailure(t, "M3997", func(t testing.TB) { require.Equal(t, log.HasFailed(), true) })
}
