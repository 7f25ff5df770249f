package recordstore

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/pagefile"
	"mirova.example/viewsync/internal/support/durablefile"
)

// The manifest file holds two equal copies, so that one damaged block loses nothing. A copy is a
// checksum of the rest, formatVersion and the size of the encoded manifest (4 bytes each), the
// encoding, the signature of its SHA-256 hash or zeros, and zeros up to a multiple of diskBlockSize.
// Integers in this package's own layouts are little-endian. Format 2 has no signature, second filter or description of a file.
const (
	formatVersion         = 3
	unhashedFormatVersion = 2
	manifestHeaderSize    = 12
	diskBlockSize         = 4096

	manifestFileName = "manifest"
	logDirectoryName = "records"
	runDirectoryName = "runs"

	maxPartition    = math.MaxUint16
	maxFileNameSize = 64
)

var directoryNames = [...]string{logDirectoryName, runDirectoryName, pagefile.HashDirectoryName}

// logSizes are in bytes. The records below indexedSize have index entries.
type logSizes struct{ size, indexedSize uint64 }

// content describes the records after one change. It is immutable.
type content struct {
	logs   map[Partition]logSizes
	cutoff Partition
	state  []byte
}

type manifest struct {
	salt uint64
	content
	// runs is in order of creation.
	runs []*run
	// descriptions has each segment and each file of runs, by name. It is immutable, and nil in format 2.
	descriptions map[string]pagefile.Description
	// storedSignature is set by readManifest, and is no part of the encoding.
	storedSignature ManifestSignature
}

func newManifest() manifest {
	return manifest{salt: rand.Uint64(), content: content{logs: map[Partition]logSizes{}}, descriptions: map[string]pagefile.Description{}}
}

// Code implements protocol.Codable.
func (m *manifest) Code(c *protocol.Codec) {
	protocol.Uint64(c, &m.salt)
	protocol.Uint16(c, &m.cutoff)
	c.Bytes(&m.state, math.MaxInt32)
	partitions := slices.Sorted(maps.Keys(m.logs))
	protocol.ListFunc(c, &partitions, maxPartition+1, func(partition *Partition) {
		protocol.Uint16(c, partition)
		sizes := m.logs[*partition]
		protocol.Uint64(c, &sizes.size)
		protocol.Uint64(c, &sizes.indexedSize)
		if c.IsDecoding() {
			m.logs[*partition] = sizes
		}
	})
	if protocol.PointerList(c, &m.runs, math.MaxInt32); m.descriptions != nil {
		// A failed decoding leaves nil runs.
		for index := 0; index < len(m.runs) && m.runs[index] != nil; index++ {
			c.Bool(&m.runs[index].hasSecondFilters)
		}
		m.codeDescriptions(c)
	}
}

func (m *manifest) codeDescriptions(c *protocol.Codec) {
	names := slices.Sorted(maps.Keys(m.descriptions))
	protocol.ListFunc(c, &names, math.MaxInt32, func(name *string) {
		c.String(name, maxFileNameSize)
		description := m.descriptions[*name]
		if description.Code(c); !c.IsDecoding() {
			return
		}
		if parent := path.Dir(*name); !fs.ValidPath(*name) || parent != logDirectoryName && parent != runDirectoryName {
			c.Fail("file name %q is outside %s and %s", *name, logDirectoryName, runDirectoryName)
		}
		m.descriptions[*name] = description
	})
}

