package execution

import (
	"cmp"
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
	// err is set if the application could not capture its state.
	err error
}

// Capture returns the current state without serializing it. No other capture may be alive.
func (e *Executor) Capture() *Capture {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	capture := &Capture{executor: e, state: e.state, baseline: e.baseline}
	capture.err = callApplication("Capture", func() { capture.application = e.application.Capture() })
	e.baseline = nil // Unknown until Save has hashed the chunks.
	capture.state.keys = slices.Clone(e.state.keys)
	for index := range capture.state.keys {
		capture.state.keys[index].sessions = slices.Clone(e.state.keys[index].sessions)
	}
	return capture
}

// Save writes the chunks that writer lacks, returns the list of all chunks and releases the capture.
// It may run concurrently with Executor.Execute. An ErrApplication loses only this snapshot.
func (c *Capture) Save(writer ChunkWriter) (chunks []protocol.ChunkRef, err error) {
	if c.err == nil {
		c.err = callApplication("Snapshot", func() { chunks, err = c.saveState(writer) })
	}
	return chunks, c.executor.recordFailure(cmp.Or(c.err, err))
}

func (c *Capture) saveState(writer ChunkWriter) ([]protocol.ChunkRef, error) {
	defer c.application.Release()
	header := snapshotHeader{version: c.state.committee.Version, applicationChunkCount: uint32(c.application.ChunkCount())}
	encoded := protocol.Append(protocol.Encode(&header), stateEncoding{&c.state, header.version})
	ownChunks, err := saveChunks(application.NewSnapshot(encoded), nil, writer)
	if err != nil {
		return nil, err
	}
	if chunkCount := len(ownChunks) + c.application.ChunkCount(); chunkCount > protocol.MaxManifestChunks {
		return nil, fmt.Errorf("%w: snapshot has %d chunks, expected at most %d", ErrApplication, chunkCount, protocol.MaxManifestChunks)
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
			return nil, fmt.Errorf("%w: chunk %d has %d bytes, expected 1 to %d", ErrApplication, index, len(data), application.MaxChunkSize)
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
	e.mutex.Lock()
	defer e.mutex.Unlock()
	baseline := e.baseline
	e.baseline, e.state.committee = nil, nil
	restored, applicationChunks, err := readState(e.genesis, chunks, reader)
	if err != nil {
		return fmt.Errorf("restore sessions: %w", err)
	}
	source := &chunkSource{chunks: applicationChunks, baseline: baseline, reader: reader}
	panicError := e.recordFailure(callApplication("Restore", func() { err = e.application.Restore(source) }))
	if err = cmp.Or(panicError, err); err != nil {
		return fmt.Errorf("restore application: %w", err)
	}
	e.state, e.baseline = restored, slices.Clone(applicationChunks)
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
