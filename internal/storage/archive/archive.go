package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/support/wait"
)

// Config describes one replica's use of an archive.
type Config struct {
	Objects ObjectStore
	// Catalog is a directory of the replica's own, which need not exist yet.
	Catalog storage.FileSystem
	Self    protocol.MemberID
	// GetEpochs returns the epochs that the replica knows.
	GetEpochs func() *protocol.Epochs
	// Signer holds the replica key. If it is nil, the signed catalog is read but not written.
	Signer signing.Signer
	// ReadAheadGroups is the number of groups, beyond two, that are compressed or verified in parallel.
	ReadAheadGroups int
	// OfflineThrough is the sequence through which files are expected to be offline.
	OfflineThrough protocol.Sequence
}

// getReplicaKey returns the member's key in the latest epoch, or zeros if it has not joined by then.
func (c *Config) getReplicaKey() (key signing.PublicKey) {
	if members := c.GetEpochs().Latest().Members; int(c.Self) < len(members) {
		key = members[c.Self].ReplicaKey
	}
	return key
}

// Archive is the part of an archive that a replica has verified. The methods that need the lock are called
// one at a time. All others are safe for concurrent use.
type Archive struct {
	config        Config
	clusterID     protocol.Hash
	local, signed *catalog
	pages         cache[pageKey, page]
	files         cache[record, *file]
	blocks        blockCache

	// These fields need the lock. signedRanges is nil until the signed catalog has been read with replicaKey.
	localRanges  storage.Ranges
	signedRanges *storage.Ranges
	replicaKey   signing.PublicKey
	// savedDamage is damaged as last read from or written to the local catalog.
	savedDamage storage.Ranges
	// hasListingFailed is the outcome of the latest call of ListFiles.
	hasListingFailed bool

	mutex sync.Mutex
	// verified holds the sequences of all records, and unreadable those whose file has failed with ErrUnreadable.
	verified, unreadable storage.Ranges
	// missing holds the sequences that the last listing lacked, and cold those whose file is in cold storage.
	missing, cold storage.Ranges
	// damaged is the part of unreadable that no listing reveals, and that is therefore kept across restarts.
	damaged storage.Ranges
	// unsaved holds the records that a full disk has kept out of the catalog.
	unsaved []verifiedFile

	// unlocked is local with a temporary file of its own. copiedDamage is the content of its object damageCopyName,
	// or nil until LoadCatalog has read that.
	unlocked     *catalog
	copiedDamage atomic.Pointer[storage.Ranges]

	// rechecks holds, for the next Probe, the sequences of reads that have failed without ErrUnreadable.
	rechecks chan protocol.Sequence

	// These fields are the results of Probe.
	isAvailable, isClaimant atomic.Bool
	probedSignedRanges      atomic.Pointer[storage.Ranges]
}

type verifiedFile struct {
	record
	table *table
}

type pageKey struct {
	catalog *catalog
	name    string
}

// New does no I/O. The archive is empty until LoadCatalog.
func New(config Config) *Archive {
	a := &Archive{
		config: config, clusterID: config.GetEpochs().Latest().ClusterID,
		pages: newCache[pageKey, page](cachedPageCount), files: newCache[record, *file](cachedFileCount), blocks: newBlockCache(),
		rechecks: make(chan protocol.Sequence, maxRecheckCount),
	}
	a.local, a.signed = newCatalogs(&a.config, a.clusterID)
	a.unlocked, _ = newCatalogs(&a.config, a.clusterID)
	a.unlocked.objects = NewMutableDirectory(config.Catalog, damageCopyName)
	return a
}

