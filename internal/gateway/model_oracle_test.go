package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/query/querytest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

var modelCurrency = payment.Currency{Code: "EUR", Exponent: 2}

// modelRequest is a payment or return that a member sends any number of times. Only requests that differ in
// nothing but the original share a reference.
type modelRequest struct {
	api.Payment
	member protocol.MemberID
	// creationSequence is the last block before it was first sent.
	creationSequence protocol.Sequence
}

// modelRecord is a transfer that has used up its ID.
type modelRecord struct {
	*api.OrderedPayment
	day           payment.Date
	isReportedNew bool
}

// modelInstant is the state of the chain at the start or at the end of a call.
type modelInstant struct {
	sequence protocol.Sequence
	today    payment.Date
}

func (i modelInstant) getCutoff() payment.Date { return i.today - windowDays }

// holdsID reports whether record has executed, and holds its ID.
func (i modelInstant) holdsID(record *modelRecord) bool {
	return record.Sequence <= i.sequence && (record.Date == "" || record.day >= i.getCutoff())
}

// modelOracle checks the history, and the gateways' answers against it. It shares no matching or duplicate rule with the product.
type modelOracle struct {
	t     *testing.T
	chain *querytest.Chain
	// keyrings holds that of each member.
	keyrings []payment.Opener
	now      modelInstant
	requests []*modelRequest
	records  []*modelRecord
	// checkLiquidity, unless it is nil, checks the fundings and defundings in place of addRecord.
	checkLiquidity func(*api.OrderedPayment)
}

func parseModelAmount(text string) int64 {
	amount, _ := modelCurrency.ParseAmount(text)
	return amount
}

func isOmittedOrEqual(given, actual string) bool { return given == "" || given == actual }

// namesOriginal reports whether record is a payment to the request's member of which everything in its original is true.
func (r *modelRequest) namesOriginal(record *modelRecord) bool {
	o := r.Original
	return record.Purpose == "" && record.Status == payment.StatusSettled && *record.CreditorMember == r.member &&
		(o.Sequence == 0 || o.Sequence == record.Sequence && *o.Index == record.Index) && (o.Member == nil || *o.Member == record.Member) &&
		isOmittedOrEqual(o.ID, record.ID) && isOmittedOrEqual(o.UETR, record.UETR) && isOmittedOrEqual(o.TransactionID, cmp.Or(record.TransactionID, record.ID)) &&
		isOmittedOrEqual(o.InstructionID, record.InstructionID) && isOmittedOrEqual(o.EndToEndID, record.EndToEndID) && isOmittedOrEqual(o.Amount, record.Amount) &&
		isOmittedOrEqual(o.Debtor, record.Debtor) && isOmittedOrEqual(o.Creditor, record.Creditor)
}

func (o *modelOracle) selectRecords(isSelected func(*modelRecord) bool) []*modelRecord {
	return slices.DeleteFunc(slices.Clone(o.records), func(record *modelRecord) bool { return !isSelected(record) })
}

func (o *modelOracle) findRecordAt(position api.Position) *modelRecord {
	return cmp.Or(o.selectRecords(func(record *modelRecord) bool { return record.Position == position })...)
}

func (o *modelOracle) findOriginal(returned *modelRecord) *modelRecord {
	return o.findRecordAt(api.Position{Sequence: returned.Original.Sequence, Index: *returned.Original.Index})
}

// isExecutionOf reports whether record moves the amount of request between the parties that request names.
func (o *modelOracle) isExecutionOf(request *modelRequest, record *modelRecord) bool {
	if request.member != record.Member || request.ID != record.ID || request.Reference != record.Reference || request.Amount != record.Amount || request.Purpose != record.Purpose {
		return false
	}
	if !request.IsReturn() {
		return request.Payment == record.Payment
	}
	original := o.findOriginal(record)
	return original != nil && request.namesOriginal(original) && record.Debtor == cmp.Or(request.Debtor, original.Creditor) &&
		record.Creditor == original.Debtor && *record.ExpectedCreditorMember == original.Member
}

func (o *modelOracle) sumReturns(original *modelRecord) (sum int64) {
	for _, record := range o.records {
		if record.IsReturn() && record.Status == payment.StatusSettled && o.findOriginal(record) == original {
			sum += parseModelAmount(record.Amount)
		}
	}
	return sum
}

// readHistory checks the blocks that it has not read yet.
func (o *modelOracle) readHistory() modelInstant {
	view := querytest.View{Chain: o.chain, HasBlock: func(protocol.Sequence) bool { return true }}
	for last := o.chain.GetLastSequence(); o.now.sequence < last; o.now.sequence++ {
		block, err := view.ReadExecutedBlock(o.t.Context(), o.now.sequence+1)
		require.NoError(o.t, err)
		entries, err := query.AppendBlockEntries(nil, &block.FullBlock, block.Results)
		require.NoError(o.t, err)
		for index := range entries {
			o.now.today = payment.GetDate(entries[index].Time.ToTime())
			ordered, err := api.DecodeEntry(&entries[index], modelCurrency, o.keyrings[entries[index].Member])
			require.NoError(o.t, err)
			if ordered != nil && ordered.IsLiquidity() && o.checkLiquidity != nil {
				o.checkLiquidity(ordered)
			} else if ordered != nil && !slices.Contains([]string{"future_date", "expired_date"}, ordered.Reason) {
				o.addRecord(&modelRecord{OrderedPayment: ordered, day: o.now.today})
			}
		}
	}
	return o.now
}

