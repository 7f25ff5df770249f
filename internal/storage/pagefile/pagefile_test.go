package pagefile

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

const testFileName = "records/file"

type memorySource struct {
	extents        map[protocol.Hash][]byte
	failure        error
	downloadedSize int
	damaged        []protocol.Hash
}

func (s *memorySource) ReadExtent(_ context.Context, hash protocol.Hash, buffer []byte, offset int64) error {
	s.downloadedSize += copy(buffer, s.extents[hash][offset:])
	return s.failure
}

func (s *memorySource) ReportDamage(hash protocol.Hash) { s.damaged = append(s.damaged, hash) }

type testFile struct {
	fileSystem  *memoryfs.FileSystem
	content     []byte
	description Description
	source      *memorySource
}

// writeTestFile grows a file to each of sizes in turn, in a new process each time, and exports it.
func writeTestFile(t *testing.T, sizes ...int64) testFile {
	written := testFile{fileSystem: memoryfs.New(), content: make([]byte, slices.Max(sizes)), source: &memorySource{extents: map[protocol.Hash][]byte{}}}
	_, err := rand.NewChaCha8([32]byte{}).Read(written.content)
	var file *File
	for _, size := range sizes {
		start := written.description.Size
		file = NewDirectory(written.fileSystem, nil).NewFile(testFileName, written.description)
		require.NoError(t, errors.Join(err, file.PrepareAppend(), file.writeRange(testFileName, written.content[start:size], start)))
		file.RecordWrite(written.content[start:size], start)
		revision := file.Describe()
		written.description, err = revision.Description, file.SaveRevision(revision, false)
	}
	for _, extent := range written.description.ListExtents() {
		var exported bytes.Buffer
		require.NoError(t, errors.Join(err, file.ExportExtent(extent, &exported)))
		written.source.extents[extent.Hash] = exported.Bytes()
	}
	return written
}

// readRange reads in a new process, and fails the test if it gets wrong bytes without an error.
func (f testFile) readRange(t *testing.T, source Source, start, end int64) error {
	t.Helper()
	reader, err := NewDirectory(f.fileSystem, source).NewFile(testFileName, f.description).OpenReader()
	if err != nil {
		return err
	}
	defer reader.Close()
	actual := make([]byte, end-start)
	if _, err = reader.ReadAt(actual, start); err == nil && !bytes.Equal(actual, f.content[start:end]) {
		t.Fatalf("the bytes from %d to %d are wrong", start, end)
	}
	return err
}

func TestDescriptionDependsOnlyOnTheContent(t *testing.T) {
	for _, sizes := range [][]int64{
		{1, 2}, {PageSize - 1, PageSize}, {PageSize, PageSize + 1}, {100, 3*PageSize + 5, 4 * PageSize, 7*PageSize + 9},
		{MaxExtentSize - 7, MaxExtentSize + 3*PageSize + 1},
	} {
		size := slices.Max(sizes)
		grown := writeTestFile(t, sizes...)
		encoded := protocol.Encode(&grown.description)
		require.Equal(t, string(encoded), string(protocol.Encode(new(writeTestFile(t, size).description))))
		require.NoError(t, errors.Join(protocol.Decode(encoded, &Description{}), grown.readRange(t, nil, 0, size)))
		grown.fileSystem = memoryfs.New()
		require.NoError(t, grown.readRange(t, grown.source, max(0, size-5*PageSize), size))
	}
}

func TestReadDownloadsOnlyItsPagesAndTheirHashes(t *testing.T) {
	const pageCount = 256
	file := writeTestFile(t, pageCount*PageSize)
	file.fileSystem = memoryfs.New()
	for range 2 {
		require.NoError(t, file.readRange(t, file.source, 9*PageSize-1, 9*PageSize+1))
		require.Equal(t, file.source.downloadedSize, 2*PageSize+pageCount*hashSize)
	}
}

func TestAlteredPageIsRepairedOrRefused(t *testing.T) {
	const size = 6*PageSize + 100
	for _, offset := range []int64{0, 5 * PageSize, size - 1} {
		for _, altersHashFile := range []bool{false, true} {
			file := writeTestFile(t, size)
			require.NoError(t, file.fileSystem.EditFile(testFileName, func(data []byte) { data[offset]++ }))
			if altersHashFile {
				forged := NewDirectory(file.fileSystem, nil).NewFile(testFileName, Description{})
				require.NoError(t, errors.Join(forged.RecordStoredBytes(size), forged.SaveRevision(forged.Describe(), true)))
			}
			require.ErrorIs(t, file.readRange(t, nil, offset, offset+1), ErrDamaged)
			file.source.failure = errors.New("the connection was refused")
			if err := file.readRange(t, file.source, offset, offset+1); !errors.Is(err, file.source.failure) || errors.Is(err, ErrDamaged) {
				t.Fatalf("the error is %v, expected only that of the source", err)
			}
			file.source.failure = nil
			require.NoError(t, errors.Join(file.readRange(t, file.source, offset, offset+1), file.readRange(t, nil, 0, size)))
		}
	}
}

func TestLostHashFileIsComputedAgain(t *testing.T) {
	file := writeTestFile(t, 5*PageSize+1)
	require.NoError(t, errors.Join(file.fileSystem.Remove(HashDirectoryName+"/file"), file.readRange(t, file.source, 0, file.description.Size)))
	require.Equal(t, file.source.downloadedSize, 0)
}

func TestAlteredSourceIsRefusedAndReported(t *testing.T) {
	const size = 4 * PageSize
	// The last offset is in the hashes of the pages.
	for _, offset := range []int{0, size - 1, size + 1} {
		file := writeTestFile(t, size)
		hash := file.description.hashes[0]
		file.fileSystem = memoryfs.New()
		file.source.extents[hash][offset]++
		require.ErrorIs(t, file.readRange(t, file.source, 0, size), ErrDamaged)
		require.Equal(t, slices.Contains(file.source.damaged, hash), true)
	}
}
