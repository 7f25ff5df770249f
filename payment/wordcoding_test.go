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

func TestTransferResultEqualsTheGeneralEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 7))
	drawRarely := func(limit int) int { return max(0, random.IntN(8)-6) * random.IntN(limit) }
	for range 10_000 {
		result := Result{
			Reason: Reason(drawRarely(10)), IsUnfenced: drawRarely(2) > 0, CreditorMember: random.IntN(200), Partition: Date(random.Uint32()),
			Today: Date(drawRarely(1 << 16)), LastSequence: uint64(drawRarely(1000)), Links: [2]Link{Link(drawRarely(1000))},
		}
		result.Decided.Reservation.Sequence = uint64(drawRarely(1000))
		require.Equal(t, string(AppendTransferResult(nil, &result)), string(AppendResult(nil, result)))
	}
}
