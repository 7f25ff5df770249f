package archive

import (
	"context"

	"mirova.example/viewsync/internal/storage"
)

// pendingPruneName is the object of the local catalog that holds the sequences which a prune command found in the
// names of archive files, but could not mark as pruned yet. It proves nothing about those files.
const pendingPruneName = "pending-prune"

// SavePendingPrune durably replaces the pending prune with ranges. It needs the lock.
func (a *Archive) SavePendingPrune(ctx context.Context, ranges storage.Ranges) error {
	return a.local.writeValue(ctx, pendingPruneName, &ranges)
}

// ReadPendingPrune returns the ranges of the pending prune, or nil if it is missing or damaged. It needs the lock.
func (a *Archive) ReadPendingPrune(ctx context.Context) (ranges storage.Ranges, err error) {
	err = a.local.readValue(ctx, pendingPruneName, &ranges)
	return ranges, err
}

// RemovePendingPrune deletes the pending prune, if there is one. It needs the lock.
func (a *Archive) RemovePendingPrune() error {
	if !HasPendingPrune(a.config.Catalog) {
		return nil
	}
	return a.config.Catalog.Remove(pendingPruneName)
}

// HasPendingPrune reports whether catalog, which is Config.Catalog, holds a pending prune.
func HasPendingPrune(catalog storage.FileSystem) bool {
	return storage.ReadFileRange(catalog, pendingPruneName, make([]byte, 1), 0) == nil
}
