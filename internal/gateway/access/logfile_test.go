package access

import (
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
