package ledger

import (
	"bytes"
	"maps"
	"slices"

	"mirova.example/viewsync/payment"
)

// formerMapping is a settlement account that another has replaced. Its fields are encoded in order.
type formerMapping struct {
	Code    paddedBankCode
	Account uint32
	// End is the position of the instruction that replaced Account, and EndDay its business day, or that of a later payment to Account.
	End    payment.Position
	EndDay payment.Date
}

// formerMappingTable holds, from versionMappingMoves, the replaced settlement accounts on which a payment that can still
// be returned may have settled.
type formerMappingTable struct {
	// byCode has lists in order of End.
	byCode map[paddedBankCode][]formerMapping
	// encoded is the table's part of a snapshot, or nil after a change.
	encoded []byte
}

func (t *formerMappingTable) addMapping(added formerMapping) {
	if t.byCode == nil {
		t.byCode = map[paddedBankCode][]formerMapping{}
	}
	t.byCode[added.Code] = append(t.byCode[added.Code], added)
	t.encoded = nil
}

// countMappings returns the number of former mappings of code whose account belongs to member.
func (t *formerMappingTable) countMappings(code paddedBankCode, member int, owners accountOwners) (count int) {
	for _, former := range t.byCode[code] {
		if owners.getOwner(former.Account) == member {
			count++
		}
	}
	return count
}

// findAccount returns the settlement account that code had at position, unless that is still the current one.
func (t *formerMappingTable) findAccount(code paddedBankCode, position payment.Position) (account uint32, exists bool) {
	for _, former := range t.byCode[code] {
		if position.Compare(former.End) < 0 {
			return former.Account, true
		}
	}
	return 0, false
}

// findLastOwnMapping returns the last former mapping of code whose account belongs to member and that ended before position, or nil.
func (t *formerMappingTable) findLastOwnMapping(code paddedBankCode, position payment.Position, member int, owners accountOwners) *formerMapping {
	mappings := t.byCode[code]
	for index := len(mappings) - 1; index >= 0; index-- {
		if former := &mappings[index]; former.End.Compare(position) < 0 && owners.getOwner(former.Account) == member {
			return former
		}
	}
	return nil
}

// extendMapping keeps former, which is in the table, until day leaves the duplicate window.
func (t *formerMappingTable) extendMapping(former *formerMapping, day payment.Date) {
	if former.EndDay < day {
		former.EndDay = day
		t.encoded = nil
	}
}

// dropMappings removes the mappings that ended before cutoff.
func (t *formerMappingTable) dropMappings(cutoff payment.Date) {
	for code, mappings := range t.byCode {
		t.byCode[code] = slices.DeleteFunc(mappings, func(former formerMapping) bool { return former.EndDay < cutoff })
	}
	maps.DeleteFunc(t.byCode, func(_ paddedBankCode, mappings []formerMapping) bool { return len(mappings) == 0 })
	t.encoded = nil
}

func (t *formerMappingTable) appendEncoding(buffer []byte) []byte {
	if t.encoded == nil {
		mappings := slices.Concat(slices.Collect(maps.Values(t.byCode))...)
		slices.SortStableFunc(mappings, func(a, b formerMapping) int { return bytes.Compare(a.Code[:], b.Code[:]) })
		t.encoded = appendList(nil, mappings)
	}
	return append(buffer, t.encoded...)
}

func (d *stateDecoder) decodeFormerMappings(t *formerMappingTable, accountCount int) {
	for _, former := range decodeList[formerMapping](d) {
		d.requireBelow("former settlement account", int(former.Account), accountCount)
		t.addMapping(former)
	}
}
