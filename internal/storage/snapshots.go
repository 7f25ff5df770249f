package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"mirova.example/viewsync/internal/protocol"
)

const manifestSuffix = ".manifest"

// Snapshots stores content-addressed chunks and the manifests that list them. It is safe for
// concurrent use. After a write error, every later write returns that error.
type Snapshots struct {
	fileSystem FileSystem

	// mutex guards the fields below. It is never held during I/O.
	mutex     sync.Mutex
	chunks    map[protocol.Hash]chunkEntry
	manifests []savedManifest
	// dropped holds the entries that left chunks but still occupy their slot and pages.
	dropped []chunkEntry

	// writeMutex serializes writes and guards the fields below.
	writeMutex           sync.Mutex
	allocator            chunkAllocator
	chunkFile, tableFile File
	// inherited holds the loaded chunks that no manifest listed. After a failed sync, Linux may keep them
	// in the page cache, marked clean, without having written them.
	inherited map[protocol.Hash]bool
	// unrecorded holds the rewritten chunks that a saved manifest lists. Loading would trust their
	// entries, so those are written only once the data is durable.
	unrecorded []protocol.Hash
	// loadedTableSize is the size of the table file at loading.
	loadedTableSize int
	// staleFiles are the manifests that loading rejected, for openForWriting to remove.
	staleFiles []string
	// unreadableFiles are the manifests that loading could not read. They stay until Retain drops a snapshot.
	unreadableFiles []string
	err             error
}

type savedManifest struct {
	*protocol.Manifest
	name string
}

// getManifestName returns a file name that sorts by sequence.
func getManifestName(manifest *protocol.Manifest) string {
	checkpoint := manifest.Checkpoint()
	return fmt.Sprintf("%s/%020d-%x%s", snapshotDirectory, checkpoint.Sequence, checkpoint.Root[:8], manifestSuffix)
}

func loadSnapshots(fileSystem FileSystem) (*Snapshots, error) {
	s := &Snapshots{fileSystem: fileSystem, chunks: map[protocol.Hash]chunkEntry{}, allocator: newChunkAllocator(), inherited: map[protocol.Hash]bool{}, err: errReadOnly}
	if err := s.loadManifests(); err != nil {
		return nil, err
	}
	return s, s.loadChunkTable()
}

func (s *Snapshots) loadManifests() error {
	baseNames, err := s.fileSystem.List(snapshotDirectory)
	if err != nil {
		return ignoreMissing(err)
	}
	for _, baseName := range slices.Backward(baseNames) {
		if !strings.Contains(baseName, manifestSuffix) {
			continue
		}
		name := snapshotDirectory + "/" + baseName
		data, unreadableCount, err := salvageFile(s.fileSystem, name)
		if err != nil {
			return err
		}
		manifest := &protocol.Manifest{}
		switch {
		case unreadableCount > 0:
			s.unreadableFiles = append(s.unreadableFiles, name)
		case protocol.Decode(data, manifest) == nil && getManifestName(manifest) == name:
			s.manifests = append(s.manifests, savedManifest{manifest, name})
		default:
			s.staleFiles = append(s.staleFiles, name)
		}
	}
	return nil
}

// loadChunkTable trusts the entries that a manifest lists, since they were synced before it. Any other
// is from an interrupted checkpoint, and is kept only if its data matches its hash.
func (s *Snapshots) loadChunkTable() error {
	table, err := readFile(s.fileSystem, tableFileName)
	if err != nil {
		return err
	}
	s.loadedTableSize = len(table)
	entries, listed := decodeChunkTable(table), collectChunkHashes(s.ListManifests())
	var buffer []byte
	for _, isListedPass := range []bool{true, false} {
		for _, entry := range entries {
			if listed[entry.Hash] != isListedPass {
				continue
			}
			var readErr error
			if !isListedPass {
				if buffer, readErr = s.appendEntry(buffer[:0], entry, (*chunkEntry).isIntact); ignoreDataLoss(readErr) != nil {
					return readErr
				}
			}
			if readErr == nil && !s.HasChunk(entry.Hash) && s.allocator.reserveEntry(entry) {
				s.chunks[entry.Hash] = entry
				if !isListedPass {
					s.inherited[entry.Hash] = true
				}
			}
		}
	}
	return nil
}

func collectChunkHashes(manifests []*protocol.Manifest) map[protocol.Hash]bool {
	hashes := map[protocol.Hash]bool{}
	for _, manifest := range manifests {
		for _, chunk := range manifest.Chunks {
			hashes[chunk.Hash] = true
		}
	}
	return hashes
}

func (s *Snapshots) openForWriting() (err error) {
	if s.chunkFile, err = s.fileSystem.OpenWriter(chunkFileName); err != nil {
		return err
	}
	if s.tableFile, err = s.fileSystem.OpenWriter(tableFileName); err != nil {
		return err
	}
	// This erases the rejected entries, and writes the others again in case their sync failed.
	table := make([]byte, s.loadedTableSize)
	for _, entry := range s.chunks {
		copy(table[entry.slot*chunkEntrySize:], entry.encode())
	}
	if err := overwriteRange(s.tableFile, table, 0); err != nil {
		return err
	}
	// The previous process may have died before it synced the creation or removal of a manifest.
	if err := s.removeManifestFiles(s.staleFiles); err != nil {
		return err
	}
	s.staleFiles, s.err = nil, nil
	return nil
}

