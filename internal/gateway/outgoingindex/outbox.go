// Package outgoingindex is a gateway's persistent map from payment ID and UETR to outcome. It also holds the
// member's refusal records.
//
// The outbox is an index of the cluster's history, not the only copy of anything. Records are
// committed atomically with the Progress and the summaries that describe them, so every earlier state of
// the outbox, the empty one included, knows what it lacks. Hence a commit does not wait for fsync, and
// an outbox that has lost records is discarded and rebuilt. See journal/gateway-outbox.md.
package outgoingindex

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/payment"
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

// Outbox is an open outbox. Commit, DropPartitionsBefore, AddSubjectKeys, Verify, Reset and Close must be called
// one at a time. The other methods are safe for concurrent use with every method.
type Outbox struct {
	path           string
	identity       Identity
	options        recordstore.Options
	importsFormat1 bool
	// openedSignature is that of the manifest that Open found, until a proof has ended or a checkpoint has replaced it.
	openedSignature recordstore.ManifestSignature
	logger          *slog.Logger
	directoryLock   io.Closer

	// store is a closed one while the outbox is being reset, and after that has failed.
	store atomic.Pointer[recordstore.Store]
	state atomic.Pointer[state]
}

// GetProgress returns the progress of the latest commit. The caller must not modify its gaps.
func (o *Outbox) GetProgress() Progress { return o.state.Load().progress }

// ListSummaries returns a copy of the summary of each partition that has version 2 records, in order.
func (o *Outbox) ListSummaries() []*Summary { return o.state.Load().clone().summaries }

// GetFailure returns why the outbox is unusable, or why it last failed to write.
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
	stored, store, version1Hash := o.state.Load(), o.store.Load(), sha256.New()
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
	if err := cmp.Or(store.Append(nil, protocol.Encode(next)), store.Close(), recordstore.DiscardIndex(o.path, o.options)); err != nil {
		return version1Digest, err
	}
	// The manifest has no signature yet, and has been read from the disk again.
	if err = o.loadStore(ctx); err == nil && o.store.Load().HashRecords() != store.HashRecords() {
		err = o.MarkDamaged(errors.New("they were replaced during their verification"))
	}
	return version1Digest, err
}

// IsTrusted reports whether the records are known to be genuine, although some may be missing.
func (o *Outbox) IsTrusted() bool { return o.store.Load().IsTrusted() }

// MarkTrusted follows Verify, once the summaries equal the ledger's.
func (o *Outbox) MarkTrusted() { o.store.Load().MarkTrusted() }

// MarkDamaged makes the outbox unusable, and the next Reset discard it. It returns ErrUnusable with cause.
func (o *Outbox) MarkDamaged(cause error) error { return o.store.Load().MarkDamaged(cause) }
