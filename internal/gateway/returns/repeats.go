package returns

import (
	"context"
	"errors"
	"slices"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

func listIDs(returns []*submission) []payment.Subject {
	subjects := make([]payment.Subject, len(returns))
	for index, current := range returns {
		subjects[index] = payment.Subject{Kind: payment.SubjectPaymentID, Text: current.ID}
	}
	return subjects
}

// applyRecords gives each return that has executed its first outcome, and sets conflict of one whose ID has other content.
func (e *execution) applyRecords(ctx context.Context, returns []*submission) error {
	if len(returns) == 0 {
		return nil
	}
	records, err := e.term.FindHolders(ctx, listIDs(returns))
	if errors.Is(err, dispatch.ErrPending) {
		return dispatch.MarkUnknown(err)
	}
	if err != nil {
		return err
	}
	err = e.applyRepeats(ctx, returns, records)
	for index, current := range returns {
		if records[index] != nil && current.outcome.Record == nil {
			current.conflict = records[index]
		}
	}
	return err
}

// applyInheritedRecords gives each return that a predecessor has executed its first outcome.
func (e *execution) applyInheritedRecords(ctx context.Context, returns []*submission) error {
	if len(returns) == 0 {
		return nil
	}
	lists, err := e.term.ListInheritedRecords(ctx, listIDs(returns))
	if err != nil {
		return err
	}
	var candidates []*submission
	for index, records := range lists {
		candidates = append(candidates, slices.Repeat(returns[index:index+1], len(records))...)
	}
	return e.applyRepeats(ctx, candidates, slices.Concat(lists...))
}

// applyRepeats sets the outcome of each return that repeats its element of records, which may be nil.
func (e *execution) applyRepeats(ctx context.Context, returns []*submission, records []*outgoingindex.Record) error {
	var undecided []int
	var positions []api.Position
	for index, record := range records {
		switch current := returns[index]; {
		case record == nil:
		case current.matchesRecord(record):
			*current.outcome = dispatch.Outcome{State: dispatch.StateRepeated, Record: record}
		case current.mayRepeat(record):
			link := dispatch.DecodeTransfer(record).Original
			undecided, positions = append(undecided, index), append(positions, api.Position{Sequence: protocol.Sequence(link.Sequence), Index: link.Index})
		}
	}
	if len(undecided) == 0 {
		return nil
	}
	originals, err := e.readOriginals(ctx, positions, 0)
	for offset, original := range originals {
		current, record := returns[undecided[offset]], records[undecided[offset]]
		if original.Payment != nil && current.isRepeat(record, original.Payment) {
			*current.outcome = dispatch.Outcome{State: dispatch.StateRepeated, Record: record}
		}
	}
	return err
}

// getLinkedOriginal returns as much of its original as a return holds.
func getLinkedOriginal(recorded *payment.Transfer) *payment.SettledPayment {
	link := &recorded.Original
	return &payment.SettledPayment{
		Sequence: link.Sequence, Index: link.Index, Member: link.Member, CreditorMember: payment.NoMember, Day: payment.CurrentDay,
		Transfer: payment.Transfer{ID: link.ID, Amount: link.Amount, Debtor: recorded.Creditor, EndToEndID: recorded.EndToEndID},
	}
}

// mayRepeat compares the fields of the return itself, and the position of its original.
func (r *submission) mayRepeat(record *outgoingindex.Record) bool {
	recorded := dispatch.DecodeTransfer(record)
	link := &recorded.Original
	return recorded.Purpose == payment.PurposeReturn && r.Amount == recorded.Amount && r.Reason == link.ReturnReason && r.Reference == recorded.Reference &&
		(r.Debtor == "" || payment.NormalizeAccountID(r.Debtor) == recorded.Debtor) &&
		(r.Original.Sequence == 0 || r.Original.Sequence == link.Sequence && r.Original.Index == link.Index)
}

// matchesRecord reports whether record by itself shows that the return made it.
func (r *submission) matchesRecord(record *outgoingindex.Record) bool {
	recorded := dispatch.DecodeTransfer(record)
	if recorded.InstructionID == r.GetDigest() {
		return r.mayRepeat(record)
	}
	// A return does not say whether the ID of its original is also the TxId.
	return r.Original.TransactionID == "" && r.isRepeat(record, getLinkedOriginal(&recorded))
}

// isRepeat reports whether the return, however it names its original, asks for the transfer of record, which paid back original.
func (r *submission) isRepeat(record *outgoingindex.Record, original *payment.SettledPayment) bool {
	recorded, expected := dispatch.DecodeTransfer(record), r.NewTransfer(original)
	debtor := payment.NormalizeAccountID(expected.Debtor)
	// A handover may have opened the envelope of original since the return.
	hasSameDebtor := debtor == recorded.Debtor || r.Debtor == "" && payment.IsPlaceholderOf(recorded.Debtor, debtor)
	switch {
	case !r.mayRepeat(record) || !hasSameDebtor:
		return false
	case recorded.InstructionID == "":
		return r.Original.Matches(original) || r.Original.MatchedInVersion2(original)
	}
	return r.Original.Matches(original) && expected.Date == recorded.Date
}
