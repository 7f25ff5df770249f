package application

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

type snapshotSource struct{ Snapshot }

func (source snapshotSource) AppendChunk(buffer []byte, index int) ([]byte, error) {
	return source.Snapshot.AppendChunk(buffer, index), nil
}

func TestReadStateReturnsTheCapturedState(t *testing.T) {
	for size, expectedChunkCount := range map[int]int{0: 0, 1: 1, MaxChunkSize: 1, 2*MaxChunkSize + 1: 3} {
		state := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(state)
		snapshot := NewSnapshot(state)
		actual, err := ReadState(snapshotSource{snapshot})
		if err != nil || !bytes.Equal(actual, state) || snapshot.ChunkCount() != expectedChunkCount {
			t.Errorf("state of %d bytes: read %d bytes from %d chunks, error %v", size, len(actual), snapshot.ChunkCount(), err)
		}
	}
}
