package httpserver

import (
	"bytes"
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

func (s *Server) executeStatusRequestMessage(ctx context.Context, x *exchange) ([]transactionStatus, error) {
	requests, err := iso20022.ReadStatusRequests(bytes.NewReader(x.body), s.Committee.ClusterID)
	if err != nil {
		return nil, newMessageError(err)
	}
	if err := waitForRateLimit(ctx, s.ReadLimit); err != nil {
		return nil, err
	}
	// With a term, the concurrent lookups do not modify x.
	if _, err := s.waitForTerm(ctx, x); err != nil {
		return nil, err
	}
	if err := s.verifyCaller(ctx, x); err != nil {
		return nil, err
	}
	statuses := make([]transactionStatus, len(requests))
	var lookups errgroup.Group
	for index := range requests {
		lookups.Go(func() (err error) {
			statuses[index], err = s.lookUpStatus(ctx, x, &requests[index])
			return err
		})
	}
	return statuses, lookups.Wait()
}

func (s *Server) lookUpStatus(ctx context.Context, x *exchange, request *iso20022.StatusRequest) (status transactionStatus, err error) {
	status.reported.Original = request.Original
	matches, err := s.findRequestedPayments(ctx, x, request)
	switch {
	case err != nil:
	case len(matches.Records) > 1:
		status.outcome.IsAmbiguous = true
	case matches.IsPending, len(matches.Records) == 1 && matches.Records[0].IsReserved():
		status.outcome.IsPending = true
	case len(matches.Records) == 0:
		status.outcome, err = s.explainAbsence(ctx, request)
	default:
		transfer := dispatch.DecodeTransfer(matches.Records[0])
		status.outcome.Mismatch = request.Description.FindMismatch(&transfer, s.Currency)
		if status.outcome.Mismatch != "" {
			break
		}
		outcome := newOutcome(transfer.ID, &dispatch.Outcome{State: dispatch.StateExecuted, Record: matches.Records[0]})
		status.outcome = iso20022.NewOutcome(&outcome)
		status.setIdentifiers(transfer)
	}
	return status, err
}

// findRequestedPayments prefers the UETR, because a transaction ID need not be unique.
func (s *Server) findRequestedPayments(ctx context.Context, x *exchange, request *iso20022.StatusRequest) (matches dispatch.TransactionMatches, err error) {
	if request.UETR != "" {
		found, err := s.findPayment(ctx, x, &lookup{subject: payment.Subject{Kind: payment.SubjectUETR, Text: request.UETR}, isFencing: true})
		if found.Record != nil {
			matches.Records = append(matches.Records, found.Record)
		}
		matches.IsPending = found.State == dispatch.StatePending
		if err != nil || found.State != dispatch.StateAbsent || request.TransactionID == "" {
			return matches, err
		}
	}
	matches, err = x.route.Term.FindTransaction(ctx, request.TransactionID, func(record *outgoingindex.Record) bool {
		return request.UETR == "" || dispatch.DecodeTransfer(record).UETR == ""
	})
	if err == nil && len(matches.Records) == 1 && matches.Records[0].IsReserved() {
		matches.Records[0], err = s.Acceptance.FindOutcome(ctx, x.route.Term, matches.Records[0], true)
	}
	return matches, err
}

// explainAbsence returns the status of a payment that a lookup has not found. It may have executed if its record can be missing,
// or if another member has sent it.
func (s *Server) explainAbsence(ctx context.Context, request *iso20022.StatusRequest) (iso20022.Outcome, error) {
	if !request.NamesSentMessage {
		return iso20022.Outcome{NeedsMessageID: true}, nil
	}
	if request.TransactionID == "" && s.Committee.Version == protocol.Version1 {
		return iso20022.Outcome{IsUnknown: true}, nil
	}
	// Partition is then the ledger's first business day.
	const earliestDate = 1
	calendar, err := s.readCalendar(ctx, earliestDate)
	isRetained := cmp.Or(request.EarliestDay, calendar.Partition) >= calendar.Cutoff
	return iso20022.Outcome{IsAbsent: isRetained, IsUnknown: !isRetained, NeedsDate: !isRetained && request.EarliestDay == 0}, err
}
