package storage

import "encoding/binary"

// computeVoteChecksum covers what a replica must remember to vote: the registers and the uncommitted blocks.
func (s *logState) computeVoteChecksum() []byte {
	summary := binary.BigEndian.AppendUint64(nil, uint64(s.lastCommitted))
	for _, entry := range s.registers {
		summary = binary.BigEndian.AppendUint32(append(summary, byte(entry.register)), computeChecksum(0, entry.value))
	}
	for _, block := range s.pending {
		if block.sequence > s.lastCommitted {
			summary = append(summary, block.hash[:]...)
		}
	}
	return binary.BigEndian.AppendUint32(nil, computeChecksum(0, summary))
}

// bufferVoteChecksum starts an empty buffer with a kindVoteChecksum record, at most once per disk block.
func (s *Store) bufferVoteChecksum() {
	if !s.segment.hasSpace(2*recordOverhead + checksumSize) {
		return // A kindClose record must not start a segment.
	}
	if diskBlock := s.segment.endOffset / diskBlockSize; len(s.buffer) == 0 && diskBlock != s.segment.checksumDiskBlock {
		s.segment.checksumDiskBlock = diskBlock
		s.buffer = appendRecord(s.buffer, kindVoteChecksum, 0, rawBytes(s.state.computeVoteChecksum()))
	}
}
