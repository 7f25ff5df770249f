package access

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/durablefile"
)

// revokedDirectoryName holds an empty file for each secret that has ended, named by its hash. A backup that is
// copied over the directory therefore revives no secret.
const revokedDirectoryName = "revoked"

// getRevokedPath is where the commands record a revocation.
func (s Store) getRevokedPath() string {
	return filepath.Join(s.Directory.Path, DirectoryName, revokedDirectoryName)
}

// getLearnedPath is where a gateway, whose token files may be read-only, records every revocation that it knows.
func (s Store) getLearnedPath() string {
	return filepath.Join(filepath.Dir(s.Directory.GetAccessLogPath()), revokedDirectoryName)
}

func writeRevocations(directory string, hashes []config.Hex32) error {
	if len(hashes) == 0 {
		return nil
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for _, hash := range hashes {
		path := filepath.Join(directory, hex.EncodeToString(hash[:]))
		if err := cmp.Or(os.WriteFile(path, nil, 0o644), durablefile.Sync(path)); err != nil {
			return err
		}
	}
	parent := filepath.Dir(directory)
	return errors.Join(durablefile.Sync(directory), durablefile.Sync(parent), durablefile.Sync(filepath.Dir(parent)))
}

func readRevocations(directory string) (hashes []config.Hex32, _ error) {
	files, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		var hash config.Hex32
		if hash.UnmarshalText([]byte(file.Name())) == nil {
			hashes = append(hashes, hash)
		}
	}
	return hashes, err
}

// listHashes returns the hashes of the secrets that the definition has.
func (d *Definition) listHashes() []config.Hex32 {
	if d.Previous == nil {
		return []config.Hex32{d.Hash}
	}
	return []config.Hex32{d.Hash, d.Previous.Hash}
}

// Revocations is the set of the hashes of the secrets that have ended at any of a member's gateways, and of the markers
// of tokenfile.go. It only grows, and is safe for concurrent use.
type Revocations struct {
	mutex  sync.RWMutex
	hashes map[config.Hex32]bool
	// encoded is the concatenation of the hashes in ascending order.
	encoded []byte
}

func (r *Revocations) hasHash(hash config.Hex32) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.hashes[hash]
}

func (r *Revocations) addHashes(hashes []config.Hex32) {
	if !slices.ContainsFunc(hashes, func(hash config.Hex32) bool { return !r.hasHash(hash) }) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hashes == nil {
		r.hashes = make(map[config.Hex32]bool)
	}
	for _, hash := range hashes {
		r.hashes[hash] = true
	}
	r.encoded = nil
	for _, hash := range slices.SortedFunc(maps.Keys(r.hashes), compareHashes) {
		r.encoded = append(r.encoded, hash[:]...)
	}
}

func compareHashes(a, b config.Hex32) int { return bytes.Compare(a[:], b[:]) }

func decodeHashes(encoded []byte) (hashes []config.Hex32) {
	for size := len(config.Hex32{}); len(encoded) >= size; encoded = encoded[size:] {
		hashes = append(hashes, config.Hex32(encoded))
	}
	return hashes
}

// Encode returns equal bytes for equal sets. The caller must not change them.
func (r *Revocations) Encode() []byte {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.encoded
}

// Merge adds the set that another gateway has encoded.
func (r *Revocations) Merge(encoded []byte) { r.addHashes(decodeHashes(encoded)) }

// synchronizeFiles adds the revocations in the files of store, and records those that the gateway's files lack.
func (r *Revocations) synchronizeFiles(store Store) error {
	revoked, revokedError := readRevocations(store.getRevokedPath())
	learned, learnedError := readRevocations(store.getLearnedPath())
	r.addHashes(slices.Concat(revoked, learned))
	unrecorded := slices.DeleteFunc(decodeHashes(r.Encode()), func(hash config.Hex32) bool {
		_, isLearned := slices.BinarySearchFunc(learned, hash, compareHashes)
		return isLearned
	})
	return errors.Join(revokedError, learnedError, writeRevocations(store.getLearnedPath(), unrecorded))
}
