package outgoingindex

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// writeFormat1 writes commits 1 to commitCount, except missingCommit, for the zero Identity. Commit i has
// the payments of block i, and deletes the progress of the commit before it, as format 1 did.
func writeFormat1(t *testing.T, commitCount, commitSize, missingCommit int) (directory string) {
	directory = t.TempDir()
	database, err := pebble.Open(filepath.Join(directory, format1DirectoryName), &pebble.Options{Logger: pebbleLogger{testLogger}})
	require.NoError(t, err)
	batch := database.NewBatch()
	getProgressKey := func(commit int) []byte { return binary.BigEndian.AppendUint64([]byte{progressPrefix}, uint64(commit)) }
	require.NoError(t, batch.Set([]byte{identityPrefix}, append([]byte{1}, make([]byte, len(protocol.Hash{})+2)...), nil))
	require.NoError(t, batch.Set(getProgressKey(0), protocol.Encode(&format1Progress{}), nil))
	for commit := 1; commit <= commitCount; commit++ {
		if commit == missingCommit {
			continue
		}
		for index := range commitSize {
			paymentID := strconv.Itoa((commit-1)*commitSize + index)
			record := &format1Record{Sequence: protocol.Sequence(commit), Index: uint32(index), Result: payment.AppendVersion1Result(nil, payment.Result{})}
			record.Instruction, err = payment.AppendVersion1Transfer(nil, payment.Transfer{ID: paymentID, Debtor: "a", Creditor: "b", Amount: 1})
			require.NoError(t, errors.Join(err, batch.Set(append([]byte{recordPrefix}, paymentID...), protocol.Encode(record), nil)))
		}
		require.NoError(t, errors.Join(batch.Delete(getProgressKey(commit-1), nil),
			batch.Set(getProgressKey(commit), protocol.Encode(&format1Progress{Cursor: protocol.Sequence(commit)}), nil)))
	}
	require.NoError(t, errors.Join(batch.Commit(pebble.Sync), database.Close()))
	return directory
}

// requireMigration opens the outbox, and requires its cursor and the number of IDs below idCount that it holds.
func requireMigration(t *testing.T, directory string, idCount, expectedCursor, expectedCount int) {
	t.Helper()
	o, err := Open(t.Context(), directory, Identity{}, 1000, testLogger, WithFormat1Import(true))
	require.NoError(t, err)
	defer o.Close()
	paymentIDs := make([]string, idCount)
	for number := range paymentIDs {
		paymentIDs[number] = strconv.Itoa(number)
	}
	records, err := o.Get(paymentIDs...)
	require.NoError(t, err)
	require.Equal(t, int(o.GetProgress().Cursor), expectedCursor)
	require.Equal(t, len(slices.DeleteFunc(records, func(record *Record) bool { return record == nil })), expectedCount)
	require.Equal(t, int(o.GetStatistics().KeyCount), expectedCount)
}

// A cursor of 0 makes the gateway read all history of version 1.
func TestFormat1OutboxWithAMissingCommitCoversNoBlock(t *testing.T) {
	for missingCommit, expectedCursor := range map[int]int{1: 0, 2: 0, 3: 0, 4: 3} {
		t.Run(strconv.Itoa(missingCommit), func(t *testing.T) {
			requireMigration(t, writeFormat1(t, 4, 10, missingCommit), 40, expectedCursor, 30)
		})
	}
}

func TestKilledMigrationForgetsNoPayment(t *testing.T) {
	const directoryVariable, commitCount, commitSize = "VIEWSYNC_TEST_MIGRATE", 30, 1000
	if directory := os.Getenv(directoryVariable); directory != "" {
		_, err := Open(t.Context(), directory, Identity{}, 1000, testLogger, WithFormat1Import(true))
		require.NoError(t, err)
		return
	}
	original, interruptedCount := writeFormat1(t, commitCount, commitSize, 0), 0
	// The process is killed when the first file that matches pattern appears.
	for _, pattern := range []string{"index", "index/records/*", "index/runs/*", obsoleteDirectoryName} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
		ctx, killProcess := context.WithCancel(t.Context())
		go func() {
			for paths := []string(nil); len(paths) == 0 && ctx.Err() == nil; time.Sleep(50 * time.Microsecond) {
				paths, _ = filepath.Glob(filepath.Join(directory, pattern))
			}
			killProcess()
		}()
		command := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), directoryVariable+"="+directory)
		output, _ := command.CombinedOutput()
		killProcess()
		if exitCode := command.ProcessState.ExitCode(); exitCode > 0 {
			t.Fatalf("the migration ended with exit code %d: %s", exitCode, output)
		}
		_, storeErr := os.Stat(filepath.Join(directory, storeDirectoryName))
		if _, err := os.Stat(filepath.Join(directory, format1DirectoryName)); err == nil && storeErr == nil {
			interruptedCount++
		}
		requireMigration(t, directory, commitCount*commitSize, commitCount, commitCount*commitSize)
	}
	if interruptedCount == 0 {
		t.Error("every migration ended before SIGKILL")
	}
}
