// Package outbox is a gateway's persistent map from payment ID and UETR to outcome.
//
// The outbox is an index of the cluster's history, not the only copy of anything. Records are
// committed atomically with the Progress and the summaries that describe them, so every earlier state of
// the outbox, the empty one included, knows what it lacks. Hence a commit does not wait for fsync, and
// an outbox that has lost records is discarded and rebuilt. See journal/gateway-outbox.md.
package outbox

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mirova.example/viewsync/internal/payments/gateway/outbox/recordstore"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/durablefile"
	"mirova.example/viewsync/payment"
)

const (
	storeDirectoryName = "index"
	// obsoleteDirectoryName is the name of a directory while it is being deleted.
	obsoleteDirectoryName = "obsolete"
)

// ErrUnusable means that the outbox is damaged, closed or being reset. Reset makes a damaged one usable.
var ErrUnusable = recordstore.ErrUnusable

var errForeign = errors.New("it belongs to another cluster or member")

// Identity names the owner of an outbox.
type Identity struct {
	Cluster protocol.Hash
	Member  protocol.MemberID
	// LegacyKey is the member's gateway key at genesis, which identifies an outbox of format 1.
	LegacyKey protocol.KeyID
}

// Outbox is an open outbox. Commit, DropPartitionsBefore, Verify, Reset and Close must be called one at
// a time. The other methods are safe for concurrent use with every method.
type Outbox struct {
	path          string
	identity      Identity
	maxOpenFiles  int
	logger        *slog.Logger
	directoryLock *pebble.Lock

	// store is a closed one while the outbox is being reset, and after that has failed.
	store atomic.Pointer[recordstore.Store]
	state atomic.Pointer[state]
}

// IsNew reports whether Open would create the outbox in directory, empty or from one of format 1.
func IsNew(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, storeDirectoryName))
	return errors.Is(err, fs.ErrNotExist)
}

// Open opens or creates the outbox in directory, and migrates one of format 1. An outbox that has lost
// records opens empty. If ctx ends first, the next Open resumes the work.
func Open(ctx context.Context, directory string, identity Identity, maxOpenFiles int, logger *slog.Logger) (*Outbox, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	directoryLock, err := pebble.LockDirectory(directory, vfs.Default)
	if err != nil {
		return nil, fmt.Errorf("lock %s, which only one gateway may use: %w", directory, err)
	}
	o := &Outbox{path: filepath.Join(directory, storeDirectoryName), identity: identity, maxOpenFiles: maxOpenFiles, logger: logger, directoryLock: directoryLock}
	if err = cmp.Or(os.RemoveAll(filepath.Join(directory, obsoleteDirectoryName)), o.reopenStore(ctx, nil)); err == nil {
		err = o.migrateFormat1(ctx, directory)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the outbox in %s: %w", directory, err), o.Close())
	}
	return o, nil
}

func (o *Outbox) loadStore(ctx context.Context) error {
	store, err := recordstore.Open(ctx, o.path, recordstore.NewOptions(listKeys, o.maxOpenFiles))
	if err != nil {
		return err
	}
	loaded := &state{cluster: o.identity.Cluster, member: o.identity.Member}
	if encoded := store.GetState(); len(encoded) > 0 && protocol.Decode(encoded, loaded) != nil {
		return errors.Join(fmt.Errorf("%w: its progress is malformed", recordstore.ErrDamaged), store.Close())
	}
	if loaded.cluster != o.identity.Cluster || loaded.member != o.identity.Member {
		return errors.Join(errForeign, store.Close())
	}
	o.state.Store(loaded)
	o.store.Store(store)
	return nil
}

// reopenStore discards as little of the closed store as failure requires, and opens it.
func (o *Outbox) reopenStore(ctx context.Context, failure error) error {
	if errors.Is(failure, recordstore.ErrIndexDamaged) {
		o.logger.Warn("rebuilding the outbox's index from its records", "cause", failure)
		if failure = recordstore.DiscardIndex(o.path); failure != nil && !errors.Is(failure, recordstore.ErrDamaged) {
			return failure
		}
	}
	if !errors.Is(failure, recordstore.ErrDamaged) {
		if failure = o.loadStore(ctx); !errors.Is(failure, recordstore.ErrDamaged) {
			return failure
		}
	}
	o.logger.Warn("discarding the damaged outbox; the gateway rebuilds it from history", "cause", failure)
	if err := removeAtomically(o.path); err != nil {
		return err
	}
	return o.loadStore(ctx)
}

