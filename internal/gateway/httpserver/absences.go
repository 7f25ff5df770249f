package httpserver

// A pacs.028 gets AG09 only for a payment that is in none of the places where the member's payments can be.

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"
	"unicode/utf8"

	"mirova.example/viewsync/internal/gateway/acceptance"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// maxIncomingSearchTime bounds the wait of a pacs.028 for an index that may take hours to build.
const maxIncomingSearchTime = 5 * time.Second

// explainAbsence returns the status of a request that no sent payment matches.
func (s *Server) explainAbsence(request *iso20022.StatusRequest) iso20022.Outcome {
	transactionID := request.Selector.TransactionID
	isASCII := !strings.ContainsFunc(transactionID, func(character rune) bool { return character >= utf8.RuneSelf })
	switch {
	case request.NamesReturn(): // The identifiers may be those of the original, by which no return is indexed or fenced.
		return iso20022.Outcome{Uncertainty: iso20022.UncertainReturn}
	case !request.HasMessageID():
		return iso20022.Outcome{Uncertainty: iso20022.UncertainDirection}
	case transactionID == "" && s.Committee.Version == protocol.Version1:
		return iso20022.Outcome{IsUnknown: true}
	case !isASCII && iso20022.MayHaveMisreadIDs(s.Committee.Version):
		return iso20022.Outcome{Uncertainty: iso20022.UncertainSpelling}
	}
	return iso20022.Outcome{IsAbsent: true}
}

// searchByMessageID keeps an outcome absent unless OrgnlMsgId is the ID of a payment for which it may stand.
func (s *Server) searchByMessageID(ctx context.Context, term *dispatch.Term, request *iso20022.StatusRequest) (iso20022.Outcome, error) {
	absent := iso20022.Outcome{IsAbsent: true}
	if payment.ValidatePaymentID(request.MessageID) != nil {
		return absent, nil //nolint:nilerr // No payment has such an ID.
	}
	holder, err := s.findAnyHolder(ctx, term, payment.Subject{Kind: payment.SubjectPaymentID, Text: request.MessageID})
	if err != nil || holder == nil {
		return absent, err
	}
	saved := &iso20022.SavedPayment{Transfer: dispatch.DecodeTransfer(holder)}
	// A MsgId may equal the TxId of another message by chance.
	sharesEndToEndID := saved.EndToEndID != "" && saved.EndToEndID == request.Selector.EndToEndID
	if saved.TransactionID == saved.ID && !sharesEndToEndID {
		return absent, nil
	}
	return iso20022.Outcome{Uncertainty: iso20022.NewMismatch(cmp.Or(request.FindMismatch(saved), "OrgnlTxId"))}, nil
}

// confirmAbsences replaces each outcome with IsAbsent whose payment the gateway may have forgotten, or the member has received.
func (s *Server) confirmAbsences(ctx context.Context, requests []iso20022.StatusRequest, statuses []transactionStatus) error {
	var indexes []int
	for index := range statuses {
		if statuses[index].outcome.IsAbsent {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	var selectors []*payment.Selector
	for _, index := range indexes {
		selectors = append(selectors, listIncomingSelectors(&requests[index])...)
	}
	isReceived, searchError := s.searchIncoming(ctx, selectors)
	// The calendar is read last, so that its cutoff covers every record that was dropped. Partition is then the ledger's first day.
	const earliestDate = 1
	_, calendar, err := s.orderDayRead(ctx, earliestDate)
	if err != nil {
		return err
	}
	for offset, index := range indexes {
		earliestDay := requests[index].GetEarliestDay()
		isRetained := cmp.Or(earliestDay, calendar.Partition) >= calendar.Cutoff
		outcome := &statuses[index].outcome
		switch {
		case !isRetained && earliestDay == 0:
			*outcome = iso20022.Outcome{Uncertainty: iso20022.UncertainDate}
		case !isRetained:
			*outcome = iso20022.Outcome{IsUnknown: true}
		case searchError != nil:
			*outcome = iso20022.Outcome{Uncertainty: iso20022.UncertainUnsearched}
		case isReceived[selectorsPerRequest*offset] || isReceived[selectorsPerRequest*offset+1]:
			*outcome = iso20022.Outcome{Uncertainty: iso20022.UncertainIncoming}
		}
	}
	return nil
}

const selectorsPerRequest = 2

// listIncomingSelectors returns selectorsPerRequest selectors, of which one matches a received payment that request may mean.
// Another bank may use the same TxId, so the amount, the accounts and the payer narrow a search for that.
func listIncomingSelectors(request *iso20022.StatusRequest) []*payment.Selector {
	stated := &request.Selector
	if stated.UETR != "" {
		// The payer may have had the UETR only as its payment ID.
		return []*payment.Selector{{UETR: stated.UETR}, {ID: stated.UETR}}
	}
	byID := payment.Selector{Amount: request.Amount, Debtor: stated.Debtor, Creditor: stated.Creditor, Member: stated.Member, HasMember: stated.HasMember}
	byTransactionID := byID
	byID.ID = stated.TransactionID
	byTransactionID.TransactionID = stated.TransactionID
	return []*payment.Selector{&byID, &byTransactionID}
}

// searchIncoming reports for each selector whether it matches a payment that the member has received or has to decide on. It reads
// the reserved payments first, because payments move from there to the index.
func (s *Server) searchIncoming(ctx context.Context, selectors []*payment.Selector) ([]bool, error) {
	ctx, cancelHalf := halveTimeout(ctx)
	defer cancelHalf()
	ctx, cancel := context.WithTimeout(ctx, maxIncomingSearchTime)
	defer cancel()
	isReceived := make([]bool, len(selectors))
	if err := s.searchWorkers.RunTask(ctx, func() error { return s.searchReserved(ctx, selectors, isReceived) }); err != nil {
		return nil, err
	}
	matches, err := s.Returns.FindIncoming(ctx, selectors)
	for index, match := range matches {
		isReceived[index] = isReceived[index] || match.Payment != nil || match.IsAmbiguous
	}
	return isReceived, err
}

// searchReserved sets the element of isReceived for each selector that matches a payment that waits for the member's decision.
func (s *Server) searchReserved(ctx context.Context, selectors []*payment.Selector, isReceived []bool) error {
	reader, head, err := s.Acceptance.OpenWaitingReader(ctx)
	if errors.Is(err, acceptance.ErrVersion) { // No payment can be reserved yet.
		return nil
	}
	if err != nil {
		return err
	}
	indexesByIdentifier := map[string][]int{}
	for index, selector := range selectors {
		identifier := selector.ListIdentifiers()[0]
		indexesByIdentifier[identifier] = append(indexesByIdentifier[identifier], index)
	}
	for next := protocol.Sequence(1); next <= head; {
		entries, following, err := reader.ReadEntries(ctx, next, head)
		if err != nil {
			return err
		}
		for offset := range entries {
			reserved, err := s.describeEntry(&entries[offset])
			if err != nil {
				return err
			}
			candidate := &payment.SettledPayment{Transfer: reserved.Transfer, Member: reserved.Payer, Day: payment.CurrentDay}
			for _, identifier := range []string{reserved.ID, reserved.TransactionID, reserved.UETR} {
				for _, index := range indexesByIdentifier[identifier] {
					isReceived[index] = isReceived[index] || selectors[index].Matches(candidate)
				}
			}
		}
		next = following
	}
	return nil
}
