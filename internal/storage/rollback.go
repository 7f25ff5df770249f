package storage

import (
	"fmt"
	"slices"
)

// Release 7ebecb2 kept leftovers, and resumed from the highest one once the log had grown up to their numbers. The
// segment below them then still holds the latest votes.

// UndoRollback looks for an intact segment whose successor starts at an earlier commit than it does. If hasLaterVotes
// accepts the state at its end, the log durably continues with those registers and with the blocks of both, and the
// caller must open the store again. It is a writer method, and reads the summary of every segment.
func (s *Store) UndoRollback(hasLaterVotes func(*Recovery) bool) (isUndone bool, err error) {
	segment, err := s.findLastSegmentBeforeRollback()
	if err != nil || segment == 0 {
		return false, err
	}
	earlier := &Store{fileSystem: s.fileSystem, salt: s.salt, newest: label{segment: segment}}
	replay, err := earlier.replayNewestSegment()
	if err == nil {
		err = earlier.completeRecovery(replay)
	}
	if err != nil || !replay.recovery.Intact || !hasLaterVotes(replay.recovery) {
		return false, err
	}
	if records := replay.scan.records; records[len(records)-1].kind != kindClose {
		// A hole that pruning has made at the end looks like a torn tail.
		if size, err := s.measureSegment(segment); err != nil || size < int64(len(replay.data)) {
			return false, err
		}
	}
	s.mutex.Lock()
	s.state.mergeState(&earlier.state)
	s.mutex.Unlock()
	if err := s.startSegment(0); err != nil {
		s.err = fmt.Errorf("write log: %w", err)
	}
	return s.err == nil, s.err
}

// findLastSegmentBeforeRollback returns 0 if the last committed sequence never falls between consecutive summaries.
func (s *Store) findLastSegmentBeforeRollback() (uint32, error) {
	numbers, err := listNumberedFiles(s.fileSystem, logDirectory, segmentSuffix)
	if err != nil {
		return 0, err
	}
	var next logState
	var nextNumber uint64
	for _, number := range slices.Backward(numbers) {
		switch state, err := readSummary(s.fileSystem, s.salt, uint32(number)); {
		case isDataLoss(err):
		case err != nil:
			return 0, err
		case nextNumber == number+1 && next.lastCommitted < state.lastCommitted:
			return uint32(number), nil
		default:
			next, nextNumber = state, number
		}
	}
	return 0, nil
}

// mergeState takes the registers of other, and adds its blocks.
func (s *logState) mergeState(other *logState) {
	s.registers = other.registers
	s.lastCommitted, s.highestSequence = max(s.lastCommitted, other.lastCommitted), max(s.highestSequence, other.highestSequence)
	s.blocks, s.results = s.blocks.Union(other.blocks), s.results.Union(other.results)
	for _, block := range other.pending {
		if !slices.ContainsFunc(s.pending, func(own pendingBlock) bool { return own.hash == block.hash }) {
			s.pending = append(s.pending, block)
		}
	}
	s.dropSupersededBlocks()
	for sequence, entry := range other.unindexed {
		for part, at := range entry {
			if at.segment != 0 {
				s.setLocation(sequence, historyPart(part), at)
			}
		}
	}
}