// ListDamage describes the damaged manifests that a read-only store found.
func (s *Snapshots) ListDamage() []string {
	var damage []string
	for _, name := range slices.Concat(s.staleFiles, s.unreadableFiles) {
		if !strings.HasSuffix(name, temporarySuffix) {
			damage = append(damage, name+" does not match its hash")
		}
	}
	return damage
}

func (s *Snapshots) closeFiles() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	var err error
	for _, file := range []File{s.chunkFile, s.tableFile} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	s.chunkFile, s.tableFile, s.err = nil, nil, errClosed
	return err
}

// runWrite calls write unless an earlier one failed. Only ErrNotFound leaves the store usable.
func (s *Snapshots) runWrite(write func() error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.err != nil {
		return s.err
	}
	err := s.releaseDroppedChunks()
	if err == nil {
		err = write()
	}
	if err != nil && !errors.Is(err, ErrNotFound) {
		s.err = fmt.Errorf("write snapshot: %w", err)
		return s.err
	}
	return err
}

func (s *Snapshots) releaseDroppedChunks() error {
	s.mutex.Lock()
	dropped := s.dropped
	s.dropped = nil
	s.mutex.Unlock()
	slices.SortFunc(dropped, func(a, b chunkEntry) int { return cmp.Compare(a.slot, b.slot) })
	for _, entry := range dropped {
		if err := eraseChunkEntry(s.tableFile, entry.slot); err != nil {
			return err
		}
		s.allocator.releaseEntry(entry)
	}
	return nil
}

// SaveManifest makes a manifest and its chunks durable. It returns ErrNotFound if a chunk is missing.
func (s *Snapshots) SaveManifest(manifest *protocol.Manifest) error {
	return s.runWrite(func() error {
		for _, chunk := range manifest.Chunks {
			if err := s.rewriteInheritedChunk(chunk.Hash); err != nil {
				return err
			}
			if !s.HasChunk(chunk.Hash) {
				return fmt.Errorf("chunk %s of snapshot %d: %w", chunk.Hash, manifest.Block.Sequence, ErrNotFound)
			}
		}
		if err := s.syncChunks(); err != nil {
			return err
		}
		name := getManifestName(manifest)
		if err := replaceFile(s.fileSystem, name, protocol.Encode(manifest), 0); err != nil {
			return err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		index, found := slices.BinarySearchFunc(s.manifests, name, func(saved savedManifest, target string) int {
			return strings.Compare(target, saved.name)
		})
		if !found {
			s.manifests = slices.Insert(s.manifests, index, savedManifest{manifest, name})
		}
		return nil
	})
}

// rewriteInheritedChunk makes the next sync cover the chunk with hash. It drops a damaged chunk.
func (s *Snapshots) rewriteInheritedChunk(hash protocol.Hash) error {
	entry, found := s.findChunk(hash)
	if !found || !s.inherited[hash] {
		return nil
	}
	delete(s.inherited, hash)
	data, err := s.ReadChunk(hash)
	if err != nil {
		return ignoreDataLoss(err)
	}
	return WritePaced(s.chunkFile, data, entry.getDataOffset())
}

func (s *Snapshots) syncChunks() error {
	if err := s.chunkFile.Sync(); err != nil {
		return err
	}
	for _, hash := range s.unrecorded {
		if entry, found := s.findChunk(hash); found {
			if err := writeChunkEntry(s.tableFile, entry); err != nil {
				return err
			}
		}
	}
	s.unrecorded = nil
	return s.tableFile.Sync()
}

// ListManifests returns the saved manifests, newest first. It does no I/O, so one may list a chunk
// that has since been damaged.
func (s *Snapshots) ListManifests() []*protocol.Manifest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	manifests := make([]*protocol.Manifest, len(s.manifests))
	for index, saved := range s.manifests {
		manifests[index] = saved.Manifest
	}
	return manifests
}

// Retain drops the manifests that are not in keep, and the chunks that none of keep lists, including
// those of a snapshot that is being written. keep may hold manifests that are not saved.
func (s *Snapshots) Retain(keep []*protocol.Manifest) error {
	keptHashes, keptNames := collectChunkHashes(keep), map[string]bool{}
	for _, manifest := range keep {
		keptNames[getManifestName(manifest)] = true
	}
	return s.runWrite(func() error {
		var droppedNames []string
		s.mutex.Lock()
		s.manifests = slices.DeleteFunc(s.manifests, func(saved savedManifest) bool {
			if !keptNames[saved.name] {
				droppedNames = append(droppedNames, saved.name)
			}
			return !keptNames[saved.name]
		})
		for hash, entry := range s.chunks {
			if !keptHashes[hash] {
				s.dropChunk(entry)
			}
		}
		s.mutex.Unlock()
		// A manifest must be gone durably before its pages are reused.
		if len(droppedNames) > 0 {
			droppedNames = append(droppedNames, slices.DeleteFunc(s.unreadableFiles, func(name string) bool { return keptNames[name] })...)
			s.unreadableFiles = nil
			if err := s.removeManifestFiles(droppedNames); err != nil {
				return err
			}
		}
		return s.releaseDroppedChunks()
	})
}

func (s *Snapshots) removeManifestFiles(names []string) error {
	for _, name := range names {
		if err := removeFile(s.fileSystem, name); err != nil {
			return err
		}
	}
	return s.fileSystem.SyncDirectory(snapshotDirectory)
}
