package archive_test

import (
	"errors"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/memoryfs"
)

var clusterID = protocol.Hash{7}

func writeFile(t testing.TB, disk storage.FileSystem, first, last protocol.Sequence) string {
	t.Helper()
	written, err := archive.WriteFile(disk, clusterID, func(writer *archive.Writer) (err error) {
		for sequence := first; sequence <= last && err == nil; sequence++ {
			block := (&protocol.Block{Sequence: sequence}).Seal()
			certificate := &protocol.Certificate{Phase: protocol.PhaseCommit, Block: block.ID()}
			err = writer.AppendBlock(&protocol.FullBlock{Block: block}, protocol.BlockResults{Data: []byte{byte(sequence)}}, certificate)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return written.GetFileName()
}

func openReader(t testing.TB, disk storage.FileSystem, clusterID protocol.Hash) *archive.Reader {
	t.Helper()
	reader, err := archive.Open(disk, clusterID)
	if err != nil {
		t.Fatal(err)
	}
	return reader
}

// readRange reads every part of a range. What reads without an error must be what writeFile wrote.
func readRange(t testing.TB, reader *archive.Reader, first, last protocol.Sequence) (err error) {
	t.Helper()
	for sequence := first; sequence <= last; sequence++ {
		block, blockErr := reader.ReadBlock(sequence)
		results, resultsErr := reader.ReadResults(sequence)
		certificate, certificateErr := reader.ReadCertificate(sequence)
		if blockErr == nil && block.Block.Sequence != sequence || resultsErr == nil && string(results.Data) != string(rune(sequence)) ||
			certificateErr == nil && certificate.Block.Sequence != sequence {
			t.Fatalf("sequence %d returns the data of another sequence", sequence)
		}
		err = errors.Join(err, blockErr, resultsErr, certificateErr)
	}
	return err
}

func TestReaderCombinesOverlappingFiles(t *testing.T) {
	disk := memoryfs.New()
	for _, file := range [][2]protocol.Sequence{{3, 5}, {3, 9}, {4, 6}, {8, 12}, {13, 13}, {20, 21}} {
		writeFile(t, disk, file[0], file[1])
	}
	reader := openReader(t, disk, clusterID)
	if err := errors.Join(readRange(t, reader, 3, 13), readRange(t, reader, 20, 21)); err != nil {
		t.Fatal(err)
	}
	for through, expectedStart := range map[protocol.Sequence]protocol.Sequence{0: 1, 2: 3, 3: 3, 13: 3, 14: 15, 21: 20, 22: 23} {
		if actual := reader.FindRunStart(through); actual != expectedStart {
			t.Errorf("FindRunStart(%d) = %d, expected %d", through, actual, expectedStart)
		}
		if _, err := reader.ReadBlock(through); errors.Is(err, storage.ErrNotFound) != (expectedStart > through) {
			t.Errorf("ReadBlock(%d) returns %v with a run that starts at %d", through, err, expectedStart)
		}
	}
	if _, err := openReader(t, disk, protocol.Hash{}).ReadBlock(3); err == nil || !strings.Contains(err.Error(), "cluster 07") {
		t.Fatalf("reading another cluster's file returns %v, expected its cluster ID", err)
	}
}

func TestEveryFlipAndTruncationIsDetected(t *testing.T) {
	disk := memoryfs.New()
	name, size := writeFile(t, disk, 1, 3), 0
	_ = disk.EditFile(name, func(data []byte) { size = len(data) })
	for offset := range size {
		flipped, truncated := disk.Clone(), disk.Clone()
		if err := errors.Join(flipped.EditFile(name, func(data []byte) { data[offset] ^= 2 }), truncated.Truncate(name, int64(offset))); err != nil {
			t.Fatal(err)
		}
		for _, damaged := range []storage.FileSystem{flipped, truncated} {
			if err := readRange(t, openReader(t, damaged, clusterID), 1, 3); !errors.Is(err, storage.ErrDamaged) {
				t.Fatalf("damage at offset %d returns %v, expected ErrDamaged", offset, err)
			}
		}
	}
}

func FuzzReader(f *testing.F) {
	original := memoryfs.New()
	_ = original.EditFile(writeFile(f, original, 1, 2), func(data []byte) { f.Add(data, uint64(2)) })
	f.Fuzz(func(t *testing.T, data []byte, last uint64) {
		disk := memoryfs.New()
		err := storage.CreateAtomically(disk, "temporary", func(file storage.File) (string, error) {
			return archive.FileRange{First: 1, Last: protocol.Sequence(last)}.GetFileName(), storage.WritePaced(file, data, 0)
		})
		if err != nil {
			t.Fatal(err)
		}
		err = readRange(t, openReader(t, disk, clusterID), 1, 2)
		if err != nil && !errors.Is(err, storage.ErrDamaged) && !errors.Is(err, storage.ErrNotFound) {
			t.Fatalf("error is %v, expected ErrDamaged or ErrNotFound", err)
		}
	})
}
