// Package backfill restores the blocks and results that a snapshot skipped or the disk damaged, serves them
// to peers, and counts their copies in the cluster. Everything is verified backwards along the hash chains
// from a block that this replica holds. It is deterministic; disk access runs on the environment's queues.
package backfill

import (
	"slices"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

const (
	// scarcityFactor multiplies the rate for a range with fewer copies than a quorum.
	scarcityFactor = 4
	// A task without progress lets another start after stallTimeouts, and ends after abandonTimeouts.
	stallTimeouts   = 2
	abandonTimeouts = 20
)

// Archive is verified history outside the log.
type Archive interface {
	// ListRanges returns the archived sequences. It does no I/O.
	ListRanges() storage.Ranges
	// IsClaimant is true for only one of the replicas that share an archive. It does no I/O.
	IsClaimant() bool
	// IsAvailable reports whether the archive has answered its last check. It does no I/O.
	IsAvailable() bool
	// IsOnDataDisk reports whether the archive would be lost with the log. It does no I/O.
	IsOnDataDisk() bool
	// GetOfflineThrough returns the sequence through which the operator keeps files elsewhere. It does no I/O.
	GetOfflineThrough() protocol.Sequence
	// ReadExecutedBlock returns a verified block. It runs off the loop and may block.
	ReadExecutedBlock(sequence protocol.Sequence) (protocol.ExecutedBlock, error)
	// IsLogFull reports whether backfill must wait for the log to be pruned. It does no I/O.
	IsLogFull() bool
}

// Anchor holds the trusted hashes of one executed block.
type Anchor struct {
	Sequence               protocol.Sequence
	BlockHash, ResultChain protocol.Hash
}

// Position is how far the replica's log extends.
type Position struct {
	// Top is the last block whose results can be read from the log, or that a snapshot covered.
	Top Anchor
	// InstalledSequence is that of the last snapshot that this process installed. It may be above Top.
	InstalledSequence protocol.Sequence
	IsCatchingUp      bool
	// HasBacklog is set while execution trails the tip, or committed blocks are late. It starts no task and cancels none.
	HasBacklog bool
}

// Config is what backfill works with.
type Config struct {
	Runtime     environment.Runtime
	Tuning      *environment.Tuning
	Peers       *peers.Table
	Verifier    *peers.Verifier
	Store       *storage.Store
	Log         *groupcommit.Queue
	Scheduler   *fetch.Scheduler
	Server      *fetch.Server
	GetPosition func() Position
	// Archive may be nil.
	Archive Archive
}

// Backfill fetches one response at a time, at a limited rate, the rarest range first.
type Backfill struct {
	config Config
	copies *copyCounter
	// tasks holds at most one task that has not stalled.
	tasks []*task
	pacer *environment.Pacer
	// isUsingDisk is set while an anchor is read or a response is stored.
	isUsingDisk  bool
	lastDelivery delivery
}

// New returns the backfill of config.Store, and registers its service.
func New(config Config) *Backfill {
	copies := newCopyCounter(config)
	(&service{Config: config, copies: copies}).register()
	return &Backfill{config: config, copies: copies, pacer: environment.NewPacer(config.Runtime)}
}

// IsComplete reports whether every executed block and its results are stored, archived or offline.
func (b *Backfill) IsComplete() bool {
	position := b.config.GetPosition()
	return len(b.config.Store.ListGaps(max(position.Top.Sequence, position.InstalledSequence))) == 0 && len(b.copies.listMissing()) == 0
}

// GetClaim returns the history that this replica reports to its peers.
func (b *Backfill) GetClaim() []protocol.SequenceRange { return b.copies.claim }

// CountCopies returns the copies of the rarest history.
func (b *Backfill) CountCopies() CopyReport { return b.copies.countCopies() }

// IsFetchingScarceHistory reports whether this replica has yet to fetch a block that fewer than a quorum claim, and can fetch it.
func (b *Backfill) IsFetchingScarceHistory() bool { return b.copies.isFetchingScarceHistory() }

// Tick updates the claim, and the time for which the peers' claims have not been served.
func (b *Backfill) Tick() {
	b.copies.update()
	b.copies.measureUnservedTime(len(b.tasks) > 0)
}

// Advance starts the most urgent task, unless one is making progress or the replica is still catching up.
func (b *Backfill) Advance() {
	if b.isUsingDisk || !b.pacer.IsReady() {
		return
	}
	c := &b.config
	now, timeout, position := c.Runtime.Now(), c.Peers.Timing().NetworkTimeout(), c.GetPosition()
	b.tasks = slices.DeleteFunc(b.tasks, func(t *task) bool { return position.IsCatchingUp || now-t.progressAt > abandonTimeouts*timeout })
	if position.IsCatchingUp || position.HasBacklog || slices.ContainsFunc(b.tasks, func(t *task) bool { return now-t.progressAt <= stallTimeouts*timeout }) {
		return
	}
	next, found := b.chooseGoal(position.Top.Sequence)
	if !found || c.Archive != nil && c.Archive.IsLogFull() {
		b.pacer.StartInterval(c.Peers.Timing().StatusInterval())
		return
	}
	b.startTask(next, position.Top)
}
