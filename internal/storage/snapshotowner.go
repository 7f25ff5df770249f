package storage

import (
	"errors"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// clusterTag is the start of a cluster ID. Each chunk entry has one. A snapshot's state includes its result chain, so
// no snapshot of another cluster after genesis consists of this cluster's chunks.
type clusterTag [8]byte

var errForeignSnapshots = errors.New("the directory " + snapshotDirectory + "/ belongs to another cluster and must be moved away")

// loadOwnSnapshots loads the snapshots that their tags or the log confirm, and that of genesis.
func (s *Store) loadOwnSnapshots() (*Snapshots, error) {
	snapshots, err := loadSnapshots(s.fileSystem, clusterTag(s.identity.ClusterID[:]))
	if err != nil {
		return nil, err
	}
	loaded := snapshots.manifests
	snapshots.manifests = nil
	for _, saved := range loaded {
		if !snapshots.IsConfirmed(saved.Manifest) && saved.Block.Sequence > 0 {
			switch hash, err := s.readBlockHash(saved.Block.Sequence); {
			case errors.Is(err, ErrNotFound) || isDataLoss(err):
				snapshots.unconfirmedFiles = append(snapshots.unconfirmedFiles, saved.name)
				continue
			case err != nil:
				return nil, err
			case hash != saved.Block.Hash:
				return nil, fmt.Errorf("%w: the block of %s has hash %s, but the log has %s", errForeignSnapshots, saved.name, saved.Block.Hash, hash)
			}
			snapshots.tagChunks(saved.Manifest)
		}
		snapshots.manifests = append(snapshots.manifests, saved)
	}
	return snapshots, nil
}

// readBlockHash returns the hash of the committed block at sequence, from its header or else from that of its child.
func (s *Store) readBlockHash(sequence protocol.Sequence) (protocol.Hash, error) {
	header, err := s.ReadHeader(sequence)
	if err == nil {
		return header.Hash, nil
	}
	if child, childErr := s.ReadHeader(sequence + 1); childErr == nil {
		return child.Parent, nil
	}
	return protocol.Hash{}, err
}

// IsConfirmed reports whether every chunk of manifest is stored with this cluster's tag. It does no I/O.
func (s *Snapshots) IsConfirmed(manifest *protocol.Manifest) bool {
	return len(manifest.Chunks) > 0 && !slices.ContainsFunc(manifest.Chunks, func(chunk protocol.ChunkRef) bool {
		entry, found := s.findChunk(chunk.Hash)
		return !found || entry.cluster != s.cluster
	})
}

// tagChunks marks the chunks of manifest as this cluster's. The next writeTable stores that.
func (s *Snapshots) tagChunks(manifest *protocol.Manifest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, chunk := range manifest.Chunks {
		if entry, found := s.chunks[chunk.Hash]; found {
			entry.cluster = s.cluster
			s.chunks[chunk.Hash] = entry
		}
	}
}
