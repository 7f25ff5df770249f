package execution

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

// ChunkReader reads chunks that it has verified against their hash. It is safe for concurrent use.
type ChunkReader interface {
	AppendChunk(buffer []byte, hash protocol.Hash) ([]byte, error)
}

// Restore replaces the state with a saved one. It does not read application chunks that memory
// already holds. No exclusive capture may be unreleased. After an error, which wraps any error of reader, the next
// call must be LoadGenesis or Restore.
func (e *Executor) Restore(chunks []protocol.ChunkRef, reader ChunkReader) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	baseline := e.hashes.getChunks(e.baselineNumber)
	e.baselineNumber++
	e.state.committee = nil
	restored, applicationChunks, err := readState(e.genesis, chunks, reader)
	if err != nil {
		return fmt.Errorf("restore sessions: %w", err)
	}
	source := &chunkSource{chunks: applicationChunks, baseline: baseline, reader: reader}
	panicError := e.recordFailure(callApplication("Restore", func() { err = e.application.Restore(source) }))
	if err = cmp.Or(panicError, err); err != nil {
		return fmt.Errorf("restore application: %w", err)
	}
	e.state = restored
	e.publishParticipants()
	e.hashes.setChunks(e.baselineNumber, slices.Clone(applicationChunks))
	return nil
}

// readState returns the state and the chunks of the application.
func readState(genesis *protocol.Committee, chunks []protocol.ChunkRef, reader ChunkReader) (state, []protocol.ChunkRef, error) {
	if len(chunks) == 0 {
		return state{}, nil, errors.New("snapshot has no chunks")
	}
	first, err := reader.AppendChunk(nil, chunks[0].Hash)
	if err != nil {
		return state{}, nil, err
	}
	var header snapshotHeader
	if err := protocol.Decode(first[:min(len(first), snapshotHeaderSize)], &header); err != nil {
		return state{}, nil, err
	}
	ownChunkCount := len(chunks) - int(header.applicationChunkCount)
	if ownChunkCount < 1 {
		return state{}, nil, fmt.Errorf("snapshot has %d chunks, expected more than %d", len(chunks), header.applicationChunkCount)
	}
	rest, err := application.ReadState(&chunkSource{chunks: chunks[1:ownChunkCount], reader: reader})
	if err != nil {
		return state{}, nil, err
	}
	restored := state{committee: genesis}
	err = protocol.Decode(slices.Concat(first[snapshotHeaderSize:], rest), stateEncoding{&restored, header.version})
	return restored, chunks[ownChunkCount:], err
}

// chunkSource implements application.Source.
type chunkSource struct {
	chunks, baseline []protocol.ChunkRef
	reader           ChunkReader
}

func (s *chunkSource) ChunkCount() int { return len(s.chunks) }

func (s *chunkSource) IsChunkUnchanged(index int) bool {
	return index < len(s.baseline) && s.baseline[index] == s.chunks[index]
}

func (s *chunkSource) AppendChunk(buffer []byte, index int) ([]byte, error) {
	return s.reader.AppendChunk(buffer, s.chunks[index].Hash)
}
