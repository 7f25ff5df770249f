package outgoingindex

import (
	"context"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/pagefile"
	"mirova.example/viewsync/internal/storage/recordstore"
)

// WithSource makes the outbox download its missing and damaged pages from source.
func WithSource(source pagefile.Source) Option {
	return func(o *Outbox) { o.options.Source = source }
}

// TakeSnapshot is recordstore.Store.TakeSnapshot.
func (o *Outbox) TakeSnapshot() (*recordstore.Snapshot, error) { return o.store.Load().TakeSnapshot() }

// NewSnapshotVerifier is recordstore.Store.NewSnapshotVerifier. Its result needs WithSource.
func (o *Outbox) NewSnapshotVerifier() func(context.Context, *recordstore.Snapshot) error {
	return o.store.Load().NewSnapshotVerifier()
}

// IsLoadingFilters is recordstore.Store.IsLoadingFilters.
func (o *Outbox) IsLoadingFilters() bool { return o.store.Load().IsLoadingFilters() }

// DescribeSnapshot returns what GetProgress and ListSummaries would after Restore. A malformed snapshot is empty.
func DescribeSnapshot(snapshot *recordstore.Snapshot) (Progress, []*Summary) {
	var decoded state
	if protocol.Decode(snapshot.GetState(), &decoded) != nil {
		return Progress{}, nil
	}
	return decoded.progress, decoded.summaries
}

// Restore replaces the outbox by snapshot, whose hash the ledger must hold. It reads no record or run.
func (o *Outbox) Restore(ctx context.Context, snapshot *recordstore.Snapshot) error {
	o.ClearOpenedSignature()
	if err := o.WriteRestoreMarker(); err != nil {
		return err
	}
	_ = o.store.Load().Close() // Its latest commits are no longer needed.
	if err := recordstore.Restore(o.path, o.options, snapshot); err != nil {
		return err
	}
	return o.reopenStore(ctx, nil)
}
