package storage

import (
	"errors"
	"fmt"
	"io/fs"
)

// checkPath returns ErrFileLost unless a start would find the synced records of the segment. An error that says nothing
// about the file is ignored, because the sync has succeeded.
func (w *segmentWriter) checkPath(fileSystem FileSystem, id label) error {
	status, err := fileSystem.Stat(w.name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %w", ErrFileLost, err)
	case err == nil && status.ID != w.id:
		return fmt.Errorf("%w: %s is another file than the one that the replica has opened", ErrFileLost, w.name)
	case err == nil && status.Size < int64(w.capacity):
		return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrFileLost, w.name, status.Size, w.capacity)
	}
	// A copy of a backup over the file changes neither its identity nor its size.
	var actual [headerSize]byte
	_, err = w.file.ReadAt(actual[:], int64(w.checkedHeader.offset))
	if err == nil && w.isHeaderOverwritten(actual, id) {
		return fmt.Errorf("%w: the record at offset %d of %s has been overwritten", ErrFileLost, w.checkedHeader.offset, w.name)
	}
	w.checkedHeader = w.lastHeader
	return nil
}

// isHeaderOverwritten reports whether actual, which was read at the offset of w.checkedHeader, comes from another copy
// of the segment: it is the valid header of another record, or it keeps less than half of the header's nonzero bytes.
// Any other difference is damage, and recovery finds the records around it.
func (w *segmentWriter) isHeaderOverwritten(actual [headerSize]byte, id label) bool {
	expected := &w.checkedHeader
	if actual == expected.content {
		return false
	}
	nonzeroCount, keptCount := 0, 0
	for index, value := range expected.content {
		// A zero byte would also match the unwritten part of a backup.
		if value == 0 {
			continue
		}
		nonzeroCount++
		if actual[index] == value {
			keptCount++
		}
	}
	return 2*keptCount < nonzeroCount || hasValidHeader(actual[:], id.salt, id.segment, uint32(expected.offset))
}

// checkActiveFiles follows every sync of the log, so that no vote rests on a file that a start would not find.
// It is a writer method.
func (s *Store) checkActiveFiles() error {
	err := s.segment.checkPath(s.fileSystem, s.newest)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, s.restoreActiveSegment())
	}
	if err != nil || !s.isHeadLost.Load() {
		return err
	}
	s.isHeadLost.Store(false)
	if err := writeHead(s.fileSystem, s.newest); err != nil {
		return err
	}
	return s.fileSystem.SyncDirectory(".")
}

// restoreActiveSegment copies the deleted active segment from its descriptor, which holds the only copy of the votes.
// It writes nothing into a directory whose head is not that of this log.
func (s *Store) restoreActiveSegment() error {
	head, err := readHead(s.fileSystem)
	if err != nil || head != s.newest {
		return err
	}
	data := make([]byte, s.segment.endOffset)
	if _, err := s.segment.file.ReadAt(data, 0); err != nil {
		return err
	}
	return replaceFile(s.fileSystem, s.segment.name, data, int64(s.segment.capacity))
}
