package statement

import (
	"context"
	"errors"
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// maxAuditedPayments bounds the recent payments of an auditedHistory, which then drops the older half.
const maxAuditedPayments = 1 << 19

var errOriginalNotHeld = errors.New("the original precedes the payments that the audit has kept")

// auditedPayment is a payment of the member with the returns that name it.
type auditedPayment struct {
	*sentPayment
	position payment.Position
	returns  []receivedReturn
}

// auditedHistory is the returnHistory of an offline statement. It takes the blocks of the statement's day and of the duplicate window before it.
type auditedHistory struct {
	ledger  *ledger.Ledger
	decoder entryDecoder
	// recent holds, in order, all payments of the member from first up to the end of block lastSequence.
	recent       []*auditedPayment
	first        payment.Position
	lastSequence protocol.Sequence
	// named holds each original that a return of the day names, or nil if recent has shown that it does not exist.
	named map[payment.Position]*auditedPayment
}

func newAuditedHistory(audited *ledger.Ledger, member protocol.MemberID) *auditedHistory {
	return &auditedHistory{ledger: audited, decoder: entryDecoder{member: member}, named: map[payment.Position]*auditedPayment{}}
}

// isWithinWindow reports whether a payment in block sequence can be returned on date, unless a vote changes the window.
func (h *auditedHistory) isWithinWindow(sequence protocol.Sequence, date payment.Date) bool {
	// The statement's member may have joined after that block, but every ledger has member 0.
	caller := application.Context{Member: 0, Sequence: uint64(sequence)}
	read := func(query []byte) payment.Result {
		// A ledger of protocol version 1 gives no response, and its blocks have no day.
		response, _ := h.ledger.Query(caller, query)
		result, _ := payment.DecodeResult(response)
		return result
	}
	day, calendar := read(payment.AppendFindDay(nil, uint64(sequence))).Partition, read(payment.AppendReadPayer(nil))
	return day <= date && date-day <= calendar.Today-calendar.Cutoff
}

// addBlock takes the entries of block sequence, and does not keep them.
func (h *auditedHistory) addBlock(sequence protocol.Sequence, entries []query.Entry, isOfDay bool) {
	if sequence != h.lastSequence+1 {
		h.recent, h.first = nil, payment.Position{Sequence: uint64(sequence)}
	}
	h.lastSequence = sequence
	for _, entry := range entries {
		switch {
		case !h.decoder.decodeEntry(&entry):
		case h.decoder.isReceivedReturn():
			h.addReturn(&entry, isOfDay)
		case h.decoder.isSentPayment():
			if len(h.recent) == maxAuditedPayments {
				h.recent = slices.Delete(h.recent, 0, maxAuditedPayments/2)
				h.first = h.recent[0].position
			}
			h.recent = append(h.recent, &auditedPayment{sentPayment: h.decoder.copySentPayment(&entry), position: getPosition(&entry)})
		}
	}
}

func (h *auditedHistory) addReturn(entry *query.Entry, isOfDay bool) {
	link := h.decoder.instruction.CopyOriginal()
	position := payment.Position{Sequence: link.Sequence, Index: link.Index}
	original := h.named[position]
	index, exists := slices.BinarySearchFunc(h.recent, position, func(sent *auditedPayment, position payment.Position) int { return sent.position.Compare(position) })
	if exists {
		original = h.recent[index]
	}
	if isOfDay && position.Compare(h.first) >= 0 && position.Compare(getPosition(entry)) < 0 {
		h.named[position] = original
	}
	if original != nil && len(original.returns) <= maxReturnsPerOriginal {
		original.returns = append(original.returns, receivedReturn{getPosition(entry), entry.Member, h.decoder.instruction.Amount})
	}
}

func (*auditedHistory) setPage([]query.Entry) {}

func (h *auditedHistory) readOriginal(_ context.Context, position payment.Position) (*sentPayment, error) {
	switch original, isKnown := h.named[position]; {
	case !isKnown:
		return nil, errOriginalNotHeld
	case original == nil:
		return nil, nil
	default:
		return original.sentPayment, nil
	}
}

func (h *auditedHistory) listReturns(_ context.Context, original, last payment.Position) ([]receivedReturn, error) {
	return cutReturns(h.named[original].returns, last)
}

func (h *auditedHistory) queryBankCodes(context.Context, protocol.Sequence) ([]byte, error) {
	return h.ledger.Query(application.Context{Member: int(h.decoder.member)}, payment.AppendQueryBankCodes(nil, 0))
}
