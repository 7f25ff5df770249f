package access

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestRestartRemovesOnlyATornLastLine(t *testing.T) {
	const line = `{"status":200}` + "\n"
	for _, lineCount := range []int{0, 1, 2000} {
		for _, tornSize := range []int{0, 1, len(line) - 1} {
			path := filepath.Join(t.TempDir(), "access.log")
			require.NoError(t, os.WriteFile(path, []byte(strings.Repeat(line, lineCount)+line[:tornSize]), 0o600))
			output := OpenLogFile(path, 1)
			for _, part := range []string{line[:3], line[3:]} {
				_, err := output.Write([]byte(part))
				require.NoError(t, err)
			}
			require.NoError(t, output.Close())
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, string(content), strings.Repeat(line, lineCount+1))
		}
	}
}

func TestLogFollowsItsPathAfterAnExternalRotation(t *testing.T) {
	for name, test := range map[string]struct {
		rotateFile func(path string) error
		expected   string
	}{
		"none":     {func(string) error { return nil }, "1\n2\n3\ntorn\n4\n5\n"},
		"rename":   {func(path string) error { return os.Rename(path, path+".1") }, "4\n5\n"},
		"delete":   {os.Remove, "4\n5\n"},
		"truncate": {func(path string) error { return os.Truncate(path, 0) }, "4\n5\n"},
		"rename and create": {func(path string) error {
			return errors.Join(os.Rename(path, path+".1"), os.WriteFile(path, nil, 0o600))
		}, "4\n5\n"},
		"delete the directory": {func(path string) error { return os.RemoveAll(filepath.Dir(path)) }, "4\n5\n"},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "access", "access.log")
			output := OpenLogFile(path, 1)
			writeParts := func(parts ...string) {
				for _, part := range parts {
					size, err := output.Write([]byte(part))
					require.NoError(t, err)
					require.Equal(t, size, len(part))
				}
			}
			writeParts("1\n", "2\n", "3\nto")
			require.NoError(t, test.rotateFile(path))
			writeParts("rn\n4\n", "5\n")
			require.NoError(t, output.Close())
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, string(content), test.expected)
		})
	}
}
