package audit

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/auditfile"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

func listTokenNames(t *testing.T, directory string) string {
	var names []string
	for _, line := range auditfile.ReadLines(t, directory) {
		if line.Token != "" {
			names = append(names, line.Token)
		}
	}
	return strings.Join(names, " ")
}

func (l *Log) countPendingWrites() int {
	l.pendingMutex.Lock()
	defer l.pendingMutex.Unlock()
	return len(l.pending)
}

func TestWaitingCallsShareOneWriteAndAnExpiredOneIsWithdrawn(t *testing.T) {
	const callCount = 5
	directory := t.TempDir()
	// Each write ends its file.
	log := newTestLog(t, directory, minFileCount)
	require.NoError(t, log.lock.Acquire(t.Context(), 1))
	var calls sync.WaitGroup
	for index := range callCount {
		calls.Go(func() {
			if err := log.WriteEntries(t.Context(), Entry{TokenName: fmt.Sprint(index)}); err != nil {
				t.Error(err)
			}
		})
		require.WaitUntil(t, time.Minute, "the call waits", func() bool { return log.countPendingWrites() == index+1 })
	}
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, log.WriteEntries(expired, Entry{TokenName: "expired"}), context.Canceled)
	log.lock.Release(1)
	calls.Wait()
	require.Equal(t, listTokenNames(t, directory), "0 1 2 3 4")
	require.Equal(t, log.lastNumber, 1)
}

func TestNoFileIsDeletedWithoutALimit(t *testing.T) {
	directory := t.TempDir()
	oldPath := filepath.Join(directory, "0000000001-20270101T000000Z.jsonl")
	require.NoError(t, os.WriteFile(oldPath, nil, 0o600))
	require.NoError(t, os.Truncate(oldPath, 5<<30))
	log := newTestLog(t, directory, 0)
	require.NoError(t, log.WriteEntries(t.Context(), Entry{Action: ActionClaim}))
	log.maintainFiles(t.Context(), false)
	require.NoError(t, os.Remove(oldPath))
}

func TestMovingTheCurrentFileLosesNoLine(t *testing.T) {
	for name, test := range map[string]struct {
		finishMove func(source, target string) error
		// expectedKept is in the directory of the log, and expectedMoved in the target.
		expectedKept, expectedMoved string
	}{
		"rename":            {os.Rename, "after", "before during"},
		"copy, then delete": {func(source, _ string) error { return os.Remove(source) }, "before during after", "before"},
	} {
		t.Run(name, func(t *testing.T) {
			directory, targetDirectory := t.TempDir(), t.TempDir()
			log := newTestLog(t, directory, 0)
			require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: "before"}))
			require.NoError(t, os.CopyFS(targetDirectory, os.DirFS(directory)))
			require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: "during"}))
			require.NoError(t, test.finishMove(log.current.Name(), filepath.Join(targetDirectory, filepath.Base(log.current.Name()))))
			require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: "after"}))
			require.Equal(t, listTokenNames(t, directory), "after")
			log.maintainFiles(t.Context(), false)
			require.Equal(t, listTokenNames(t, directory), test.expectedKept)
			require.Equal(t, listTokenNames(t, targetDirectory), test.expectedMoved)
		})
	}
}

// copyUntilAccessed copies the files of log until that has changed the access time of the one at path, whose clock is coarse.
func copyUntilAccessed(t *testing.T, log *Log, path string) {
	t.Helper()
	var volume unix.Statfs_t
	require.NoError(t, unix.Statfs(path, &volume))
	if volume.Flags&unix.ST_NOATIME != 0 {
		t.Skip("the temporary directory is mounted with noatime")
	}
	require.WaitUntil(t, time.Minute, "the access time follows the last write", func() bool {
		require.NoError(t, os.CopyFS(t.TempDir(), os.DirFS(log.config.Directory)))
		info, err := os.Stat(path)
		require.NoError(t, err)
		return getAccessTime(info).After(info.ModTime())
	})
}

