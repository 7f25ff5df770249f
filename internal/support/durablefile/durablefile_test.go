package durablefile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func replaceText(path, text string, failure error) error {
	return Replace(path, 0o600, func(output io.Writer) error {
		_, err := io.WriteString(output, text)
		return errors.Join(err, failure)
	})
}

func requireOnlyFile(t *testing.T, path, expected string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(content), expected)
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Equal(t, len(entries), 1)
}

func TestFailedWriteKeepsThePreviousContent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, replaceText(path, "first", nil))
	require.ErrorIs(t, replaceText(path, "second", io.ErrShortWrite), io.ErrShortWrite)
	requireOnlyFile(t, path, "first")
}

// The null device accepts writes and fails fsync.
func TestUnsyncedContentIsNeverPublished(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, replaceText(path, "first", nil))
	require.NoError(t, os.Symlink(os.DevNull, path+PartialSuffix))
	require.ErrorContains(t, replaceText(path, "second", nil), "sync")
	requireOnlyFile(t, path, "first")
}

func TestReplacementFollowsASymbolicLink(t *testing.T) {
	linkPath := filepath.Join(t.TempDir(), "link")
	targetPath := filepath.Join(t.TempDir(), "target")
	require.NoError(t, os.Symlink(targetPath, linkPath))
	require.ErrorContains(t, replaceText(linkPath, "first", nil), "is a link that cannot be followed")
	require.NoError(t, replaceText(targetPath, "first", nil))
	require.NoError(t, replaceText(linkPath, "second", nil))
	requireOnlyFile(t, targetPath, "second")
	requireOnlyFile(t, linkPath, "second")
}
