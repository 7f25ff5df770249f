package recordstore

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/pagefile"
)

// Snapshot is the manifest of a store at one time. It implements protocol.Codable.
type Snapshot struct {
	// A SnapshotFinder sets these fields. IsUnsigned means that the current key has not signed the snapshot, so that anyone
	// may have written it. IsLastResort means that a restore has failed, so that history comes first if it is available.
	IsUnsigned, IsLastResort bool
	// RestoreKey, unless it is nil, has signed a checkpoint on which the content rests. No other key may sign that content.
	RestoreKey ed25519.PrivateKey
	// HasAddedKeys means that the index has the keys of Options.ListAddedKeys. The encoding omits it, so the
	// signature of a checkpoint must state it.
	HasAddedKeys bool

	manifest manifest
	// store and files are set by TakeSnapshot.
	store *Store
	files map[string]*pagefile.File
}

// SnapshotFinder returns a snapshot for Restore if it has one that isUseful accepts, and otherwise nil.
type SnapshotFinder func(ctx context.Context, isUseful func(*Snapshot) bool) *Snapshot

// Extent is a part of a file of a Snapshot.
type Extent struct {
	pagefile.Extent
	fileName string
}

// TakeSnapshot returns the durable content of a trusted store, whose files stay on the disk until Release.
func (s *Store) TakeSnapshot() (*Snapshot, error) {
	if err := s.checkUsable(); err != nil {
		return nil, err
	}
	if !s.IsTrusted() {
		return nil, errors.New("the store has not been verified")
	}
	if s.LacksAddedKeys() {
		return nil, errors.New("the index of the store lacks keys")
	}
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	snapshot := &Snapshot{RestoreKey: s.getTrustedSigner().key, manifest: s.manifest, store: s, files: map[string]*pagefile.File{}}
	snapshot.HasAddedKeys = s.getKeySet() == keySetComplete
	for name := range s.manifest.descriptions {
		snapshot.files[name] = s.getFile(name)
		snapshot.files[name].AddReference()
	}
	return snapshot, nil
}

// Release must be called once for each result of TakeSnapshot.
func (s *Snapshot) Release() {
	for _, file := range s.files {
		file.DropReference()
	}
}

// Code implements protocol.Codable.
func (s *Snapshot) Code(c *protocol.Codec) {
	version := uint32(formatVersion)
	if protocol.Uint32(c, &version); version != formatVersion {
		c.Fail("the snapshot has format version %d, expected %d", version, formatVersion)
	}
	if c.IsDecoding() {
		s.manifest = newManifest()
	}
	s.manifest.Code(c)
}

// GetState returns the caller's state.
func (s *Snapshot) GetState() []byte { return s.manifest.state }

// HasRecordsOf reports whether both snapshots have the same partitions, with logs of the same sizes.
func (s *Snapshot) HasRecordsOf(other *Snapshot) bool {
	return maps.Equal(s.manifest.logs, other.manifest.logs)
}

// GetStatistics returns the sizes.
func (s *Snapshot) GetStatistics() (statistics Statistics) {
	statistics.addLogs(s.manifest.logs)
	statistics.addRuns(s.manifest.runs)
	return statistics
}

// ListExtents returns what a pagefile.Source must hold for Restore.
func (s *Snapshot) ListExtents() (extents []Extent) {
	for _, name := range slices.Sorted(maps.Keys(s.manifest.descriptions)) {
		for _, extent := range s.manifest.descriptions[name].ListExtents() {
			extents = append(extents, Extent{extent, name})
		}
	}
	return extents
}

// ExportExtent is pagefile.File.ExportExtent for a result of TakeSnapshot.
func (s *Snapshot) ExportExtent(extent Extent, output io.Writer) error {
	file := s.files[extent.fileName]
	err := file.ExportExtent(extent.Extent, output)
	if file.IsRemoved() {
		return err // A stalled upload has outlived Release, so the error says nothing about the store.
	}
	if end := extent.Offset + extent.Size; extent.Size == pagefile.MaxExtentSize {
		evictFileRange(file, max(extent.Offset, s.manifest.listHeadersEnds()[extent.fileName]), end)
	}
	return s.store.failures.keepIfPermanent(classifyReadError(err, extent.fileName))
}

// NewSnapshotVerifier returns a function that reads the records of a snapshot from Options.Source and checks their hashes.
// It skips the extents that s has now, and those that an earlier call has verified. Runs can be rebuilt, so it reads none.
func (s *Store) NewSnapshotVerifier() func(context.Context, *Snapshot) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	current, source, isVerified := Snapshot{manifest: s.manifest}, s.options.Source, map[Extent]bool{}
	return func(ctx context.Context, snapshot *Snapshot) error {
		for _, extent := range current.ListExtents() {
			isVerified[extent] = true
		}
		for _, extent := range snapshot.ListExtents() {
			if isVerified[extent] || path.Dir(extent.fileName) != logDirectoryName {
				continue
			}
			if err := extent.VerifySource(ctx, source); err != nil {
				return fmt.Errorf("%s, extent at offset %d: %w", extent.fileName, extent.Offset, err)
			}
			isVerified[extent] = true
		}
		return nil
	}
}

// Restore atomically replaces the closed store in directory by snapshot. Unless the snapshot is unsigned, the store is
// then trusted until the key changes. Pages that the directory already holds are kept, and the others come from Options.Source.
func Restore(directory string, options Options, snapshot *Snapshot) error {
	var restorer signer
	if key := options.getKey(); snapshot.IsTrustedUnder(key) {
		restorer = signer{key, provenanceRestored, keySetInitial}
		if snapshot.HasAddedKeys {
			restorer.keySet = keySetComplete
		}
	}
	return replaceManifest(directory, options, snapshot.manifest, restorer)
}

// IsTrustedUnder reports whether key may sign the content.
func (s *Snapshot) IsTrustedUnder(key ed25519.PrivateKey) bool {
	return !s.IsUnsigned && (s.RestoreKey == nil || s.RestoreKey.Equal(key))
}
