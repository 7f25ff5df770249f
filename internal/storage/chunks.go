package storage

import (
	"fmt"
	"slices"
	"sync"

	"mirova.example/viewsync/internal/protocol"
)

func (s *Snapshots) findChunk(hash protocol.Hash) (chunkEntry, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, found := s.chunks[hash]
	return entry, found
}

// IsChunkListed reports whether the chunk is stored and has not failed its last read. It does no I/O.
func (s *Snapshots) IsChunkListed(hash protocol.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, found := s.chunks[hash]
	return found && !s.unreadable[hash]
}

// IsComplete reports whether IsChunkListed holds for every chunk of manifest. It does no I/O.
func (s *Snapshots) IsComplete(manifest *protocol.Manifest) bool {
	return !slices.ContainsFunc(manifest.Chunks, func(chunk protocol.ChunkRef) bool { return !s.IsChunkListed(chunk.Hash) })
}

// HasChunk reads the chunk and reports whether it is intact, so that a new snapshot may list it.
func (s *Snapshots) HasChunk(hash protocol.Hash) bool { return s.checkChunk(hash) == nil }

var chunkBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (s *Snapshots) checkChunk(hash protocol.Hash) error {
	buffer := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(buffer)
	data, err := s.appendValidChunk((*buffer)[:0], hash, (*chunkEntry).isIntact)
	if err == nil {
		*buffer = data
	}
	return err
}

// WriteChunk stores data, which must match ref, and does not retain it. The chunk is
// durable after the next SaveManifest. If it survives a crash before that, it is usable too.
func (s *Snapshots) WriteChunk(ref protocol.ChunkRef, data []byte) error {
	hash := ref.Hash
	if len(data) > protocol.MaxChunkSize {
		return fmt.Errorf("chunk %s has %d bytes, expected at most %d", hash, len(data), protocol.MaxChunkSize)
	}
	return s.runWrite(func() error {
		if s.IsChunkListed(hash) {
			return nil
		}
		entry := s.allocator.allocateEntry(ref)
		entry.cluster = s.cluster
		s.replaceUnreadableEntry(&entry)
		entry.setChecksum(data)
		if err := WritePaced(s.chunkFile, data, entry.getDataOffset()); err != nil {
			return err
		}
		// Loading trusts the entry of a chunk that a saved manifest lists, so that is written only once the data is durable.
		if !slices.ContainsFunc(s.ListManifests(), func(saved *protocol.Manifest) bool { return slices.Contains(saved.Chunks, entry.ChunkRef) }) {
			if err := writeChunkEntry(s.tableFile, entry); err != nil {
				return err
			}
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.chunks[hash] = entry
		return nil
	})
}

// replaceUnreadableEntry gives entry the slot of the stored entry with its hash, if there is one. That may be readable
// later, so it keeps its pages until one sector write has replaced it.
func (s *Snapshots) replaceUnreadableEntry(entry *chunkEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous, found := s.chunks[entry.Hash]; found {
		entry.slot, previous.slot = previous.slot, entry.slot
		s.replaced = append(s.replaced, previous)
		delete(s.chunks, entry.Hash)
		delete(s.unreadable, entry.Hash)
		delete(s.inherited, entry.Hash)
	}
}

// ReadChunk returns a chunk that matches hash, or ErrNotFound. A damaged chunk returns ErrDamaged and is forgotten.
// After a read error it stays, and the next call reads it again. Either can be written again.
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch current, found := s.chunks[hash]; {
	case err == nil:
		delete(s.unreadable, hash)
		return data, nil
	case !found || current != entry:
		return nil, fmt.Errorf("chunk %s was dropped during the read: %w", hash, ErrNotFound)
	case isProvenDamage(err):
		s.dropChunk(entry)
		return nil, fmt.Errorf("chunk %s: %w", hash, ErrDamaged)
	case isDataLoss(err):
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	s.unreadable[hash] = true
	return nil, fmt.Errorf("chunk %s: %w", hash, err)
}

// dropChunk forgets an entry. The caller holds s.mutex.
func (s *Snapshots) dropChunk(entry chunkEntry) {
	delete(s.chunks, entry.Hash)
	delete(s.unreadable, entry.Hash)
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