// removeAtomically deletes the directory at path so that a crash leaves all or none of it there.
func removeAtomically(path string) error {
	obsoletePath := filepath.Join(filepath.Dir(path), obsoleteDirectoryName)
	if err := os.RemoveAll(obsoletePath); err != nil {
		return err
	}
	if err := os.Rename(path, obsoletePath); err != nil {
		return err
	}
	if err := durablefile.Sync(filepath.Dir(path)); err != nil {
		return err
	}
	return os.RemoveAll(obsoletePath)
}

// Get returns the record of each payment ID, or nil where there is none. It reads in parallel, so one
// call with many IDs is faster than many calls.
func (o *Outbox) Get(paymentIDs ...string) ([]*Record, error) {
	return o.findRecords(paymentIDs, func(keys identifiers) string { return keys.paymentID })
}

// GetByUETR is Get for UETRs in lower case. It also finds a version 1 record whose ID is the UETR.
func (o *Outbox) GetByUETR(uetrs ...string) ([]*Record, error) {
	return o.findRecords(uetrs, func(keys identifiers) string { return keys.uetr })
}

func (o *Outbox) findRecords(keys []string, getKey func(identifiers) string) ([]*Record, error) {
	values, err := o.store.Load().Find(keys)
	if err != nil {
		return nil, err
	}
	records := make([]*Record, len(keys))
	for index, key := range keys {
		if records[index], err = selectRecord(values[index], func(candidate identifiers) bool { return getKey(candidate) == key }); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// GetProgress returns the progress of the latest commit. The caller must not modify its gaps.
func (o *Outbox) GetProgress() Progress { return o.state.Load().progress }

// ListSummaries returns a copy of the summary of each partition that has version 2 records, in order.
func (o *Outbox) ListSummaries() []*Summary { return o.state.Load().clone().summaries }

// GetFailure returns why the outbox is unusable, or why it last failed to write in the background.
func (o *Outbox) GetFailure() error { return o.store.Load().GetFailure() }

// GetStatistics returns the sizes of the outbox.
func (o *Outbox) GetStatistics() recordstore.Statistics { return o.store.Load().GetStatistics() }

// Commit atomically stores records and progress, which become durable within about a second. The
// version 2 records of a partition must come in order of position, those of version 1 in any order. It
// skips records that the outbox holds or has dropped. After an error nothing has changed.
func (o *Outbox) Commit(records []*Record, progress Progress) error {
	const typicalRecordSize = 128
	isHeld, err := o.findVersion1Records(records)
	if err != nil {
		return err
	}
	next := o.state.Load().clone()
	next.progress = progress
	added, buffer := make([]recordstore.Record, 0, len(records)), make([]byte, 0, typicalRecordSize*len(records))
	for _, record := range records {
		partition, err := record.getPartition()
		if err != nil {
			return fmt.Errorf("result at sequence %d, index %d: %w", record.Sequence, record.Index, err)
		}
		start := len(buffer)
		buffer = record.AppendEncoding(buffer)
		if !next.isDropped(partition) && !isHeld[string(buffer[start:])] && (record.Time == 0 || next.addRecord(partition, record)) {
			added = append(added, recordstore.Record{Partition: recordstore.Partition(partition), Value: buffer[start:]})
		}
	}
	if err := o.store.Load().Append(added, protocol.Encode(next)); err != nil {
		return fmt.Errorf("write the outbox: %w", err)
	}
	o.state.Store(next)
	return nil
}

// findVersion1Records returns the set of stored encodings under the IDs of the version 1 records.
func (o *Outbox) findVersion1Records(records []*Record) (map[string]bool, error) {
	var paymentIDs []string
	for _, record := range records {
		if record.Time == 0 {
			keys, err := record.getIdentifiers()
			if err != nil {
				return nil, err
			}
			paymentIDs = append(paymentIDs, keys.paymentID)
		}
	}
	values, err := o.store.Load().Find(paymentIDs)
	isHeld := make(map[string]bool)
	for _, value := range slices.Concat(values...) {
		isHeld[string(value)] = true
	}
	return isHeld, err
}

// DropPartitionsBefore forgets the dated payments that executed before cutoff, which must be the ledger's.
func (o *Outbox) DropPartitionsBefore(cutoff payment.Date) error {
	if cutoff <= o.state.Load().cutoff {
		return nil
	}
	next := o.state.Load().clone()
	next.cutoff = cutoff
	next.summaries = slices.DeleteFunc(next.summaries, func(summary *Summary) bool { return next.isDropped(summary.Partition) })
	if err := o.store.Load().DropPartitionsBefore(recordstore.Partition(cutoff), protocol.Encode(next)); err != nil {
		return err
	}
	o.state.Store(next)
	return nil
}

// CheckRecords reads every record, checks that the summaries describe those of version 2, and returns the
// SHA-256 hash of the others in their stored order.
func (o *Outbox) CheckRecords(ctx context.Context) (version1Digest protocol.Hash, _ error) {
	stored, store, version1Hash := o.state.Load(), o.store.Load(), newHash()
	computed := *stored
	computed.summaries = nil
	err := store.Scan(ctx, func(scanned recordstore.Record) error {
		record, err := decodeRecord(scanned.Value)
		switch {
		case err != nil:
			return store.MarkDamaged(err)
		case record.Time == 0 && scanned.Partition == 0:
			version1Hash.Write(scanned.Value)
		case record.Time == 0 || !computed.addRecord(payment.Date(scanned.Partition), &record):
			return store.MarkDamaged(fmt.Errorf("the one at sequence %d, index %d is out of order in partition %d", record.Sequence, record.Index, scanned.Partition))
		}
		return nil
	})
	if err == nil && !bytes.Equal(protocol.Encode(&computed), protocol.Encode(stored)) {
		err = store.MarkDamaged(errors.New("they differ from the stored counts and digests"))
	}
	return protocol.Hash(version1Hash.Sum(nil)), err
}

// Verify is CheckRecords, and then rebuilds the index from the records. Summaries that then equal the
// ledger's prove the version 2 records complete, wherever the files came from. Lookups fail with ErrUnusable
// while the index is rebuilt.
func (o *Outbox) Verify(ctx context.Context) (version1Digest protocol.Hash, err error) {
	if version1Digest, err = o.CheckRecords(ctx); err != nil {
		return version1Digest, err
	}
	// Nothing proves the stored cutoff, and a false one would drop live partitions.
	next, store := o.state.Load().clone(), o.store.Load()
	next.cutoff = 0
	if err := cmp.Or(store.Append(nil, protocol.Encode(next)), store.Close(), recordstore.DiscardIndex(o.path)); err != nil {
		return version1Digest, err
	}
	return version1Digest, o.loadStore(ctx)
}

// Discard empties the outbox, and logs cause.
func (o *Outbox) Discard(ctx context.Context, cause error) error {
	_ = o.store.Load().Close() // Its content is no longer needed.
	return o.reopenStore(ctx, errors.Join(cause, recordstore.ErrDamaged))
}

// MarkDamaged makes the outbox unusable, and the next Reset discard it. It returns ErrUnusable with cause.
func (o *Outbox) MarkDamaged(cause error) error { return o.store.Load().MarkDamaged(cause) }

// Reset makes the outbox usable after ErrUnusable. It rebuilds a damaged index from the records, and
// discards everything if records are lost. The progress and the summaries may then be earlier ones.
func (o *Outbox) Reset(ctx context.Context) error {
	store := o.store.Load()
	failure := store.GetFailure()
	_ = store.Close() // It repeats failure, or loses only the latest commits.
	return o.reopenStore(ctx, failure)
}

// Close makes every commit durable and releases the directory.
func (o *Outbox) Close() (err error) {
	if store := o.store.Load(); store != nil {
		err = store.Close()
	}
	return errors.Join(err, o.directoryLock.Close())
}
