package httpserver

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/payment"
)

func (s *Server) executeStatusRequestMessage(ctx context.Context, x *exchange) ([]transactionStatus, error) {
	requests, err := readReferenceMessage(ctx, s, x, iso20022.ReadStatusRequests)
	if err != nil {
		return nil, err
	}
	if err := waitForRateTokens(ctx, s.ReadLimit, len(requests)); err != nil {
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
		lookups.Go(func() error {
			return recovery.Call(ctx, func() (err error) {
				statuses[index], err = s.lookUpStatus(ctx, x, &requests[index])
				return err
			})
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	return statuses, s.confirmAbsences(ctx, requests, statuses)
}

// lookUpStatus searches the payments that the member has sent. An outcome with IsAbsent must still pass confirmAbsences.
func (s *Server) lookUpStatus(ctx context.Context, x *exchange, request *iso20022.StatusRequest) (status transactionStatus, err error) {
	status.reported.Original = request.Original
	if request.NamesOtherMessage() {
		status.outcome.Uncertainty = iso20022.UncertainType
		return status, nil
	}
	matches, err := s.findRequestedPayments(ctx, x, request)
	switch {
	case err != nil:
	case len(matches.Records) > 1:
		status.outcome.Uncertainty = iso20022.UncertainAmbiguous
	case matches.IsPending, len(matches.Records) == 1 && matches.Records[0].IsReserved():
		status.outcome.IsPending = true
	case len(matches.Records) == 0:
		status.outcome = s.explainAbsence(request)
		if status.outcome.IsAbsent {
			status.outcome, err = s.searchByMessageID(ctx, x.route.Term, request)
		}
		if err == nil {
			err = s.reportInheritedStatus(ctx, x.route.Term, request, &status)
		}
	default:
		err = s.reportEntry(ctx, x.route.Term, request, s.newOwnEntry(matches.Records[0]), dispatch.Holder{Record: matches.Records[0]}, &status)
	}
	return status, err
}

// listStatedSubjects returns the unique identifiers by which stated names saved.
func listStatedSubjects(stated *payment.Selector, saved *iso20022.SavedPayment) []payment.Subject {
	id, uetr := payment.Subject{Kind: payment.SubjectPaymentID, Text: saved.ID}, payment.Subject{Kind: payment.SubjectUETR, Text: saved.UETR}
	switch {
	case stated.UETR == "" || saved.UETR == "":
		return []payment.Subject{id}
	case stated.TransactionID != saved.ID:
		return []payment.Subject{uetr}
	}
	return []payment.Subject{id, uetr}
}

// findRequestedPayments prefers the UETR, because a transaction ID need not be unique. That of a return is its original's.
func (s *Server) findRequestedPayments(ctx context.Context, x *exchange, request *iso20022.StatusRequest) (matches dispatch.TransactionMatches, err error) {
	stated := &request.Selector
	if stated.UETR != "" && !request.NamesReturn() {
		subject := payment.Subject{Kind: payment.SubjectUETR, Text: stated.UETR}
		found, err := s.findPayment(ctx, x, &lookup{subject: subject, isFencing: true})
		if found.Record != nil {
			matches.Records = append(matches.Records, found.Record)
		}
		matches.IsPending = found.State == dispatch.StatePending
		if err != nil || found.State != dispatch.StateAbsent {
			return matches, err
		}
		// A payment of the member that has only the transaction ID must not hide that of a predecessor with the UETR.
		if inherited, err := s.findFormerOwnerEntry(ctx, x.route.Term, subject); err != nil || inherited != nil {
			return matches, err
		}
	}
	if stated.TransactionID == "" {
		return matches, nil
	}
	term := x.route.Term
	matches, err = term.FindTransaction(ctx, stated.TransactionID, func(record *outgoingindex.Record) bool {
		if stated.UETR == "" {
			return true
		}
		// A payment with the stated UETR may have executed since the search for that.
		uetr := dispatch.DecodeTransfer(record).UETR
		return uetr == "" || uetr == stated.UETR && !request.NamesReturn()
	})
	isPending := matches.IsPending
	if err == nil && len(matches.Records) == 1 && matches.Records[0].IsReserved() {
		matches.Records[0], err = s.Acceptance.FindOutcome(ctx, term, matches.Records[0], true)
		isPending = matches.Records[0].IsReserved()
	}
	if err != nil || !isPending {
		return matches, err
	}
	if err := s.Elector.CheckGeneration(ctx, term); err != nil {
		return matches, fmt.Errorf("the payment is pending unless another gateway has made it, and %w", err)
	}
	return matches, nil
}

// reportEntry gives status the outcome in entry, which is that of holder, if request is about that payment: everything that it states
// is true of the payment, and its message is known neither to have had another transaction with the stated identifiers nor to have lacked this one.
func (s *Server) reportEntry(ctx context.Context, term *dispatch.Term, request *iso20022.StatusRequest, entry *query.Entry, holder dispatch.Holder, status *transactionStatus) error {
	saved, err := s.describeEntry(entry)
	if err != nil {
		return err
	}
	mismatch, err := s.findMismatch(ctx, request, saved)
	if mismatch != "" || err != nil {
		status.outcome.Uncertainty = iso20022.NewMismatch(mismatch)
		return err
	}
	// A position identifies the payment whatever its message.
	if request.HasMessageID() && request.Selector.Sequence == 0 {
		hasConflict, err := term.HasMessageConflict(ctx, request.MessageID, listStatedSubjects(&request.Selector, saved), holder)
		// A UETR identifies the payment too. Without one, a request gets no outcome of a predecessor.
		if !hasConflict && err == nil && (request.Selector.UETR == "" || request.NamesReturn()) {
			hasConflict, err = term.HasOtherOrigin(ctx, dispatch.Origin{MessageID: request.MessageID, Record: holder.Record})
		}
		if hasConflict || err != nil {
			status.outcome.Uncertainty = iso20022.NewMismatch("OrgnlMsgId")
			return err
		}
	}
	outcome := newOutcome(saved.ID, &dispatch.Outcome{State: dispatch.StateExecuted, Record: dispatch.NewRecord(entry)})
	status.outcome = iso20022.NewOutcome(&outcome)
	status.setIdentifiers(saved.Transfer)
	return nil
}

// findMismatch returns the name of an element of request that is not known to be true of saved, or an empty string.
func (s *Server) findMismatch(ctx context.Context, request *iso20022.StatusRequest, saved *iso20022.SavedPayment) (string, error) {
	if mismatch := request.FindMessageMismatch(saved); mismatch != "" {
		return mismatch, nil
	}
	switch {
	case saved.Date != 0:
		// The sender knows the date that it gave. A payment of another date may have executed on the stated day.
		saved.Day = 0
	case saved.Day == 0 && request.Selector.Date != 0:
		found, err := dayreport.FindDay(ctx, s.Reader, protocol.Sequence(saved.Position.Sequence))
		if err != nil {
			return "", err
		}
		saved.Day = found.Partition
	}
	mismatch := request.FindMismatch(saved)
	if mismatch == "" || saved.Purpose != payment.PurposeReturn {
		return mismatch, nil
	}
	var original *iso20022.SavedPayment
	err := s.searchWorkers.RunTask(ctx, func() (err error) {
		original, err = s.newSavedPaymentReader().readPayment(ctx, payment.Position{Sequence: saved.Original.Sequence, Index: saved.Original.Index})
		return err
	})
	if original == nil {
		return mismatch, err
	}
	return request.FindReturnMismatch(saved, original), nil
}
