package execution

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

// ChunkWriter stores chunks by hash.
type ChunkWriter interface {
	HasChunk(hash protocol.Hash) bool
	// WriteChunk must not retain data.
	WriteChunk(hash protocol.Hash, data []byte) error
}

// ChunkReader reads chunks that it has verified against their hash. It is safe for concurrent use.
type ChunkReader interface {
	AppendChunk(buffer []byte, hash protocol.Hash) ([]byte, error)
}

// Capture is the replicated state after one block. It is alive until Save returns.
type Capture struct {
	executor    *Executor
	state       state
	application application.Snapshot
	baseline    []protocol.ChunkRef
}

// Capture returns the current state without serializing it. No other capture may be alive.
func (e *Executor) Capture() *Capture {
	capture := &Capture{executor: e, state: e.state, application: e.application.Capture(), baseline: e.baseline}
	e.baseline = nil // Unknown until Save has hashed the chunks.
	capture.state.keys = slices.Clone(e.state.keys)
	for index := range capture.state.keys {
		capture.state.keys[index].sessions = slices.Clone(e.state.keys[index].sessions)
	}
	return capture
}

// Save writes the chunks that writer lacks, returns the list of all chunks and releases the capture.
// It may run concurrently with Executor.Execute.
func (c *Capture) Save(writer ChunkWriter) ([]protocol.ChunkRef, error) {
	defer c.application.Release()
	header := snapshotHeader{applicationChunkCount: uint32(c.application.ChunkCount())}
	ownChunks, err := saveChunks(application.NewSnapshot(protocol.Append(protocol.Encode(&header), &c.state)), nil, writer)
	if err != nil {
		return nil, err
	}
	if chunkCount := len(ownChunks) + c.application.ChunkCount(); chunkCount > protocol.MaxManifestChunks {
		return nil, fmt.Errorf("snapshot has %d chunks, expected at most %d", chunkCount, protocol.MaxManifestChunks)
	}
	applicationChunks, err := saveChunks(c.application, c.baseline, writer)
	if err != nil {
		return nil, err
	}
	c.executor.baseline = applicationChunks
	return slices.Concat(ownChunks, applicationChunks), nil
}

func saveChunks(snapshot application.Snapshot, baseline []protocol.ChunkRef, writer ChunkWriter) ([]protocol.ChunkRef, error) {
	chunks := make([]protocol.ChunkRef, snapshot.ChunkCount())
	var data []byte
	for index := range chunks {
		if index < len(baseline) && snapshot.IsChunkUnchanged(index) && writer.HasChunk(baseline[index].Hash) {
			chunks[index] = baseline[index]
			continue
		}
		data = snapshot.AppendChunk(data[:0], index)
		if len(data) == 0 || len(data) > application.MaxChunkSize {
			return nil, fmt.Errorf("application chunk %d has %d bytes, expected 1 to %d", index, len(data), application.MaxChunkSize)
		}
		chunks[index] = protocol.ChunkRef{Hash: sha256.Sum256(data), Size: uint32(len(data))}
		if !writer.HasChunk(chunks[index].Hash) {
			if err := writer.WriteChunk(chunks[index].Hash, data); err != nil {
				return nil, err
			}
		}
	}
	return chunks, nil
}

// Restore replaces the state with a saved one. It does not read application chunks that memory
// already holds. No capture may be alive. After an error, which wraps any error of reader, the next
// call must be LoadGenesis or Restore.
func (e *Executor) Restore(chunks []protocol.ChunkRef, reader ChunkReader) error {
	baseline := e.baseline
	e.baseline = nil
	restored, applicationChunks, err := readState(chunks, reader)
	if err != nil {
		return fmt.Errorf("restore sessions: %w", err)
	}
	if len(restored.keys) != len(e.committee.ClientKeys) {
		return fmt.Errorf("snapshot has %d client keys, expected %d", len(restored.keys), len(e.committee.ClientKeys))
	}
	if err := e.application.Restore(&chunkSource{chunks: applicationChunks, baseline: baseline, reader: reader}); err != nil {
		return fmt.Errorf("restore application: %w", err)
	}
	e.state, e.baseline = restored, slices.Clone(applicationChunks)
	return nil
}

func readState(chunks []protocol.ChunkRef, reader ChunkReader) (restored state, applicationChunks []protocol.ChunkRef, err error) {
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
	err = protocol.Decode(slices.Concat(first[snapshotHeaderSize:], rest), &restored)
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
