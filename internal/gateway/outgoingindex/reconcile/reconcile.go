// Package reconcile brings a gateway's outbox up to the ledger's state, from a checkpoint and the history of its own
// member only, and proves it complete against the ledger's count and digest of each partition.
package reconcile

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/payment"
)

// minLoggedDuration keeps the frequent, small steps of a standby out of the log.
const minLoggedDuration = time.Second

var errMismatch = errors.New("the payments differ from the ledger's count or digest")

// Reconciler completes one outbox. Nothing else may write to the outbox while one of its methods runs.
type Reconciler struct {
	Outbox *outgoingindex.Outbox
	// Directory holds the outbox.
	Directory string
	Identity  outgoingindex.Identity
	Reader    *query.Reader
	// GetKey returns the gateway key.
	GetKey func() ed25519.PrivateKey
	// FindSnapshot may be nil.
	FindSnapshot recordstore.SnapshotFinder
	// ReportDelay receives what the reconciler is waiting for.
	ReportDelay func(error)
	Logger      *slog.Logger

	// mismatchCount counts the downloads from single replicas that failed the proof.
	mismatchCount int
	// isVerified means that Outbox, although not yet trusted, has passed verifyUnsignedOutbox.
	isVerified bool
	// restoreKey, unless it is nil, made the signature that alone proves a checkpoint's payments of version 1. It is valid while isVerified is set.
	restoreKey ed25519.PrivateKey
	// isHistoryMissing means that no replica has supplied the page that was last needed.
	isHistoryMissing atomic.Bool
}

func (r *Reconciler) reconcileFromHistory(ctx context.Context, state *State) error {
	if failure := r.Outbox.GetFailure(); errors.Is(failure, outgoingindex.ErrUnusable) {
		cursor := r.Outbox.GetProgress().Cursor
		r.isVerified = false
		r.ReportDelay(errors.New("it is repairing the outbox"))
		if err := r.Outbox.Reset(ctx); err != nil {
			return err
		}
		// The next call compares the checkpoint with what is left.
		if remaining := r.Outbox.GetProgress().Cursor; remaining < cursor {
			return fmt.Errorf("the outbox must read the saved payments of blocks %d to %d again: %w", remaining+1, cursor, failure)
		}
	}
	if err := r.verifyUnsignedOutbox(ctx, state); err != nil {
		return err
	}
	if cursor := r.Outbox.GetProgress().Cursor; uint64(cursor) > state.Payer.LastSequence {
		return fmt.Errorf("the outbox reaches block %d, but the member last paid in block %d: it is from another history", cursor, state.Payer.LastSequence)
	}
	if err := r.Outbox.DropPartitionsBefore(state.Payer.Cutoff); err != nil {
		return err
	}
	if err := r.upgradeOutbox(ctx, state); err != nil {
		return err
	}
	if err := r.readVersion1Payments(ctx, state); err != nil {
		return err
	}
	if err := r.readMissingPayments(ctx, state); err != nil {
		return err
	}
	if r.isVerified && r.restoreKey != nil {
		r.Outbox.MarkTrustedUntilRotation(r.restoreKey)
	} else {
		r.Outbox.MarkTrusted()
	}
	if err := r.Outbox.RemoveFormat1(); err != nil {
		return err
	}
	// The block of the read may hold later payments. The commit also shows that the outbox is writable.
	return commitUpTo(r.Outbox, nil, min(protocol.Sequence(state.Payer.LastSequence), state.Sequence-1))
}

// readMissingPayments commits nothing before the proof, so a Byzantine replica cannot damage the outbox.
func (r *Reconciler) readMissingPayments(ctx context.Context, state *State) error {
	current := r.newDownload(state)
	startTime, missingCount := time.Now(), current.missingCount
	err := current.fillSpool(ctx)
	downloadDuration := time.Since(startTime)
	if err == nil {
		err = r.compareDigests(ctx, state, current.spool)
	}
	switch {
	case errors.Is(err, errMismatch) && current.isResumed:
		return errors.Join(fmt.Errorf("with the files of an interrupted download, %w", err), current.spool.removeFiles())
	case errors.Is(err, errMismatch) && current.usesSingleSource:
		r.mismatchCount++
		return errors.Join(fmt.Errorf("with history from replica %d, %w", current.sources[0], err), current.spool.removeFiles())
	case errors.Is(err, errMismatch):
		return r.Outbox.MarkDamaged(err)
	case err != nil:
		return err
	}
	err = current.spool.visitReversed(ctx, true, func(records []*outgoingindex.Record) error { return CommitRecords(r.Outbox, records) })
	if err != nil {
		return err
	}
	if duration := time.Since(startTime); duration >= minLoggedDuration {
		r.Logger.Info("gateway reconciled its outbox", "payments_read", missingCount, "duration", duration, "download_duration", downloadDuration)
	}
	return current.spool.removeFiles()
}

// compareDigests returns errMismatch unless the outbox and then downloaded hold the payments of state.
func (r *Reconciler) compareDigests(ctx context.Context, state *State, downloaded *spool) error {
	summaries := make(map[payment.Date]*outgoingindex.Summary)
	for partition := range state.partitions {
		summaries[partition] = &outgoingindex.Summary{}
	}
	for _, summary := range r.Outbox.ListSummaries() {
		summaries[summary.Partition] = summary
	}
	err := downloaded.visitReversed(ctx, false, func(records []*outgoingindex.Record) error {
		for _, record := range records {
			result, err := payment.DecodeResult(record.Result)
			if err != nil || summaries[result.Partition] == nil {
				return fmt.Errorf("%w: the one at sequence %d, index %d is in no partition", errMismatch, record.Sequence, record.Index)
			}
			summaries[result.Partition].AddRecord(record)
		}
		return nil
	})
	for partition, actual := range summaries {
		if expected := state.partitions[partition]; err == nil && (actual.Count != expected.PaymentCount || actual.GetDigest() != expected.Digest) {
			return fmt.Errorf("%w: partition %d has %d payments, expected %d", errMismatch, partition, actual.Count, expected.PaymentCount)
		}
	}
	return err
}

// CommitRecords stores the payments that directly follow those in opened, in order of execution.
func CommitRecords(opened *outgoingindex.Outbox, records []*outgoingindex.Record) error {
	if len(records) == 0 {
		return nil
	}
	// The block of the last record may hold further payments.
	return commitUpTo(opened, records, records[len(records)-1].Sequence-1)
}

func commitUpTo(opened *outgoingindex.Outbox, records []*outgoingindex.Record, cursor protocol.Sequence) error {
	progress := opened.GetProgress()
	progress.Cursor = max(progress.Cursor, cursor)
	return opened.Commit(records, progress)
}

// decodePayment reports whether entry is a recorded transfer or refusal. It overwrites instruction.
func decodePayment(entry *query.Entry, instruction *payment.Instruction) (result payment.Result, isPayment bool) {
	result, err := payment.DecodeResult(entry.Result)
	return result, err == nil && result.IsRecorded() && instruction.Decode(entry.Instruction) == nil && instruction.Kind.IsRecordable()
}

func convertEntries(entries []query.Entry) []*outgoingindex.Record {
	records, values := make([]*outgoingindex.Record, len(entries)), make([]outgoingindex.Record, len(entries))
	for index, entry := range entries {
		values[index] = outgoingindex.Record{Sequence: entry.Sequence, Index: entry.Index, Time: int64(entry.Time), Instruction: entry.Instruction, Result: entry.Result}
		records[index] = &values[index]
	}
	return records
}
