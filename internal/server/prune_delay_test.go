package server

import (
	"math"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestHasFreeSpace(t *testing.T) {
	directory := t.TempDir()
	require.Equal(t, hasFreeSpace(directory, 1), true)
	require.Equal(t, hasFreeSpace(directory, math.MaxInt64), false)
	require.Equal(t, hasFreeSpace(filepath.Join(directory, "missing"), 1), false)
}