// writeManifest signs m unless signer has no key. Its error is ErrUnusable if either manifest may be the durable one.
func writeManifest(options *Options, m *manifest, signer signer) (err error) {
	data, signature := protocol.Append(make([]byte, manifestHeaderSize, diskBlockSize), m), make([]byte, ed25519.SignatureSize)
	if digest := sha256.Sum256(data[manifestHeaderSize:]); signer.key != nil {
		if signature, err = signer.key.Sign(nil, digest[:], signer.getSignatureOptions(options.Purpose)); err != nil {
			return err
		}
	}
	binary.LittleEndian.PutUint32(data[4:], formatVersion)
	binary.LittleEndian.PutUint32(data[8:], uint32(len(data)-manifestHeaderSize))
	data = append(data, signature...)
	data = append(data, make([]byte, -len(data)&(diskBlockSize-1))...)
	binary.LittleEndian.PutUint32(data, computeChecksum(0, data[4:]))
	const partialName = manifestFileName + durablefile.PartialSuffix
	if err := writeSyncedFile(options.FileSystem, partialName, append(data, data...)); err != nil {
		return err
	}
	if err = options.FileSystem.Rename(partialName, manifestFileName); err == nil {
		err = options.FileSystem.SyncDirectory(".")
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	return nil
}

// writeSyncedFile replaces what an earlier attempt has left under name.
func writeSyncedFile(fileSystem storage.FileSystem, name string, data []byte) error {
	file, err := fileSystem.OpenWriter(name)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil && size > 0 {
		if err := errors.Join(file.Close(), fileSystem.Remove(name)); err != nil {
			return err
		}
		return writeSyncedFile(fileSystem, name, data)
	}
	if err == nil {
		_, err = file.WriteAt(data, 0)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// readManifestCopy returns the first intact copy.
func readManifestCopy(fileSystem storage.FileSystem) ([]byte, error) {
	file, err := fileSystem.OpenReader(manifestFileName)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	fileSize, err := file.Size()
	if err != nil {
		return nil, err
	}
	var readErr error
	for copyIndex := int64(0); copyIndex < 2 && fileSize >= 2*diskBlockSize; copyIndex++ {
		data := make([]byte, fileSize/2)
		if _, err = file.ReadAt(data, copyIndex*(fileSize/2)); err != nil {
			readErr = err
		} else if binary.LittleEndian.Uint32(data) == computeChecksum(0, data[4:]) {
			return data, nil
		}
	}
	if readErr != nil {
		return nil, readErr
	}
	return nil, fmt.Errorf("%w: both copies in %s have a %w", ErrDamaged, manifestFileName, errChecksum)
}

// readManifestWithRetries returns ErrDamaged for a read error only once that has lasted for Options.ReadErrorTimeout.
func readManifestWithRetries(ctx context.Context, options *Options) (data []byte, _ error) {
	err := pagefile.RetryReadErrors(ctx, options.ReadErrorTimeout, func() error {
		return pagefile.ConfirmDamage(manifestFileName, func() (err error) {
			data, err = readManifestCopy(options.FileSystem)
			return err
		})
	})
	if errors.Is(err, fs.ErrNotExist) || !errors.Is(err, pagefile.ErrDamaged) {
		return data, err
	}
	return nil, classifyReadError(err, manifestFileName)
}

// readManifest returns the zero signer unless the current key has signed the manifest.
func readManifest(ctx context.Context, options *Options) (m manifest, _ signer, _ error) {
	data, err := readManifestWithRetries(ctx, options)
	if m = newManifest(); err != nil {
		return m, signer{}, err
	}
	switch version := binary.LittleEndian.Uint32(data[4:]); version {
	case formatVersion:
	case unhashedFormatVersion:
		m.descriptions = nil
	default:
		return m, signer{}, fmt.Errorf("%s has format version %d, expected %d or %d", manifestFileName, version, unhashedFormatVersion, formatVersion)
	}
	end := min(manifestHeaderSize+int(binary.LittleEndian.Uint32(data[8:])), len(data))
	encoded, signature := data[manifestHeaderSize:end], data[end:min(end+ed25519.SignatureSize, len(data))]
	if err := protocol.Decode(encoded, &m); err != nil {
		return m, signer{}, fmt.Errorf("%w: %s: %w", ErrDamaged, manifestFileName, err)
	}
	digest := sha256.Sum256(encoded)
	m.storedSignature = ManifestSignature{options.Purpose, digest[:], slices.Clone(signature)}
	return m, options.findSigner(digest[:], signature), nil
}

// prepareDirectory completes options, and creates the subdirectories.
func prepareDirectory(directory string, options *Options) error {
	if options.FileSystem == nil {
		options.FileSystem = storage.NewDirectory(directory)
	}
	for _, name := range directoryNames {
		if err := options.FileSystem.MakeDirectory(name); err != nil {
			return err
		}
	}
	return nil
}

// replaceManifest makes m the content of the closed store in directory. The next Open deletes other files.
func replaceManifest(directory string, options Options, m manifest, signer signer) error {
	if err := prepareDirectory(directory, &options); err != nil {
		return err
	}
	return writeManifest(&options, &m, signer)
}

// DiscardRecords atomically empties the closed store in directory.
func DiscardRecords(directory string, options Options) error {
	return replaceManifest(directory, options, newManifest(), signer{options.getKey(), provenanceProved, options.getFullKeySet()})
}

// DiscardIndex makes the next Open of the closed store in directory rebuild the index from the records.
// It also resets the cutoff, since no entry of a dropped partition remains.
func DiscardIndex(directory string, options Options) error {
	if err := prepareDirectory(directory, &options); err != nil {
		return err
	}
	m, signer, err := readManifest(context.Background(), &options)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return writeManifest(&options, new(m.omitIndex()), signer)
}

// omitIndex returns a copy of m without runs and without a cutoff.
func (m manifest) omitIndex() manifest {
	m.runs, m.cutoff, m.descriptions, m.logs = nil, 0, maps.Clone(m.descriptions), maps.Clone(m.logs)
	maps.DeleteFunc(m.descriptions, func(name string, _ pagefile.Description) bool { return path.Dir(name) == runDirectoryName })
	for partition, sizes := range m.logs {
		m.logs[partition] = logSizes{size: sizes.size}
	}
	return m
}
