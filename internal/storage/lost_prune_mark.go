package storage

import (
	"errors"
	"io/fs"

	"mirova.example/viewsync/internal/protocol"
)

// maxReadableProbes is the number of readable blocks after which forgetReleasedHistory leaves the rest to Scrub.
// Pruning frees the oldest blocks first.
const maxReadableProbes = 4096

// isPruneMarkLost reports whether the prune mark is damaged, or is missing although the first segment was deleted.
func (s *Store) isPruneMarkLost() (bool, error) {
	if len(s.pruned) > 0 {
		return false, nil
	}
	if mark, err := readFile(s.fileSystem, pruneMarkName); mark != nil || err != nil {
		return err == nil, err
	}
	_, err := s.measureSegment(1)
	return errors.Is(err, fs.ErrNotExist), ignoreDataLoss(err)
}

// forgetReleasedHistory turns the history that pruning has freed into a gap if the prune mark is lost, because summaries
// list pruned sequences as stored. It saves the result in the log, since the next mark may cover only a part of it.
func (s *Store) forgetReleasedHistory() error {
	if isLost, err := s.isPruneMarkLost(); !isLost {
		return err
	}
	indexed, err := s.listIndexedRanges()
	if err != nil {
		return err
	}
	listedBlocks, listedResults := s.state.blocks, s.state.results
	s.state.blocks, s.state.results = s.state.blocks.Intersect(indexed), s.state.results.Intersect(indexed)
	sequence, found := s.findNextBlock(1)
	for readableCount := 0; found && readableCount < maxReadableProbes; sequence, found = s.findNextBlock(sequence + 1) {
		// A read that finds no record makes its sequence a gap.
		_, headerErr := s.ReadHeader(sequence)
		if _, resultsErr := s.ReadResults(sequence); !errors.Is(errors.Join(headerErr, resultsErr), ErrDamaged) {
			readableCount++
		}
	}
	forgotten := &forgottenHistory{
		blocks:  listedBlocks.Subtract(s.state.blocks).Subtract(s.unreadableBlocks),
		results: listedResults.Subtract(s.state.results).Subtract(s.unreadableResults),
	}
	if len(forgotten.blocks)+len(forgotten.results) == 0 {
		return nil
	}
	s.bufferRecord(kindForgotten, 0, forgotten)
	return s.syncLog()
}

// forgottenHistory holds the sequences whose block, and whose results, the log no longer stores.
type forgottenHistory struct{ blocks, results Ranges }

// Code implements protocol.Codable.
func (f *forgottenHistory) Code(c *protocol.Codec) {
	f.blocks.Code(c)
	f.results.Code(c)
}

func (s *logState) applyForgotten(payload []byte) {
	var forgotten forgottenHistory
	if protocol.Decode(payload, &forgotten) == nil {
		s.blocks, s.results = s.blocks.Subtract(forgotten.blocks), s.results.Subtract(forgotten.results)
	}
}

// listIndexedRanges returns the sequences that have an index file or an entry in memory. No other can be read.
func (s *Store) listIndexedRanges() (indexed Ranges, _ error) {
	firstSequences, err := listNumberedFiles(s.fileSystem, indexDirectory, indexSuffix)
	for _, first := range firstSequences {
		indexed.addRange(protocol.Sequence(first), protocol.Sequence(first)+indexFileEntries-1)
	}
	for sequence := range s.state.unindexed {
		indexed.addRange(sequence, sequence)
	}
	return indexed, err
}
