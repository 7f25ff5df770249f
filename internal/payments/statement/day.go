package statement

import (
	"context"
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// ErrUnknownDay means that a date is in the future, before the cluster had business days, or expired for a participant.
var ErrUnknownDay = errors.New("the ledger has no such business day")

// ParseDate reads YYYY-MM-DD, or "current" as payment.CurrentDay.
func ParseDate(text string) (payment.Date, error) {
	if text == "current" {
		return payment.CurrentDay, nil
	}
	date, err := payment.ParseDate(text)
	if err != nil || date == 0 || date == payment.CurrentDay {
		return 0, fmt.Errorf("date is %.40q, expected YYYY-MM-DD or current", text)
	}
	return date, nil
}

// ReadDay returns the business day with date, from replicas that have reached the business day today.
func ReadDay(ctx context.Context, reader *query.Reader, date, today payment.Date) (*payment.Day, error) {
	nearest, err := dayreport.QueryDay(ctx, reader, date, today)
	if err != nil {
		return nil, fmt.Errorf("read business day %s: %w", date, err)
	}
	return ResolveDay(reader.GetEpochs().GetCommittee(0), nearest, date)
}

func newFutureDayError(date, today payment.Date) error {
	if today == 0 {
		return fmt.Errorf("%w: none has begun", ErrUnknownDay)
	}
	return fmt.Errorf("%w: the date is %s, but the latest business day is %s", ErrUnknownDay, date, today)
}

// NewExpiredDayError returns the ErrUnknownDay for a date whose day reports payment.Day.IsExpired.
func NewExpiredDayError(date payment.Date) error {
	return fmt.Errorf("%w: the participant's balances of %s have expired; a member with a replica can export the payments of that day", ErrUnknownDay, date)
}

// ResolveDay returns the day with date, given the ledger's answer to payment.AppendQueryDay. A cluster that
// has always had business days booked nothing before its first one.
func ResolveDay(genesis *protocol.Committee, nearest *payment.Day, date payment.Date) (*payment.Day, error) {
	switch {
	case nearest.IsExpired():
		return nil, NewExpiredDayError(date)
	case date == nearest.Date || date == payment.CurrentDay && nearest.Date != 0:
		return nearest, nil
	case date > nearest.Date:
		return nil, newFutureDayError(date, nearest.Date)
	case genesis.Version == protocol.Version1:
		return nil, fmt.Errorf("%w: the date is %s, but the first is %s, and earlier payments have no time; export those up to sequence %d",
			ErrUnknownDay, date, nearest.Date, nearest.FirstSequence-1)
	}
	empty := &payment.Day{Date: date, IsClosed: true, FirstSequence: 1, MemberNumbers: nearest.MemberNumbers}
	for _, member := range nearest.Members {
		empty.Members = append(empty.Members, payment.MemberDay{Opening: member.Opening, Closing: member.Opening})
	}
	return empty, nil
}
