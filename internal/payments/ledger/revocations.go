package ledger

import (
	"encoding/binary"
	"maps"
	"slices"

	"mirova.example/viewsync/payment"
)

// The ledger holds this many revocations of a member with a replica, and of a participant.
const (
	maxRevocations            = 1024
	maxParticipantRevocations = 256
)

// revocationTable holds, by member and from versionRevocations, the latest revoked API tokens, the oldest first. A gateway
// reads them while its outbox is behind. See journal/bugs/x3106-revocations-are-ordered.md.
type revocationTable map[int][]payment.RevocationID

// addRevocation holds a recorded refusal of member if it stands for a revocation.
func (s *state) addRevocation(member int, refusal payment.Refusal) {
	id, isRevocation := payment.ParseRevocation(refusal)
	held := s.revocations[member]
	if !isRevocation || s.version < versionRevocations || slices.Contains(held, id) {
		return
	}
	limit := maxRevocations
	if s.isParticipant(member) {
		limit = maxParticipantRevocations
	}
	if s.revocations == nil {
		s.revocations = revocationTable{}
	}
	s.revocations[member] = append(held[max(0, len(held)+1-limit):], id)
}

// appendEncoding appends the number of members, and then the number and the list of each in ascending order.
func (t revocationTable) appendEncoding(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(t)))
	for _, member := range slices.Sorted(maps.Keys(t)) {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(member))
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(t[member])))
		// Execution waits for this loop, which appendList would run by reflection.
		for _, id := range t[member] {
			buffer = append(buffer, id[:]...)
		}
	}
	return buffer
}

func (d *stateDecoder) decodeRevocations() revocationTable {
	table := revocationTable{}
	var memberCount uint32
	d.decodeValue(&memberCount)
	for ; memberCount > 0 && d.err == nil; memberCount-- {
		var member uint16
		d.decodeValue(&member)
		table[int(member)] = decodeList[payment.RevocationID](d)
	}
	return table
}
