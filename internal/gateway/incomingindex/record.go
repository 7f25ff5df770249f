package incomingindex

import (
	"errors"
	"maps"
	"slices"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

const (
	// MaxPaymentsPerIdentifier is the number of payments that may share an identifier by which one of them is found.
	MaxPaymentsPerIdentifier = 1024
	maxCountedKeys           = 1 << 16
)

// DecodeSettled returns the transfer that entry settled on day, or nil. The result shares no memory with entry.
func DecodeSettled(entry *query.Entry, day payment.Date) *payment.SettledPayment {
	instruction := outgoingindex.InstructionPool.Get().(*payment.Instruction)
	defer outgoingindex.InstructionPool.Put(instruction)
	result, err := payment.DecodeResult(entry.Result)
	if err != nil || result.Reason != payment.ReasonNone || instruction.Decode(entry.Instruction) != nil || instruction.Kind != payment.KindTransfer {
		return nil
	}
	return &payment.SettledPayment{
		Transfer: instruction.CopyTransfer(), Sequence: uint64(entry.Sequence), Index: entry.Index,
		Member: int(entry.Member), CreditorMember: result.CreditorMember, Day: day,
	}
}

// record is a value of the store: a payment that the member received, or a return that a former member made.
type record struct {
	entry query.Entry
	day   payment.Date
	// keyMask has a bit for each value of listIdentifiers that is a key.
	keyMask uint8
}

// Code implements protocol.Codable.
func (r *record) Code(c *protocol.Codec) {
	protocol.Uint16(c, &r.day)
	protocol.Uint8(c, &r.keyMask)
	r.entry.Code(c)
}

func decodeRecord(value []byte) (settled *payment.SettledPayment, keyMask uint8, _ error) {
	var stored record
	if err := protocol.Decode(value, &stored); err != nil {
		return nil, 0, err
	}
	if settled = DecodeSettled(&stored.entry, stored.day); settled == nil {
		return nil, 0, errors.New("the record is not a settled transfer")
	}
	return settled, stored.keyMask, nil
}

func listIdentifiers(transfer *payment.Transfer) [5]string {
	return [...]string{transfer.ID, transfer.UETR, transfer.TransactionID, transfer.InstructionID, transfer.EndToEndID}
}

// getReturnsKey returns the key of the returns of the payment at a position. It is longer than the key of the position.
func getReturnsKey(sequence uint64, index uint32) string {
	return outgoingindex.GetPositionKey(sequence, index) + "returns"
}

// listKeys puts all kinds of identifier in one key space, so equal identifiers of a payment take one index entry.
func listKeys(value []byte) ([]string, error) {
	settled, keyMask, err := decodeRecord(value)
	if err != nil {
		return nil, err
	}
	if original := &settled.Transfer.Original; settled.Transfer.Purpose == payment.PurposeReturn {
		return []string{getReturnsKey(original.Sequence, original.Index)}, nil
	}
	keys := []string{outgoingindex.GetPositionKey(settled.Sequence, settled.Index)}
	for index, identifier := range listIdentifiers(&settled.Transfer) {
		if keyMask&(1<<index) != 0 {
			keys = append(keys, identifier)
		}
	}
	return keys, nil
}

// encodeEntry returns the value for an entry of day, or nil if the index does not hold such an entry.
func (x *Index) encodeEntry(entry *query.Entry, day payment.Date) []byte {
	if creditor, _ := payment.PeekCreditorMember(entry.Result); creditor != int(x.Identity.Member) && x.retirement == 0 {
		return nil
	}
	settled, stored, member := DecodeSettled(entry, day), record{entry: *entry, day: day}, int(x.Identity.Member)
	switch {
	case settled == nil:
		return nil
	case settled.Transfer.Purpose == payment.PurposePayment && settled.CreditorMember == member:
		identifiers := listIdentifiers(&settled.Transfer)
		for index, identifier := range identifiers {
			if identifier != "" && !slices.Contains(identifiers[:index], identifier) && x.keyCounts.admitKey(identifier, day) {
				stored.keyMask |= 1 << index
			}
		}
	case settled.Transfer.Purpose != payment.PurposeReturn || settled.Member != member || x.retirement == 0:
		return nil
	}
	return protocol.Encode(&stored)
}

// keyCounter keeps an identifier that payers repeat, such as NOTPROVIDED, from filling one bucket of the store.
type keyCounter struct {
	day payment.Date
	// counts holds lower bounds of the number of records of day with each key. It forgets the rare keys.
	counts map[string]int
}

// admitKey counts key, and reports false only if more than MaxPaymentsPerIdentifier records of day have it. Those
// expire with the record that lacks the key, so no lookup trusts the key meanwhile.
func (c *keyCounter) admitKey(key string, day payment.Date) bool {
	if c.counts == nil || c.day != day {
		c.day, c.counts = day, map[string]int{}
	}
	if len(c.counts) == maxCountedKeys {
		for threshold := 1; len(c.counts) > maxCountedKeys/2; threshold *= 2 {
			maps.DeleteFunc(c.counts, func(_ string, count int) bool { return count <= threshold })
		}
	}
	c.counts[key]++
	return c.counts[key] <= MaxPaymentsPerIdentifier+1
}
