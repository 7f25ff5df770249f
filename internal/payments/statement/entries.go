package statement

import (
	"context"
	"errors"
	"slices"
	"sort"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/pipeline"
)

// pageQueueLength is the number of pages that scanBookings reads ahead.
const pageQueueLength = 2

// PaymentReader reads the ordered payments of the member of a Source's index: from the index where it can, and
// otherwise from history. It is for one goroutine.
type PaymentReader struct {
	*Source
	partitions []partitionReader
	// confirmedChain is the result chain that the replicas confirmed last.
	confirmedChain protocol.Hash
	// isUnstored means that the reader adds nothing to the index.
	isUnstored bool
}

// partitionReader is the position of a PaymentReader in one partition.
type partitionReader struct {
	number int
	// segment is nil or confirmed.
	segment *segment
	// entries are those of blocks.
	blocks  blockRange
	entries []query.Entry
}

// NewPaymentReader returns a reader of the payments that the member sent or received or, with isIncoming, of those
// that settled into its accounts.
func (s *Source) NewPaymentReader(isIncoming bool) *PaymentReader {
	r := &PaymentReader{Source: s, partitions: []partitionReader{{number: incomingPartition}, {number: outgoingPartition}}}
	if isIncoming {
		r.partitions = r.partitions[:1]
	}
	return r
}

// NewUnstoredPaymentReader is NewPaymentReader(false) for a caller that skips blocks. It adds nothing to the
// index, where each skip would begin a segment.
func (s *Source) NewUnstoredPaymentReader() *PaymentReader {
	r := s.NewPaymentReader(false)
	r.isUnstored = true
	return r
}

// page holds the selected entries of consecutive blocks, which end before next.
type page struct {
	entries []query.Entry
	next    protocol.Sequence
}

// ReadEntries is query.Reader.ReadEntries for the selected payments.
func (r *PaymentReader) ReadEntries(ctx context.Context, first, last protocol.Sequence) (entries []query.Entry, next protocol.Sequence, err error) {
	selected, isIndexed, err := r.readIndex(ctx, first, last)
	if err != nil || isIndexed {
		return selected.entries, selected.next, err
	}
	extracts, err := r.readExtracts(ctx, first, selected.next-1)
	if err != nil {
		return nil, 0, err
	}
	// A participant's scans fill the index in order. Each read ahead of them would begin a segment.
	if r.Reader.IsParticipant() {
		selected, err = r.selectEntries(extracts)
	} else {
		selected, err = r.storeAndSelect(ctx, extracts)
	}
	return selected.entries, selected.next, err
}

// readExtracts reads history from block first on, and not beyond last.
func (s *Source) readExtracts(ctx context.Context, first, last protocol.Sequence) ([]extract, error) {
	if s.Reader.IsParticipant() {
		return s.readOwnExtract(ctx, first, last)
	}
	blocks, err := s.Reader.ReadBlocks(ctx, first, last)
	if err != nil {
		return nil, err
	}
	return s.extractBlocks(blocks)
}

// scanExtracts calls consume with the extracts of the blocks first through last, in order.
func (s *Source) scanExtracts(ctx context.Context, first, last protocol.Sequence, consume func([]extract) error) error {
	if s.Reader.IsParticipant() {
		return s.scanOwnExtracts(ctx, first, last, consume)
	}
	return query.Scan[[]extract]{Reader: s.Reader, Timeout: s.Timeout, ConvertPage: s.extractBlocks}.Run(ctx, first, last, consume)
}

// scanPages calls consume with the pages of the blocks first through last, in order. It reads history concurrently.
func (r *PaymentReader) scanPages(ctx context.Context, first, last protocol.Sequence, consume func(page) error) error {
	for first <= last {
		pageContext, cancel := context.WithTimeout(ctx, r.Timeout)
		selected, isIndexed, err := r.readIndex(pageContext, first, last)
		cancel()
		switch {
		case isIndexed:
			err = consume(selected)
		case err == nil:
			err = r.scanExtracts(ctx, first, selected.next-1, func(extracts []extract) error {
				selected, err := r.storeAndSelect(ctx, extracts)
				if err != nil {
					return err
				}
				return consume(selected)
			})
		}
		if err != nil {
			return err
		}
		first = selected.next
	}
	return nil
}

// storeAndSelect adds extracts, which are from verified history, to the index unless isUnstored, and returns their selected entries.
func (r *PaymentReader) storeAndSelect(ctx context.Context, extracts []extract) (page, error) {
	if !r.isUnstored {
		r.Index.accessFiles(ctx, func() { r.Index.storeExtracts(extracts) }) // Neither goroutine modifies extracts.
	}
	return r.selectEntries(extracts)
}

func (r *PaymentReader) selectEntries(extracts []extract) (selected page, err error) {
	for _, current := range r.partitions {
		var entries []query.Entry
		for index := 0; index < len(extracts) && err == nil; index++ {
			entries, err = decodeEntries(entries, extracts[index].entries[current.number])
		}
		selected.entries = MergeEntries(selected.entries, entries)
	}
	selected.next = extracts[len(extracts)-1].last + 1
	return selected, err
}

