package statement

import (
	"context"
	"io"
	"time"

	"mirova.example/viewsync/internal/payments/api"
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
	// ReadLater, if it is not nil, returns a later head. It replaces this one if the open day's summary has changed since.
	ReadLater func(context.Context) (Head, error)
}

// Source reads statements from running replicas, which serve their logs and their archives.
type Source struct {
	Reader *query.Reader
	Index  Index
	// Timeout bounds each wait for the replicas.
	Timeout time.Duration
	// IncludesRefusals makes a PaymentReader also return the refusal records of the member. Index must then be a result of NewEmptyIndex.
	IncludesRefusals bool

	// returns is shared by the ReturnCheckers.
	returns returnLog
}

// WriteStatement writes the statement of request as of head. After an error, the output lacks its end. If it can
// be resumed, the error is an *api.IncompleteStatementError.
func (s *Source) WriteStatement(ctx context.Context, output io.Writer, request Request, head Head) error {
	described, err := s.readSummary(ctx, request, head)
	if err != nil {
		return err
	}
	described.returnChecker = s.NewReturnChecker(request.Opener)
	return described.writeStatement(ctx, output, func(ctx context.Context, emit func([]query.Entry, protocol.Sequence) error) error {
		return s.scanBookings(ctx, described.next.Sequence, described.getLastSequence(), emit)
	})
}

func (s *Source) readSummary(ctx context.Context, request Request, head Head) (*summary, error) {
	if request.Cursor != "" {
		rest, err := request.parseCursor(head.Position)
		return &summary{Request: request, remainder: rest}, err
	}
	current, err := payment.DecodeResult(head.Result)
	if err != nil {
		return nil, err
	}
	if request.Date == payment.CurrentDay {
		request.Date = current.Today
	}
	day, err := s.readDay(ctx, request.Date, current.Today)
	if err != nil {
		return nil, err
	}
	// A reassignment between the two reads would be in the day, but not in the closing balance.
	if request.Date == current.Today && day.GetDigest() != current.Digest && head.ReadLater != nil {
		ctx, cancel := context.WithTimeout(ctx, s.Timeout)
		defer cancel()
		if head, err = head.ReadLater(ctx); err != nil {
			return nil, err
		}
		return s.readSummary(ctx, request, head)
	}
	described := newSummary(request, day)
	if request.Date == current.Today {
		described.isClosed, described.closingBalance, described.end = false, current.Balance, head.Position
	}
	return described, nil
}

func (s *Source) readDay(ctx context.Context, date, today payment.Date) (*payment.Day, error) {
	if date > today || today == 0 {
		return nil, newFutureDayError(date, today)
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	return ReadDay(ctx, s.Reader, date, today)
}
