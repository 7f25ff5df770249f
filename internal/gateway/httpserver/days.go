package httpserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// orderDayRead executes payment.AppendReadDay. It needs no paying session, and so claims none.
func (s *Server) orderDayRead(ctx context.Context, date payment.Date) (*query.Entry, payment.Result, error) {
	instruction := payment.AppendReadDay(nil, date)
	reply, err := s.Client.Submit(ctx, instruction)
	if err != nil {
		return nil, payment.Result{}, fmt.Errorf("read the business day: %w", err)
	}
	s.Reader.RaiseMinimumSequence(protocol.Sequence(reply.Sequence))
	result, err := payment.DecodeResult(reply.Results[0])
	if err == nil && result.Reason != payment.ReasonNone {
		err = errors.New("business days begin with protocol version 2")
	}
	return &query.Entry{
		Sequence: protocol.Sequence(reply.Sequence), Index: uint32(reply.Index), Time: protocol.Timestamp(reply.Time.UnixNano()),
		Member: s.Member, Instruction: instruction, Result: reply.Results[0],
	}, result, err
}

// readOpenDay returns the open day whose digest an ordered read has returned. A query can be older or newer than that read.
func (s *Server) readOpenDay(ctx context.Context) (*payment.Day, error) {
	for {
		if err := waitForRateLimit(ctx, s.ReceiptLimit); err != nil {
			return nil, err
		}
		_, result, err := s.orderDayRead(ctx, payment.CurrentDay)
		if err != nil {
			return nil, err
		}
		var day *payment.Day
		err = s.listingWorkers.RunTask(ctx, func() (err error) {
			day, err = dayreport.QueryDay(ctx, s.Reader, payment.CurrentDay, result.Today)
			return err
		})
		if err != nil || day.GetDigest() == result.Digest {
			return day, err
		}
	}
}

func (s *Server) getCurrentDay(ctx context.Context, writer http.ResponseWriter, _ *http.Request) error {
	day, err := s.readOpenDay(ctx)
	if err == nil {
		writeBody(writer, http.StatusOK, &api.CurrentDay{
			Date: day.Date, FirstSequence: day.FirstSequence, CloseTime: time.Unix(0, day.CloseTime).UTC(),
			ProtocolVersion: int(s.Reader.GetEpochs().Latest().Version),
		})
	}
	return err
}

func (s *Server) getDayReport(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	date, err := payment.ParseDate(getPathValue(request, "date"))
	if err != nil {
		return newInvalidError(fmt.Errorf("date is %w", err))
	}
	if err := waitForRateLimit(ctx, s.ReceiptLimit); err != nil {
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
	return s.serveListing(ctx, writer, func() (any, error) {
		day, err := dayreport.QueryDay(ctx, s.Reader, date, result.Today)
		if err != nil {
			return nil, err
		}
		if day.IsExpired() {
			return nil, newError(http.StatusNotFound, api.CodeNotFound, statement.NewExpiredDayError(date).Error())
		}
		attestation, err := s.Reader.CollectAttestations(ctx, entry)
		if err != nil {
			return nil, fmt.Errorf("collect attestations: %w", err)
		}
		return dayreport.New(s.Committee.ClusterID, day, attestation, s.Currency), nil
	})
}
