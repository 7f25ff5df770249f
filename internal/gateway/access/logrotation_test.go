package access

import (
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestRotationKeepsTheNewestFileAfterABackwardStepOfTheClock(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "access.log")
	require.NoError(t, os.WriteFile(path, []byte("first\n"), 0o640))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "access-2200-01-01T00-00-00.000.log.gz"), nil, 0o600))
	output := OpenLogFile(path, 1)
	output.(*logFile).maxSize = int64(len("first\nsecond\n"))
	for _, line := range []string{"second\n", "third\n"} {
		_, err := output.Write([]byte(line))
		require.NoError(t, err)
	}
	require.NoError(t, output.Close())

	rotatedPath := filepath.Join(directory, "access-2200-01-01T00-00-00.001.log.gz")
	require.WaitUntil(t, time.Minute, "only the newest rotated file is left", func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "*"))
		return slices.Equal(paths, []string{rotatedPath, path})
	})
	rotated, err := os.Open(rotatedPath)
	require.NoError(t, err)
	defer rotated.Close()
	reader, err := gzip.NewReader(rotated)
	require.NoError(t, err)
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, string(content), "first\nsecond\n")
	content, err = os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(content), "third\n")
}
