package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const version1PageTimeout = 20 * time.Second

var errVersion1Offline = errors.New("no replica supplies a block of protocol version 1")

// readVersion1Payments records what any key of the member paid under protocol version 1. The ledger has
// no digest of those payments, so each page is verified by itself. An outbox from that version already
// holds the payments of the gateway key, except in its gaps and after its cursor.
func (r *Reconciler) readVersion1Payments(ctx context.Context, state *State) error {
	progress := r.Outbox.GetProgress()
	if len(progress.Version1Signature) > 0 {
		return nil
	}
	progress.Gaps = slices.Clone(progress.Gaps)
	if last := protocol.Sequence(state.keys[r.Identity.LegacyKey].Version1Sequence); progress.Cursor < last {
		progress.Gaps, progress.Cursor = append(progress.Gaps, outgoingindex.Gap{After: progress.Cursor, Last: last}), last
	}
	for reader := r.Reader.NewKeyReader(r.Identity.LegacyKey, state.Sequence); len(progress.Gaps) > 0; progress.Gaps = progress.Gaps[:len(progress.Gaps)-1] {
		if err := r.fillGap(ctx, reader, &progress.Gaps[len(progress.Gaps)-1], &progress); err != nil {
			return err
		}
	}
	for key, summary := range state.keys {
		if key == r.Identity.LegacyKey {
			continue
		}
		gap := &outgoingindex.Gap{Last: protocol.Sequence(summary.Version1Sequence)}
		if err := r.fillGap(ctx, r.Reader.NewKeyReader(key, state.Sequence), gap, &progress); err != nil {
			return err
		}
	}
	digest, err := r.Outbox.CheckRecords(ctx)
	if err == nil {
		progress.Version1Signature, err = r.signStatement(r.formatVersion1Statement(digest))
	}
	if err != nil {
		return err
	}
	return r.Outbox.Commit(nil, progress)
}

// fillGap shrinks gap to nothing. If gap is a part of progress, an interrupted run resumes.
func (r *Reconciler) fillGap(ctx context.Context, reader *query.KeyReader, gap *outgoingindex.Gap, progress *outgoingindex.Progress) error {
	for gap.Last > gap.After {
		r.ReportDelay(fmt.Errorf("it is reading block %d of protocol version 1, which one replica must hold in its log or archive, "+
			"unless an intact outbox of format 1 has its payments and gateway.trust_format_1_outbox is set", gap.Last))
		records, err := r.readVersion1Page(ctx, reader, gap)
		if err != nil {
			return err
		}
		committed := *progress
		committed.Gaps = slices.Clone(progress.Gaps)
		if err := r.Outbox.Commit(records, committed); err != nil {
			return err
		}
	}
	return nil
}

// readVersion1Page returns the payments of the newest page of gap, and removes that page from gap.
func (r *Reconciler) readVersion1Page(ctx context.Context, reader *query.KeyReader, gap *outgoingindex.Gap) ([]*outgoingindex.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, version1PageTimeout)
	defer cancel()
	page, err := reader.ReadPage(ctx, gap.After+1, gap.Last)
	if r.isHistoryMissing.Store(err != nil); err != nil {
		return nil, err
	}
	gap.Last = max(page.Next, gap.After)
	var instruction payment.Instruction
	return convertEntries(slices.DeleteFunc(page.Entries, func(entry query.Entry) bool {
		_, isPayment := decodePayment(&entry, &instruction)
		return !isPayment
	})), nil
}

// compareVersion1Payments marks the outbox as damaged unless its records of version 1 are exactly those in history.
// The outbox may be the only other copy of missing history, so it then waits, or returns errVersion1Offline.
func (r *Reconciler) compareVersion1Payments(ctx context.Context, state *State, waitsForHistory bool) error {
	expectedCount := 0
	for key, summary := range state.keys {
		reader := r.Reader.NewKeyReader(key, state.Sequence)
		for gap := (&outgoingindex.Gap{Last: protocol.Sequence(summary.Version1Sequence)}); gap.Last > 0; {
			r.ReportDelay(fmt.Errorf("it may come from a checkpoint of a rotated key, so it is compared with block %d of protocol version 1, "+
				"which one replica must hold in its log or archive, unless that key has not leaked and gateway.trust_format_1_outbox is set", gap.Last))
			records, err := r.readVersion1Page(ctx, reader, gap)
			if err != nil {
				if err := wait.Sleep(ctx, pageRetryDelay); err != nil {
					return err
				}
				if !waitsForHistory {
					return errVersion1Offline
				}
				continue
			}
			if areHeld, err := r.Outbox.HasVersion1Records(records); err != nil {
				return err
			} else if !areHeld {
				return r.Outbox.MarkDamaged(fmt.Errorf("it lacks a payment of protocol version 1 after block %d", gap.Last))
			}
			expectedCount += len(records)
		}
	}
	heldCount, err := r.Outbox.CountVersion1Records(ctx)
	if err == nil && heldCount != expectedCount {
		return r.Outbox.MarkDamaged(fmt.Errorf("it has %d payments of protocol version 1, expected %d", heldCount, expectedCount))
	}
	return err
}
