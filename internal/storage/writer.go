package storage

import (
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// flushedBufferSize is the size from which the buffer is written before it takes another block.
	flushedBufferSize = 2 << 20
	// maxIdleBufferSize is the largest write buffer that is kept between flushes.
	maxIdleBufferSize = 16 << 20
)

// SetRegister replaces the value of a register. It does not retain value.
func (s *Store) SetRegister(register Register, value []byte) {
	if len(value) > MaxRegisterSize && s.err == nil {
		s.err = fmt.Errorf("register %d has %d bytes, expected at most %d", register, len(value), MaxRegisterSize)
	}
	s.bufferRecord(kindRegister, protocol.Sequence(register), rawBytes(value))
}

// AppendBlock stores an uncommitted block unless the log holds it already. Several blocks may share a
// sequence. The block is dropped when another one is committed at its sequence.
func (s *Store) AppendBlock(block *protocol.FullBlock) {
	if s.isAppended(block.Block.Hash) {
		return
	}
	s.appended = append(s.appended, pendingBlock{sequence: block.Block.Sequence, hash: block.Block.Hash})
	s.bufferBlock(kindHeader, block)
}

func (s *Store) isAppended(hash protocol.Hash) bool {
	return slices.ContainsFunc(s.appended, func(block pendingBlock) bool { return block.hash == hash })
}

// Commit marks block as committed, and appends it first if the log lacks it. certificate may be nil.
// Sequences may jump, which leaves a gap, or repeat. A commit does not imply the block's ancestors.
func (s *Store) Commit(block *protocol.FullBlock, certificate *protocol.Certificate) {
	sequence := block.Block.Sequence
	if !s.hasPart(sequence, partHeader) {
		s.AppendBlock(block)
	}
	if certificate != nil {
		s.AppendCertificate(sequence, certificate)
	}
	s.bufferRecord(kindCommit, sequence, rawBytes(block.Block.Hash[:]))
	s.lastCommitted = max(s.lastCommitted, sequence)
	s.appended = slices.DeleteFunc(s.appended, func(block pendingBlock) bool { return block.sequence <= s.lastCommitted })
}

// AppendCertificate stores the commit certificate of a sequence. It can be read once the log holds that block.
func (s *Store) AppendCertificate(sequence protocol.Sequence, certificate *protocol.Certificate) {
	s.bufferRecord(kindCertificate, sequence, certificate)
}

// AppendResults stores the results of a committed block unless the log holds them already.
func (s *Store) AppendResults(sequence protocol.Sequence, results protocol.BlockResults) {
	if !s.hasPart(sequence, partResults) {
		s.bufferRecord(kindResults, sequence, &results)
	}
}

// AppendHistory stores a committed block and its results, to fill a gap. It changes neither the last
// committed sequence nor the uncommitted blocks.
func (s *Store) AppendHistory(block *protocol.FullBlock, results protocol.BlockResults) {
	s.AppendHistoryBlock(block)
	s.bufferRecord(kindResults, block.Block.Sequence, &results)
}

// AppendHistoryBlock is like AppendHistory, for a block whose results are not available.
func (s *Store) AppendHistoryBlock(block *protocol.FullBlock) {
	s.bufferBlock(kindHistoryHeader, block)
}

// batchList encodes as the concatenation of its batches. The block header has their sizes.
type batchList []*protocol.Batch

// Code implements protocol.Codable.
func (l batchList) Code(c *protocol.Codec) {
	for _, batch := range l {
		batch.Code(c)
	}
}

func (s *Store) bufferBlock(headerKind recordKind, block *protocol.FullBlock) {
	if len(s.buffer) >= flushedBufferSize {
		_ = s.flushBuffer() // The error is sticky.
	}
	s.bufferRecord(kindBatches, block.Block.Sequence, batchList(block.Batches))
	s.bufferRecord(headerKind, block.Block.Sequence, rawBytes(block.Block.Hash[:]), block.Block)
}

func (s *Store) bufferRecord(kind recordKind, key protocol.Sequence, parts ...protocol.Codable) {
	if s.err == nil {
		s.bufferVoteChecksum()
		s.buffer = appendRecord(s.buffer, kind, uint64(key), parts...)
	}
}