func (o *modelOracle) addRecord(record *modelRecord) {
	if earlier := o.selectRecords(func(other *modelRecord) bool { return other.Reference == record.Reference }); len(earlier) > 0 {
		o.t.Fatalf("executed twice: %s, at %v and %v", record.Reference, earlier[0].Position, record.Position)
	}
	require.Equal(o.t, record.BusinessDay == record.day || record.BusinessDay == 0 && record.Date == "", true)
	o.records = append(o.records, record)
	requests := slices.DeleteFunc(slices.Clone(o.requests), func(request *modelRequest) bool { return !o.isExecutionOf(request, record) })
	if len(requests) == 0 {
		o.t.Fatalf("not what the request named: %s", formatJSON(record.OrderedPayment))
	}
	if !record.IsReturn() {
		return
	}
	original := o.findOriginal(record)
	if sum := o.sumReturns(original); sum > parseModelAmount(original.Amount) {
		o.t.Fatalf("returned too much: %d minor units of %s", sum, formatJSON(original.OrderedPayment))
	}
	if !slices.ContainsFunc(requests, func(request *modelRequest) bool {
		return !slices.ContainsFunc(o.listOriginals(request, request.creationSequence, o.now.getCutoff()), func(other *modelRecord) bool { return other != original })
	}) {
		o.t.Fatalf("chose among several originals: %s", formatJSON(record.OrderedPayment))
	}
}

func (o *modelOracle) listOriginals(request *modelRequest, last protocol.Sequence, cutoff payment.Date) []*modelRecord {
	return o.selectRecords(func(record *modelRecord) bool {
		return request.IsReturn() && record.Sequence <= last && record.day >= cutoff && request.namesOriginal(record)
	})
}

// checkOutcome checks the answer to a call that began at start, and that ended before the last readHistory.
func (o *modelOracle) checkOutcome(request *modelRequest, outcome *api.Outcome, start modelInstant, mayHaveForgottenReturns bool) error {
	if outcome.Position != nil {
		record := o.findRecordAt(*outcome.Position)
		switch {
		case record == nil || !o.isExecutionOf(request, record) || formatJSON(outcome.Result) != formatJSON(record.Result) || !outcome.Time.Equal(record.Time):
			return fmt.Errorf("the position holds %s", formatJSON(record))
		case !outcome.Repeated && record.isReportedNew:
			return fmt.Errorf("an earlier outcome at %v was not repeated either", record.Position)
		}
		record.isReportedNew = record.isReportedNew || !outcome.Repeated
		return nil
	}
	for _, record := range o.selectRecords(func(record *modelRecord) bool {
		return record.Sequence <= start.sequence && o.isExecutionOf(request, record)
	}) {
		isForgotten := outcome.Status == payment.StatusUnknown && (outcome.Reason != "duplicate_id" || mayHaveForgottenReturns)
		if !isForgotten || o.now.holdsID(record) {
			return fmt.Errorf("the request has executed at %v", record.Position)
		}
	}
	mustBeUnknown := outcome.Reason == "expired_date" || outcome.Reason == "duplicate_id"
	if (outcome.Status == payment.StatusUnknown) != mustBeUnknown && (mustBeUnknown || !mayHaveForgottenReturns) {
		return fmt.Errorf("the status of %s is %s", outcome.Reason, outcome.Status)
	}
	if !o.wasReasonTrue(request, outcome.Reason, start) {
		return fmt.Errorf("%s was true at no time from %+v to %+v", outcome.Reason, start, o.now)
	}
	return nil
}

func (o *modelOracle) wasReasonTrue(request *modelRequest, reason string, start modelInstant) bool {
	date, _ := payment.ParseDate(request.Date)
	possibleOriginals := o.listOriginals(request, o.now.sequence, start.getCutoff())
	switch reason {
	case "future_date":
		return date > start.today
	case "expired_date":
		return date != 0 && date < o.now.getCutoff() || request.IsReturn() && slices.ContainsFunc(o.records, func(record *modelRecord) bool {
			return record.day < o.now.getCutoff() && (record.Sequence == request.Original.Sequence || slices.Contains(possibleOriginals, record))
		})
	case "duplicate_id":
		return slices.ContainsFunc(o.records, func(record *modelRecord) bool {
			return record.Member == request.member && (record.ID == request.ID || request.UETR != "" && record.UETR == request.UETR) &&
				modelInstant{o.now.sequence, start.today}.holdsID(record) && !o.isExecutionOf(request, record)
		})
	case "unknown_original":
		return request.IsReturn() && len(o.listOriginals(request, start.sequence, o.now.getCutoff())) == 0
	case "ambiguous_original":
		return len(possibleOriginals) > 1
	case "return_exceeds_original":
		return slices.ContainsFunc(possibleOriginals, func(original *modelRecord) bool {
			return o.sumReturns(original)+parseModelAmount(request.Amount) > parseModelAmount(original.Amount)
		})
	}
	return false
}

// checkLookup checks found, which is nil for not_found, against the records that have the identifier.
func (o *modelOracle) checkLookup(found *api.OrderedPayment, hasIdentifier func(*modelRecord) bool, start modelInstant) error {
	records := o.selectRecords(hasIdentifier)
	if found != nil && !slices.ContainsFunc(records, func(record *modelRecord) bool { return formatJSON(record.OrderedPayment) == formatJSON(found) }) {
		return fmt.Errorf("none of the %d records with the identifier is the answer", len(records))
	}
	for _, record := range records {
		if record.Sequence <= start.sequence && o.now.holdsID(record) && (found == nil || found.Precedes(record.Position)) {
			return fmt.Errorf("the record at %v holds the identifier", record.Position)
		}
	}
	return nil
}
