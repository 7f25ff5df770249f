package recordstore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
)

func TestLostFileMakesTheStoreUnusable(t *testing.T) {
	replaceFile := func(path string) error {
		return errors.Join(os.WriteFile(path+".new", make([]byte, 1<<20), 0o600), os.Rename(path+".new", path))
	}
	for name, test := range map[string]struct {
		pattern  string
		loseFile func(path string) error
	}{
		"deleted manifest":  {manifestFileName, os.Remove},
		"deleted run":       {runDirectoryName + "/*", os.Remove},
		"replaced run":      {runDirectoryName + "/*", replaceFile},
		"deleted hashes":    {"hashes/*", os.Remove},
		"deleted log":       {logDirectoryName + "/*", os.Remove},
		"truncated log":     {logDirectoryName + "/*", func(path string) error { return os.Truncate(path, 1) }},
		"deleted directory": {".", os.RemoveAll},
	} {
		t.Run(name, func(t *testing.T) {
			s := openManualStore(t, t.TempDir())
			tracker := &storage.FileTracker{FileSystem: s.options.FileSystem}
			// Merges delete files too.
			for range 5 {
				require.NoError(t, errors.Join(appendNumbers(s, 300), compactAll(t, s), s.checkFiles(tracker)))
			}
			paths, err := filepath.Glob(filepath.Join(s.directory, test.pattern))
			require.NoError(t, err)
			require.NoError(t, test.loseFile(paths[0]))
			require.ErrorIs(t, s.checkFiles(tracker), ErrUnusable)
		})
	}
}

func TestIdleStoreNoticesADeletedRun(t *testing.T) {
	s, err := Open(t.Context(), t.TempDir(), newTestOptions(10*time.Millisecond))
	require.NoError(t, err)
	require.NoError(t, errors.Join(appendNumbers(s, 10), s.Sync()))
	require.NoError(t, os.RemoveAll(filepath.Join(s.directory, runDirectoryName)))
	require.WaitUntil(t, time.Minute, "the store reports the loss", func() bool { return errors.Is(s.GetFailure(), storage.ErrFileLost) })
	require.ErrorIs(t, s.Close(), ErrUnusable)

	reopened := openManualStore(t, s.directory)
	require.Equal(t, getCount(reopened), 10)
	require.NoError(t, checkState(reopened))
}
