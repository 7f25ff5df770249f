package dispatch

// An earlier release may have saved a payment from an XML file under a garbled ID, which its sender may not be allowed to
// look up. See journal/bugs/w251-misread-id-with-character-references.md.

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// earlyIDIndex holds the IDs that are not ASCII in the outbox's records up to Config.LastEarlySequence.
type earlyIDIndex struct {
	start sync.Once
	// loaded is closed once byKey is complete. It is set by start.
	loaded chan struct{}
	byKey  map[misreadKey][]string
}

// misreadKey is equal for a transfer and each copy of it that has a garbled ID. It is a hash to save memory, and a collision costs only a comparison.
type misreadKey uint64

var misreadKeySeed = maphash.MakeSeed()

func newMisreadKey(paymentID string, purpose payment.Purpose, creditor string, amount int64) misreadKey {
	// Its original identifies a return.
	if purpose == payment.PurposeReturn {
		creditor = ""
	}
	return misreadKey(maphash.Comparable(misreadKeySeed, struct {
		amount                    int64
		unconvertedText, creditor string
	}{amount, iso20022.GetUnconvertedText(paymentID), payment.NormalizeAccountID(creditor)}))
}

// loadEarlyIDs starts the scan for t.earlyIDs unless that has begun, and returns its signal. A failed scan ends the term.
func (t *Term) loadEarlyIDs() <-chan struct{} {
	index := &t.earlyIDs
	index.start.Do(func() {
		index.loaded, index.byKey = make(chan struct{}), map[misreadKey][]string{}
		go t.runTask(func() {
			var transfer payment.Instruction
			err := t.config.Outbox.ScanRecordsUpTo(t.lifetime, t.config.LastEarlySequence, func(record *outgoingindex.Record) {
				if transfer.Interpret(record.GetContent()) == nil && transfer.Kind == payment.KindTransfer && !payment.IsCleanASCII(string(transfer.ID)) {
					savedID := string(transfer.ID)
					key := newMisreadKey(savedID, transfer.Purpose, string(transfer.Creditor), transfer.Amount)
					index.byKey[key] = append(index.byKey[key], savedID)
				}
			})
			if err != nil {
				t.end(err)
				return
			}
			close(index.loaded)
		})
	})
	return index.loaded
}

// mayBeSavedUnderMisreadID reports whether row is a return, or a payment from a pacs.008, whose ID an earlier release could have garbled.
func (t *Term) mayBeSavedUnderMisreadID(row *Row) bool {
	if !t.config.MayHaveMisreadIDs || row.kind != payment.KindTransfer || row.isLiquidity || row.data == nil {
		return false
	}
	if payment.IsCleanASCII(row.subjects[0].Text) {
		return false
	}
	transfer := row.DecodeTransfer()
	return transfer.Purpose == payment.PurposeReturn || transfer.HasISOIdentifierAsID()
}

// tryRefuseMisreadRepeats is refuseMisreadRepeats that waits for no scan, and reports whether it has succeeded.
func (t *Term) tryRefuseMisreadRepeats(ctx context.Context, rows []Row) bool {
	for index := range rows {
		if t.mayBeSavedUnderMisreadID(&rows[index]) && !wait.IsClosed(t.loadEarlyIDs()) {
			return false
		}
	}
	return t.refuseMisreadRepeats(ctx, rows) == nil
}

// refuseMisreadRepeats refuses each of rows that the member or a predecessor has saved under a misread ID.
func (t *Term) refuseMisreadRepeats(ctx context.Context, rows []Row) error {
	for index := range rows {
		row := &rows[index]
		if !t.mayBeSavedUnderMisreadID(row) {
			continue
		}
		if err := t.waitForSignal(ctx, t.loadEarlyIDs()); err != nil {
			return fmt.Errorf("the gateway is reading the IDs that earlier releases saved: %w", err)
		}
		submitted := row.DecodeTransfer()
		// The command of an earlier release may also have sent a file to a later gateway.
		var subjects []payment.Subject
		key := newMisreadKey(submitted.ID, submitted.Purpose, submitted.Creditor, submitted.Amount)
		for _, savedID := range slices.Concat(iso20022.ListMisreadSpellings(submitted.ID), t.earlyIDs.byKey[key]) {
			if iso20022.HasMisreadLength(submitted.ID, savedID) {
				subjects = append(subjects, payment.Subject{Kind: payment.SubjectPaymentID, Text: savedID})
			}
		}
		holders, err := t.config.Reads.FindHolders(ctx, t.config.Outbox, subjects)
		if err := t.handleReadError(err); err != nil {
			return err
		}
		inherited, err := t.ListInheritedRecords(ctx, subjects)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(append(slices.Concat(inherited...), holders...), func(holder *outgoingindex.Record) bool {
			return holder != nil && isMisreadCopy(new(DecodeTransfer(holder)), &submitted)
		}) {
			row.refusal = payment.ReasonDuplicateID
		}
	}
	return nil
}

// isMisreadCopy reports whether recorded has a garbled spelling of the ID of submitted and its amount, and either its original or its
// accounts and date.
func isMisreadCopy(recorded, submitted *payment.Transfer) bool {
	// A payment of protocol version 1 has no date.
	isSame := payment.MayBeSameAccount(recorded.Debtor, submitted.Debtor) && payment.MayBeSameAccount(recorded.Creditor, submitted.Creditor) &&
		(recorded.Date == 0 || recorded.Date == submitted.Date)
	if submitted.Purpose == payment.PurposeReturn {
		isSame = recorded.Original.Sequence == submitted.Original.Sequence && recorded.Original.Index == submitted.Original.Index
	}
	return isSame && recorded.Amount == submitted.Amount && iso20022.MayBeMisreadAs(submitted.ID, recorded.ID)
}
