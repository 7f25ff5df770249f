package execution

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

var errReleased = errors.New("the capture has been released")

// ChunkWriter stores chunks by hash.
type ChunkWriter interface {
	HasChunk(hash protocol.Hash) bool
	// WriteChunk must not retain data.
	WriteChunk(ref protocol.ChunkRef, data []byte) error
}

// Capture is the replicated state after one block. Its methods may run concurrently with Executor.Execute, and
// after Hash with each other. An ErrApplication loses only this capture.
type Capture struct {
	executor *Executor
	state    state
	// number is the executor's baselineNumber after this capture.
	number uint64

	// mutex is held for writing while the application's snapshot is released or replaced.
	mutex       sync.RWMutex
	application application.Snapshot
	// err is set if the application's snapshot cannot be used.
	err error

	// ownChunks precede those of the application in chunks. Hash sets both.
	ownChunks [][]byte
	chunks    []protocol.ChunkRef
}

// Capture returns the current state without serializing it. No exclusive capture may be unreleased.
func (e *Executor) Capture() *Capture {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.baselineNumber++
	capture := &Capture{executor: e, state: e.state, number: e.baselineNumber}
	capture.err = e.recordFailure(callApplication("Capture", func() { capture.application = e.application.Capture() }))
	capture.state.keys = cloneKeys(e.state.keys)
	capture.state.participantKeys.keys = cloneKeys(e.state.participantKeys.keys)
	return capture
}

// IsIncremental reports whether the application's snapshot is an application.IncrementalSnapshot. Any other
// capture is exclusive until Detach: it must be released before the next Capture or Restore.
func (c *Capture) IsIncremental() bool {
	_, isIncremental := c.application.(application.IncrementalSnapshot)
	return isIncremental
}

// useSnapshot calls use unless the capture has failed or been released.
func (c *Capture) useSnapshot(use func() error) (err error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.err != nil {
		return c.err
	}
	return c.executor.recordFailure(callSnapshot(use))
}

func callSnapshot(use func() error) (err error) {
	if panicError := callApplication("Snapshot", func() { err = use() }); panicError != nil {
		return panicError
	}
	return err
}

// copiedSnapshot is a snapshot that no longer depends on the application.
type copiedSnapshot struct {
	chunks      [][]byte
	isUnchanged []bool
}

func (s *copiedSnapshot) ChunkCount() int                 { return len(s.chunks) }
func (s *copiedSnapshot) IsChunkUnchanged(index int) bool { return s.isUnchanged[index] }
func (s *copiedSnapshot) Release()                        {}

func (s *copiedSnapshot) AppendChunk(buffer []byte, index int) []byte {
	return append(buffer, s.chunks[index]...)
}

// Detach replaces an exclusive snapshot with a copy.
func (c *Capture) Detach() {
	if c.IsIncremental() {
		return
	}
	copied := &copiedSnapshot{}
	err := c.useSnapshot(func() error {
		for index := range c.application.ChunkCount() {
			copied.chunks = append(copied.chunks, c.application.AppendChunk(nil, index))
			copied.isUnchanged = append(copied.isUnchanged, c.application.IsChunkUnchanged(index))
		}
		return nil
	})
	c.Release()
	c.application, c.err = copied, err
}

// Release waits for the reads in progress, and makes later ones fail.
func (c *Capture) Release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.application != nil {
		_ = c.executor.recordFailure(callApplication("Snapshot", c.application.Release))
	}
	c.application, c.err = nil, errReleased
}

// HashOptions say how a capture is hashed. They do not affect the result.
type HashOptions struct {
	// WorkerCount is the number of cores to use.
	WorkerCount int
	// SkipsUnchangedSegments reads only the changed segments of a tracked chunk. A chunk that will be stored is read
	// whole instead, so that damaged memory shows in the root.
	SkipsUnchangedSegments bool
}

// Hash lists the chunks. If captures are hashed in the order in which they were taken, it reads only what changed.
func (c *Capture) Hash(options HashOptions) ([]protocol.ChunkRef, error) {
	err := c.useSnapshot(func() error {
		header := snapshotHeader{version: c.state.committee.Version, applicationChunkCount: uint32(c.application.ChunkCount())}
		encoded := protocol.Append(protocol.Encode(&header), stateEncoding{&c.state, header.version})
		c.ownChunks, c.state = slices.Collect(slices.Chunk(encoded, application.MaxChunkSize)), state{}
		if chunkCount := len(c.ownChunks) + c.application.ChunkCount(); chunkCount > protocol.MaxManifestChunks {
			return fmt.Errorf("%w: snapshot has %d chunks, expected at most %d", ErrApplication, chunkCount, protocol.MaxManifestChunks)
		}
		for _, data := range c.ownChunks {
			c.chunks = append(c.chunks, protocol.NewChunkRef(data, false))
		}
		applicationChunks, err := c.executor.hashes.hashSnapshot(c.application, c.number, options)
		c.chunks = append(c.chunks, applicationChunks...)
		return err
	})
	return c.chunks, err
}

// AppendChunk appends the chunk at index of the list that Hash returned.
func (c *Capture) AppendChunk(buffer []byte, index int) ([]byte, error) {
	if index < len(c.ownChunks) {
		return append(buffer, c.ownChunks[index]...), nil
	}
	err := c.useSnapshot(func() error {
		buffer = c.application.AppendChunk(buffer, index-len(c.ownChunks))
		return nil
	})
	return buffer, err
}

// ListChangedWords returns the words of the tracked chunk at index that may differ from the state after sequence.
// The executor must have executed every block since then.
func (c *Capture) ListChangedWords(index int, sequence protocol.Sequence) (words []uint32, err error) {
	err = c.useSnapshot(func() error {
		words = c.application.(application.IncrementalSnapshot).ListChangedWords(index-len(c.ownChunks), uint64(sequence))
		for position, word := range words {
			if word >= c.chunks[index].Size/application.WordSize || position > 0 && word <= words[position-1] {
				return fmt.Errorf("%w: ListChangedWords returned word %d out of order or beyond the chunk", ErrApplication, word)
			}
		}
		return nil
	})
	return words, err
}

// WriteChunks writes the chunks that writer lacks. Hash has succeeded.
func (c *Capture) WriteChunks(writer ChunkWriter) (err error) {
	var data []byte
	for index, ref := range c.chunks {
		if writer.HasChunk(ref.Hash) {
			continue
		}
		if data, err = c.AppendChunk(data[:0], index); err != nil {
			return err
		}
		if err := writer.WriteChunk(ref, data); err != nil {
			return err
		}
	}
	return nil
}

// Save hashes the capture on all cores, writes it unless writer is nil, and releases it.
func (c *Capture) Save(writer ChunkWriter) ([]protocol.ChunkRef, error) {
	defer c.Release()
	chunks, err := c.Hash(HashOptions{WorkerCount: runtime.GOMAXPROCS(0)})
	if err != nil || writer == nil {
		return chunks, err
	}
	return chunks, c.WriteChunks(writer)
}
