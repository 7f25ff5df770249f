package storage

import (
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

func (s *Snapshots) findChunk(hash protocol.Hash) (chunkEntry, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, found := s.chunks[hash]
	return entry, found
}

// HasChunk reports whether the chunk is stored. It does no I/O.
func (s *Snapshots) HasChunk(hash protocol.Hash) bool {
	_, found := s.findChunk(hash)
	return found
}

// WriteChunk stores data, which must match ref, and does not retain it. The chunk is
// durable after the next SaveManifest. If it survives a crash before that, it is usable too.
func (s *Snapshots) WriteChunk(ref protocol.ChunkRef, data []byte) error {
	hash := ref.Hash
	if len(data) > protocol.MaxChunkSize {
		return fmt.Errorf("chunk %s has %d bytes, expected at most %d", hash, len(data), protocol.MaxChunkSize)
	}
	return s.runWrite(func() error {
		if s.HasChunk(hash) {
			return nil
		}
		entry := s.allocator.allocateEntry(ref)
		entry.setChecksum(data)
		if err := WritePaced(s.chunkFile, data, entry.getDataOffset()); err != nil {
			return err
		}
		if slices.ContainsFunc(s.ListManifests(), func(saved *protocol.Manifest) bool { return slices.Contains(saved.Chunks, entry.ChunkRef) }) {
			s.unrecorded = append(s.unrecorded, hash)
		} else if err := writeChunkEntry(s.tableFile, entry); err != nil {
			return err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.chunks[hash] = entry
		return nil
	})
}

// ReadChunk returns a chunk that matches hash, or ErrNotFound. A damaged chunk returns ErrDamaged and
// is forgotten, so that it can be written again.
func (s *Snapshots) ReadChunk(hash protocol.Hash) ([]byte, error) { return s.AppendChunk(nil, hash) }

// AppendChunk is like ReadChunk but appends the chunk to buffer.
func (s *Snapshots) AppendChunk(buffer []byte, hash protocol.Hash) ([]byte, error) {
	return s.appendValidChunk(buffer, hash, (*chunkEntry).Matches)
}

// ChecksumReader reads chunks that this replica hashed before it stored them. It detects damage, as the log's
// checksums do, but not tampering.
type ChecksumReader struct{ Snapshots *Snapshots }

// AppendChunk is like Snapshots.AppendChunk.
func (r ChecksumReader) AppendChunk(buffer []byte, hash protocol.Hash) ([]byte, error) {
	return r.Snapshots.appendValidChunk(buffer, hash, (*chunkEntry).isIntact)
}

func (s *Snapshots) appendValidChunk(buffer []byte, hash protocol.Hash, isValid func(*chunkEntry, []byte) bool) ([]byte, error) {
	entry, found := s.findChunk(hash)
	if !found {
		return nil, fmt.Errorf("chunk %s: %w", hash, ErrNotFound)
	}
	data, err := s.appendEntry(buffer, entry, isValid)
	if !isDataLoss(err) {
		return data, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current, found := s.chunks[hash]; !found || current != entry {
		return nil, fmt.Errorf("chunk %s was dropped during the read: %w", hash, ErrNotFound)
	}
	s.dropChunk(entry)
	return nil, fmt.Errorf("chunk %s: %w", hash, ErrDamaged)
}

// dropChunk forgets an entry. The caller holds s.mutex.
func (s *Snapshots) dropChunk(entry chunkEntry) {
	delete(s.chunks, entry.Hash)
	s.dropped = append(s.dropped, entry)
}

func (s *Snapshots) appendEntry(buffer []byte, entry chunkEntry, isValid func(*chunkEntry, []byte) bool) ([]byte, error) {
	extended := slices.Grow(buffer, int(entry.Size))[:len(buffer)+int(entry.Size)]
	data := extended[len(buffer):]
	if err := ReadFileRange(s.fileSystem, chunkFileName, data, entry.getDataOffset()); err != nil {
		return nil, err
	}
	if !isValid(&entry, data) {
		return nil, ErrDamaged
	}
	return extended, nil
}
