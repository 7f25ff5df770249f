package incomingindex

// After a key rotation, no trusted key has signed the index of undated payments of a gateway that was stopped. It holds every
// undated record of the former member, so the ledger's digest of those can prove it without their blocks.

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage/recordstore"
)

const (
	// unkeyedMask is the keyMask of an undated record that only the proof needs.
	unkeyedMask = 0xff
	// maxProvedSize bounds the records that a proof holds in memory. A larger index is read from history again.
	maxProvedSize = 512 << 20
)

var errTooLargeToProve = errors.New("the index is too large for a proof")

// readProvedEntries returns all undated records of the former member, in order, or nil unless the ledger proves those of untrusted.
func (x *Index) readProvedEntries(ctx context.Context, untrusted *recordstore.Store) (entries []query.Entry, _ error) {
	expected, err := x.queryUndatedSummary(ctx)
	// The ledger has no digest of the payments of protocol version 1.
	if err != nil || expected.PaymentCount == 0 || expected.Version1Sequence != 0 {
		return nil, err
	}
	size := 0
	scanError := untrusted.ScanPartition(ctx, 0, func(scanned recordstore.Record) error {
		if size += len(scanned.Value); size > maxProvedSize {
			return errTooLargeToProve
		}
		var stored record
		err := protocol.Decode(bytes.Clone(scanned.Value), &stored)
		entries = append(entries, stored.entry)
		return err
	})
	slices.SortFunc(entries, func(a, b query.Entry) int { return getPosition(&a).Compare(getPosition(&b)) })
	var summary outgoingindex.Summary
	entries = slices.DeleteFunc(entries, func(entry query.Entry) bool {
		stated := outgoingindex.Record{Sequence: entry.Sequence, Index: entry.Index, Time: int64(entry.Time), Instruction: entry.Instruction, Result: entry.Result}
		// The digest does not cover the member.
		return entry.Member != x.Identity.Member || !summary.AddRecord(&stated)
	})
	if scanError != nil || summary.Count != expected.PaymentCount || summary.GetDigest() != expected.Digest {
		return nil, ctx.Err()
	}
	return entries, nil
}

// replaceByProvedStore closes untrusted if the ledger proves its records, and then opens a complete store of them with new keys.
func (x *Index) replaceByProvedStore(ctx context.Context, untrusted *recordstore.Store) (isReplaced bool, _ error) {
	entries, err := x.readProvedEntries(ctx, untrusted)
	if err == nil && entries == nil {
		return false, nil
	}
	_ = untrusted.Close() // It has no new records.
	if err == nil {
		err = recordstore.DiscardRecords(x.Directory, x.getOptions())
	}
	if err == nil {
		err = x.openStore(ctx)
	}
	if err != nil {
		return true, err
	}
	for chunk := range slices.Chunk(entries, importPageSize) {
		if err := x.store.Append(x.encoder.encodeUndated(chunk), x.encodeState(0)); err != nil {
			return true, err
		}
	}
	cursor := x.retirement + entries[0].Sequence
	if err := x.store.Append(nil, x.encodeState(cursor)); err != nil {
		return true, err
	}
	x.publishStore(x.store, cursor)
	return true, x.store.Sync()
}
