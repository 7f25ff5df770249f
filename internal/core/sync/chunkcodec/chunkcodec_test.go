package chunkcodec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// newVersions returns a chunk, a later version with addedCount more words, and the words that differ.
func newVersions(wordCount, addedCount int) (base, data []byte, words []uint32) {
	random := rand.New(rand.NewPCG(1, uint64(wordCount)))
	for word := range wordCount + addedCount {
		value := random.Uint64N(1 << 20)
		if word < wordCount {
			base = binary.LittleEndian.AppendUint64(base, value)
		}
		if word >= wordCount || random.IntN(200) == 0 {
			value, words = random.Uint64(), append(words, uint32(word))
		}
		data = binary.LittleEndian.AppendUint64(data, value)
	}
	return base, data, words
}

func TestEveryEncodingDecodesToTheChunk(t *testing.T) {
	for _, counts := range [][2]int{{1, 0}, {0, 1}, {1000, 0}, {1000, 77}, {protocol.MaxChunkSize / wordSize, 0}} {
		base, data, words := newVersions(counts[0], counts[1])
		for index, encoded := range [][]byte{EncodeWhole(data, false), EncodeWhole(data, true), EncodeDifference(data, words)} {
			decoded, err := Decode(encoded, bytes.Clone(base), protocol.NewChunkRef(data, index > 0))
			require.NoError(t, err)
			require.Equal(t, bytes.Equal(decoded, data), true)
		}
	}
}

func TestIncompleteDifferenceIsRejected(t *testing.T) {
	base, data, words := newVersions(1000, 0)
	_, err := Decode(EncodeDifference(data, words[1:]), base, protocol.NewChunkRef(data, true))
	require.ErrorContains(t, err, "does not have hash")
}

func TestFrameLargerThanAChunkIsNotExpanded(t *testing.T) {
	_, err := Decode(EncodeWhole(make([]byte, 8*protocol.MaxChunkSize), false), nil, protocol.ChunkRef{Size: 1})
	require.ErrorIs(t, err, zstd.ErrDecoderSizeExceeded)
}

func FuzzDecodeReturnsOnlyTheNamedChunk(f *testing.F) {
	base, data, words := newVersions(400, 3)
	for _, encoded := range [][]byte{EncodeWhole(data, false), EncodeWhole(data, true), EncodeDifference(data, words), EncodeDifference(append(data, data...), []uint32{500})} {
		for _, size := range []int{0, 1, len(encoded) / 2, len(encoded)} {
			f.Add(encoded[:size])
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, isTracked := range []bool{false, true} {
			decoded, err := Decode(encoded, bytes.Clone(base), protocol.NewChunkRef(data, isTracked))
			require.Equal(t, bytes.Equal(decoded, data), err == nil)
		}
	})
}
