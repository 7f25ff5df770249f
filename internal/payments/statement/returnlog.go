package statement

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const (
	// maxLoggedReturns bounds a returnLog to about 100 MB. A full one starts again.
	maxLoggedReturns = 1 << 20
	// maxReturnsPerOriginal bounds the work for one return.
	maxReturnsPerOriginal = 4096
)

var errReturnsUnlisted = errors.New("the earlier returns of the original are too many to list")

// receivedReturn is a return that has settled into an account of the member.
type receivedReturn struct {
	position payment.Position
	sender   protocol.MemberID
	amount   int64
}

// returnLog holds the returns that the member has received in the blocks of ranges. Its zero value is empty. It is safe for concurrent use.
type returnLog struct {
	mutex sync.Mutex
	// ranges are in order, and do not touch.
	ranges []blockRange
	// byOriginal has a list in order for each original, with one more than maxReturnsPerOriginal at most.
	byOriginal map[payment.Position][]receivedReturn
	count      int
}

// findGap returns the first blocks of required that the log lacks. The caller holds the mutex.
func (l *returnLog) findGap(required blockRange) (gap blockRange, exists bool) {
	for _, covered := range l.ranges {
		if covered.first > required.first {
			required.last = min(required.last, covered.first-1)
			break
		}
		required.first = max(required.first, covered.last+1)
	}
	return required, required.first <= required.last
}

// addPage adds the returns of blocks, which the log may partly hold already.
func (l *returnLog) addPage(blocks blockRange, byOriginal map[payment.Position][]receivedReturn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byOriginal == nil || l.count >= maxLoggedReturns {
		l.ranges, l.byOriginal, l.count = nil, map[payment.Position][]receivedReturn{}, 0
	}
	for original, added := range byOriginal {
		previous := l.byOriginal[original]
		merged := slices.Concat(previous, added)
		slices.SortFunc(merged, func(a, b receivedReturn) int { return a.position.Compare(b.position) })
		merged = slices.Compact(merged)
		l.byOriginal[original] = merged[:min(len(merged), maxReturnsPerOriginal+1)]
		l.count += len(l.byOriginal[original]) - len(previous)
	}
	var separate []blockRange
	for _, covered := range l.ranges {
		if covered.last+1 < blocks.first || blocks.last+1 < covered.first {
			separate = append(separate, covered)
		} else {
			blocks = blockRange{min(blocks.first, covered.first), max(blocks.last, covered.last)}
		}
	}
	l.ranges = slices.Concat(separate, []blockRange{blocks})
	slices.SortFunc(l.ranges, func(a, b blockRange) int { return cmp.Compare(a.first, b.first) })
}

// listReturns returns the received returns that name original, up to and including the one at last. A call that fails keeps what
// it has read for the next one.
func (s *Source) listReturns(ctx context.Context, original, last payment.Position) ([]receivedReturn, error) {
	for ctx.Err() == nil {
		s.returns.mutex.Lock()
		gap, hasGap := s.returns.findGap(blockRange{protocol.Sequence(original.Sequence), protocol.Sequence(last.Sequence)})
		listed := s.returns.byOriginal[original]
		s.returns.mutex.Unlock()
		if hasGap {
			if err := s.scanReturns(ctx, gap); err != nil {
				return nil, err
			}
			continue
		}
		return cutReturns(listed, last)
	}
	return nil, context.Cause(ctx)
}

// cutReturns returns listed up to and including the return at last.
func cutReturns(listed []receivedReturn, last payment.Position) ([]receivedReturn, error) {
	index := slices.IndexFunc(listed, func(received receivedReturn) bool { return received.position == last })
	if index < 0 {
		return nil, errReturnsUnlisted
	}
	return listed[:index+1], nil
}

func (s *Source) scanReturns(ctx context.Context, blocks blockRange) error {
	reader, decoder := s.NewPaymentReader(true), entryDecoder{member: s.Index.member}
	reader.isUnstored = true
	return reader.scanPages(ctx, blocks.first, blocks.last, func(selected page) error {
		byOriginal := map[payment.Position][]receivedReturn{}
		for _, entry := range selected.entries {
			if decoder.decodeEntry(&entry) && decoder.isReceivedReturn() {
				link := decoder.instruction.CopyOriginal()
				original := payment.Position{Sequence: link.Sequence, Index: link.Index}
				byOriginal[original] = append(byOriginal[original], receivedReturn{getPosition(&entry), entry.Member, decoder.instruction.Amount})
			}
		}
		s.returns.addPage(blockRange{blocks.first, selected.next - 1}, byOriginal)
		blocks.first = selected.next
		return ctx.Err()
	})
}
