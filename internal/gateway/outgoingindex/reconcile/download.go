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
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// agreementTimeout is how long a download waits for f+1 replicas that hold a page.
	agreementTimeout = 2 * time.Second
	// singleSourceTimeout allows for a replica that reads its archive.
	singleSourceTimeout = 10 * time.Second
	pageRetryDelay      = 500 * time.Millisecond
	// firstTurnDuration is how long one replica supplies a download, since its pages may be useless. It doubles
	// after each failed proof, up to maxTurnDoublings times, so that a correct replica can supply all of it.
	firstTurnDuration = time.Minute
	maxTurnDoublings  = 16
	// ownReplicaRetryInterval keeps one failure from leaving a long download to the replicas that limit its rate.
	ownReplicaRetryInterval = 10 * time.Second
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
// once it has as many as the ledger counts, and before the duplicate window it follows the links
// between the blocks that hold undated payments.
type download struct {
	*Reconciler
	state *State
	// cursor is the block up to which the outbox is complete. It may hold a part of the next block.
	cursor protocol.Sequence
	// The payments to read lie between the positions of lastHeld, the newest in the outbox, and end.
	lastHeld, end query.Entry
	// missingCount includes missingDatedCount.
	missingCount, missingDatedCount uint64
	// lastUndated is a block above which no undated payment is missing, or 0 if none is known.
	lastUndated protocol.Sequence
	spool       *spool
	// isResumed means that spool has chunks of an interrupted download.
	isResumed bool
	// sources are the replicas to ask, in order, for pages that fewer than f+1 hold.
	sources []protocol.MemberID
	mode    sourceMode
	// turnStart is when the current mode or source was selected.
	turnStart time.Time
	// usesSingleSource means that only the ledger's digests can prove the download.
	usesSingleSource bool
}

func (r *Reconciler) newDownload(state *State) *download {
	d := &download{Reconciler: r, state: state, cursor: r.Outbox.GetProgress().Cursor, spool: openSpool(storage.NewDirectory(filepath.Join(r.Directory, spoolDirectoryName)))}
	d.end = query.Entry{Sequence: state.Sequence, Index: state.Index}
	// The member's own replica is asked first, and after each failed proof the next one.
	replicas := r.Reader.GetEpochs().Latest().ListActive()
	first := (max(slices.Index(replicas, r.Identity.Member), 0) + r.mismatchCount) % len(replicas)
	d.sources = slices.Concat(replicas[first:], replicas[:first])
	summaries := r.Outbox.ListSummaries()
	dated, undated := state.countMissingByKind(summaries)
	d.missingCount, d.missingDatedCount, d.lastUndated = dated+undated, dated, protocol.Sequence(state.partitions[0].LastSequence)
	for _, held := range summaries {
		if last := (query.Entry{Sequence: held.LastSequence, Index: held.LastIndex}); compareEntries(last, d.lastHeld) > 0 {
			d.lastHeld = last
		}
	}
	d.mode = d.getFastestMode()
	return d
}

// keyCursor is the unread history of one key: entries, then the blocks from next down to first.
type keyCursor struct {
	key         protocol.KeyID
	first, next protocol.Sequence
	entries     []query.Entry
	// readsOneBlock means that next comes from a link, so the blocks below it may not be needed.
	readsOneBlock bool
	prefetcher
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var cursors []*keyCursor
	for key, summary := range d.state.keys {
		first := max(d.cursor, protocol.Sequence(summary.Version1Sequence)) + 1
		cursors = append(cursors, &keyCursor{key: key, first: first, next: protocol.Sequence(summary.LastSequence)})
	}
	for d.missingCount > 0 {
		for _, cursor := range cursors {
			d.skipToUndated(cursor)
		}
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
		d.countEntry(&newest.entries[0])
		newest.entries = newest.entries[1:]
		d.reuseChunks(ctx, cursors)
	}
	return nil
}

// selectPayments removes the entries that are in no partition of s.
func (s *State) selectPayments(entries []query.Entry) []query.Entry {
	var instruction payment.Instruction
	return slices.DeleteFunc(entries, func(entry query.Entry) bool {
		result, isPayment := decodePayment(&entry, &instruction)
		_, isLive := s.partitions[result.Partition]
		return !isPayment || !isLive || entry.Time == 0
	})
}

// sortNewestFirst orders the entries of a page, whose blocks descend and whose indexes ascend within each.
func sortNewestFirst(entries []query.Entry) {
	for start, end := 0, 1; start < len(entries); end++ {
		if end == len(entries) || entries[end].Sequence != entries[start].Sequence {
			slices.Reverse(entries[start:end])
			start = end
		}
	}
}

func (d *download) isOutOfRange(entry query.Entry) bool {
	return compareEntries(entry, d.lastHeld) <= 0 || compareEntries(entry, d.end) >= 0
}

func (d *download) isChunkNeeded(entries []query.Entry) bool {
	return !slices.ContainsFunc(entries, d.isOutOfRange) && len(d.state.selectPayments(entries)) == len(entries)
}

