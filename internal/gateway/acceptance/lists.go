package acceptance

import (
	"context"
	"math"
	"slices"
	"time"

	"mirova.example/viewsync/payment"
)

// listTimeout bounds a query of several replicas, some of which may have to be replaced by others.
const listTimeout = 3 * time.Second

// queryConfirmedPage returns a page that f faulty replicas can neither extend nor empty.
func (s *Service) queryConfirmedPage(ctx context.Context, request payment.ReservationQuery) (*payment.ReservationPage, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	answers, agreementCount, err := s.config.Reader.CollectConclusiveAnswers(ctx, payment.AppendReservationQuery(nil, request), arePagesEquivalent)
	if err != nil {
		return nil, err
	}
	return mergePages(decodePages(answers), agreementCount)
}

// decodePages omits the answers that are no page, which no correct replica gives.
func decodePages(answers [][]byte) (pages []*payment.ReservationPage) {
	for _, answer := range answers {
		if page, err := payment.DecodeReservationPage(answer); err == nil {
			pages = append(pages, page)
		}
	}
	return pages
}

// arePagesEquivalent ignores the cursor of a last page, which changes with each new reservation.
func arePagesEquivalent(answers [][]byte) bool {
	pages := decodePages(answers)
	return len(pages) == len(answers) && !slices.ContainsFunc(pages, func(page *payment.ReservationPage) bool {
		hasSameEnd := page.IsLast == pages[0].IsLast && (page.IsLast || page.Cursor == pages[0].Cursor)
		return !hasSameEnd || !slices.Equal(page.Reservations, pages[0].Reservations)
	})
}

// mergePages returns the reservations that agreementCount of pages list, in order of position. It is the last page
// unless agreementCount of pages continue, and then a correct replica has reached its cursor.
func mergePages(pages []*payment.ReservationPage, agreementCount int) (*payment.ReservationPage, error) {
	if len(pages) < agreementCount {
		return nil, payment.ErrMalformed
	}
	merged := &payment.ReservationPage{IsLast: true}
	pageCounts := map[payment.Position]int{}
	var cursors []payment.Position
	for _, page := range pages {
		for _, position := range slices.Compact(slices.SortedFunc(slices.Values(page.Reservations), payment.Position.Compare)) {
			pageCounts[position]++
			if pageCounts[position] == agreementCount {
				merged.Reservations = append(merged.Reservations, position)
			}
		}
		if !page.IsLast {
			cursors = append(cursors, page.Cursor)
		}
	}
	slices.SortFunc(merged.Reservations, payment.Position.Compare)
	if len(cursors) >= agreementCount {
		slices.SortFunc(cursors, payment.Position.Compare)
		merged.Cursor = cursors[len(cursors)-agreementCount]
		merged.IsLast = false
	}
	return merged, nil
}

// queryCounts returns the highest counts of f+1 replicas, or zeros after a failure, whose cause the gateway's other problems name.
func (s *Service) queryCounts(ctx context.Context) (highest payment.MemberPosition) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	answers, _ := s.config.Reader.CollectApplicationAnswers(ctx, payment.AppendReadPosition(nil))
	for _, answer := range answers {
		result, _ := payment.DecodeResult(answer) // A malformed answer has no counts.
		highest.DecidedCount = max(highest.DecidedCount, result.Position.DecidedCount)
		highest.OutgoingCount = max(highest.OutgoingCount, result.Position.OutgoingCount)
		highest.IncomingCount = max(highest.IncomingCount, result.Position.IncomingCount)
	}
	return highest
}

// skipOverdue takes the block of the oldest incoming reservation, as the ordered read in block head has reported it. It returns
// a block before which every one is overdue or has ended. Their blocks may be offline, and the member can no longer decide them.
func (s *Service) skipOverdue(ctx context.Context, oldest, head uint64) uint64 {
	request := payment.ReservationQuery{List: payment.ListOverdueIncoming, Time: payment.NewDeadline(s.getHeadTime())}
	overdue, err := s.queryConfirmedPage(ctx, request)
	if err != nil || len(overdue.Reservations) == 0 || overdue.Reservations[0].Sequence != oldest {
		return oldest
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	request.Time = math.MaxInt64
	answers, _, err := s.config.Reader.CollectConclusiveAnswers(ctx, payment.AppendReservationQuery(nil, request), nil)
	if err != nil {
		return oldest
	}
	// One of the answers is from a correct replica that has executed the read, so the others can only lower the result.
	first := head
	for _, page := range decodePages(answers) {
		for _, position := range page.Reservations {
			if _, isOverdue := slices.BinarySearchFunc(overdue.Reservations, position, payment.Position.Compare); !isOverdue {
				first = min(first, position.Sequence)
			}
		}
		if !page.IsLast {
			first = min(first, page.Cursor.Sequence)
		}
	}
	return max(first, oldest)
}