// Flush writes the buffered calls, which makes them visible to readers but not durable. After an
// error, every later Flush and Sync returns that error.
func (s *Store) Flush() error {
	size := len(s.buffer)
	// A replay would otherwise leave all of its blocks to one sync, which stalls the device.
	if s.flushBuffer() == nil && size >= WriteBackSize {
		if err := s.segment.file.WriteBack(int64(s.segment.endOffset-size), int64(size)); err != nil {
			s.err = fmt.Errorf("write back log: %w", err)
		}
	}
	return s.err
}

func (s *Store) flushBuffer() error {
	if s.err == nil && len(s.buffer) > 0 {
		if err := s.writeBuffer(); err != nil {
			s.err = fmt.Errorf("write log: %w", err)
		}
	}
	return s.err
}

// Sync flushes and makes every earlier call durable, with one fdatasync unless a segment is full. It
// also acknowledges a loss that Open reported: the next Open reports the log as intact.
func (s *Store) Sync() error {
	if s.state.hasLoss {
		s.bufferRecord(kindLossAcknowledged, 0)
	}
	return s.syncLog()
}

func (s *Store) syncLog() error {
	if s.flushBuffer() == nil {
		if err := s.syncSegment(); err != nil {
			s.err = fmt.Errorf("sync log: %w", err)
		}
	}
	return s.err
}

func (s *Store) syncSegment() error {
	if err := s.segment.syncRecords(); err != nil {
		return err
	}
	return s.checkActiveFiles()
}

func (s *Store) writeBuffer() (err error) {
	if !s.segment.hasSpace(len(s.buffer)) {
		if err := s.startSegment(len(s.buffer)); err != nil {
			return err
		}
	}
	if s.sealed, err = s.segment.writeRecords(s.newest, s.buffer, s.sealed[:0]); err != nil {
		return err
	}
	s.mutex.Lock()
	for _, written := range s.sealed {
		s.state.applyRecord(written)
	}
	s.mutex.Unlock()
	if s.buffer = s.buffer[:0]; cap(s.buffer) > maxIdleBufferSize {
		s.buffer, s.sealed = nil, nil
	}
	return nil
}

// startSegment completes the newest segment and starts one with at least requiredSize free bytes.
// Each step is durable before the next: records, index, new segment, head.
func (s *Store) startSegment(requiredSize int) error {
	if s.segment != nil {
		if err := s.syncSegment(); err != nil {
			return err
		}
		previous := s.segment
		s.segment = nil
		if err := previous.closeFile(); err != nil {
			return err
		}
	}
	if err := writeIndex(s.fileSystem, s.salt, s.state.unindexed); err != nil {
		return err
	}
	s.mutex.Lock()
	s.state.unindexed = nil
	s.state.pending = slices.DeleteFunc(s.state.pending, func(block pendingBlock) bool {
		return block.sequence <= s.state.lastCommitted && s.pruned.Contains(block.sequence)
	})
	summarized := s.state
	summarized.blocks = s.state.blocks.Union(s.unreadableBlocks).Union(s.missingHistory)
	summarized.results = s.state.results.Union(s.unreadableResults).Union(s.missingHistory)
	summary := appendRecord(nil, kindSummary, 0, &summarized)
	s.mutex.Unlock()

	// Replicas write nearly the same bytes. Sizes that differ by replica keep them from starting
	// segments at the same moment, so that a quorum does not wait for the extra syncs.
	const staggerSteps = 32
	freeSize := s.segmentSize - s.segmentSize/(4*staggerSteps)*(int(s.newest.Replica)%staggerSteps)
	s.newest.segment++
	segment, err := createSegment(s.fileSystem, s.newest, summary, max(freeSize, requiredSize))
	if err != nil {
		return err
	}
	s.segment = segment
	return s.publishActiveSegment()
}

// publishActiveSegment makes the head name the segment s.newest.
func (s *Store) publishActiveSegment() error {
	if err := writeHead(s.fileSystem, s.newest); err != nil {
		return err
	}
	s.activeSegment.Store(s.newest.segment)
	return nil
}
