package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"mirova.example/viewsync/internal/protocol"
)

// readRecord returns the payload of the record at a location, which must have key and one of kinds.
func readRecord(fileSystem FileSystem, salt uint32, at location, key protocol.Sequence, kinds ...recordKind) ([]byte, error) {
	data, name := make([]byte, at.size), getSegmentName(at.segment)
	if err := ReadFileRange(fileSystem, name, data, int64(at.offset)); err != nil {
		return nil, err
	}
	decoded, validity := decodeRecord(data, salt, at.segment, at.offset)
	if validity != validRecord || decoded.key != uint64(key) || !slices.Contains(kinds, decoded.kind) {
		return nil, fmt.Errorf("%w: invalid record in %s at offset %d", ErrDamaged, name, at.offset)
	}
	return decoded.payload, nil
}

// decodeStored decodes a value from bytes that passed their checksum.
func decodeStored(data []byte, value protocol.Codable) error {
	if err := protocol.Decode(data, value); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}

var partKinds = [partCount][]recordKind{
	partHeader:      {kindHeader, kindHistoryHeader},
	partBatches:     {kindBatches},
	partResults:     {kindResults},
	partCertificate: {kindCertificate},
}

func (s *Store) readPart(sequence protocol.Sequence, part historyPart, at location) ([]byte, error) {
	return readRecord(s.fileSystem, s.salt, at, sequence, partKinds[part]...)
}

func (s *Store) readHeader(sequence protocol.Sequence, at location) (*protocol.Block, error) {
	payload, err := s.readPart(sequence, partHeader, at)
	if err != nil {
		return nil, err
	}
	header := &protocol.Block{}
	if err := decodeStored(payload[min(hashSize, len(payload)):], header); err != nil {
		return nil, err
	}
	return header, nil
}

func (s *Store) readEncodedBlock(sequence protocol.Sequence, headerAt, batchesAt location) (*protocol.Block, [][]byte, error) {
	header, err := s.readHeader(sequence, headerAt)
	if err != nil {
		return nil, nil, err
	}
	payload, err := s.readPart(sequence, partBatches, batchesAt)
	if err != nil {
		return nil, nil, err
	}
	if uint64(len(payload)) != header.PayloadSize() {
		return nil, nil, fmt.Errorf("%w: batches have %d bytes, expected %d", ErrDamaged, len(payload), header.PayloadSize())
	}
	batches := make([][]byte, len(header.Batches))
	for index := range batches {
		size := header.Batches[index].Size
		batches[index], payload = payload[:size:size], payload[size:]
	}
	return header, batches, nil
}

func (s *Store) readFullBlock(sequence protocol.Sequence, headerAt, batchesAt location) (*protocol.FullBlock, error) {
	header, encodedBatches, err := s.readEncodedBlock(sequence, headerAt, batchesAt)
	if err != nil {
		return nil, err
	}
	block := &protocol.FullBlock{Block: header}
	for index, encoded := range encodedBatches {
		batch := &protocol.Batch{}
		if err := decodeStored(encoded, batch); err != nil {
			return nil, err
		}
		if batch.BatchRef != header.Batches[index] {
			return nil, fmt.Errorf("%w: batch %d does not match the block header", ErrDamaged, index)
		}
		block.Batches = append(block.Batches, batch)
	}
	return block, nil
}

// getPresence returns the set of sequences that have part. A certificate is optional, so the set of
// blocks only bounds the sequences that have one. The caller holds s.mutex.
func (s *Store) getPresence(part historyPart) *rangeSet[protocol.Sequence] {
	if part == partResults {
		return &s.state.results
	}
	return &s.state.blocks
}

func (s *Store) hasPart(sequence protocol.Sequence, part historyPart) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.getPresence(part).containsValue(sequence)
}

// locateParts returns an entry in which the locations of parts are set. They share one presence set.
func (s *Store) locateParts(sequence protocol.Sequence, parts []historyPart) (indexEntry, error) {
	s.mutex.RLock()
	entry, isPresent := s.state.unindexed[sequence], s.getPresence(parts[0]).containsValue(sequence)
	isPruned := s.pruned.Contains(sequence)
	s.mutex.RUnlock()
	if isPruned {
		return entry, ErrPruned
	}
	if !isPresent {
		return entry, ErrNotFound
	}
	var encoded []byte
	for _, part := range parts {
		if entry[part].segment != 0 {
			continue
		}
		if encoded == nil {
			encoded = make([]byte, indexEntrySize)
			if err := ReadFileRange(s.fileSystem, getIndexName(sequence), encoded, getIndexOffset(sequence)); ignoreMissing(err) != nil && !errors.Is(err, io.EOF) {
				return entry, err
			}
		}
		var err error
		switch entry[part], err = decodeIndexSlot(encoded, s.salt, sequence, part); {
		case err != nil:
			return entry, err
		case entry[part].segment == 0 && part == partCertificate:
			return entry, ErrNotFound
		case entry[part].segment == 0:
			return entry, fmt.Errorf("%w: missing entry in %s", ErrDamaged, getIndexName(sequence))
		}
	}
	return entry, nil
}