// readIndex returns a page that begins at block first and ends at or before last. If the index lacks block first,
// the page has no entries and ends with the gap.
func (r *PaymentReader) readIndex(ctx context.Context, first, last protocol.Sequence) (selected page, isIndexed bool, err error) {
	if gapLast, err := r.loadFrames(ctx, first); err != nil || gapLast != 0 {
		return page{next: min(gapLast, last) + 1}, false, err
	}
	for _, current := range r.partitions {
		last = min(last, current.blocks.last)
	}
	for index := range r.partitions {
		selected.entries = MergeEntries(selected.entries, r.partitions[index].takeEntries(first, last))
	}
	selected.next = last + 1
	return selected, true, nil
}

// loadFrames is loadFrame for each partition that lacks block sequence.
func (r *PaymentReader) loadFrames(ctx context.Context, sequence protocol.Sequence) (gapLast protocol.Sequence, err error) {
	for index := range r.partitions {
		if current := &r.partitions[index]; !current.blocks.contains(sequence) {
			if gapLast, err := r.loadFrame(ctx, current, sequence); err != nil || gapLast != 0 {
				return gapLast, err
			}
		}
	}
	return 0, nil
}

// loadFrame makes current hold the entries of block sequence. If it cannot, it returns the last block of the gap.
func (r *PaymentReader) loadFrame(ctx context.Context, current *partitionReader, sequence protocol.Sequence) (gapLast protocol.Sequence, err error) {
	found := current.segment
	current.segment = nil
	if found == nil || found.first > sequence || found.getLastBlock() < sequence {
		files := partition{r.Index, current.number}
		// What a read error hides is read from history.
		isComplete := r.Index.accessFiles(ctx, func() { found, _ = files.findSegment(sequence) })
		if !isComplete {
			return sequence + stalledGapBlocks, context.Cause(ctx)
		}
		if found.getLastBlock() < sequence {
			return found.limit, nil
		}
		if last := found.getLastFrame(); last.chainAfter != r.confirmedChain {
			if r.confirmedChain, err = r.Reader.ReadResultChain(ctx, last.last); err != nil {
				return 0, err
			}
			if last.chainAfter != r.confirmedChain { // Its writer's execution has diverged.
				return r.discardFrames(ctx, found, 0), nil
			}
		}
	}
	frameIndex := found.findFrame(sequence)
	var entries []query.Entry
	var readErr error
	isComplete := r.Index.accessFiles(ctx, func() { entries, readErr = found.readFrame(frameIndex) })
	switch {
	case !isComplete:
		return sequence + stalledGapBlocks, context.Cause(ctx)
	case errors.Is(readErr, errDamagedFrame):
		return r.discardFrames(ctx, found, frameIndex), nil
	case readErr != nil:
		return found.limit, nil //nolint:nilerr // What a read error hides is read from history.
	}
	current.segment = found
	current.blocks = blockRange{found.getFrameBefore(frameIndex).last + 1, min(found.frames[frameIndex].last, found.limit)}
	current.entries = entries
	return 0, nil
}

// discardFrames removes the frames of damaged from frameIndex on, and returns the last block of the resulting gap.
func (r *PaymentReader) discardFrames(ctx context.Context, damaged *segment, frameIndex int) protocol.Sequence {
	gapLast := damaged.limit
	r.Index.accessFiles(ctx, func() { r.Index.repairSegment(damaged, frameIndex) })
	return gapLast
}

// takeEntries removes the entries up to block last, and returns those from block first on.
func (p *partitionReader) takeEntries(first, last protocol.Sequence) []query.Entry {
	start := sort.Search(len(p.entries), func(index int) bool { return p.entries[index].Sequence >= first })
	end := sort.Search(len(p.entries), func(index int) bool { return p.entries[index].Sequence > last })
	taken := p.entries[start:end:end]
	p.entries, p.blocks.first = p.entries[end:], last+1
	return taken
}

// MergeEntries merges two lists that are in order.
func MergeEntries(left, right []query.Entry) []query.Entry {
	if len(left) == 0 {
		return right
	}
	merged := make([]query.Entry, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		if right[0].Sequence < left[0].Sequence || right[0].Sequence == left[0].Sequence && right[0].Index < left[0].Index {
			left, right = right, left
		}
		merged, left = append(merged, left[0]), left[1:]
	}
	return append(append(merged, left...), right...)
}

// ScanEntries calls consume, in order, with the selected payments of the blocks first through last. Each call has whole blocks.
func (r *PaymentReader) ScanEntries(ctx context.Context, first, last protocol.Sequence, consume func([]query.Entry) error) error {
	return r.scanPages(ctx, first, last, func(selected page) error { return consume(selected.entries) })
}

// scanBookings calls consume, in order, with the settled transfers of the blocks first through last that debit or credit
// the member of s.Index. Each call has whole blocks, and next follows them.
func (s *Source) scanBookings(ctx context.Context, first, last protocol.Sequence, consume func(entries []query.Entry, next protocol.Sequence) error) error {
	return pipeline.Run(ctx, pageQueueLength, func(ctx context.Context, emit func(page) error) error {
		decoder := entryDecoder{member: s.Index.member}
		return s.NewPaymentReader(false).scanPages(ctx, first, last, func(selected page) error {
			selected.entries = slices.DeleteFunc(selected.entries, func(entry query.Entry) bool { return !decoder.decodeEntry(&entry) })
			return emit(selected)
		})
	}, func(selected page) error { return consume(selected.entries, selected.next) })
}
