package reconcile

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// agreementTimeout is how long a download waits for f+1 replicas that hold a page.
	agreementTimeout = 2 * time.Second
	// singleSourceTimeout allows for a replica that reads its archive.
	singleSourceTimeout = 10 * time.Second
	pageRetryDelay      = 500 * time.Millisecond
	// minBulkCount is the size of a download from which throughput matters more than a silent replica.
	minBulkCount = 100_000
)

// sourceMode says whom a download asks. It moves to the next mode when a page fails.
type sourceMode uint8

const (
	// modeOwnReplica asks the member's replica, which does not limit the member's queries.
	modeOwnReplica sourceMode = iota
	// modeAgreement takes pages on which f+1 replicas agree.
	modeAgreement
	// modeAnyReplica asks each replica in turn.
	modeAnyReplica
)

// download collects the payments from protocol version 2 on that an outbox lacks, newest first. It stops
// once it has as many as the ledger counts, so it never reads the days before the duplicate window
// unless they hold undated payments.
type download struct {
	*Reconciler
	state *State
	// cursor is the block up to which the outbox is complete. It may hold a part of the next block.
	cursor protocol.Sequence
	// The payments to read lie between the positions of lastHeld, the newest in the outbox, and end.
	lastHeld, end query.Entry
	missingCount  uint64
	spool         *spool
	// isResumed means that spool has chunks of an interrupted download.
	isResumed   bool
	instruction payment.Instruction
	// sources are the replicas to ask, in order, for pages that fewer than f+1 hold.
	sources []protocol.MemberID
	mode    sourceMode
	// usesSingleSource means that only the ledger's digests can prove the download.
	usesSingleSource bool
}

func (r *Reconciler) newDownload(state *State) *download {
	d := &download{Reconciler: r, state: state, cursor: r.Outbox.GetProgress().Cursor, spool: openSpool(filepath.Join(r.Directory, spoolDirectoryName))}
	d.end = query.Entry{Sequence: state.Sequence, Index: state.Index}
	// The member's own replica is asked first, and after each failed proof the next one.
	replicas := r.Reader.GetEpochs().Latest().ListActive()
	first := (max(slices.Index(replicas, r.Identity.Member), 0) + r.mismatchCount) % len(replicas)
	d.sources = slices.Concat(replicas[first:], replicas[:first])
	for _, partition := range state.partitions {
		d.missingCount += partition.PaymentCount
	}
	for _, held := range r.Outbox.ListSummaries() {
		d.missingCount -= min(held.Count, state.partitions[held.Partition].PaymentCount)
		if last := (query.Entry{Sequence: held.LastSequence, Index: held.LastIndex}); compareEntries(last, d.lastHeld) > 0 {
			d.lastHeld = last
		}
	}
	if d.missingCount < minBulkCount || r.mismatchCount > 0 {
		d.mode = modeAgreement
	}
	return d
}

// keyCursor is the unread history of one key: entries, then the blocks from next down to first.
type keyCursor struct {
	key         protocol.KeyID
	first, next protocol.Sequence
	entries     []query.Entry
}

func compareEntries(a, b query.Entry) int {
	return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Index, b.Index))
}

// getUpperBound returns an entry whose position no unread entry follows.
func (k *keyCursor) getUpperBound() query.Entry {
	if len(k.entries) > 0 {
		return k.entries[0]
	}
	return query.Entry{Sequence: k.next, Index: math.MaxUint32}
}

func (k *keyCursor) isExhausted() bool { return len(k.entries) == 0 && k.next < k.first }

func (d *download) fillSpool(ctx context.Context) error {
	var cursors []*keyCursor
	for key, summary := range d.state.keys {
		first := max(d.cursor, protocol.Sequence(summary.Version1Sequence)) + 1
		cursors = append(cursors, &keyCursor{key: key, first: first, next: protocol.Sequence(summary.LastSequence)})
	}
	for d.missingCount > 0 {
		if cursors = slices.DeleteFunc(cursors, (*keyCursor).isExhausted); len(cursors) == 0 {
			return nil // The comparison of the digests reports it.
		}
		newest := slices.MaxFunc(cursors, func(a, b *keyCursor) int { return compareEntries(a.getUpperBound(), b.getUpperBound()) })
		if len(newest.entries) == 0 {
			if err := d.advanceCursor(ctx, newest); err != nil {
				return err
			}
			continue
		}
		if err := d.spool.addEntry(newest.entries[0]); err != nil {
			return err
		}
		newest.entries, d.missingCount = newest.entries[1:], d.missingCount-1
		d.reuseChunks(ctx, cursors)
	}
	return nil
}

