// Package environment defines what the deterministic state machines need from their driver.
// The server and the simulator each implement Environment.
package environment

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Queue names where a task runs.
type Queue uint8

// Queues.
const (
	// QueueVerify runs signature checks and hashing, concurrently and in any order.
	QueueVerify Queue = iota
	// QueueServe reads headers and new blocks for peers, concurrently and in any order. The node submits
	// at most one task per peer at a time.
	QueueServe
	// The remaining queues are serial: work runs, and completions are delivered, in submission order.
	QueueLog
	QueueExecute
	QueueSnapshot
	QueueHash
	QueueBackground
	QueueCount
)

// IsSerial reports whether tasks of the queue run and complete in submission order.
func (q Queue) IsSerial() bool { return q >= QueueLog }

// Clock is the part of an Environment that measures time.
type Clock interface {
	// Now returns monotonic time. It is positive.
	Now() time.Duration
	// After runs callback on the loop once delay has passed.
	After(delay time.Duration, callback func())
}

// Environment is the node's only access to time, concurrency, randomness and the network. Callbacks
// and node methods run one at a time, which is called the loop. Methods are called only on the loop,
// never block, and never run a callback before they return.
type Environment interface {
	Clock
	// ReadWallClock returns the time of day, which may be wrong and may jump.
	ReadWallClock() protocol.Timestamp
	// ReadBootClock returns a time that advances with the wall clock, also while the machine is suspended, and never jumps.
	ReadBootClock() time.Duration
	// Submit runs work off the loop, then done, unless it is nil, on the loop.
	Submit(queue Queue, work func(), done func())
	// Sleep spaces out background work. Unlike the other methods, it is called from work, off the loop.
	// It may return early.
	Sleep(duration time.Duration)
	// Send sends message to another replica. The message may be lost, delayed or duplicated.
	Send(to protocol.MemberID, message protocol.Message)
	// Broadcast sends message to every other voter and observer that is not in excluded.
	Broadcast(message protocol.Message, excluded ...protocol.MemberID)
	// EnterEpoch is called at the start and whenever epochs grows. Later messages carry its latest epoch.
	EnterEpoch(epochs *protocol.Epochs)
	// NewNonce returns a random value.
	NewNonce() protocol.Nonce
	// Fail stops the replica after a disk error or a violated local invariant.
	Fail(err error)
}
