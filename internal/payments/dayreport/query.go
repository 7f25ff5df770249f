package dayreport

import (
	"context"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const staleAnswerDelay = 20 * time.Millisecond

// queryUntil repeats a query while f+1 replicas that are behind give an answer that isCurrent refuses.
func queryUntil[T any](ctx context.Context, reader *query.Reader, payload []byte, decode func([]byte) (T, error), isCurrent func(T) bool) (value T, _ error) {
	for {
		answer, err := reader.QueryAgreedAnswer(ctx, payload)
		if err != nil {
			return value, err
		}
		if value, err = decode(answer); err != nil || isCurrent(value) {
			return value, err
		}
		if err := wait.Sleep(ctx, staleAnswerDelay); err != nil {
			return value, fmt.Errorf("too few replicas have caught up: %w", err)
		}
	}
}

// QueryDay returns the day that payment.AppendQueryDay selects for date, from replicas that have reached the business day today.
func QueryDay(ctx context.Context, reader *query.Reader, date, today payment.Date) (*payment.Day, error) {
	return queryUntil(ctx, reader, payment.AppendQueryDay(nil, date), payment.DecodeDay, func(day *payment.Day) bool { return day.IsClosed || day.Date >= today })
}

// FindDay returns the result of payment.AppendFindDay, once block sequence has been executed.
func FindDay(ctx context.Context, reader *query.Reader, sequence protocol.Sequence) (payment.Result, error) {
	return queryUntil(ctx, reader, payment.AppendFindDay(nil, uint64(sequence)), payment.DecodeResult, func(result payment.Result) bool {
		return result.Reason == payment.ReasonNone
	})
}
