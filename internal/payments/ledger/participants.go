package ledger

import (
	"encoding/binary"
	"fmt"
	"math"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

const keysPerParticipant = 2

// participantTable is the state of the members without a replica. They are members like any other in the directory,
// in state.payers and in openDay.members, so those lists also have the unused numbers below FirstMember.
type participantTable struct {
	participantRange
	// entries is indexed by the distance from FirstMember.
	entries []participantState
}

type participantRange struct {
	// FirstMember and FirstKey are those of the first participant. The members below ReplicaCount have, or had, a replica.
	FirstMember, FirstKey, ReplicaCount uint16
}

type participantState struct {
	keys [keysPerParticipant]keyState
	// generation is that of application.Participant.
	generation uint64
	// lastLinkedSequence is the block of the last payment.Link to the participant.
	lastLinkedSequence uint64
	// maskedLink is the first link of that block. It matters only during the block, so snapshots omit it.
	maskedLink payment.Link
}

// isParticipant accepts any number.
func (s *state) isParticipant(member int) bool {
	return s.participants != nil && member >= int(s.participants.FirstMember)
}

// isUnusedNumber reports whether member lies between the members with a replica and the participants.
func (s *state) isUnusedNumber(member int) bool {
	return s.participants != nil && member >= int(s.participants.ReplicaCount) && !s.isParticipant(member)
}

// countReplicaMembers returns the number of members that have, or had, a replica.
func (s *state) countReplicaMembers() int {
	if s.participants == nil {
		return len(s.payers)
	}
	return int(s.participants.ReplicaCount)
}

func (s *state) getParticipant(member int) *participantState {
	return &s.participants.entries[member-int(s.participants.FirstMember)]
}

// getGeneration returns that of a participant's latest keys, and 0 for any other member.
func (s *state) getGeneration(member int) int {
	if !s.isParticipant(member) {
		return 0
	}
	return int(s.getParticipant(member).generation)
}

// getKey returns nil if no member has had key.
func (s *state) getKey(key int) *keyState {
	if key < len(s.keys) {
		return &s.keys[key]
	}
	if s.participants == nil {
		return nil
	}
	offset := key - int(s.participants.FirstKey)
	if offset < 0 || offset >= keysPerParticipant*len(s.participants.entries) {
		return nil
	}
	return &s.participants.entries[offset/keysPerParticipant].keys[offset%keysPerParticipant]
}

// UpdateParticipants implements application.ParticipantHost.
func (ledger *Ledger) UpdateParticipants(context application.Context, participants []application.Participant) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	ledger.table.sequence = context.Sequence
	s, first := ledger.state, participants[0]
	if s.participants == nil {
		replicaCount := min(len(s.payers), first.Member)
		s.participants = &participantTable{participantRange: participantRange{uint16(first.Member), uint16(first.ClientKey), uint16(replicaCount)}}
		s.day.external = &externalTurnovers{firstParticipant: first.Member}
	}
	if first.Member >= int(s.participants.FirstMember)+len(s.participants.entries) {
		ledger.addParticipants(participants)
		return
	}
	for _, changed := range participants {
		ledger.retireParticipantKeys(changed)
	}
}

func (ledger *Ledger) addParticipants(added []application.Participant) {
	s, memberCount := ledger.state, added[len(added)-1].Member+1
	ledger.updateDirectory(func(d *directorySource) {
		d.addMembers(memberCount)
		for _, participant := range added {
			d.members[participant.Member].AccountQuota = payment.MaxParticipantOpenedAccounts
		}
	})
	ledger.extendMemberLists(memberCount)
	s.recoveries = extendList(s.recoveries, len(s.payers))
	s.day.external.members = extendList(s.day.external.members, len(s.payers))
	s.invalidateOpenDay()
	for _, participant := range added {
		key := keyState{Member: uint16(participant.Member)}
		s.participants.entries = append(s.participants.entries, participantState{keys: [...]keyState{key, key}})
	}
}

// retireParticipantKeys ends the paying session. Its number must not stay in the fence, since a new key may use it again.
func (ledger *Ledger) retireParticipantKeys(changed application.Participant) {
	s := ledger.state
	entry := s.getParticipant(changed.Member)
	entry.generation = uint64(changed.Generation)
	for slot := range entry.keys {
		entry.keys[slot].HighestClaimant = 0
	}
	s.payers[changed.Member].Session = math.MaxUint64
	if changed.IsSuspended {
		s.recoveries[changed.Member] = recovery{LastUndatedSequence: s.recoveries[changed.Member].LastUndatedSequence}
	}
	if changed.IsRemoved {
		ledger.updateDirectory(func(d *directorySource) { d.members[changed.Member].IsRetired = true })
		ledger.endReservationsOfFormerMembers()
	}
}