// reuseChunks moves cursors past the payments that an interrupted download has read.
func (d *download) reuseChunks(ctx context.Context, cursors []*keyCursor) {
	for d.spool.hasAbandonedChunk() && ctx.Err() == nil {
		entries := d.spool.reuseChunk(d.isChunkNeeded)
		if len(entries) == 0 {
			return
		}
		for index := range entries {
			d.countEntry(&entries[index])
		}
		d.isResumed = true
		d.end = query.Entry{Sequence: d.spool.last.sequence, Index: d.spool.last.index}
		for _, cursor := range cursors {
			cursor.next, cursor.entries = min(cursor.next, d.end.Sequence), slices.DeleteFunc(cursor.entries, d.isOutOfRange)
		}
	}
}

// advanceCursor reads the next page of cursor. It waits for as long as no replica has that page, unless
// the duplicate window moves, after which the page may be neither needed nor kept.
func (d *download) advanceCursor(ctx context.Context, cursor *keyCursor) error {
	d.ReportDelay(fmt.Errorf("%d payments are still to be read", d.missingCount))
	if d.endExpiredTurn() {
		cursor.cancelRanges()
	}
	page := cursor.takePage(cursor.next)
	for page == nil {
		var err error
		page, err = d.readPage(ctx, cursor)
		if d.isHistoryMissing.Store(err != nil); err == nil {
			break
		}
		d.ReportDelay(fmt.Errorf("it needs block %d, which one replica must hold in its log or archive, or a newer copy of the outbox: %w", cursor.next, err))
		if err := cmp.Or(d.checkCutoff(ctx), wait.Sleep(ctx, pageRetryDelay)); err != nil {
			return err
		}
	}
	pageBlockCount := cursor.next - min(cursor.next, page.Next)
	// A prefetched page may overlap one that was read directly.
	cursor.entries = slices.DeleteFunc(page.Entries, func(entry query.Entry) bool { return entry.Sequence > cursor.next || d.isOutOfRange(entry) })
	cursor.next = min(cursor.next, page.Next)
	if cursor.readsOneBlock {
		cursor.readsOneBlock = false
		return nil
	}
	cursor.blockCount = cmp.Or(cursor.blockCount, rangePageCount*pageBlockCount)
	// Each range costs a query, so a download that nears its end starts none.
	if d.missingCount > rangePageCount*uint64(len(cursor.entries)) {
		cursor.startRanges(ctx, d.newPageSource(cursor.key), cursor.first, cursor.next)
	}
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

// readPage tries the current source, and then each that follows it.
func (d *download) readPage(ctx context.Context, cursor *keyCursor) (page *query.KeyHistory, err error) {
	first := cursor.first
	if cursor.readsOneBlock {
		first = cursor.next
	}
	for remainingCount := len(d.sources); remainingCount > 0; {
		if page, err = d.newPageSource(cursor.key)(ctx, first, cursor.next); err == nil {
			d.usesSingleSource = d.usesSingleSource || d.mode != modeAgreement
			return page, nil
		}
		if d.mode == modeAnyReplica {
			remainingCount--
		}
		d.selectNextSource()
	}
	return nil, err
}

// endExpiredTurn reports whether it has selected another source.
func (d *download) endExpiredTurn() bool {
	switch age := time.Since(d.turnStart); {
	case d.mode == modeAnyReplica && age > firstTurnDuration<<min(d.mismatchCount, maxTurnDoublings):
		d.selectNextSource()
	case d.mode == modeAgreement && age > ownReplicaRetryInterval && d.getFastestMode() == modeOwnReplica:
		d.mode = modeOwnReplica
	default:
		return false
	}
	return true
}

func (d *download) getFastestMode() sourceMode {
	if d.missingCount < minBulkCount || d.mismatchCount > 0 || d.Reader.IsParticipant() {
		return modeAgreement
	}
	return modeOwnReplica
}

func (d *download) selectNextSource() {
	if d.turnStart = time.Now(); d.mode < modeAnyReplica {
		d.mode++
	} else {
		d.sources = append(d.sources[1:], d.sources[0])
	}
}

// newPageSource returns the source of the current mode.
func (d *download) newPageSource(key protocol.KeyID) pageSource {
	mode, replica, timeout := d.mode, d.Identity.Member, agreementTimeout
	if mode == modeAnyReplica {
		replica, timeout = d.sources[0], singleSourceTimeout
	}
	return func(ctx context.Context, first, last protocol.Sequence) (page *query.KeyHistory, err error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if mode == modeAgreement {
			page, err = d.Reader.NewKeyReader(key, d.state.Sequence).ReadPage(ctx, first, last)
		} else if page, err = d.Reader.ReadKeyPageFrom(ctx, replica, key, first, last); err == nil && len(page.Entries) == 0 && first < last {
			// A single block may be empty, since a link does not say which key paid in it.
			err = fmt.Errorf("replica %d sent an empty page", replica)
		}
		if err != nil {
			return nil, err
		}
		page.Entries = d.state.selectPayments(page.Entries)
		sortNewestFirst(page.Entries)
		return page, nil
	}
}
