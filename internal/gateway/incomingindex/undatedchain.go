package incomingindex

import (
	"bytes"
	"context"
	"fmt"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// maxUndatedRangeBlocks bounds the blocks whose undated records are in memory together.
const maxUndatedRangeBlocks = 4 * query.ScanRangeBlocks

// UndatedChain reads the undated records of Member along the links between their blocks.
type UndatedChain struct {
	Reader *query.Reader
	Member protocol.MemberID
	// LastOfVersion1 is the last block that may hold a payment of protocol version 1, to which no link leads.
	LastOfVersion1 protocol.Sequence
}

// Walk calls visit with ranges of blocks, from block last downwards. entries are the records of the range that begins at block
// first, in order. next is the last earlier block that may hold one, or 0.
func (c UndatedChain) Walk(ctx context.Context, last protocol.Sequence, visit func(entries []query.Entry, first, next protocol.Sequence) error) error {
	for blockCount := protocol.Sequence(1); last > 0; {
		first := last - min(blockCount, last) + 1
		entries, err := c.scanRecords(ctx, first, last)
		if err != nil {
			return fmt.Errorf("read the undated payments of former member %d in blocks %d to %d, which f+1 replicas must have online: %w", c.Member, first, last, err)
		}
		last = max(getPreviousUndated(entries, first), min(c.LastOfVersion1, first-1))
		if err := visit(entries, first, last); err != nil {
			return err
		}
		// Where most blocks have undated records, whole ranges are faster than the links.
		if blockCount = min(2*blockCount, maxUndatedRangeBlocks); first-last > blockCount {
			blockCount = 1
		}
	}
	return nil
}

// scanRecords returns the member's records of the blocks first through last that never expire, in order.
func (c UndatedChain) scanRecords(ctx context.Context, first, last protocol.Sequence) (records []query.Entry, _ error) {
	scan := query.Scan[[]query.Entry]{Reader: c.Reader, Timeout: readTimeout, ConvertPage: c.selectRecords}
	err := scan.Run(ctx, first, last, func(entries []query.Entry) error {
		records = append(records, entries...)
		return nil
	})
	return records, err
}

// selectRecords returns entries that share no memory with blocks.
func (c UndatedChain) selectRecords(blocks []protocol.ExecutedBlock) (records []query.Entry, _ error) {
	entries, err := query.ListEntries(blocks)
	var instruction payment.Instruction
	for _, entry := range entries {
		if entry.Member != c.Member {
			continue
		}
		result, err := payment.DecodeResult(entry.Result)
		if err == nil && result.IsRecorded() && result.Partition == 0 && instruction.Decode(entry.Instruction) == nil && instruction.Kind.IsRecordable() {
			entry.Instruction, entry.Result = bytes.Clone(entry.Instruction), bytes.Clone(entry.Result)
			records = append(records, entry)
		}
	}
	return records, err
}

// getPreviousUndated returns the last block before first that may hold an undated record, or 0. entries are the records from first on.
func getPreviousUndated(entries []query.Entry, first protocol.Sequence) protocol.Sequence {
	if len(entries) > 0 {
		// A result has neither the business day nor the link before protocol version 3.
		if result, _ := payment.DecodeResult(entries[0].Result); result.Today != 0 { // selectRecords has decoded it.
			return min(protocol.Sequence(result.LastSequence), first-1)
		}
	}
	return first - 1
}