func TestFileThatIsCopiedAndFinishedAndDeletedLosesNoLine(t *testing.T) {
	for name, test := range map[string]struct {
		isCopiedEarly, isCopiedLate bool
		expectedKept                string
	}{
		"incomplete copy":       {true, false, "before during after"},
		"backup, and then move": {true, true, "after"},
		"move":                  {false, true, "after"},
		"deletion":              {false, false, "after"},
	} {
		t.Run(name, func(t *testing.T) {
			log := newTestLog(t, t.TempDir(), 0)
			require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: "before"}))
			path := log.current.Name()
			if test.isCopiedEarly {
				copyUntilAccessed(t, log, path)
			}
			require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: "during"}))
			// A full file ends in the same way.
			log.finishFile()
			require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: "after"}))
			for range 3 {
				log.maintainFiles(t.Context(), false)
			}
			if test.isCopiedLate {
				copyUntilAccessed(t, log, path)
			}
			require.NoError(t, os.Remove(path))
			log.maintainFiles(t.Context(), false)
			require.Equal(t, listTokenNames(t, log.config.Directory), test.expectedKept)
			require.Equal(t, len(log.retained), 0)
		})
	}
}

// No process holds the file once the gateway has stopped.
func TestFileThatIsCopiedAndDeletedAcrossARestartLosesNoLine(t *testing.T) {
	log := newTestLog(t, t.TempDir(), 0)
	require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: "before"}))
	path := log.current.Name()
	copyUntilAccessed(t, log, path)
	require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: "during"}))
	log.maintainFiles(t.Context(), true)
	restarted := newTestLog(t, log.config.Directory, 0)
	require.NoError(t, restarted.repairEarlierFiles(t.Context()))
	require.NoError(t, os.Remove(path))
	restarted.maintainFiles(t.Context(), false)
	kept := listTokenNames(t, log.config.Directory)
	knownbug.ExpectFailure(t, "L3107", func(t testing.TB) { require.Equal(t, kept, "before during") })
}

func TestTruncationByAnotherProgramIsReported(t *testing.T) {
	registry := health.NewRegistry(slog.New(slog.DiscardHandler))
	log := NewLog(Config{Directory: t.TempDir()}, registry)
	require.NoError(t, log.WriteEntries(t.Context(), Entry{Action: ActionClaim}))
	require.NoError(t, os.Truncate(log.current.Name(), 0))
	log.maintainFiles(t.Context(), true)
	require.Equal(t, strings.Contains(fmt.Sprint(registry.ListProblems()), "another program has truncated"), true)
}

// FuzzRepairedFileHasOnlyCompleteLines cuts a line as a power loss may.
func FuzzRepairedFileHasOnlyCompleteLines(f *testing.F) {
	const complete = `{"token":"complete"}` + "\n"
	for _, tail := range []string{"", "\x00\x00\x00", `{"token":"a","subjects":["inv-1","in`, `{"token":"a"` + strings.Repeat("\x00", 4000), "\xff"} {
		f.Add(tail)
	}
	f.Fuzz(func(t *testing.T, tail string) {
		tail = strings.ReplaceAll(tail, "\n", "")
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "0000000001-20270101T000000Z.jsonl"), []byte(complete+tail), 0o600))
		require.NoError(t, newTestLog(t, directory, 0).repairEarlierFiles(t.Context()))
		lines := auditfile.ReadLines(t, directory)
		require.Equal(t, lines[0].Token, "complete")
		var keptText string
		if len(lines) > 1 {
			keptText = lines[1].Value
		}
		require.Equal(t, keptText, string([]rune(strings.Trim(tail, "\x00"))))
	})
}

func TestLogThatExceedsTheFreeSpaceIsReported(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "0000000001-20270101T000000Z.jsonl")
	require.NoError(t, os.WriteFile(path, []byte("{}\n"), 0o600))
	require.NoError(t, checkFreeSpace(directory))

	var volume unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &volume))
	// The file is sparse.
	require.NoError(t, os.Truncate(path, int64(volume.Blocks)*volume.Frsize+1))
	require.ErrorContains(t, checkFreeSpace(directory), "move all files but the newest")
}
