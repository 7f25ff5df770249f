package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// closePollInterval bounds the time until a gateway learns of a new close time.
	closePollInterval = 5 * time.Second
	// closeStagger separates the members' attempts, so that the first usually makes the others unnecessary.
	closeStagger = 200 * time.Millisecond
)

// orderDayRead executes payment.AppendReadDay. It needs no paying session, and so claims none.
func (s *server) orderDayRead(ctx context.Context, date payment.Date) (*query.Entry, payment.Result, error) {
	instruction := payment.AppendReadDay(nil, date)
	reply, err := s.client.Submit(ctx, instruction)
	if err != nil {
		return nil, payment.Result{}, fmt.Errorf("read the business day: %w", err)
	}
	s.reader.RaiseMinimumSequence(protocol.Sequence(reply.Sequence))
	result, err := payment.DecodeResult(reply.Results[0])
	if err == nil && result.Reason != payment.ReasonNone {
		err = errors.New("business days begin with protocol version 2")
	}
	return &query.Entry{
		Sequence: protocol.Sequence(reply.Sequence), Index: uint32(reply.Index), Time: protocol.Timestamp(reply.Time.UnixNano()),
		Member: s.member, Instruction: instruction, Result: reply.Results[0],
	}, result, err
}

// closeIdleDays orders a read whenever a day is overdue, because the ledger closes it only at its next request.
func (s *server) closeIdleDays(ctx context.Context) {
	for delay := closePollInterval; wait.Sleep(ctx, delay) == nil; {
		delay = min(s.closeOverdueDay(ctx), closePollInterval)
	}
}

// closeOverdueDay returns the time until the next attempt. A failure needs no report: the gateway's
// other problems name its cause, and any member's request closes the day.
func (s *server) closeOverdueDay(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, closePollInterval)
	defer cancel()
	answer, _, queryError := s.reader.QueryApplication(ctx, payment.AppendQueryDay(nil, payment.CurrentDay))
	day, err := payment.DecodeDay(answer)
	if queryError != nil || err != nil || day.Date == 0 {
		return closePollInterval
	}
	stagger := time.Duration(1+s.member) * closeStagger
	overdue := time.Since(time.Unix(0, day.CloseTime))
	if overdue < stagger {
		return stagger - max(overdue, -closePollInterval)
	}
	_, _, _ = s.orderDayRead(ctx, payment.CurrentDay)
	return overdue
}

// readOpenDay returns the open day whose digest an ordered read has returned. A query can be older or newer than that read.
func (s *server) readOpenDay(ctx context.Context) (*payment.Day, error) {
	for {
		if err := waitForRateLimit(ctx, s.receiptLimit); err != nil {
			return nil, err
		}
		_, result, err := s.orderDayRead(ctx, payment.CurrentDay)
		if err != nil {
			return nil, err
		}
		if day, err := dayreport.QueryDay(ctx, s.reader, payment.CurrentDay, result.Today); err != nil || day.GetDigest() == result.Digest {
			return day, err
		}
	}
}

func (s *server) getCurrentDay(ctx context.Context, writer http.ResponseWriter, _ *http.Request) error {
	day, err := s.readOpenDay(ctx)
	if err == nil {
		writeBody(writer, http.StatusOK, &api.CurrentDay{Date: day.Date, FirstSequence: day.FirstSequence, CloseTime: time.Unix(0, day.CloseTime).UTC()})
	}
	return err
}

func (s *server) getDayReport(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	date, err := payment.ParseDate(getPathValue(request, "date"))
	if err != nil {
		return newInvalidError(fmt.Errorf("date is %w", err))
	}
	if err := waitForRateLimit(ctx, s.receiptLimit); err != nil {
		return err
	}
	entry, result, err := s.orderDayRead(ctx, date)
	switch {
	case err != nil:
		return err
	case date >= result.Today:
		return newError(http.StatusConflict, api.CodeDayNotClosed, fmt.Sprintf("%s has not closed; the open business day is %s", date, result.Today))
	case date < result.Partition:
		return newError(http.StatusNotFound, api.CodeNotFound, fmt.Sprintf("%s is before the first business day, %s", date, result.Partition))
	}
	day, err := dayreport.QueryDay(ctx, s.reader, date, result.Today)
	if err != nil {
		return err
	}
	attestation, err := s.reader.CollectAttestations(ctx, entry)
	if err != nil {
		return fmt.Errorf("collect attestations: %w", err)
	}
	writeBody(writer, http.StatusOK, dayreport.New(s.committee.ClusterID, day, attestation, s.currency))
	return nil
}
