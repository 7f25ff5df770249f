package audit

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/auditfile"
	"mirova.example/viewsync/internal/testing/require"
)

func newTestLog(t *testing.T, directory string, maxSize int64) *Log {
	log := NewLog(Config{Directory: directory, MaxSize: maxSize, IsSynchronous: true}, health.NewRegistry(slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { log.maintainFiles(context.WithoutCancel(t.Context()), true) })
	return log
}

func TestTextOfCallersStaysText(t *testing.T) {
	directory := t.TempDir()
	forged := "\"]}\n{\"token\":\"other\"}\x1b[2J"
	require.NoError(t, newTestLog(t, directory, 1<<20).WriteEntries(t.Context(), Entry{TokenName: "a", Action: ActionTransfer, Subjects: []string{forged, "\xff"}, Value: forged}))
	lines := auditfile.ReadLines(t, directory)
	require.DeepEqual(t, lines, []auditfile.Line{{Time: lines[0].Time, Token: "a", Action: "transfer", Subjects: []string{forged, "\ufffd"}, Value: forged}})
}

func TestOnlyTheOldestFilesAreDeleted(t *testing.T) {
	const maxSize, entryCount = 256 << 10, 100
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "notes.txt"), nil, 0o600))
	log := newTestLog(t, directory, maxSize)
	padding := strings.Repeat("x", 8000)
	for index := range entryCount {
		if index == entryCount-10 {
			log = newTestLog(t, directory, maxSize)
		}
		require.NoError(t, log.WriteEntries(t.Context(), Entry{TokenName: fmt.Sprint(index), Value: padding}))
		log.maintainFiles(t.Context(), false)
	}
	lines := auditfile.ReadLines(t, directory)
	if size := len(lines) * len(padding); size > maxSize || size < maxSize/2 {
		t.Errorf("the log has %d bytes, expected %d to %d", size, maxSize/2, maxSize)
	}
	for index, line := range lines {
		require.Equal(t, line.Token, fmt.Sprint(entryCount-len(lines)+index))
	}
	require.NoError(t, os.Remove(filepath.Join(directory, "notes.txt")))
}

func TestLogContinuesAfterItsDirectoryIsDeleted(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "audit")
	log := newTestLog(t, directory, 1<<20)
	require.NoError(t, log.WriteEntries(t.Context(), Entry{Action: ActionClaim}))
	require.NoError(t, os.RemoveAll(directory))
	log.maintainFiles(t.Context(), false)
	require.NoError(t, log.WriteEntries(t.Context(), Entry{Action: ActionClaim}))
	var actions []string
	for _, line := range auditfile.ReadLines(t, directory) {
		actions = append(actions, line.Action)
	}
	require.DeepEqual(t, actions, []string{"claim", "resume", "claim"})
}

func TestRefusalsOfOneCallerHideNoOthers(t *testing.T) {
	const floodCount = 10_000
	directory := t.TempDir()
	log := newTestLog(t, directory, 1<<20)
	for range floodCount {
		log.RecordRefusal(Entry{Action: ActionRefuseRequest})
	}
	log.RecordRefusal(Entry{TokenName: "payroll", Action: ActionRefuseRequest})
	log.writeRefusals(t.Context())
	lines := auditfile.ReadLines(t, directory)
	floodLineCount := len(lines) - 2
	require.Equal(t, floodLineCount < 2*refusalBurst, true)
	require.Equal(t, lines[floodLineCount].Token, "payroll")
	require.Equal(t, lines[floodLineCount+1].Count, floodCount-floodLineCount)
}
