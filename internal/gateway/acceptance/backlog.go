package acceptance

import (
	"context"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/payment"
)

// One call of readBacklog reads at most maxBacklogRanges ranges concurrently, each of backlogRangeLength blocks that hold a
// waiting payment. One page at a time is no faster than a loaded cluster, and a longer call would delay the oldest payments.
const maxBacklogRanges, backlogRangeLength = 8, 8

// endOfList follows every position.
var endOfList = payment.Position{Sequence: math.MaxUint64}

// readBacklog is query.Reader.ReadEntries for the payments that still wait for the member's decision. Block last must exist.
// It returns after a few blocks, because the oldest payments have the least time left.
func (s *Service) readBacklog(ctx context.Context, first, last protocol.Sequence) (_ []query.Entry, next protocol.Sequence, err error) {
	s.config.Reader.RaiseMinimumSequence(last)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reads, readContext := errgroup.WithContext(ctx)
	list := waitingList{service: s, end: payment.Position{Sequence: uint64(first)}}
	var ranges [maxBacklogRanges][]query.Entry
	for index := 0; index < len(ranges) && err == nil; index++ {
		var positions []payment.Position
		positions, next, err = list.takeBlocks(ctx, backlogRangeLength, last)
		reads.Go(func() error {
			return recovery.Call(readContext, func() (err error) {
				ranges[index], err = s.readReserved(readContext, positions)
				return err
			})
		})
	}
	if err != nil {
		return nil, 0, err
	}
	if err := reads.Wait(); err != nil {
		return nil, 0, err
	}
	return slices.Concat(ranges[:]...), next, nil
}

// readReserved returns the entries that have reserved payments at positions, which are in ascending order and in existing blocks.
func (s *Service) readReserved(ctx context.Context, positions []payment.Position) (entries []query.Entry, _ error) {
	reader := s.config.Statements.NewUnstoredPaymentReader()
	for len(positions) > 0 {
		entry, isKnown := s.cache.getReserved(positions[0])
		if !isKnown {
			first, last := positions[0].Sequence, positions[len(positions)-1].Sequence
			if _, _, err := s.readPage(ctx, reader, protocol.Sequence(first), protocol.Sequence(last)); err != nil {
				return nil, err
			}
			continue
		}
		if entry != nil {
			entries = append(entries, *entry)
		}
		positions = positions[1:]
	}
	return entries, nil
}

// waitingList reads the replicas' list of the member's incoming reservations in order.
type waitingList struct {
	service *Service
	// positions holds the reservations before end that takeBlocks has not returned.
	positions []payment.Position
	end       payment.Position
}

// takeBlocks returns the reservations of the next blockCount blocks that have any, up to block last. Later ones are from block next on.
func (l *waitingList) takeBlocks(ctx context.Context, blockCount int, last protocol.Sequence) (taken []payment.Position, next protocol.Sequence, err error) {
	for {
		for len(l.positions) == 0 && l.end.Sequence <= uint64(last) {
			if l.positions, l.end, err = l.service.queryWaiting(ctx, l.end); err != nil {
				return nil, 0, err
			}
		}
		if len(l.positions) == 0 || l.positions[0].Sequence > uint64(last) {
			return taken, last + 1, nil
		}
		if sequence := l.positions[0].Sequence; len(taken) == 0 || taken[len(taken)-1].Sequence != sequence {
			if blockCount == 0 {
				return taken, protocol.Sequence(sequence), nil
			}
			blockCount--
		}
		taken = append(taken, l.positions[0])
		l.positions = l.positions[1:]
	}
}

// queryWaiting is mergeWaitingPages of the replicas' pages from start on.
func (s *Service) queryWaiting(ctx context.Context, start payment.Position) (waiting []payment.Position, end payment.Position, _ error) {
	request := payment.ReservationQuery{List: payment.ListOverdueIncoming, Cursor: start, Time: math.MaxInt64}
	answers, agreementCount, err := s.config.Reader.CollectConclusiveAnswers(ctx, payment.AppendReservationQuery(nil, request), arePagesEquivalent)
	if err != nil {
		return nil, start, err
	}
	return mergeWaitingPages(decodePages(answers), agreementCount, start)
}

// mergeWaitingPages takes agreementCount equivalent pages from start on, or those of 2*agreementCount-1 replicas. A correct
// replica has listed each position of waiting, and one has omitted each other position from start until before end.
func mergeWaitingPages(pages []*payment.ReservationPage, agreementCount int, start payment.Position) (waiting []payment.Position, end payment.Position, _ error) {
	if len(pages) < agreementCount {
		return nil, start, payment.ErrMalformed
	}
	ends := make([]payment.Position, len(pages))
	listedCounts := map[payment.Position]int{}
	for index, page := range pages {
		ends[index] = page.Cursor
		if page.IsLast {
			ends[index] = endOfList
		}
		for _, position := range slices.Compact(slices.SortedFunc(slices.Values(page.Reservations), payment.Position.Compare)) {
			if position.Compare(start) >= 0 && position.Compare(ends[index]) < 0 {
				listedCounts[position]++
			}
		}
	}
	slices.SortFunc(ends, payment.Position.Compare)
	end = ends[len(ends)-agreementCount]
	if end.Compare(start) <= 0 {
		return nil, start, payment.ErrMalformed
	}
	for _, position := range slices.SortedFunc(maps.Keys(listedCounts), payment.Position.Compare) {
		if position.Compare(end) >= 0 {
			break
		}
		// ends keeps the pages that reach position.
		for ends[0].Compare(position) <= 0 {
			ends = ends[1:]
		}
		switch listedCount := listedCounts[position]; {
		case len(ends)-listedCount >= agreementCount:
		case listedCount >= agreementCount || position == start: // Every correct page reaches start.
			waiting = append(waiting, position)
		default:
			return waiting, position, nil
		}
	}
	return waiting, end, nil
}
