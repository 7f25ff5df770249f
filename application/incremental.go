package application

const (
	// WordSize is the unit, in bytes, in which the changes of a tracked chunk are sent.
	WordSize = 8
	// SegmentSize is the unit, in bytes, in which a tracked chunk is hashed.
	SegmentSize = 512
)

// IncrementalSnapshot is an optional interface of the snapshots of a large state that changes in many
// small places. Replicas then hash and send only what changed within a chunk.
//
// Unlike a plain Snapshot, it may stay unreleased during later calls of Capture and Restore, and Restore's
// Source may read from it. Its methods other than Release are called concurrently.
type IncrementalSnapshot interface {
	Snapshot
	// IsChunkTracked reports whether the application records the writes to the chunk, whose size is then a
	// multiple of WordSize. The answer selects the hash function, so it must be deterministic. A tracked chunk
	// stays tracked and keeps its index, and new ones follow it.
	IsChunkTracked(index int) bool
	// ReadChangedSegments returns the size of a tracked chunk and, in ascending order, the segments that may
	// differ from the baseline. It writes them at their offsets in buffer, which has MaxChunkSize bytes, and
	// may overwrite the rest of it.
	ReadChangedSegments(buffer []byte, index int) (size int, segments []int)
	// ListChangedWords returns, in ascending order, at least the words of a tracked chunk that were written
	// or added by the blocks after sequence, since the last LoadGenesis or Restore.
	ListChangedWords(index int, sequence uint64) []uint32
}
