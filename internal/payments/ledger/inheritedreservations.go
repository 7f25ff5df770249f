package ledger

import (
	"sort"

	"mirova.example/viewsync/payment"
)

// A reservation stays with its payer after that has left. From versionInheritedReservations, the new owner of the payer's
// accounts sees it in its position and may release it.

// listFormerPayers returns the former members whose reservations member has inherited.
func (s *state) listFormerPayers(member int) []int {
	if s.version < versionInheritedReservations {
		return nil
	}
	return s.directory.predecessors[member]
}

// findReleasingPayer returns the payer, member or one of listFormerPayers, that has a reservation at position.
func (s *state) findReleasingPayer(member int, position payment.Position) int {
	for _, former := range s.listFormerPayers(member) {
		if s.reservations.getMember(former).outgoing.findValue(position) != nil {
			return former
		}
	}
	return member
}

// listOutgoing returns a list that has member's own and inherited reservations from cursor on, or more than one page of them.
func (s *state) listOutgoing(member int, cursor payment.Position) *positionList[reservation] {
	formerPayers := s.listFormerPayers(member)
	if len(formerPayers) == 0 {
		return &s.reservations.getMember(member).outgoing
	}
	merged := &positionList[reservation]{}
	for _, payer := range append([]int{member}, formerPayers...) {
		maxLength := merged.getLength() + payment.MaxReservationPageSize + 1
		for position, reserved := range s.reservations.getMember(payer).outgoing.listValues(cursor) {
			if merged.getLength() == maxLength {
				break
			}
			merged.appendValue(position, *reserved)
		}
	}
	sort.Sort(merged)
	return merged
}
