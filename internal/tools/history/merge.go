package history

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"os"
)

// Scan calls visit with every record of the files, interleaved by Done time. It holds one record
// per file in memory, and stops at the first error of visit.
func Scan(paths []string, visit func(*Record) error) (err error) {
	var cursors cursorHeap
	var clusterID [32]byte
	for i, path := range paths {
		reader, openErr := Open(path)
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, reader.Close()) }()
		if i > 0 && reader.ClusterID != clusterID {
			return fmt.Errorf("%s and %s were recorded against different clusters", paths[0], path)
		}
		clusterID = reader.ClusterID
		if err := cursors.pushNextRecord(reader); err != nil {
			return err
		}
	}
	for len(cursors) > 0 {
		earliest := heap.Pop(&cursors).(cursor)
		if err := visit(earliest.record); err != nil {
			return err
		}
		if err := cursors.pushNextRecord(earliest.reader); err != nil {
			return err
		}
	}
	return nil
}

// Merge writes the records of all input files to one file, interleaved by Done time.
func Merge(outputPath string, inputPaths []string) error {
	if len(inputPaths) == 0 {
		return errors.New("no history files to merge")
	}
	if output, err := os.Stat(outputPath); err == nil {
		for _, path := range inputPaths {
			if input, err := os.Stat(path); err == nil && os.SameFile(input, output) {
				return fmt.Errorf("output %s is also an input", outputPath)
			}
		}
	}
	first, err := Open(inputPaths[0])
	if err != nil {
		return err
	}
	if err := first.Close(); err != nil {
		return err
	}
	writer, err := Create(outputPath, first.ClusterID)
	if err != nil {
		return err
	}
	err = Scan(inputPaths, func(record *Record) error {
		writer.Append(record)
		return nil
	})
	return errors.Join(err, writer.Close())
}

// cursor is the earliest unvisited record of a reader.
type cursor struct {
	record *Record
	reader *Reader
}

type cursorHeap []cursor

func (h *cursorHeap) pushNextRecord(reader *Reader) error {
	record, err := reader.ReadRecord()
	if errors.Is(err, io.EOF) {
		return nil
	}
	if err == nil {
		heap.Push(h, cursor{record, reader})
	}
	return err
}

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return h[i].record.Done < h[j].record.Done }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(value any)    { *h = append(*h, value.(cursor)) }
func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
