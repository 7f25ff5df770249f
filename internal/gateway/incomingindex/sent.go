package incomingindex

// The index of a former member also stands in for its outbox, within the duplicate window, and a second one
// for its undated payments. See journal/successor-ids.md.

import (
	"bytes"
	"context"
	"slices"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/payment"
)

// sentKeyMask is the keyMask of a record whose keys are those of appendSentKeys.
const sentKeyMask = 1 << 7

// The keys of sent payments begin with control characters, which no identifier contains.
const (
	sentIDPrefix          = "\x01"
	sentUETRPrefix        = "\x02"
	sentTransactionPrefix = "\x03"
)

// maxTransactionMatches suffices to show that a transaction ID is ambiguous.
const maxTransactionMatches = 2

// datedBypassDelay is the time that an index of undated payments gets before AllowsDatedBypass can hold.
const datedBypassDelay = 10 * time.Second

// decodeSentInstruction decodes entry into instruction, and reports whether it is a payment or return that has used up its ID.
// The ledger itself holds the IDs of fundings and defundings.
func decodeSentInstruction(entry *query.Entry, instruction *payment.Instruction) bool {
	result, err := payment.DecodeResult(entry.Result)
	if err != nil || !result.IsRecorded() || instruction.Interpret(entry.Instruction) != nil {
		return false
	}
	return instruction.Kind == payment.KindTransfer && !instruction.Purpose.IsLiquidity()
}

func getSentKey(subject payment.Subject) string {
	if subject.Kind == payment.SubjectUETR {
		return sentUETRPrefix + subject.Text
	}
	return sentIDPrefix + payment.CleanPaymentID(subject.Text)
}

func appendSentKeys(keys []string, transfer *payment.Instruction) []string {
	keys = append(keys, getSentKey(payment.Subject{Kind: payment.SubjectPaymentID, Text: string(transfer.ID)}))
	if len(transfer.UETR) > 0 {
		keys = append(keys, getSentKey(payment.Subject{Kind: payment.SubjectUETR, Text: string(transfer.UETR)}))
	}
	if transactionID := outgoingindex.GetSecondaryTransactionID(transfer); transactionID != "" {
		keys = append(keys, sentTransactionPrefix+transactionID)
	}
	return keys
}

// decodeSentEntry returns the entry in value, or nil if that executed before cutoff. It shares no memory with value.
func decodeSentEntry(value []byte, cutoff payment.Date) *query.Entry {
	var stored record
	_ = protocol.Decode(bytes.Clone(value), &stored) // The store has decoded it with listKeys.
	if stored.day != 0 && stored.day < cutoff {
		return nil
	}
	return &stored.entry
}

// ListUnexpired returns the indexes that may hold a payment which is undated, or from cutoff on. It is free without predecessors.
func (p *Predecessors) ListUnexpired(cutoff payment.Date) (unexpired []*Index) {
	for _, index := range p.ListIndexes() {
		if !index.hasExpired(cutoff) {
			unexpired = append(unexpired, index)
		}
		if !index.undated.isEmpty.Load() && !index.undated.isWaived() {
			unexpired = append(unexpired, index.undated)
		}
	}
	return unexpired
}

// hasExpired reports whether the former member is known to have left before cutoff.
func (x *Index) hasExpired(cutoff payment.Date) bool {
	day := x.retirementDay.Load()
	return day != nil && *day < cutoff
}

// AllowsDatedBypass reports whether dated payments do not wait for the rest of this index of undated payments. That holds only for a member
// that left before both cutoff and protocol version 6: an upgrade starts its index, when its blocks may have been offline for years.
func (x *Index) AllowsDatedBypass(cutoff payment.Date) bool {
	if !x.isUndated || x.IsComplete() || !x.window.hasExpired(cutoff) || time.Since(x.creationTime) < datedBypassDelay {
		return false
	}
	return x.retirement <= x.Reader.GetEpochs().FindLastSequenceBefore(protocol.Version6)
}

// FindSent returns, for each subject, the latest outcome of a payment with that identifier which the former member sent from
// cutoff on or without a date, or nil. A reserved payment may have a decision that only ApplyDecisions finds. It first waits as WaitUntilCovered does.
func (x *Index) FindSent(ctx context.Context, subjects []payment.Subject, cutoff payment.Date) ([]*query.Entry, error) {
	store, err := x.waitForBlock(ctx, x.retirement)
	if err != nil {
		return nil, err
	}
	return x.readSent(ctx, store, subjects, cutoff)
}

