package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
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

// moveFiles moves the files of directory to targetDirectory, and replaces those of the same name.
func moveFiles(t *testing.T, directory, targetDirectory string) {
	t.Helper()
	files, err := listFiles(directory)
	require.NoError(t, err)
	for _, file := range files {
		require.NoError(t, os.Rename(filepath.Join(directory, file.Name()), filepath.Join(targetDirectory, file.Name())))
	}
}

// restartAfterKill returns the successor of a process that has not finished its file.
func restartAfterKill(t *testing.T, directory string) *Log {
	restarted := newTestLog(t, directory, 0)
	require.NoError(t, restarted.repairEarlierFiles(t.Context()))
	return restarted
}

func killLog(t *testing.T, log *Log) {
	require.NoError(t, log.current.Close())
	log.current = nil
}

// copyAndDelete copies the current file of a new log, and deletes it by its name after a further line and after interrupt.
// It returns the token names that the directory then has.
func copyAndDelete(t *testing.T, interrupt func(*Log)) string {
	log := newTestLog(t, t.TempDir(), 0)
	require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: "before"}))
	path := log.current.Name()
	require.NoError(t, os.CopyFS(t.TempDir(), os.DirFS(log.config.Directory)))
	require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: "during"}))
	interrupt(log)
	require.NoError(t, os.CopyFS(t.TempDir(), os.DirFS(log.config.Directory)))
	require.NoError(t, os.RemoveAll(path))
	log.maintainFiles(t.Context(), true)
	return listTokenNames(t, log.config.Directory)
}

func TestFileThatIsCopiedAndFinishedAndDeletedLosesNoLine(t *testing.T) {
	for name, interrupt := range map[string]func(*Log){
		"end just before the deletion": (*Log).finishFile,
		"end": func(log *Log) {
			log.finishFile()
			log.maintainFiles(t.Context(), false)
		},
		"stop": func(log *Log) { log.maintainFiles(t.Context(), true) },
		"kill and restart": func(log *Log) {
			killLog(t, log)
			restartAfterKill(t, log.config.Directory)
		},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, copyAndDelete(t, interrupt), "before during") })
	}
}

// restartAfterKillAndChange kills a log, and applies change to the path of its open file before the next process writes a line.
// It returns the token names that the directory has once that process has stopped.
func restartAfterKillAndChange(t *testing.T, change func(path string) error) string {
	log := newTestLog(t, filepath.Join(t.TempDir(), "audit"), 0)
	require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: "before"}, Entry{TokenName: "during"}))
	path := log.current.Name()
	killLog(t, log)
	require.NoError(t, change(path))
	restarted := newTestLog(t, log.config.Directory, 0)
	require.NoError(t, restarted.WriteEntries(t.Context(), Entry{TokenName: "after"}))
	require.NoError(t, restarted.repairEarlierFiles(t.Context()))
	require.DeepEqual(t, listLinkedPaths(log.config.Directory), []string{restarted.current.Name()})
	restarted.maintainFiles(t.Context(), true)
	require.Equal(t, len(listLinkedPaths(log.config.Directory)), 0)
	return listTokenNames(t, log.config.Directory)
}

// No process of the gateway exists between the last write and the change.
func TestFileThatIsCopiedAndDeletedAfterAKillLosesNoLine(t *testing.T) {
	for name, test := range map[string]struct {
		change       func(path string) error
		expectedKept string
	}{
		"no change":       {func(string) error { return nil }, "before during after"},
		"deletion":        {os.Remove, "before during after"},
		"link is deleted": {func(path string) error { return os.Remove(getLinkPath(path)) }, "before during after"},
		"rename":          {func(path string) error { return os.Rename(path, filepath.Join(t.TempDir(), "moved")) }, "after"},
		"directory is restored from a copy": {func(path string) error {
			directory, backup := filepath.Dir(path), t.TempDir()
			return errors.Join(os.CopyFS(backup, os.DirFS(directory)), os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(backup)))
		}, "before during after"},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, restartAfterKillAndChange(t, test.change), test.expectedKept) })
	}
}

func TestDirectoryThatIsCopiedAndDeletedAfterAKillLosesNoLine(t *testing.T) {
	kept := restartAfterKillAndChange(t, func(path string) error { return os.RemoveAll(filepath.Dir(path)) })
	knownbug.ExpectFailure(t, "L3107", func(t testing.TB) { require.Equal(t, kept, "before during after") })
}

func TestFinishedFileThatIsMovedDoesNotComeBack(t *testing.T) {
	log, targetDirectory := newTestLog(t, t.TempDir(), 0), t.TempDir()
	require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: "before"}))
	log.maintainFiles(t.Context(), true)
	moveFiles(t, log.config.Directory, targetDirectory)
	restartAfterKill(t, log.config.Directory).maintainFiles(t.Context(), false)
	require.Equal(t, listTokenNames(t, log.config.Directory), "")
	require.Equal(t, listTokenNames(t, targetDirectory), "before")
}