// Lock waits until no other process of this replica changes the archive, the catalog or the prune mark.
func (a *Archive) Lock(ctx context.Context) (unlock func(), err error) {
	const retryInterval = 10 * time.Millisecond
	if err := a.config.Catalog.MakeDirectory("."); storage.IsDiskFull(err) {
		return func() {}, nil // A running replica would have made the directory.
	} else if err != nil {
		return nil, err
	}
	for start := time.Now(); ; recordLockWait(ctx, start) {
		lock, err := a.config.Catalog.Lock()
		if !errors.Is(err, storage.ErrLocked) {
			return func() { _ = lock.Close() }, err // The lock has no data to lose.
		}
		if err := wait.Sleep(ctx, retryInterval); err != nil {
			return nil, err
		}
	}
}

// LoadCatalog learns what other processes of this replica have verified. It reads three small objects at
// first, and two afterwards. It needs the lock.
func (a *Archive) LoadCatalog(ctx context.Context) error {
	var localRanges, signedRanges storage.Ranges
	err := a.local.readValue(ctx, rangesName, &localRanges)
	if a.localRanges = localRanges; err == nil {
		if err := errors.Join(a.loadDamage(ctx), a.loadDamageCopy(ctx)); err != nil {
			return err // No range counts before its damage is known.
		}
	}
	if key := a.config.getReplicaKey(); key != a.replicaKey {
		// A retired key may have leaked, so what only it has signed no longer counts.
		a.replicaKey, a.signedRanges = key, nil
		a.mutex.Lock()
		a.verified = localRanges
		a.pages.entries.Purge()
		a.mutex.Unlock()
	}
	if err == nil && a.signedRanges == nil {
		if err = a.signed.readValue(ctx, rangesName, &signedRanges); err == nil {
			a.signedRanges = &signedRanges
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if added := localRanges.Union(signedRanges).Subtract(a.verified); len(added) > 0 {
		a.verified = a.verified.Union(added)
		a.pages.entries.Purge()
	}
	return err
}

// HasLocalCatalog reports whether the last LoadCatalog found records in the data directory. It needs the lock.
func (a *Archive) HasLocalCatalog() bool { return len(a.localRanges) > 0 }

// SaveCatalog makes the results of VerifyFile durable. It needs the lock.
func (a *Archive) SaveCatalog(ctx context.Context) error {
	for len(a.unsaved) > 0 {
		next := a.unsaved[0]
		if next.version == format1Version {
			if err := a.local.writeValue(ctx, getTableName(next.tableHash), next.table); err != nil {
				return err
			}
		}
		for pageName := range listPageNames(next.toRanges()) {
			if err := a.local.addRecords(ctx, pageName, page{next.record}); err != nil {
				return err
			}
		}
		if err := a.local.addRanges(ctx, next.toRanges()); err != nil {
			return err
		}
		a.mutex.Lock()
		a.pages.entries.Purge()
		a.unsaved = a.unsaved[1:]
		a.mutex.Unlock()
	}
	return nil
}

// SynchronizeCatalogs brings the signed catalog up to date, and restores one page that only the signed catalog
// has, so that it survives a change of key. It needs the lock, a Signer and a successful LoadCatalog.
func (a *Archive) SynchronizeCatalogs(ctx context.Context) error {
	if err := a.SaveCatalog(ctx); err != nil {
		return err
	}
	if probed := a.probedSignedRanges.Swap(nil); probed != nil {
		*a.signedRanges = a.signedRanges.Intersect(*probed)
	}
	if lost := a.signedRanges.Subtract(a.localRanges); len(lost) > 0 {
		if err := a.signed.copyRanges(ctx, a.local, lost.Intersect(getPageRange(lost.Max()))); err != nil {
			return fmt.Errorf("restore the catalog from the archive: %w", err)
		}
	}
	unsigned := a.ListVerifiedRanges().Subtract(*a.signedRanges)
	if len(unsigned) == 0 {
		return nil
	}
	if err := a.claimLocation(ctx); err != nil {
		return err
	}
	if err := a.local.copyRanges(ctx, a.signed, unsigned); err != nil {
		return fmt.Errorf("copy the catalog to the archive: %w", err)
	}
	*a.signedRanges = a.signedRanges.Union(unsigned)
	return nil
}