func (x *Index) readSent(ctx context.Context, store *recordstore.Store, subjects []payment.Subject, cutoff payment.Date) ([]*query.Entry, error) {
	keys := make([]string, len(subjects))
	for index, subject := range subjects {
		keys[index] = getSentKey(subject)
	}
	entries := make([]*query.Entry, len(subjects))
	err := x.readValues(ctx, store, keys, func(index int, value []byte) (isLast bool) {
		entries[index] = SelectLater(entries[index], decodeSentEntry(value, cutoff))
		return false
	})
	if err == nil && x.isUndated {
		err = x.applyOutcomes(ctx, store, entries)
	}
	return entries, err
}

// ListSent returns, for each subject, the result of FindSent unless that is nil, and then its payments of protocol version 1.
// If isPartial is set, it does not wait, and searches the blocks that the index has read.
func (x *Index) ListSent(ctx context.Context, subjects []payment.Subject, cutoff payment.Date, isPartial bool) ([][]*query.Entry, error) {
	last := x.retirement
	if isPartial {
		last = 0
	}
	lists := make([][]*query.Entry, len(subjects))
	store, err := x.waitForBlock(ctx, last)
	if store == nil {
		return lists, err
	}
	entries, err := x.readSent(ctx, store, subjects, cutoff)
	for index := 0; index < len(entries) && err == nil; index++ {
		if entries[index] != nil {
			lists[index], err = x.listSentInVersion1(ctx, store, subjects[index])
			lists[index] = slices.Insert(lists[index], 0, entries[index])
		}
	}
	return lists, err
}

// listSentInVersion1 returns the payments with the ID of subject that the former member sent under protocol version 1, in which
// several could have one ID.
func (x *Index) listSentInVersion1(ctx context.Context, store *recordstore.Store, subject payment.Subject) (entries []*query.Entry, _ error) {
	if !x.isUndated || subject.Kind != payment.SubjectPaymentID || x.Reader.GetEpochs().GetCommittee(0).Version != protocol.Version1 {
		return nil, nil
	}
	err := x.readValues(ctx, store, []string{getSentKey(subject)}, func(_ int, value []byte) (isLast bool) {
		if entry := decodeSentEntry(value, 0); entry.Time == 0 {
			entries = append(entries, entry)
		}
		return false
	})
	return entries, err
}

// SelectLater returns the entry with the later position. Either may be nil.
func SelectLater(first, second *query.Entry) *query.Entry {
	if first == nil || second != nil && getPosition(first).Compare(getPosition(second)) < 0 {
		return second
	}
	return first
}

func getPosition(entry *query.Entry) payment.Position {
	return payment.Position{Sequence: uint64(entry.Sequence), Index: entry.Index}
}

// FindSentTransaction is FindSent for the payments that have transactionID as their ID or as their transaction ID, and that
// satisfy isSelected. It returns at least two if there are several.
func (x *Index) FindSentTransaction(ctx context.Context, transactionID string, cutoff payment.Date, isSelected func(*query.Entry) bool) ([]*query.Entry, error) {
	subjects := []payment.Subject{{Kind: payment.SubjectPaymentID, Text: transactionID}}
	err := x.visitValues(ctx, []string{sentTransactionPrefix + transactionID}, x.retirement, func(_ int, value []byte) (isLast bool) {
		entry := decodeSentEntry(value, cutoff)
		if entry == nil || !isSelected(entry) {
			return false
		}
		var transfer payment.Instruction
		decodeSentInstruction(entry, &transfer)
		// The reservation and the decision of one payment have a record each.
		if subject := (payment.Subject{Kind: payment.SubjectPaymentID, Text: string(transfer.ID)}); !slices.Contains(subjects, subject) {
			subjects = append(subjects, subject)
		}
		return len(subjects) > maxTransactionMatches
	})
	if err != nil {
		return nil, err
	}
	entries, err := x.FindSent(ctx, subjects, cutoff)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(entries, func(entry *query.Entry) bool { return entry == nil || !isSelected(entry) }), nil
}
