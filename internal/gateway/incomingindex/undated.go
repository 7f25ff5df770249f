package incomingindex

// An undated payment holds its ID for ever, so each former member has a second index with those that it sent. That one is built
// from the last block downwards, along the links between the blocks with undated records, and its cursor counts the blocks
// that it has passed. The cursor of a complete index exceeds retirement by the oldest block that it needed. See journal/successor-ids.md.

import (
	"context"
	"fmt"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/payment"
)

const (
	// outcomeKeyMask is the keyMask of the record that holds the final outcome of a reservation.
	outcomeKeyMask   = 1 << 6
	outcomeKeyPrefix = "\x04"
)

func getOutcomeKey(reservation payment.Position) string {
	return outcomeKeyPrefix + outgoingindex.GetPositionKey(reservation.Sequence, reservation.Index)
}

// readUndatedRecords continues the index until it is complete.
func (x *Index) readUndatedRecords(ctx context.Context) error {
	cursor, _ := x.decodeState(x.store.GetState()) // openStore has validated it.
	if cursor >= x.retirement {
		return nil
	}
	summary, err := x.queryUndatedSummary(ctx)
	if err != nil {
		return err
	}
	lastLinked, lastOfVersion1 := min(protocol.Sequence(summary.LastSequence), x.retirement), protocol.Sequence(summary.Version1Sequence)
	if x.isQueryUnsupported.Load() {
		x.publishStore(x.store, cursor) // This wakes the lookups that isWaived releases.
		return nil
	}
	last := x.retirement - cursor
	if cursor == 0 {
		last = max(lastLinked, lastOfVersion1)
		x.publishStore(x.store, x.retirement-last)
		x.isEmpty.Store(last == 0)
	}
	return x.getUndatedChain(lastOfVersion1).Walk(ctx, last, func(entries []query.Entry, first, next protocol.Sequence) error {
		switch {
		case next > 0:
			cursor = x.retirement - next
		case len(entries) > 0:
			cursor = x.retirement + entries[0].Sequence
		default:
			cursor = x.retirement + first
		}
		if err := x.store.Append(x.encoder.encodeUndated(entries), x.encodeState(cursor)); err != nil {
			return err
		}
		x.publishStore(x.store, cursor)
		return nil
	})
}

func (x *Index) getUndatedChain(lastOfVersion1 protocol.Sequence) UndatedChain {
	return UndatedChain{Reader: x.Reader, Member: x.Identity.Member, LastOfVersion1: lastOfVersion1}
}

// FindOfflineBlock returns a block that a rebuild of an index of undated payments needs and that f+1 replicas do not serve, or 0.
// History goes offline from its start, so it reads only the oldest block of each complete index that no checkpoint holds.
// It fails while a predecessor or the extent of its index is unknown.
func (p *Predecessors) FindOfflineBlock(ctx context.Context) (protocol.Sequence, error) {
	if err := p.pollLedger(ctx); err != nil {
		return 0, err
	}
	for _, index := range p.ListIndexes() {
		index.undated.mutex.Lock()
		isOpen, cursor := index.undated.store != nil, index.undated.cursor
		index.undated.mutex.Unlock()
		if !isOpen {
			return 0, fmt.Errorf("the index of the undated payments of former member %d is not open", index.Identity.Member)
		}
		isPublished := index.publisher != nil && index.publisher.GetUndatedCursor() >= index.retirement
		if cursor > index.retirement && !isPublished {
			oldest := cursor - index.retirement
			if _, err := index.undated.getUndatedChain(0).scanRecords(ctx, oldest, oldest); err != nil {
				return oldest, ctx.Err()
			}
		}
	}
	return 0, nil
}

// isWaived reports whether payments go ahead without the index, because replicas of v0.5.0 cannot say where it begins. None of
// those runs under protocol version 6.
func (x *Index) isWaived() bool {
	return x.isQueryUnsupported.Load() && x.Reader.GetEpochs().Latest().Version < protocol.Version6
}

// queryUndatedSummary returns the answer to payment.AppendQueryLastUndated, and sets isQueryUnsupported.
func (x *Index) queryUndatedSummary(ctx context.Context) (payment.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	x.Reader.RaiseMinimumSequence(x.retirement)
	answer, err := x.Reader.QueryAgreedAnswer(ctx, payment.AppendQueryLastUndated(nil, uint16(x.Identity.Member)))
	if err != nil {
		return payment.Result{}, err
	}
	result, err := payment.DecodeResult(answer)
	x.isQueryUnsupported.Store(result.Reason == payment.ReasonMalformed)
	if err == nil && result.Reason != payment.ReasonNone && !x.isWaived() {
		err = fmt.Errorf("the query for the undated payments of former member %d has the reason %s", x.Identity.Member, result.Reason)
	}
	return result, err
}

// encodeUndated is encodeEntries for the entries of UndatedChain.Walk.
func (e *recordEncoder) encodeUndated(entries []query.Entry) []recordstore.Record {
	e.resetBuffers(len(entries))
	for index := range entries {
		e.stored = record{entry: entries[index], keyMask: outcomeKeyMask}
		if !isOutcomeRecord(&e.stored.entry, &e.transfer) && !e.selectSentRecord() {
			e.stored.keyMask = unkeyedMask
		}
		e.appendRecord()
	}
	return e.records
}

// isOutcomeRecord decodes entry into instruction, and reports whether it is the outcome record of a reservation.
func isOutcomeRecord(entry *query.Entry, instruction *payment.Instruction) bool {
	return instruction.Decode(entry.Instruction) == nil && instruction.Kind == payment.KindRecordOutcome
}

// applyOutcomes gives each of entries that is reserved the position, time and result of its decision, if the index holds that.
func (x *Index) applyOutcomes(ctx context.Context, store *recordstore.Store, entries []*query.Entry) error {
	var keys []string
	var reserved []*query.Entry
	for _, entry := range entries {
		if IsReserved(entry) {
			keys = append(keys, getOutcomeKey(getPosition(entry)))
			reserved = append(reserved, entry)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	return x.readValues(ctx, store, keys, func(index int, value []byte) (isLast bool) {
		entry := reserved[index]
		outcome, _ := payment.DecodeResult(decodeSentEntry(value, 0).Result) // UndatedChain has decoded it.
		reservation := &outgoingindex.Record{Sequence: entry.Sequence, Index: entry.Index, Result: entry.Result}
		final := outgoingindex.NewFinalRecord(reservation, &outcome, entry.Member)
		entry.Sequence, entry.Index, entry.Time, entry.Result = final.Sequence, final.Index, protocol.Timestamp(final.Time), final.Result
		return true
	})
}
