package storage

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"mirova.example/viewsync/internal/protocol"
)

const manifestSuffix = ".manifest"

// Snapshots stores content-addressed chunks and the manifests that list them. It is safe for
// concurrent use. After a write error, every later write returns that error.
type Snapshots struct {
	fileSystem FileSystem
	cluster    clusterTag
	// isRepairNeeded is set by a failed check of the saved snapshots.
	isRepairNeeded atomic.Bool

	// mutex guards the fields below. It is never held during I/O.
	mutex     sync.Mutex
	chunks    map[protocol.Hash]chunkEntry
	manifests []savedManifest
	// unreadable holds the chunks whose last read returned an error that does not prove damage.
	unreadable map[protocol.Hash]bool
	// dropped holds the entries that left chunks but still occupy their slot and pages.
	dropped []chunkEntry

	// writeMutex serializes writes and guards the fields below.
	writeMutex sync.Mutex
	allocator  chunkAllocator
	// withheld is the space of unreadable table entries. It is not reused until a snapshot has replaced theirs.
	withheld chunkAllocator
	// The files are opened again for each snapshot, which therefore never goes to a deleted or replaced file.
	chunkFile, tableFile File
	// inherited holds the loaded chunks that no manifest listed. After a failed sync, Linux may keep them
	// in the page cache, marked clean, without having written them.
	inherited map[protocol.Hash]bool
	// replaced holds the space that is free once the table has been synced.
	replaced []chunkEntry
	// slotCount is the size of the table file in entries.
	slotCount uint64
	// unconfirmedFiles are the manifests that may be another cluster's. They stay until a snapshot is saved.
	unconfirmedFiles []string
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
	return fmt.Sprintf("%s-%x%s", getManifestPrefix(checkpoint.Sequence), checkpoint.Root[:8], manifestSuffix)
}

func getManifestPrefix(sequence protocol.Sequence) string {
	return fmt.Sprintf("%s/%020d", snapshotDirectory, sequence)
}

func loadSnapshots(fileSystem FileSystem, cluster clusterTag) (*Snapshots, error) {
	s := &Snapshots{
		fileSystem: fileSystem, cluster: cluster, chunks: map[protocol.Hash]chunkEntry{}, unreadable: map[protocol.Hash]bool{},
		allocator: newChunkAllocator(), inherited: map[protocol.Hash]bool{}, err: errReadOnly,
	}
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

// loadChunkTable keeps the entries that a manifest lists, since they were synced before it. Any other
// is from an interrupted checkpoint, and is rejected if its data is damaged.
func (s *Snapshots) loadChunkTable() error {
	table, unreadableCount, err := salvageFile(s.fileSystem, tableFileName)
	if err != nil {
		return err
	}
	s.slotCount = uint64(len(table) / chunkEntrySize)
	entries, listed := decodeChunkTable(table), collectChunkHashes(s.ListManifests())
	var buffer []byte
	for _, isListedPass := range []bool{true, false} {
		for _, entry := range entries {
			if entry.cluster != s.cluster && entry.cluster != (clusterTag{}) {
				return fmt.Errorf("%w: the cluster ID of a chunk starts with %x, expected %x", errForeignSnapshots, entry.cluster, s.cluster)
			}
			if listed[entry.Hash] != isListedPass {
				continue
			}
			var readErr error
			if !isListedPass {
				if buffer, readErr = s.appendEntry(buffer[:0], entry, (*chunkEntry).isIntact); ignoreDataLoss(readErr) != nil {
					return readErr
				}
			}
			if _, isRepeated := s.chunks[entry.Hash]; !isProvenDamage(readErr) && !isRepeated && s.allocator.reserveEntry(entry) {
				s.chunks[entry.Hash] = entry
				if !isListedPass {
					s.inherited[entry.Hash] = true
				}
			}
		}
	}
	if unreadableCount == 0 {
		return nil
	}
	return s.withholdUnreadableEntries(table)
}

func (s *Snapshots) withholdUnreadableEntries(table []byte) error {
	file, err := s.fileSystem.OpenReader(chunkFileName)
	var size int64
	if err == nil {
		defer file.Close()
		size, err = file.Size()
	}
	s.withheld = s.allocator.withholdUnreadable(table, uint64(size/chunkPageSize)+1)
	return ignoreMissing(err)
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

func (s *Snapshots) openForWriting() error {
	if err := s.openWriters(); err != nil {
		return err
	}
	// This erases the rejected entries, and writes the others again in case their sync failed.
	if err := s.writeTable(); err != nil {
		return err
	}
	// The previous process may have died before it synced the creation or removal of a manifest.
	if err := s.removeManifestFiles(s.staleFiles); err != nil {
		return err
	}
	s.staleFiles, s.err = nil, nil
	return s.closeWriters()
}

func (s *Snapshots) openWriters() (err error) {
	if s.tableFile != nil {
		return nil
	}
	if s.chunkFile, err = s.fileSystem.OpenWriter(chunkFileName); err == nil {
		s.tableFile, err = s.fileSystem.OpenWriter(tableFileName)
	}
	return err
}

func (s *Snapshots) closeWriters() (err error) {
	for _, file := range []File{s.chunkFile, s.tableFile} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	s.chunkFile, s.tableFile = nil, nil
	return err
}

// writeTable writes every slot that is not withheld.
func (s *Snapshots) writeTable() error {
	entries := s.listEntries()
	if len(entries) > 0 {
		s.slotCount = max(s.slotCount, entries[len(entries)-1].slot+1)
	}
	if s.slotCount == 0 {
		return nil
	}
	table := make([]byte, s.slotCount*chunkEntrySize)
	for _, entry := range entries {
		copy(table[entry.slot*chunkEntrySize:], entry.encode())
	}
	for first, last := range (rangeSet[uint64]{{0, s.slotCount - 1}}).Subtract(s.withheld.freeSlots).All() {
		if err := overwriteRange(s.tableFile, table[first*chunkEntrySize:(last+1)*chunkEntrySize], int64(first*chunkEntrySize)); err != nil {
			return err
		}
	}
	return nil
}

// listEntries returns the entries by ascending slot.
func (s *Snapshots) listEntries() []chunkEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Values(s.chunks), compareSlots)
}