// readHistory calls read with the locations of parts, and turns damage into a gap.
func readHistory[T any](s *Store, sequence protocol.Sequence, read func(indexEntry) (T, error), parts ...historyPart) (T, error) {
	var value, zero T
	entry, err := s.locateParts(sequence, parts)
	if err == nil {
		value, err = read(entry)
	}
	if isDataLoss(err) {
		err = s.forgetPart(sequence, parts[0], err)
	}
	if err != nil {
		return zero, fmt.Errorf("sequence %d: %w", sequence, err)
	}
	return value, nil
}

// forgetPart handles a read that failed with cause, and returns the error for the caller.
func (s *Store) forgetPart(sequence protocol.Sequence, part historyPart, cause error) error {
	// Another process may have pruned the sequence since the mark was last read.
	if err := s.LoadPruneMark(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pruned.Contains(sequence) {
		return ErrPruned
	}
	if part != partCertificate {
		s.getPresence(part).removeRange(sequence, sequence)
	}
	switch isReadError := errors.Is(cause, syscall.EIO); {
	case isReadError && part == partHeader:
		s.unreadableBlocks.addRange(sequence, sequence)
	case isReadError && part == partResults:
		s.unreadableResults.addRange(sequence, sequence)
	}
	if errors.Is(cause, ErrDamaged) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrDamaged, cause)
}

// ReadHeader returns the header of the committed block at sequence, without reading its batches.
//
// Every Read method returns ErrNotFound for what is absent, and ErrPruned, which matches ErrNotFound,
// for what was pruned. A damaged block or result returns ErrDamaged once and is a gap from then on.
func (s *Store) ReadHeader(sequence protocol.Sequence) (*protocol.Block, error) {
	return readHistory(s, sequence, func(entry indexEntry) (*protocol.Block, error) {
		return s.readHeader(sequence, entry[partHeader])
	}, partHeader)
}

// ReadBatches returns the encoded batches of the committed block at sequence, in block order.
func (s *Store) ReadBatches(sequence protocol.Sequence) ([][]byte, error) {
	return readHistory(s, sequence, func(entry indexEntry) ([][]byte, error) {
		_, batches, err := s.readEncodedBlock(sequence, entry[partHeader], entry[partBatches])
		return batches, err
	}, partHeader, partBatches)
}

// ReadBlock returns the committed block at sequence, with its batches decoded and hashed.
func (s *Store) ReadBlock(sequence protocol.Sequence) (*protocol.FullBlock, error) {
	return readHistory(s, sequence, func(entry indexEntry) (*protocol.FullBlock, error) {
		return s.readFullBlock(sequence, entry[partHeader], entry[partBatches])
	}, partHeader, partBatches)
}

// ReadResults returns the results of the block at sequence.
func (s *Store) ReadResults(sequence protocol.Sequence) (protocol.BlockResults, error) {
	return readHistory(s, sequence, func(entry indexEntry) (results protocol.BlockResults, err error) {
		err = s.decodePart(sequence, partResults, entry, &results)
		return results, err
	}, partResults)
}

// ReadCertificate returns the certificate that the block at sequence was committed with, or
// ErrNotFound if it had none. A damaged certificate is no gap: any later one proves the block too.
func (s *Store) ReadCertificate(sequence protocol.Sequence) (*protocol.Certificate, error) {
	return readHistory(s, sequence, func(entry indexEntry) (*protocol.Certificate, error) {
		certificate := &protocol.Certificate{}
		return certificate, s.decodePart(sequence, partCertificate, entry, certificate)
	}, partCertificate)
}

func (s *Store) decodePart(sequence protocol.Sequence, part historyPart, entry indexEntry, value protocol.Codable) error {
	payload, err := s.readPart(sequence, part, entry[part])
	if err != nil {
		return err
	}
	return decodeStored(payload, value)
}
