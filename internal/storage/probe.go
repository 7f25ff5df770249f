package storage

import "fmt"

// ProbeDisk is a writer method that takes as long as storing a vote, but adds no record: it writes and
// syncs the zeros that follow the log. Unlike Sync, it does not acknowledge a loss.
func (s *Store) ProbeDisk() error {
	if s.flushBuffer() != nil {
		return s.err
	}
	_, err := s.segment.file.WriteAt(zeroSector[:headerSize], int64(s.segment.endOffset))
	if err == nil {
		err = s.segment.file.Sync()
	}
	if err == nil {
		err = s.checkActiveFiles()
	}
	if err != nil {
		s.err = fmt.Errorf("sync log: %w", err)
	}
	return s.err
}
