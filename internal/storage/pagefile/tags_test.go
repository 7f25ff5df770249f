package pagefile

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

// openTaggedFile returns a reader that has read all of file once.
func openTaggedFile(t *testing.T, file testFile, pinnedSize int64) *Reader {
	opened := NewDirectory(file.fileSystem, nil).NewFile(testFileName, file.description)
	opened.PinTags(pinnedSize)
	reader, err := opened.OpenReader()
	require.NoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	_, err = reader.ReadAt(make([]byte, len(file.content)), 0)
	require.NoError(t, err)
	return reader
}

func TestTagsProveAnyRangeThatHasBeenRead(t *testing.T) {
	const size = MaxTransferSize + 3*PageSize + 5
	file, random := writeTestFile(t, size), rand.New(rand.NewPCG(1, 2))
	reader := openTaggedFile(t, file, MaxTransferSize)
	// A read that needs the page hashes creates this file again.
	require.NoError(t, file.fileSystem.Remove(reader.file.getHashFileName()))
	for range 200 {
		start := size - 1 - random.IntN(6*PageSize)
		actual := make([]byte, 1+random.IntN(size-start))
		_, err := reader.ReadAt(actual, int64(start))
		require.NoError(t, err)
		require.Equal(t, bytes.HasPrefix(file.content[start:], actual), true)
	}
	names, err := file.fileSystem.List(HashDirectoryName)
	require.NoError(t, err)
	require.Equal(t, len(names), 0)
}

func TestTagsRefuseAlteredAndMovedBlocks(t *testing.T) {
	for _, pinnedSize := range []int64{0, math.MaxInt64} {
		for _, edit := range []func(data []byte){
			func(data []byte) { data[3]++ },
			func(data []byte) { copy(data, data[BlockSize:]) },
		} {
			file := writeTestFile(t, 2*PageSize)
			reader := openTaggedFile(t, file, pinnedSize)
			var tag Tag
			buffer := make([]byte, 8)
			require.NoError(t, errors.Join(reader.ReadWithTag(buffer, 0, &tag), file.fileSystem.EditFile(testFileName, edit)))
			require.ErrorIs(t, reader.ReadWithTag(buffer, 0, &tag), ErrDamaged)
			_, err := reader.ReadAt(buffer, 0)
			require.ErrorIs(t, err, ErrDamaged)
		}
	}
}
