package outbox

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

var testLogger = slog.New(slog.DiscardHandler)

func openOutbox(t testing.TB, directory string) *Outbox {
	t.Helper()
	o, err := Open(directory, protocol.Hash{1}, 3, testLogger)
	require.NoError(t, err)
	return o
}

func newEntry(sequence int) Entry {
	id := fmt.Sprintf("payment-%d", sequence)
	return Entry{id, &Record{Sequence: protocol.Sequence(sequence), Index: 7, Instruction: []byte(id), Result: []byte{0}}}
}

// commitSequences commits one record for each sequence from first to last.
func commitSequences(t *testing.T, o *Outbox, first, last int) {
	t.Helper()
	for sequence := first; sequence <= last; sequence++ {
		require.NoError(t, o.Commit([]Entry{newEntry(sequence)}, Progress{Cursor: protocol.Sequence(sequence)}))
	}
}

func findFiles(t *testing.T, directory, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "outbox", pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", pattern, err)
	}
	return paths
}

func TestReopenKeepsRecordsAndProgress(t *testing.T) {
	directory := t.TempDir()
	o := openOutbox(t, directory)
	progress := Progress{Cursor: 90, Gaps: []Gap{{After: 3, Last: 8}}}
	commitSequences(t, o, 1, 3)
	require.NoError(t, o.Commit(nil, progress))
	require.NoError(t, o.Close())

	o = openOutbox(t, directory)
	defer o.Close()
	if actual := o.GetProgress(); !reflect.DeepEqual(actual, progress) {
		t.Errorf("progress is %v, expected %v", actual, progress)
	}
	expected := []*Record{newEntry(3).Record, nil, newEntry(1).Record, nil, newEntry(3).Record}
	actual, err := o.Get("payment-3", "payment-4", "payment-1", "payment-", "payment-3")
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("Get returned %v, %v, expected %v", actual, err, expected)
	}
}

func TestOpenRefusesSecondUserAndOtherIdentity(t *testing.T) {
	directory := t.TempDir()
	o := openOutbox(t, directory)
	commitSequences(t, o, 1, 1)
	if _, err := Open(directory, protocol.Hash{1}, 3, testLogger); err == nil || !strings.Contains(err.Error(), "only one gateway") {
		t.Errorf("second Open returned %v", err)
	}
	require.NoError(t, o.Close())
	if _, err := Open(directory, protocol.Hash{1}, 5, testLogger); !errors.Is(err, errForeign) {
		t.Errorf("Open with another key returned %v", err)
	}
	o = openOutbox(t, directory)
	defer o.Close()
	if cursor := o.GetProgress().Cursor; cursor != 1 {
		t.Errorf("cursor is %d after the refusals, expected 1", cursor)
	}
}

// A file-by-file copy of a running outbox can hold an old manifest and a new log, without the commits
// between them.
func TestOpenDiscardsCopyWithMissingCommits(t *testing.T) {
	directory, copyDirectory := t.TempDir(), t.TempDir()
	o := openOutbox(t, directory)
	commitSequences(t, o, 1, 10)
	require.NoError(t, o.database.Flush())
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	commitSequences(t, o, 11, 20)
	require.NoError(t, o.database.Flush())
	commitSequences(t, o, 21, 30)
	require.NoError(t, o.Close())
	logs := findFiles(t, directory, "*.log")
	newestLog := logs[len(logs)-1]
	require.NoError(t, os.Rename(newestLog, filepath.Join(copyDirectory, "outbox", filepath.Base(newestLog))))

	o = openOutbox(t, copyDirectory)
	defer o.Close()
	if cursor := o.GetProgress().Cursor; cursor != 0 {
		t.Errorf("cursor is %d although commits 11 to 20 are missing, expected 0", cursor)
	}
}

// After any bit flip, every record up to the cursor is either returned intact or reported as damage.
func TestBitFlipsNeverHideRecords(t *testing.T) {
	original := t.TempDir()
	o := openOutbox(t, original)
	commitSequences(t, o, 1, 300)
	require.NoError(t, o.database.Flush())
	commitSequences(t, o, 301, 600)
	require.NoError(t, o.Close())

	random := rand.New(rand.NewPCG(1, 2))
	for _, pattern := range []string{"*.sst", "*.log", "MANIFEST-*", "OPTIONS-*"} {
		for range 8 {
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
			paths := findFiles(t, directory, pattern)
			path := paths[len(paths)-1]
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			offset := random.IntN(len(content))
			content[offset] ^= 1 << random.IntN(8)
			require.NoError(t, os.WriteFile(path, content, 0o600))
			t.Run(fmt.Sprintf("%s at %d", pattern, offset), func(t *testing.T) { checkRecordsUpToCursor(t, directory) })
		}
	}
}

func checkRecordsUpToCursor(t *testing.T, directory string) {
	o := openOutbox(t, directory)
	defer o.Close()
	for sequence := 1; sequence <= int(o.GetProgress().Cursor); sequence++ {
		expected := newEntry(sequence)
		actual, err := o.Get(expected.PaymentID)
		if errors.Is(err, ErrUnusable) {
			require.NoError(t, o.Reset())
		} else if err != nil || !reflect.DeepEqual(actual[0], expected.Record) {
			t.Fatalf("Get(%s) = %v, %v", expected.PaymentID, actual, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(protocol.Encode(newEntry(1).Record))
	f.Add(protocol.Encode(&Progress{Cursor: 9, Gaps: []Gap{{1, 2}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, value := range []protocol.Codable{&Record{}, &Progress{}} {
			if protocol.Decode(data, value) == nil && !bytes.Equal(protocol.Encode(value), data) {
				t.Errorf("%T does not encode back to %x", value, data)
			}
		}
	})
}

// BenchmarkNewPayments looks up and then stores random 32-character IDs, 100 a commit. Use
// -benchtime 10000000x to see the cost in a large outbox.
func BenchmarkNewPayments(b *testing.B) {
	o := openOutbox(b, b.TempDir())
	defer o.Close()
	random := rand.NewChaCha8([32]byte{})
	var entries []Entry
	var paymentIDs []string
	for b.Loop() {
		content := make([]byte, 50)
		_, _ = random.Read(content) // It never fails.
		instruction := hex.AppendEncode(nil, content)
		id := string(instruction[:32])
		paymentIDs = append(paymentIDs, id)
		if entries = append(entries, Entry{id, &Record{Instruction: instruction, Result: []byte{0}}}); len(entries) < protocol.MaxRequestInstructions {
			continue
		}
		if records, err := o.Get(paymentIDs...); err != nil || records[0] != nil {
			b.Fatalf("Get returned %v, %v, expected no records", records, err)
		}
		require.NoError(b, o.Commit(entries, Progress{}))
		entries, paymentIDs = entries[:0], paymentIDs[:0]
	}
}