func (d *download) isSkipped(entry query.Entry) bool {
	result, isPayment := decodePayment(&entry, &d.instruction)
	_, isLive := d.state.partitions[result.Partition]
	return !isPayment || !isLive || entry.Time == 0 || compareEntries(entry, d.lastHeld) <= 0 || compareEntries(entry, d.end) >= 0
}

// reuseChunks moves cursors past the payments that an interrupted download has read.
func (d *download) reuseChunks(ctx context.Context, cursors []*keyCursor) {
	for ctx.Err() == nil {
		entryCount := d.spool.reuseChunk(d.isSkipped)
		if entryCount == 0 {
			return
		}
		d.isResumed, d.missingCount = true, d.missingCount-min(d.missingCount, uint64(entryCount))
		d.end = query.Entry{Sequence: d.spool.last.sequence, Index: d.spool.last.index}
		for _, cursor := range cursors {
			cursor.next, cursor.entries = min(cursor.next, d.end.Sequence), slices.DeleteFunc(cursor.entries, d.isSkipped)
		}
	}
}

// advanceCursor reads the next page of cursor. It waits for as long as no replica has that page, unless
// the duplicate window moves, after which the page may be neither needed nor kept.
func (d *download) advanceCursor(ctx context.Context, cursor *keyCursor) error {
	d.ReportDelay(fmt.Errorf("%d payments are still to be read", d.missingCount))
	page, err := d.readPage(ctx, cursor)
	for ; err != nil; page, err = d.readPage(ctx, cursor) {
		d.ReportDelay(fmt.Errorf("it needs block %d, which one replica must hold in its log or archive, or a newer copy of the outbox: %w", cursor.next, err))
		if err := cmp.Or(d.checkCutoff(ctx), wait.Sleep(ctx, pageRetryDelay)); err != nil {
			return err
		}
	}
	cursor.entries = slices.DeleteFunc(page.Entries, d.isSkipped)
	slices.SortFunc(cursor.entries, func(a, b query.Entry) int { return compareEntries(b, a) })
	cursor.next = page.Next
	return nil
}

// checkCutoff fails if one replica reports a later cutoff. A false report costs only a resumption.
func (d *download) checkCutoff(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	answer, _, _ := d.Reader.QueryApplication(ctx, payment.AppendReadPayer(nil)) // A missing answer does not decode.
	if hint, err := payment.DecodeResult(answer); err == nil && hint.Cutoff > d.state.Payer.Cutoff {
		return fmt.Errorf("the cutoff moved from %s to %s while a block was missing", d.state.Payer.Cutoff, hint.Cutoff)
	}
	return nil
}

func (d *download) readPage(ctx context.Context, cursor *keyCursor) (page *query.KeyHistory, err error) {
	if d.mode == modeOwnReplica {
		if page, err = d.readPageFrom(ctx, d.Identity.Member, cursor, agreementTimeout); err == nil {
			return page, nil
		}
		d.mode = modeAgreement
	}
	if d.mode == modeAgreement {
		agreementContext, cancel := context.WithTimeout(ctx, agreementTimeout)
		defer cancel()
		if page, err = d.Reader.NewKeyReader(cursor.key, d.state.Sequence).ReadPage(agreementContext, cursor.first, cursor.next); err == nil {
			return page, nil
		}
		d.mode = modeAnyReplica
	}
	for range d.sources {
		if page, err = d.readPageFrom(ctx, d.sources[0], cursor, singleSourceTimeout); err == nil {
			return page, nil
		}
		d.sources = append(d.sources[1:], d.sources[0])
	}
	return nil, err
}

func (d *download) readPageFrom(ctx context.Context, source protocol.MemberID, cursor *keyCursor, timeout time.Duration) (*query.KeyHistory, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	page, err := d.Reader.ReadKeyPageFrom(ctx, source, cursor.key, cursor.first, cursor.next)
	if err == nil && len(page.Entries) == 0 {
		return nil, fmt.Errorf("replica %d sent an empty page", source)
	}
	d.usesSingleSource = d.usesSingleSource || err == nil
	return page, err
}