func TestFileOfARestoredSnapshotReplacesNoMovedFile(t *testing.T) {
	log, snapshotDirectory, targetDirectory := newTestLog(t, t.TempDir(), 0), t.TempDir(), t.TempDir()
	require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: "before"}))
	require.NoError(t, os.CopyFS(snapshotDirectory, os.DirFS(log.config.Directory)))
	require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: "after"}))
	log.maintainFiles(t.Context(), true)
	moveFiles(t, log.config.Directory, targetDirectory)
	restartAfterKill(t, snapshotDirectory)
	moveFiles(t, snapshotDirectory, targetDirectory)
	require.Equal(t, strings.Count(listTokenNames(t, targetDirectory), "after"), 1)
}

func listFileNames(t *testing.T, directory string) (names []string) {
	files, err := listFiles(directory)
	require.NoError(t, err)
	for _, file := range files {
		names = append(names, file.Name())
	}
	return names
}

func TestOnlyTheNewestFileOfV050IsRenamedOnce(t *testing.T) {
	directory := t.TempDir()
	oldNames := []string{"0000000001-20200101T000000Z.jsonl", "0000000002-20200101T000000Z.jsonl"}
	for _, name := range oldNames {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("{}\n"), 0o600))
	}
	restartAfterKill(t, directory)
	names := listFileNames(t, directory)
	require.Equal(t, names[0], oldNames[0])
	require.Equal(t, names[1] > oldNames[1] && strings.HasPrefix(names[1], "0000000002-"), true)

	finishedName := "0000000003-21000101T000000Z.jsonl"
	require.NoError(t, os.WriteFile(filepath.Join(directory, finishedName), []byte("{}\n"), 0o600))
	restartAfterKill(t, directory)
	require.DeepEqual(t, listFileNames(t, directory), append(names, finishedName))
}

// After the way back to v0.5.0, its current file must still be the last by name.
func TestV050ContinuesTheNumbersOfFinishedFiles(t *testing.T) {
	log := newTestLog(t, t.TempDir(), 0)
	require.NoError(t, log.WriteEntries(t.Context(), Entry{Action: ActionClaim}))
	log.maintainFiles(t.Context(), true)
	releasedPattern := regexp.MustCompile(`^(\d{10})-\d{8}T\d{6}Z\.jsonl$`)
	require.Equal(t, releasedPattern.MatchString(listFileNames(t, log.config.Directory)[0]), true)
}

func runMoveCommandOfManual(t *testing.T, directory, targetDirectory string) {
	t.Helper()
	manual, err := os.ReadFile("../../../docs/operating/tokens.md")
	require.NoError(t, err)
	command := regexp.MustCompile(`cd DIR/data/audit .*DESTINATION.*`).FindString(string(manual))
	command = strings.NewReplacer("DIR/data/audit", directory, "DESTINATION", targetDirectory).Replace(command)
	require.NoError(t, exec.CommandContext(t.Context(), "sh", "-c", command).Run())
}

// L3766: gateways that restart in the same second have files of the same name.
func TestMoveCommandOfTheManualKeepsTheFileOfAnotherGateway(t *testing.T) {
	targetDirectory, contents := t.TempDir(), []string{"first", "second"}
	for _, content := range contents {
		directory := t.TempDir()
		for _, name := range []string{"0000000001-20200101T000001Z.jsonl", "0000000002-20200101T000002Z.jsonl"} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		}
		runMoveCommandOfManual(t, directory, targetDirectory)
	}
	files, err := os.ReadDir(targetDirectory)
	require.NoError(t, err)
	var movedContents []string
	for _, file := range files {
		content, err := os.ReadFile(filepath.Join(targetDirectory, file.Name()))
		require.NoError(t, err)
		movedContents = append(movedContents, string(content))
	}
	slices.Sort(movedContents)
	require.DeepEqual(t, movedContents, contents)
}

// L3749: v0.5.0 does not see an open file, and continues the number of the last finished one.
func TestMoveCommandOfTheManualLeavesTheLastFinishedFile(t *testing.T) {
	directory, targetDirectory := t.TempDir(), t.TempDir()
	names := []string{"0000000001-20200101T000001Z.jsonl", "0000000002-20200101T000002Z.jsonl", "0000000003-20200101T000002Z.open.jsonl"}
	for _, name := range names {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	runMoveCommandOfManual(t, directory, targetDirectory)
	require.DeepEqual(t, listFileNames(t, targetDirectory), names[:1])
	require.DeepEqual(t, listFileNames(t, directory), names[1:])
}

// L3748: v0.5.0 reuses the number of a file that a kill has left open.
func TestTwoUnfinishedFilesWithOneNumberKeepTheirLines(t *testing.T) {
	directory := t.TempDir()
	for name, token := range map[string]string{"0000000001-20200101T000000Z.open.jsonl": "killed", "0000000001-20200101T000001Z.jsonl": "released"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), encodeEntries([]Entry{{TokenName: token, Action: ActionTransfer}}), 0o600))
	}
	restartAfterKill(t, directory)
	require.Equal(t, listTokenNames(t, directory), "killed released")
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
