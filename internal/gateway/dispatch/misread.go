package dispatch

import (
	"context"

	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/payment"
)

// mayBeSavedUnderMisreadID reports whether row is a payment from a pacs.008 whose ID an earlier release could have garbled.
func (t *Term) mayBeSavedUnderMisreadID(row *Row) bool {
	if !t.config.MayHaveMisreadIDs || row.kind != payment.KindTransfer || row.isLiquidity || row.returnDigest != "" {
		return false
	}
	if payment.IsCleanASCII(row.subjects[0].Text) {
		return false
	}
	transfer := row.DecodeTransfer()
	return transfer.HasISOIdentifierAsID()
}

// refuseMisreadRepeats refuses each of rows that is saved under a misread ID, with the same accounts, amount and date. Its
// sender may not be allowed to look that ID up. See journal/bugs/w251-misread-id-with-character-references.md.
func (t *Term) refuseMisreadRepeats(ctx context.Context, rows []Row) error {
	for index := range rows {
		row := &rows[index]
		if !t.mayBeSavedUnderMisreadID(row) {
			continue
		}
		var subjects []payment.Subject
		for _, spelling := range iso20022.ListMisreadSpellings(row.subjects[0].Text) {
			subjects = append(subjects, payment.Subject{Kind: payment.SubjectPaymentID, Text: spelling})
		}
		holders, err := t.config.Reads.FindHolders(ctx, t.config.Outbox, subjects)
		if err := t.handleReadError(err); err != nil {
			return err
		}
		submitted := row.DecodeTransfer()
		for _, holder := range holders {
			if holder == nil {
				continue
			}
			recorded := DecodeTransfer(holder)
			hasSameAccounts := mayBeSameAccount(recorded.Debtor, submitted.Debtor) && mayBeSameAccount(recorded.Creditor, submitted.Creditor)
			// A payment of protocol version 1 has no date.
			if hasSameAccounts && recorded.Amount == submitted.Amount && (recorded.Date == 0 || recorded.Date == submitted.Date) {
				row.refusal = payment.ReasonDuplicateID
			}
		}
	}
	return nil
}
