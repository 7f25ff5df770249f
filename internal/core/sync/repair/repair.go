// Package repair fetches the headers and batches that the chain lacks, committed or not, and serves them
// to peers. Everything is checked against a certified or proposed hash. It is deterministic; disk access
// runs on the environment's queues.
package repair

import (
	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/core/sync/fetch"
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
	// ReportLateBatches tells the leader that proposed batches are missing.
	ReportLateBatches(refs []*protocol.BatchRef)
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
	r.batches.requestDecided(r.baseBytes + maxReplayBytes)
	r.batches.requestUncommitted()
}

// Tick checks whether pushed batches arrive in time.
func (r *Repair) Tick() { r.batches.transit.tick() }

// IsPaused reports whether every batch is fetched, so that peers should push none.
func (r *Repair) IsPaused() bool { return r.batches.transit.isPaused }

// IsDeliveryLate reports whether the batches of committed blocks were late at the last tick.
func (r *Repair) IsDeliveryLate() bool { return r.batches.transit.isLate }

// GetRemainingBytes estimates the size of the committed batches that are missing above the floor.
func (r *Repair) GetRemainingBytes() uint64 {
	blocks := r.batches.Chain
	decided := blocks.GetDecidedHeader()
	return decided.TotalBytes - min(decided.TotalBytes, r.baseBytes+uint64(blocks.GetRetainedSize()))
}
