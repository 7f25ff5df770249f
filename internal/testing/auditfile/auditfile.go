// Package auditfile reads a gateway's audit log for tests.
package auditfile

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/testing/require"
)

// Line has the fields that docs/operating/tokens.md describes.
type Line struct {
	Time     time.Time `json:"time"`
	Token    string    `json:"token"`
	Action   string    `json:"action"`
	Subjects []string  `json:"subjects"`
	Value    string    `json:"value"`
	Count    int       `json:"count"`
}

// ReadLines returns the lines of all files in directory, in order. Each must be complete.
func ReadLines(t testing.TB, directory string) (lines []Line) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*.jsonl"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			return ReadLines(t, directory) // The gateway has finished the file.
		}
		require.NoError(t, err)
		for text := range bytes.Lines(content) {
			var line Line
			require.NoError(t, json.Unmarshal(text, &line, json.RejectUnknownMembers(true)))
			lines = append(lines, line)
		}
	}
	return lines
}
