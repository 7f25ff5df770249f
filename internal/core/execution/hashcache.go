package execution

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

// minChunksPerWorker keeps small states on one goroutine.
const minChunksPerWorker = 32

// ChunkBuffer has room for any chunk.
type ChunkBuffer [application.MaxChunkSize]byte

// ChunkBuffers is a pool of *ChunkBuffer.
var ChunkBuffers = sync.Pool{New: func() any { return new(ChunkBuffer) }}

// hashCache holds the hashes of one baseline of the application.
type hashCache struct {
	mutex  sync.Mutex
	number uint64
	chunks []protocol.ChunkRef
	// trees has one element per chunk, which is nil unless the chunk is tracked and this process has hashed it.
	trees []*protocol.ChunkTree
}

// getChunks returns the chunks of baseline number, or nil if they are unknown.
func (h *hashCache) getChunks(number uint64) []protocol.ChunkRef {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.number != number {
		return nil
	}
	return h.chunks
}

func (h *hashCache) setChunks(number uint64, chunks []protocol.ChunkRef) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.number, h.chunks, h.trees = number, chunks, make([]*protocol.ChunkTree, len(chunks))
}

// hashSnapshot lists the chunks of snapshot, which is baseline number.
func (h *hashCache) hashSnapshot(snapshot application.Snapshot, number uint64, options HashOptions) ([]protocol.ChunkRef, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	chunkCount := snapshot.ChunkCount()
	pass := &hashPass{HashOptions: options, snapshot: snapshot, chunks: make([]protocol.ChunkRef, chunkCount), trees: make([]*protocol.ChunkTree, chunkCount)}
	if h.number+1 == number {
		copy(pass.chunks, h.chunks)
		copy(pass.trees, h.trees)
	}
	var group errgroup.Group
	if pass.incremental, _ = snapshot.(application.IncrementalSnapshot); pass.incremental != nil {
		for range min(options.WorkerCount, chunkCount/minChunksPerWorker) - 1 {
			group.Go(func() error { return callSnapshot(pass.hashChunks) })
		}
	}
	err := cmp.Or(callSnapshot(pass.hashChunks), group.Wait())
	if err == nil && number > h.number {
		h.number, h.chunks, h.trees = number, pass.chunks, pass.trees
	}
	return pass.chunks, err
}

// hashPass updates chunks and trees, whose elements are those of the preceding baseline or zero.
type hashPass struct {
	HashOptions
	snapshot    application.Snapshot
	incremental application.IncrementalSnapshot
	chunks      []protocol.ChunkRef
	trees       []*protocol.ChunkTree
	nextIndex   atomic.Int64
}

func (p *hashPass) hashChunks() error {
	buffer := ChunkBuffers.Get().(*ChunkBuffer)
	defer ChunkBuffers.Put(buffer)
	for {
		index := int(p.nextIndex.Add(1)) - 1
		if index >= len(p.chunks) {
			return nil
		}
		if err := p.hashChunk(buffer[:], index); err != nil {
			return err
		}
	}
}

func (p *hashPass) hashChunk(buffer []byte, index int) error {
	ref, isTracked := &p.chunks[index], p.incremental != nil && p.incremental.IsChunkTracked(index)
	if ref.Size > 0 && ref.IsTracked == isTracked && p.snapshot.IsChunkUnchanged(index) {
		return nil
	}
	if tree := p.trees[index]; tree != nil && isTracked && p.SkipsUnchangedSegments {
		if size, segments := p.incremental.ReadChangedSegments(buffer, index); size == tree.Size() {
			tree.UpdateSegments(buffer[:size], segments)
			*ref = tree.GetRef()
			return nil
		}
	}
	switch data := p.snapshot.AppendChunk(buffer[:0], index); {
	case len(data) == 0 || len(data) > application.MaxChunkSize:
		return fmt.Errorf("%w: chunk %d has %d bytes, expected 1 to %d", ErrApplication, index, len(data), application.MaxChunkSize)
	case !isTracked:
		*ref, p.trees[index] = protocol.NewChunkRef(data, false), nil
	case len(data)%application.WordSize != 0:
		return fmt.Errorf("%w: tracked chunk %d has %d bytes, expected a multiple of %d", ErrApplication, index, len(data), application.WordSize)
	default:
		p.trees[index] = protocol.NewChunkTree(data)
		*ref = p.trees[index].GetRef()
	}
	return nil
}
