// Package fetch carries every request for lanes, blocks, state and history. The Scheduler decides when to ask
// which peer, and the Server answers within a budget for each peer. Neither knows what the messages mean.
// The package is deterministic and performs no I/O.
package fetch

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Priority orders jobs. A request never waits for one of a later priority.
type Priority uint8

// Priorities.
const (
	// PriorityLive is for headers, and for the batches that votes and commits wait for.
	PriorityLive Priority = iota
	// PriorityState is for state, and for the blocks that a replica replays to catch up.
	PriorityState
	PriorityBackfill
	priorityCount
)

// Outcome is what a job made of a response. The zero value is a refusal.
type Outcome struct {
	// Size is the number of valid bytes that the response delivered, as sent.
	Size int
	// IsPartial is set if a peer that holds everything requested would have sent more.
	IsPartial bool
}

// Job is a fixed set of data that any peer may supply, and that fits in one response.
type Job struct {
	Priority Priority
	// NewRequest returns a request for what is still missing and the expected size of its response in
	// bytes, or nil once the job is finished or obsolete. The request is not always sent.
	NewRequest func() (request protocol.FetchMessage, responseSize int)
	// HandleResponse verifies a response to any request of the job, and calls done once, possibly later.
	HandleResponse func(from protocol.MemberID, response protocol.FetchMessage, done func(Outcome))
	// IsResponseUseful, if set and true, keeps an obsolete job running while a response to it may arrive.
	IsResponseUseful func() bool
	// IsLikelyHolder, if set, selects the peers that are asked before the others, by their latest status.
	IsLikelyHolder func(status *protocol.Status) bool
	// IsExcluded, if set, selects peers that are not asked at present.
	IsExcluded func(peer protocol.MemberID) bool
	// Holder, if set, may be the only peer with the data. It is asked first, and again whenever it
	// stays silent, until it refuses.
	Holder *protocol.MemberID

	isFinished bool
	wasSent    bool
	// handlingCount is the number of responses that are being verified.
	handlingCount int
	// askedPeers were asked in this round. The round ends at roundEndsAt, backoff after nobody else can be asked.
	askedPeers  []protocol.MemberID
	backoff     time.Duration
	roundEndsAt time.Duration
	// lostTimeouts is the time spent on requests that failed, in timeouts. That many peers are asked at
	// once, so their number doubles with each timeout and f peers can waste only log2(f)+1 timeouts.
	lostTimeouts float64
}

// IsRunning reports whether the job was started and has not finished. j may be nil.
func (j *Job) IsRunning() bool { return j != nil && !j.isFinished }

// HasCommitted returns a Job.IsLikelyHolder for data that exists once sequence is committed.
func HasCommitted(sequence protocol.Sequence) func(*protocol.Status) bool {
	return func(status *protocol.Status) bool { return status.LastCommitted >= sequence }
}

// EstimateHeaderSize returns the approximate size of an encoded header, in bytes.
func EstimateHeaderSize(header *protocol.Block) int {
	return 128 + 64*(len(header.Batches)+len(header.Recoveries)+2*len(header.RecoveryRequests))
}

// MeasureHeaderExtensions returns the encoded size of what EstimateHeaderSize omits, which grows with the cluster. Only
// servers add it: requesters of every release evaluate a response by the estimate.
func MeasureHeaderExtensions(header *protocol.Block) (size int) {
	if readings := header.ClockReadings; len(readings) > 0 {
		size = len(readings) * len(protocol.Encode(&readings[0]))
	}
	if header.Change != nil {
		size += len(protocol.Encode(header.Change))
	}
	return size
}
