package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/support/durablefile"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOverlappingWritersOfANewFileDoNotMix(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.xml")
	require.NoError(t, os.WriteFile(path+durablefile.PartialSuffix, []byte("left by a killed command"), 0o600))
	writeSecond := func(io.Writer) error {
		t.Error("the second writer was called")
		return nil
	}
	require.NoError(t, writeNewFile(path, func(output io.Writer) error {
		require.ErrorContains(t, writeNewFile(path, writeSecond), "another command")
		_, err := io.WriteString(output, "first")
		return err
	}))
	require.ErrorContains(t, writeNewFile(path, writeSecond), "is not overwritten")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(content), "first")
}
