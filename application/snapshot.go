package application

import "slices"

// NewSnapshot returns a snapshot of a serialized state of any size. The caller
// must not modify state afterwards.
func NewSnapshot(state []byte) Snapshot {
	return chunkList(slices.Collect(slices.Chunk(state, MaxChunkSize)))
}

// ReadState returns the state that was passed to NewSnapshot.
func ReadState(source Source) (state []byte, err error) {
	for index := range source.ChunkCount() {
		if state, err = source.AppendChunk(state, index); err != nil {
			return nil, err
		}
	}
	return state, nil
}

type chunkList [][]byte

func (chunks chunkList) ChunkCount() int { return len(chunks) }

func (chunkList) IsChunkUnchanged(int) bool { return false }

func (chunks chunkList) AppendChunk(buffer []byte, index int) []byte {
	return append(buffer, chunks[index]...)
}

func (chunkList) Release() {}
