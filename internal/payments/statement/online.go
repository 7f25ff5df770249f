package statement

import (
	"context"
	"io"
	"time"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// Head is the member's read of the current day. The statement of an open day ends there.
type Head struct {
	// Position is the first one that the read does not reflect.
	api.Position
	// Result is that of payment.AppendReadDay.
	Result []byte
}

// Source reads statements from running replicas, which serve their logs and their archives.
type Source struct {
	Reader *query.Reader
	Index  Index
	// Timeout bounds each wait for the replicas.
	Timeout time.Duration
}

// WriteStatement writes the statement of request as of head. After an error, the output lacks its end.
func (s *Source) WriteStatement(ctx context.Context, output io.Writer, request Request, head Head) error {
	current, err := payment.DecodeResult(head.Result)
	if err != nil {
		return err
	}
	if request.Date == payment.CurrentDay {
		request.Date = current.Today
	}
	day, err := s.readDay(ctx, request.Date, current.Today)
	if err != nil {
		return err
	}
	described := newSummary(request, day)
	if request.Date == current.Today {
		described.isClosed, described.Closing, described.lastSequence = false, current.Balance, head.Sequence
		if head.Index == 0 {
			described.lastSequence--
		}
	}
	return described.writeStatement(ctx, output, func(ctx context.Context, emit func(*query.Entry) error) error {
		return s.ScanEntries(ctx, protocol.Sequence(day.FirstSequence), described.lastSequence, func(entries []query.Entry) (err error) {
			for index := 0; index < len(entries) && err == nil; index++ {
				if entry := &entries[index]; (api.Position{Sequence: entry.Sequence, Index: entry.Index}).Precedes(head.Position) {
					err = emit(entry)
				}
			}
			return err
		})
	})
}

func (s *Source) readDay(ctx context.Context, date, today payment.Date) (*payment.Day, error) {
	if date > today || today == 0 {
		return nil, newFutureDayError(date, today)
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	return ReadDay(ctx, s.Reader, date, today)
}
