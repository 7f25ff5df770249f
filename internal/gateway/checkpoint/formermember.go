package checkpoint

// The indexes of a former member have a checkpoint of their own, which gateways of v0.5.0 never see. Their blocks never change, so
// every signed manifest is correct, and the store itself may name the latest. See journal/successor-ids.md.

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/support/wait"
)

const latestHashName = "latest"

// The parts of a former member's checkpoint.
const (
	PartUndated = PartOutbox
	PartWindow  = PartIncoming
)

// storedHash is a Ledger in an object. Of two concurrent swaps, both may succeed.
type storedHash struct{ objects archive.MutableStore }

func (s storedHash) QueryHash(ctx context.Context) (hash protocol.Hash, _ error) {
	err := s.objects.ReadAt(ctx, latestHashName, hash[:], 0)
	if isLost(err) {
		return protocol.Hash{}, nil
	}
	return hash, err
}

func (s storedHash) SwapHash(ctx context.Context, previous, next protocol.Hash) (isSwapped bool, _ error) {
	current, err := s.QueryHash(ctx)
	if err == nil && current == previous && next != previous {
		err = s.objects.Replace(ctx, latestHashName, next[:])
	}
	return err == nil && current == previous, err
}

// FormerMemberPublisher keeps the checkpoint of one former member.
type FormerMemberPublisher struct {
	Publisher
	owner *Monitor
	// undatedCursor is that of the PartUndated that would survive the loss of the disk.
	undatedCursor atomic.Uint64
}

// NewFormerMemberPublisher returns a publisher to objects, which holds only the checkpoints of formerMember and has the location of m.
func (m *Monitor) NewFormerMemberPublisher(objects archive.MutableStore, formerMember protocol.MemberID) *FormerMemberPublisher {
	config := m.Config
	config.Objects, config.Ledger, config.Identity.Member = objects, storedHash{objects}, formerMember
	return &FormerMemberPublisher{Publisher: Publisher{Service: New(config), Interval: m.Interval}, owner: m}
}

// GetUndatedCursor returns the cursor of the index of undated payments that a gateway with an empty disk would restore, or 0.
func (p *FormerMemberPublisher) GetUndatedCursor() protocol.Sequence {
	return protocol.Sequence(p.undatedCursor.Load())
}

// Run publishes until ctx ends. takeSnapshot returns nil while the index of a part is unusable.
func (p *FormerMemberPublisher) Run(ctx context.Context, takeSnapshot func(Part) *Snapshot, reportFailure func(error)) {
	defer p.endLifetime()
	for delay := min(time.Second, p.Interval); wait.Sleep(ctx, delay) == nil; delay = p.Interval {
		var cursor protocol.Sequence
		var err error
		// The owner reports a risk.
		if shouldPublish, risk := p.owner.CheckLocation(ctx); shouldPublish {
			var published *Snapshot
			if published, err = p.runRound(ctx, takeSnapshot); published != nil && risk == nil {
				cursor = published.Cursor
			}
		}
		p.undatedCursor.Store(uint64(cursor))
		reportFailure(err)
	}
}

func (p *FormerMemberPublisher) runRound(ctx context.Context, takeSnapshot func(Part) *Snapshot) (*Snapshot, error) {
	scrubErr := p.scrubExtents(ctx)
	var local [partCount]*Snapshot
	for part := range partCount {
		if local[part] = takeSnapshot(part); local[part] != nil {
			defer local[part].Release()
		}
	}
	published, err := p.PublishRound(ctx, local, p.owner.DescribeGateway().IsPaying)
	return published, cmp.Or(err, scrubErr)
}
