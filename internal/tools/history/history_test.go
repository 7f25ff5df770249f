package history

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func newRecord(shard uint32, done int64) *Record {
	return &Record{
		Shard: shard, Member: 3, Key: 6, Session: 2, Number: uint64(done), Digest: [32]byte{byte(done)},
		Due: done - 30, Sent: done - 20, Done: done, Outcome: Saved, Sequence: 9, Index: 100,
		Instructions: [][]byte{fmt.Appendf(nil, "instruction %d", done), {}},
		Results:      [][]byte{{0}, {4}},
	}
}

func writeFile(t *testing.T, clusterID byte, records ...*Record) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history")
	writer, err := Create(path, [32]byte{clusterID})
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range records {
		writer.Append(record)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

func readFiles(paths ...string) (records []*Record, err error) {
	err = Scan(paths, func(record *Record) error {
		records = append(records, record)
		return nil
	})
	return records, err
}

func TestMergeInterleavesByDoneTime(t *testing.T) {
	refused := &Record{Shard: 1, Due: 5, Sent: 4, Done: 400, Outcome: Refused, Instructions: [][]byte{{1}}}
	expected := []*Record{newRecord(0, 100), newRecord(1, 200), newRecord(0, 300), refused}
	output := filepath.Join(t.TempDir(), "merged")
	inputs := []string{writeFile(t, 1, expected[0], expected[2]), writeFile(t, 1), writeFile(t, 1, expected[1], expected[3])}
	if err := Merge(output, inputs); err != nil {
		t.Fatal(err)
	}
	actual, err := readFiles(output)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("records = %v, error = %v, expected %v", actual, err, expected)
	}
	if err := Merge(output, []string{output}); err == nil {
		t.Fatal("Merge overwrote its input")
	}
}

func TestScanRejectsDifferentClusters(t *testing.T) {
	if _, err := readFiles(writeFile(t, 1), writeFile(t, 2)); err == nil || !strings.Contains(err.Error(), "different clusters") {
		t.Fatalf("error = %v, expected different clusters", err)
	}
}

func TestTruncatedFileIsAnError(t *testing.T) {
	path := writeFile(t, 1, newRecord(0, 100), newRecord(0, 200))
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, data[:len(data)-6], 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := readFiles(path); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("error = %v, expected io.ErrUnexpectedEOF", err)
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(appendRecord(nil, newRecord(1, 100)))
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := decodeRecord(data)
		if err != nil {
			return
		}
		again, err := decodeRecord(appendRecord(nil, record))
		if err != nil || !reflect.DeepEqual(record, again) {
			t.Fatalf("round trip of %+v gave %+v, %v", record, again, err)
		}
	})
}
