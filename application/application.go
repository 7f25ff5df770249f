// Package application defines the state machine that a cluster replicates.
//
// Every replica runs the same instructions in the same order on its own
// Application. An implementation must be deterministic: its results and
// snapshot bytes may depend only on its genesis state and on the instructions,
// never on a clock, a random number or map iteration order.
//
// A small application needs no chunking of its own: it serializes its state for
// [NewSnapshot] in Capture and reads it back with [ReadState] in Restore.
package application

const (
	// MaxResultSize is the largest result of one instruction, in bytes.
	MaxResultSize = 80
	// MaxChunkSize is the largest snapshot chunk, in bytes.
	MaxChunkSize = 1 << 20
)

// Application is a deterministic state machine. Its methods are called one at
// a time, beginning with LoadGenesis or Restore.
type Application interface {
	// LoadGenesis replaces the state with the cluster's initial state.
	LoadGenesis() error

	// Execute runs the instructions of one request, signed by member, and
	// writes exactly one result for each, in order. Instructions are untrusted
	// bytes: an invalid one gets a result that says so. Execute must neither
	// modify nor retain them.
	Execute(member int, instructions [][]byte, results ResultWriter)

	// Capture returns the current state as a snapshot that later calls to
	// Execute do not change. Execution waits for Capture, so a large state
	// should be copied on write. The previous snapshot has been released.
	Capture() Snapshot

	// Restore replaces the state with the one in source. No snapshot is
	// unreleased. After an error, the next call is LoadGenesis or Restore.
	Restore(source Source) error
}

// Prefetcher is an optional interface of an Application with a large state. A request
// of few instructions has no cache misses that Execute could overlap.
type Prefetcher interface {
	// Prefetch starts loading into the CPU's caches what instructions would read.
	// They come from several upcoming requests and may never be executed, so it
	// must not change the state. It must neither modify nor retain them.
	Prefetch(instructions [][]byte)
}

// ResultWriter collects the results of one request.
type ResultWriter interface {
	// WriteResult copies the next result, of at most MaxResultSize bytes.
	WriteResult(result []byte)
}

// Snapshot is a captured state, as a list of chunks. Replicas store and
// transfer only the chunks that they lack, so data that rarely changes belongs
// in chunks of its own. One goroutine calls the methods, concurrently with
// Application.Execute.
//
// The baseline of an application is the state of its latest Capture or
// successful Restore. After LoadGenesis there is none.
type Snapshot interface {
	// ChunkCount returns the number of chunks.
	ChunkCount() int
	// IsChunkUnchanged reports whether the chunk equals the chunk at the same
	// index of the baseline that preceded this snapshot. It saves a hash
	// computation; false is always a correct answer.
	IsChunkUnchanged(index int) bool
	// AppendChunk appends the chunk, of 1 to MaxChunkSize bytes, to buffer.
	AppendChunk(buffer []byte, index int) []byte
	// Release is called once, after all other calls.
	Release()
}

// Source holds the chunks of a certified snapshot. It is safe for concurrent use.
type Source interface {
	// ChunkCount returns the number of chunks.
	ChunkCount() int
	// IsChunkUnchanged reports whether the chunk equals the chunk at the same
	// index of the baseline (see Snapshot). If the application has not modified
	// that part of its state since, it need not read the chunk.
	IsChunkUnchanged(index int) bool
	// AppendChunk appends the chunk to buffer. If buffer has the capacity, it
	// reads directly into it.
	AppendChunk(buffer []byte, index int) ([]byte, error)
}
