package payment

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestOnlyTheShortestVarintIsDecoded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 6))
	for range 100_000 {
		data := make([]byte, random.IntN(12))
		for index := range data {
			data[index] = []byte{0, 1, 0x7f, 0x80, 0xff, byte(random.Uint32())}[random.IntN(6)]
		}
		expected, expectedSize := binary.Uvarint(data)
		if expectedSize <= 0 || !bytes.Equal(binary.AppendUvarint(nil, expected), data[:expectedSize]) {
			expected, expectedSize = 0, 0
		}
		actual, size := cutUvarint(data)
		require.Equal(t, actual, expected)
		require.Equal(t, size, expectedSize)
	}
}
