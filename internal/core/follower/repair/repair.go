// Package repair fetches the headers and batches that the chain lacks, committed or not, and serves them
// to peers. Everything is checked against a certified or proposed hash. It is deterministic; disk access
// runs on the environment's queues.
package repair

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/chain"
	"mirova.example/viewsync/internal/core/follower/fetch"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// Ordering is what repair needs from the current epoch's ordering instance.
type Ordering interface {
	GetEnteredView() protocol.View
	// GetPrepareTarget returns the block whose ancestors and batches are needed for the next PREPARE.
	GetPrepareTarget() (protocol.BlockID, bool)
	// FindMissingHighest returns a request for the header of the highest prepare certificate, or nil.
	FindMissingHighest() *protocol.HeaderRequest
	// MayArrive reports whether a missing batch is still expected from its origin.
	MayArrive(ref *protocol.BatchRef) bool
	// GetEarlierDelivery returns when the origin of a missing batch last delivered one, or 0. isPending is
	// false if a later one has arrived, and reordering by relays cannot explain that.
	GetEarlierDelivery(ref *protocol.BatchRef) (deliveredAt time.Duration, isPending bool)
	// RecordFetch notes that peer lacked the proposed batch at location.
	RecordFetch(peer protocol.MemberID, location protocol.LanePosition)
}

// Config is what repair works with.
type Config struct {
	Runtime     environment.Runtime
	Peers       *peers.Table
	Verifier    *peers.Verifier
	Chain       *chain.Chain
	Store       *storage.Store
	Scheduler   *fetch.Scheduler
	Server      *fetch.Server
	GetOrdering func() Ordering
}

// Repair starts the jobs that complete a chain.
type Repair struct {
	headers headerRepair
	batches batchRepair
	// baseBytes is the TotalBytes of the tip or the floor, whichever is higher.
	baseBytes uint64
}

// New returns the repair of config.Chain, and registers its services.
func New(config Config) *Repair {
	(&service{config}).register()
	return &Repair{headers: headerRepair{Config: config}, batches: batchRepair{Config: config, transit: newTransit(config)}}
}

// EnterEpoch plans again from the tip, since other blocks may be decided now.
func (r *Repair) EnterEpoch() { r.batches.planned = r.batches.base }

// Advance requests what is missing. floorBytes is the TotalBytes of the chain's floor.
func (r *Repair) Advance(floorBytes uint64) {
	r.baseBytes = max(r.batches.Chain.Tip().TotalBytes, floorBytes)
	r.headers.advance()
	r.batches.transit.isAwaitingDrain = false
	r.batches.requestDecided(r.baseBytes + maxReplayBytes)
	r.batches.requestUncommitted()
}

// Tick checks whether the live batches that responses have delayed are catching up.
func (r *Repair) Tick() { r.batches.transit.updateDrain() }

// HandleBatch is called with each batch that an origin sends.
func (r *Repair) HandleBatch(batch *protocol.Batch) {
	r.batches.transit.pushedBytes += int(batch.Size)
	r.batches.Chain.HandleBatch(batch)
}

// IsAwaitingLiveBatches reports whether a block waits for batches that responses have delayed.
func (r *Repair) IsAwaitingLiveBatches() bool { return r.batches.transit.isAwaitingDrain }

// GetRemainingBytes estimates the size of the committed batches that are missing above the floor.
func (r *Repair) GetRemainingBytes() uint64 {
	blocks := r.batches.Chain
	decided := blocks.GetDecidedHeader()
	return decided.TotalBytes - min(decided.TotalBytes, r.baseBytes+uint64(blocks.GetRetainedSize()))
}
