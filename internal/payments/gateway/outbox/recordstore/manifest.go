package recordstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/durablefile"
)

// The manifest file holds two equal copies, so that one damaged block loses nothing. A copy is a
// checksum of the rest, formatVersion and the size of the encoded manifest (4 bytes each), the
// encoding, and zeros up to a multiple of diskBlockSize. Integers in this package's own layouts are
// little-endian.
const (
	formatVersion      = 2
	manifestHeaderSize = 12
	diskBlockSize      = 4096

	manifestFileName = "manifest"
	logDirectoryName = "records"
	runDirectoryName = "runs"

	maxPartition = math.MaxUint16
)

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
	protocol.PointerList(c, &m.runs, math.MaxInt32)
}

func writeManifest(directory string, m *manifest) error {
	data := protocol.Append(make([]byte, manifestHeaderSize, diskBlockSize), m)
	binary.LittleEndian.PutUint32(data[4:], formatVersion)
	binary.LittleEndian.PutUint32(data[8:], uint32(len(data)-manifestHeaderSize))
	data = append(data, make([]byte, -len(data)&(diskBlockSize-1))...)
	binary.LittleEndian.PutUint32(data, computeChecksum(0, data[4:]))
	return durablefile.Replace(filepath.Join(directory, manifestFileName), 0o600, func(output io.Writer) error {
		_, err := output.Write(append(data, data...))
		return err
	})
}

// readManifestCopy returns the encoding in the first intact copy.
func readManifestCopy(path string) (encoded []byte, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, max(info.Size()/2, manifestHeaderSize))
	for copyIndex := range 2 {
		if _, err = file.ReadAt(data, int64(copyIndex*len(data))); err != nil {
			continue
		}
		version, size := binary.LittleEndian.Uint32(data[4:]), int(binary.LittleEndian.Uint32(data[8:]))
		switch {
		case binary.LittleEndian.Uint32(data) != computeChecksum(0, data[4:]) || size > len(data)-manifestHeaderSize:
			err = errChecksum
		case version != formatVersion:
			return nil, fmt.Errorf("%s has format version %d, expected %d", path, version, formatVersion)
		default:
			return data[manifestHeaderSize:][:size], nil
		}
	}
	return nil, err
}

func loadOrCreateManifest(directory string) (manifest, error) {
	m := manifest{salt: rand.Uint64(), content: content{logs: make(map[Partition]logSizes)}}
	for _, name := range []string{logDirectoryName, runDirectoryName} {
		if err := os.MkdirAll(filepath.Join(directory, name), 0o700); err != nil {
			return m, err
		}
	}
	path := filepath.Join(directory, manifestFileName)
	encoded, err := readManifestCopy(path)
	if errors.Is(err, fs.ErrNotExist) {
		return m, errors.Join(writeManifest(directory, &m), durablefile.Sync(filepath.Dir(directory)))
	}
	if err != nil {
		return m, classifyReadError(err, path, ErrDamaged)
	}
	if err := protocol.Decode(encoded, &m); err != nil {
		return m, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	return m, nil
}

// DiscardIndex makes the next Open of the closed store in directory rebuild the index from the records.
// It also resets the cutoff, since no entry of a dropped partition remains.
func DiscardIndex(directory string) error {
	m, err := loadOrCreateManifest(directory)
	if err != nil {
		return err
	}
	m.runs, m.cutoff = nil, 0
	for partition, sizes := range m.logs {
		m.logs[partition] = logSizes{size: sizes.size}
	}
	return writeManifest(directory, &m)
}

// removeEntries deletes the entries of directory whose names satisfy isObsolete.
func removeEntries(directory string, isObsolete func(name string) bool) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if isObsolete(entry.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}