func compareSlots(a, b chunkEntry) int { return cmp.Compare(a.slot, b.slot) }

// ListDamage describes the damaged manifests of the blocks from first on that a read-only store found.
func (s *Snapshots) ListDamage(first protocol.Sequence) []string {
	var damage []string
	for _, name := range slices.Concat(s.staleFiles, s.unreadableFiles) {
		if !strings.HasSuffix(name, temporarySuffix) && (first == 0 || name >= getManifestPrefix(first)) {
			damage = append(damage, name+" does not match its hash")
		}
	}
	return damage
}

func (s *Snapshots) closeFiles() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.err = errClosed
	return s.closeWriters()
}

// runWrite calls write unless an earlier one failed. Only ErrNotFound leaves the store usable.
func (s *Snapshots) runWrite(write func() error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.err != nil {
		return s.err
	}
	err := s.openWriters()
	if err == nil {
		err = s.releaseDroppedChunks()
	}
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
	slices.SortFunc(dropped, compareSlots)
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
			if !s.IsChunkListed(chunk.Hash) {
				return fmt.Errorf("chunk %s of snapshot %d: %w", chunk.Hash, manifest.Block.Sequence, ErrNotFound)
			}
		}
		s.tagChunks(manifest)
		if err := s.syncChunks(); err != nil {
			return err
		}
		name := getManifestName(manifest)
		if err := replaceFile(s.fileSystem, name, protocol.Encode(manifest), 0); err != nil {
			return err
		}
		if index := s.addManifest(savedManifest{manifest, name}); index == 0 && manifest.Block.Sequence > 0 {
			if err := s.releaseUnusableSnapshots(); err != nil {
				return err
			}
		}
		return s.closeWriters()
	})
}

func (s *Snapshots) addManifest(added savedManifest) (index int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, found := slices.BinarySearchFunc(s.manifests, added.name, func(saved savedManifest, target string) int {
		return strings.Compare(target, saved.name)
	})
	if !found {
		s.manifests = slices.Insert(s.manifests, index, added)
	}
	s.unconfirmedFiles = slices.DeleteFunc(s.unconfirmedFiles, func(name string) bool { return name == added.name })
	return index
}

// releaseUnusableSnapshots frees what loading could neither use nor reject.
func (s *Snapshots) releaseUnusableSnapshots() error {
	s.allocator = chunkAllocator{s.allocator.freeSlots.Union(s.withheld.freeSlots), s.allocator.freePages.Union(s.withheld.freePages)}
	names, hasWithheldSlots := s.unconfirmedFiles, len(s.withheld.freeSlots) > 0
	s.withheld, s.unconfirmedFiles = chunkAllocator{}, nil
	// Loading prefers the lower of two slots with one hash, so the withheld entries are erased before their pages are reused.
	if hasWithheldSlots {
		if err := s.syncChunks(); err != nil {
			return err
		}
	}
	if len(names) == 0 {
		return nil
	}
	return s.removeManifestFiles(names)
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
	// The whole table is written, so that the snapshot inherits no damaged entry.
	if err := s.writeTable(); err != nil {
		return err
	}
	for _, entry := range s.replaced {
		s.allocator.releaseEntry(entry)
	}
	s.replaced = nil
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
		if err := s.releaseDroppedChunks(); err != nil {
			return err
		}
		return s.closeWriters()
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
