package httpserver

// A lookup that the outbox cannot answer continues among the payments of the member's predecessors: the former owners of its
// accounts, and the earlier settlement agents. See journal/successor-ids.md.

import (
	"context"
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

var errLiquidityMayBeEvicted = errors.New("the member has no payment with this identifier, but an earlier settlement agent may have " +
	"a funding or defunding with it, whose position the ledger no longer holds; search an export for it")

// findInheritedEntry returns the final outcome of a predecessor's payment that selected identifies, or nil. An ID does not identify
// one, because the predecessor may be another firm, and the caller may mean a payment of its own that has not arrived.
func (s *Server) findInheritedEntry(ctx context.Context, term *dispatch.Term, selected *lookup) (*query.Entry, error) {
	// No new payment can have the UETR of another one, or an ID with a violation.
	if selected.subject.Kind == payment.SubjectUETR || selected.violation != nil {
		return s.findPredecessorEntry(ctx, term, selected)
	}
	if !selected.isFencing {
		return nil, nil
	}
	entry, err := s.findPredecessorEntry(ctx, term, selected)
	if entry == nil {
		return nil, err
	}
	return nil, fmt.Errorf("the member has no payment with this ID, but its predecessor, member %d, has one at block %d, index %d, which may be another payment; "+
		"resend or cancel yours to learn its outcome", entry.Member, entry.Sequence, entry.Index)
}

// findPredecessorEntry returns the final outcome of a predecessor's payment with the ID or UETR of selected, or nil.
func (s *Server) findPredecessorEntry(ctx context.Context, term *dispatch.Term, selected *lookup) (*query.Entry, error) {
	entry, err := s.findFormerOwnerEntry(ctx, term, selected.subject)
	switch {
	case err != nil:
		return nil, err
	case incomingindex.IsReserved(entry):
		return nil, fmt.Errorf("former member %d reserved this payment in block %d and left before the decision, which the gateway has not found; "+
			"retry later, or search an export", entry.Member, entry.Sequence)
	// A lookup without a fence needs no replica.
	case entry != nil || !selected.isFencing || s.Reader.IsParticipant():
		return entry, nil
	}
	return s.findEarlierAgentEntry(ctx, term, selected.subject)
}

func (s *Server) findFormerOwnerEntry(ctx context.Context, term *dispatch.Term, subject payment.Subject) (latest *query.Entry, _ error) {
	cutoff := term.GetCutoff()
	for _, index := range s.Returns.Predecessors.ListUnexpired(cutoff) {
		entries, err := index.FindSent(ctx, []payment.Subject{subject}, cutoff)
		if err != nil {
			return nil, err
		}
		latest = incomingindex.SelectLater(latest, entries[0])
		if latest == entries[0] {
			index.ApplyDecisions(ctx, latest)
		}
	}
	return latest, nil
}

// findAnyHolder returns the record of the member or else of a former owner of its accounts that has used up subject, or nil.
func (s *Server) findAnyHolder(ctx context.Context, term *dispatch.Term, subject payment.Subject) (*outgoingindex.Record, error) {
	holders, err := term.FindHolders(ctx, []payment.Subject{subject})
	if err != nil {
		return nil, err
	}
	if holders[0] != nil {
		return holders[0], nil
	}
	entry, err := s.findFormerOwnerEntry(ctx, term, subject)
	if entry == nil {
		return nil, err
	}
	return dispatch.NewRecord(entry), nil
}

// findEarlierAgentEntry returns nil unless the member is the settlement agent.
func (s *Server) findEarlierAgentEntry(ctx context.Context, term *dispatch.Term, subject payment.Subject) (*query.Entry, error) {
	s.Reader.RaiseMinimumSequence(term.GetLatestSequence())
	response, err := s.Reader.QueryAgreedAnswer(ctx, payment.AppendLiquidityLookup(nil, subject))
	if err != nil {
		return nil, err
	}
	listing, err := payment.DecodeLiquidityListing(response)
	switch {
	case err != nil && s.Reader.GetEpochs().Latest().Version < protocol.Version6:
		return nil, nil // Replicas of v0.5.0 lack the query, and the lookups of every member must go on beside them.
	case err != nil:
		return nil, err
	case listing.HasEvicted && !term.IsLiquidityAbsent(ctx, subject):
		return nil, errLiquidityMayBeEvicted
	case !listing.IsAgent:
		return nil, nil
	case len(listing.Positions) == 0:
		return term.FindEarlyLiquidity(ctx, subject)
	}
	position := listing.Positions[0]
	entry, _, err := s.readPaymentAt(ctx, api.Position{Sequence: protocol.Sequence(position.Sequence), Index: position.Index})
	if err == nil && entry == nil {
		err = fmt.Errorf("block %d has no funding or defunding at index %d", position.Sequence, position.Index)
	}
	return entry, err
}

// reportInheritedStatus replaces the outcome in status if a former owner of the member's accounts has sent the payment of request.
func (s *Server) reportInheritedStatus(ctx context.Context, term *dispatch.Term, request *iso20022.StatusRequest, status *transactionStatus) error {
	entries, isByUETR, err := s.findRequestedInheritedEntries(ctx, term, request)
	switch {
	case err != nil || len(entries) == 0:
		return err
	case !isByUETR:
		status.outcome = iso20022.Outcome{Uncertainty: iso20022.UncertainFormerOwner}
	case incomingindex.IsReserved(entries[0]):
		status.outcome = iso20022.Outcome{IsPending: true}
	default:
		status.outcome = iso20022.Outcome{}
		return s.reportEntry(ctx, term, request, entries[0], dispatch.Holder{Record: dispatch.NewRecord(entries[0]), IsInherited: true}, status)
	}
	return nil
}

// findRequestedInheritedEntries is findRequestedPayments for the former owners of the member's accounts.
func (s *Server) findRequestedInheritedEntries(ctx context.Context, term *dispatch.Term, request *iso20022.StatusRequest) (entries []*query.Entry, isByUETR bool, _ error) {
	stated := &request.Selector
	if stated.UETR != "" && !request.NamesReturn() {
		entry, err := s.findFormerOwnerEntry(ctx, term, payment.Subject{Kind: payment.SubjectUETR, Text: stated.UETR})
		if err != nil || entry != nil {
			return []*query.Entry{entry}, true, err
		}
	}
	if stated.TransactionID == "" {
		return nil, false, nil
	}
	cutoff := term.GetCutoff()
	for _, index := range s.Returns.Predecessors.ListUnexpired(cutoff) {
		found, err := index.FindSentTransaction(ctx, stated.TransactionID, cutoff, func(entry *query.Entry) bool {
			return stated.UETR == "" || dispatch.DecodeTransfer(dispatch.NewRecord(entry)).UETR == ""
		})
		if err != nil {
			return nil, false, err
		}
		entries = append(entries, found...)
	}
	return entries, false, nil
}
