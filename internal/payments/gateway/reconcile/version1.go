package reconcile

import (
	"context"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

const version1PageTimeout = 20 * time.Second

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
		progress.Gaps, progress.Cursor = append(progress.Gaps, outbox.Gap{After: progress.Cursor, Last: last}), last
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
		gap := &outbox.Gap{Last: protocol.Sequence(summary.Version1Sequence)}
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
func (r *Reconciler) fillGap(ctx context.Context, reader *query.KeyReader, gap *outbox.Gap, progress *outbox.Progress) error {
	var instruction payment.Instruction
	for gap.Last > gap.After {
		r.ReportDelay(fmt.Errorf("it is reading block %d of protocol version 1, which one replica must hold in its log or archive, "+
			"unless an intact outbox of format 1 has its payments and gateway.trust_format_1_outbox is set", gap.Last))
		pageContext, cancel := context.WithTimeout(ctx, version1PageTimeout)
		page, err := reader.ReadPage(pageContext, gap.After+1, gap.Last)
		cancel()
		if r.isHistoryMissing.Store(err != nil); err != nil {
			return err
		}
		payments := slices.DeleteFunc(page.Entries, func(entry query.Entry) bool {
			_, isPayment := decodePayment(&entry, &instruction)
			return !isPayment
		})
		gap.Last = max(page.Next, gap.After)
		committed := *progress
		committed.Gaps = slices.Clone(progress.Gaps)
		if err := r.Outbox.Commit(convertEntries(payments), committed); err != nil {
			return err
		}
	}
	return nil
}