// linkParticipants sets the Links of result, which block sequence produces, to those of payer and of its CreditorMember
// that are participants.
func (s *state) linkParticipants(sequence uint64, payer int, result *payment.Result) {
	if s.participants == nil {
		return
	}
	linkCount := 0
	for side, member := range [...]int{payer, result.CreditorMember} {
		if !s.isParticipant(member) || side > 0 && member == payer {
			continue
		}
		result.Links[linkCount] = s.addLink(member, sequence)
		linkCount++
	}
}

// addLink returns a link to the participant member in block sequence.
func (s *state) addLink(member int, sequence uint64) payment.Link {
	entry := s.getParticipant(member)
	if entry.lastLinkedSequence == sequence && s.linkKey.masksBlock(sequence) {
		return entry.maskedLink
	}
	entry.maskedLink = s.linkKey.toggleMask(payment.NewLink(member, sequence, entry.lastLinkedSequence), sequence)
	entry.lastLinkedSequence = sequence
	return entry.maskedLink
}

// GetLastLinkedSequence implements application.ParticipantHost.
func (ledger *Ledger) GetLastLinkedSequence(member int) uint64 {
	ledger.mutex.RLock()
	defer ledger.mutex.RUnlock()
	if s := ledger.state; s != nil && s.isParticipant(member) && member < len(s.payers) {
		return s.getParticipant(member).lastLinkedSequence
	}
	return 0
}

// AppendLinks implements application.ParticipantHost.
func (ledger *Ledger) AppendLinks(links []application.Link, encoded []byte, sequence uint64) []application.Link {
	result, _ := payment.DecodeResult(encoded) // The result of a failed request has no link.
	key := ledger.linkKey.Load()
	for _, link := range result.Links {
		if link == 0 {
			continue
		}
		if key != nil {
			link = key.toggleMask(link, sequence)
		}
		links = append(links, application.Link{Member: link.GetMember(), PreviousSequence: link.GetPreviousSequence(sequence)})
	}
	return links
}

// parseReplicaMember is parseActiveMember for a role that needs the whole history.
func (ledger *Ledger) parseReplicaMember(text string) (int, error) {
	member, err := ledger.parseActiveMember(text)
	if err == nil && ledger.state.isParticipant(member) {
		err = fmt.Errorf("member %d is a participant, expected a member with a replica", member)
	}
	return member, err
}

// listWords returns the fields that a snapshot holds.
func (p *participantState) listWords() [6]*uint64 {
	client, gateway := &p.keys[0], &p.keys[1]
	return [...]*uint64{&p.generation, &p.lastLinkedSequence, &client.HighestClaimant, &client.LastSequence, &gateway.HighestClaimant, &gateway.LastSequence}
}

// appendParticipants appends nothing if there is none. Otherwise it appends participantRange, the words of each
// participant, and the parts of the days that participantdays.go adds.
func (s *state) appendParticipants(buffer []byte) []byte {
	if s.participants == nil {
		return buffer
	}
	buffer = appendValue(buffer, &s.participants.participantRange)
	for index := range s.participants.entries {
		for _, word := range s.participants.entries[index].listWords() {
			buffer = binary.LittleEndian.AppendUint64(buffer, *word)
		}
	}
	return s.appendParticipantDays(buffer)
}

// decodeParticipants decodes the last section of a state, if that has it.
func (d *stateDecoder) decodeParticipants(s *state) {
	if len(d.data) == 0 || d.err != nil {
		return
	}
	table := &participantTable{}
	d.decodeValue(&table.participantRange)
	d.requireBelow("first participant", int(table.FirstMember), len(s.payers))
	d.requireBelow("replica count", int(table.ReplicaCount), int(table.FirstMember)+1)
	for member := int(table.FirstMember); member < len(s.payers) && d.err == nil; member++ {
		key := keyState{Member: uint16(member)}
		entry := participantState{keys: [...]keyState{key, key}}
		for _, word := range entry.listWords() {
			d.decodeValue(word)
		}
		table.entries = append(table.entries, entry)
	}
	s.participants = table
	d.decodeParticipantDays(s)
}
