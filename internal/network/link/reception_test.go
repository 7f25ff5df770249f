package link

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestReceptionCountsAnIncompleteRecordAndNoHeartbeat(t *testing.T) {
	const payloadSize, firstPartSize = 10_000, 3000
	client, server := connectPair(t, 1<<20)
	go func() {
		for err := error(nil); err == nil; {
			_, err = server.ReadFrame(payloadSize)
		}
	}()
	waitForReception := func(expectedSize, expectedDrainedSize uint64) {
		t.Helper()
		require.WaitUntil(t, time.Minute, "the reception has the expected sizes", func() bool {
			size, drainedSize := server.GetReception()
			return size == expectedSize && drainedSize == expectedDrainedSize
		})
	}
	client.SendHeartbeat()
	waitForReception(0, 0)

	mayContinue, isFirstWrite := make(chan struct{}), true
	client.SetPaceFunc(func(pendingSize int) (int, time.Duration) {
		if isFirstWrite {
			isFirstWrite = false
			return firstPartSize, 0
		}
		<-mayContinue
		return pendingSize, 0
	})
	go client.Send(make([]byte, payloadSize))
	waitForReception(firstPartSize, 0)
	close(mayContinue)
	waitForReception(payloadSize, payloadSize)
}

func FuzzReceptionIsDrainedOnlyBetweenRecords(f *testing.F) {
	f.Add([]byte{0, 1, 200, 17}, uint8(0))
	f.Add([]byte{3, 0, 0, 255}, uint8(6))
	f.Fuzz(func(t *testing.T, halfBodySizes []byte, extraReadSize uint8) {
		var stream []byte
		var boundaries []uint64
		for _, halfSize := range halfBodySizes {
			stream = binary.BigEndian.AppendUint16(append(stream, 23, 3, 3), 2*uint16(halfSize))
			stream = append(stream, bytes.Repeat([]byte{halfSize}, 2*int(halfSize))...)
			boundaries = append(boundaries, uint64(len(stream)))
		}
		var meter receptionMeter
		for data := range slices.Chunk(stream, 1+int(extraReadSize)) {
			meter.endRead(data)
			meter.beginRead()
			_, isAtBoundary := slices.BinarySearch(boundaries, meter.size.Load())
			require.Equal(t, meter.drainedSize.Load() == meter.size.Load(), isAtBoundary)
		}
	})
}
