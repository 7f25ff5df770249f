// Package application defines the state machine that a cluster replicates.
//
// Every replica runs the same instructions in the same order on its own
// Application. An implementation must be deterministic: its results and
// snapshot bytes may depend only on its genesis state and on its arguments,
// never on the local clock, a random number or map iteration order.
//
// A small application needs no chunking of its own: it serializes its state for
// [NewSnapshot] in Capture and reads it back with [ReadState] in Restore.
package application

import "time"

const (
	// MaxResultSize is the largest result of one instruction, in bytes.
	MaxResultSize = 80
	// MaxChunkSize is the largest snapshot chunk, in bytes.
	MaxChunkSize = 1 << 20
	// MaxAnswerSize is the largest answer to a query, in bytes.
	MaxAnswerSize = 1 << 20
)

// Context says who calls the application, and at which block. It is equal on every replica.
type Context struct {
	// Sequence is the block that executes the request, or the last executed block in a query.
	Sequence uint64
	// Time is that block's time, in UTC. It never decreases. It is zero in protocol version 1.
	Time time.Time
	// Version is the protocol version in force. History is executed again in audits and by
	// replicas that catch up, so the behavior under a version must never change.
	Version int
	// Member owns Key, the number of the client key that signed the request or sent the query.
	Member int
	Key    int
}

// Request is a signed list of instructions. The cluster executes it once.
type Request struct {
	Context
	// Session numbers the sessions of Key in order of opening. The requests of one session
	// execute in the order in which they were submitted.
	Session uint64
	// Index counts the instructions that the block executed before this request.
	Index int
	// Instructions are untrusted bytes: an invalid one gets a result that says so.
	Instructions [][]byte
	// Digest identifies the signed request. Unless Header is nil, it is the SHA-256 hash of Header and then of each
	// instruction after its size (the shortest varint), so it can stand for the instructions in another hash.
	Digest [32]byte
	Header []byte
	// Signature is the client's, or nil if that of a later request covers this one. Participants cannot read those of others.
	Signature []byte
}

// Application is a deterministic state machine. Its methods are called one at
// a time, beginning with LoadGenesis or Restore.
type Application interface {
	// LoadGenesis replaces the state with the cluster's initial state.
	LoadGenesis() error

	// Execute runs the instructions of one request and writes exactly one result
	// for each, in order. It must neither modify nor retain request.
	//
	// If it panics, or writes a result that is too long or the wrong number of
	// results, the client gets an error in place of the results. The replica
	// keeps running with the state as Execute left it.
	Execute(request *Request, results ResultWriter)

	// Capture returns the current state as a snapshot that later calls to
	// Execute do not change. Execution waits for Capture, so a large state
	// should be copied on write. The previous snapshot has been released.
	Capture() Snapshot

	// Restore replaces the state with the one in source. No snapshot is
	// unreleased. After an error, the next call is LoadGenesis or Restore.
	Restore(source Source) error
}

// Querier is an optional interface of an Application that answers reads without ordering them.
type Querier interface {
	// Query answers from the state between two blocks, in at most MaxAnswerSize bytes that it does
	// not modify later. The query is untrusted, and the caller receives the text of an error. Query
	// must not change the state, and execution waits for it.
	Query(caller Context, query []byte) ([]byte, error)
}

// EpochObserver is an optional interface of an Application whose state depends on the
// cluster's members, keys or protocol version.
type EpochObserver interface {
	// BeginEpoch is called after LoadGenesis, and after the last block of each epoch. It may
	// change the state, for example to migrate it. It is not called after Restore, so snapshots
	// must hold whatever the application keeps of epoch.
	BeginEpoch(epoch Epoch)
}

// PreciseTimeUser is an optional interface of an Application that compares Context.Time with deadlines.
type PreciseTimeUser interface {
	// NeedsPreciseTime asks a correct leader to keep block time within 100 ms and a network delay of the clocks, instead of
	// 0.7 s. That costs signatures and bytes. It is called often, and concurrently with every other method. Its result need not
	// be deterministic, but has its effect only while a quorum of replicas, with the leader, agrees.
	NeedsPreciseTime() bool
}

// DeadlineCounter is an optional interface of an Application whose instructions fail if they wait too long. The more of
// them it executes, the less the cluster slows down for a lagging voter.
type DeadlineCounter interface {
	// CountDeadlines returns the number of such instructions that this process has executed. It never falls. It is called
	// concurrently with every other method, and its result need not be deterministic.
	CountDeadlines() uint64
}

// Epoch describes a period in which the members, their keys and the protocol version are fixed.
type Epoch struct {
	Number  int
	Version int
	// BaseSequence is the last block of the previous epoch, whose snapshot includes the changes of BeginEpoch, or 0.
	BaseSequence uint64
	// MemberCount counts past and present members. A member keeps its number.
	MemberCount int
	// RetiredMembers lists those that have left for good, in ascending order.
	RetiredMembers []int
	// Keys lists past and present client keys by number.
	Keys []Key
}

// Key describes a client key at the start of an epoch.
type Key struct {
	Member    int
	IsRetired bool
	// LastSequence is the last block in which the key executed an instruction, or 0.
	LastSequence uint64
}

// Prefetcher is an optional interface of an Application with a large state. A request
// of few instructions has no cache misses that Execute could overlap.
type Prefetcher interface {
	// Prefetch starts loading into the CPU's caches what instructions would read.
	// They come from several upcoming requests and may never be executed, so it
	// must not change the state. It must neither modify nor retain them.
	Prefetch(instructions [][]byte)
}

// Preparer is an optional interface of an Application that decodes and checks instructions on other cores, ahead of
// Execute. No result or snapshot may depend on whether a request was prepared.
type Preparer interface {
	// Prepare receives the next requests of one block, without their Index. Execute is then called with some of these
	// pointers, in order, and motions may be applied in between. finish is called after that, and must end all work
	// on requests. The application must not modify them.
	Prepare(requests []*Request) (finish func())
}

// ResultWriter collects the results of one request.
type ResultWriter interface {
	// WriteResult copies the next result, of at most MaxResultSize bytes.
	WriteResult(result []byte)
}

// ResultListWriter is an optional interface of a ResultWriter, which a replica's has.
type ResultListWriter interface {
	// WriteResultList is WriteResult for each result in list, where it follows its size (1 byte).
	WriteResultList(list []byte)
}

// Snapshot is a captured state, as a list of chunks. Replicas store and
// transfer only the chunks that they lack, so data that rarely changes belongs
// in chunks of its own. One goroutine calls the methods, concurrently with
// Application.Execute. See also [IncrementalSnapshot].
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
