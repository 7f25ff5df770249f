package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"mirova.example/viewsync/payment"
)

// With participants, a day has one view for all members with a replica, and one for each participant. The first shows
// all participants together as payment.OtherMembers. In a participant's view that entry is every other member, without
// balances. The totals therefore grow linearly with the participants, and none sees the position of another member.

// ParticipantRetentionDays is the number of closed days with blocks for which the ledger keeps each participant's
// balances and turnover. It covers a financial year and the time to close its books.
const ParticipantRetentionDays = 400

// externalTurnovers sums the payments of the open day that have a participant on either side.
type externalTurnovers struct {
	firstParticipant int
	// members is indexed by member.
	members []memberTurnover
	// betweenParticipants sums those with a participant on both sides.
	betweenParticipants payment.Turnover
}

// memberTurnover holds what a member paid to other members, received from them, and moved between its own accounts.
type memberTurnover struct{ Sent, Received, Internal payment.Turnover }

func (x *externalTurnovers) addPayment(payer, payee int, amount int64) {
	if min(payer, payee) >= x.firstParticipant {
		x.betweenParticipants.AddTransfer(amount)
	}
	if payer == payee {
		x.members[payer].Internal.AddTransfer(amount)
		return
	}
	x.members[payer].Sent.AddTransfer(amount)
	x.members[payee].Received.AddTransfer(amount)
}

// appendFlow skips a flow without turnover.
func appendFlow(flows []payment.Flow, payer, payee int, turnover payment.Turnover) []payment.Flow {
	if turnover.Count == 0 {
		return flows
	}
	return append(flows, payment.Flow{Payer: payer, Payee: payee, Turnover: turnover})
}

// getSharedView returns the Members and MemberNumbers that members with a replica see of the open day.
func (s *state) getSharedView() *payment.Day {
	if s.participants == nil {
		return &payment.Day{Members: slices.Clone(s.day.members)}
	}
	var sum payment.MemberDay
	for index := int(s.participants.FirstMember); index < len(s.day.members); index++ {
		sum.Add(&s.day.members[index])
	}
	view := &payment.Day{Members: append(slices.Clone(s.day.members[:s.participants.ReplicaCount]), sum)}
	for member := range int(s.participants.ReplicaCount) {
		view.MemberNumbers = append(view.MemberNumbers, member)
	}
	view.MemberNumbers = append(view.MemberNumbers, payment.OtherMembers)
	return view
}

// listSharedFlows returns the Flows of getSharedView.
func (s *state) listSharedFlows() (flows []payment.Flow) {
	external, others := s.day.external, s.countReplicaMembers()
	for payer, row := range s.day.flows[:others] {
		for payee, turnover := range row {
			flows = appendFlow(flows, payer, payee, turnover)
		}
		if external != nil {
			flows = appendFlow(flows, payer, others, external.members[payer].Sent)
		}
	}
	if external == nil {
		return flows
	}
	for payee := range others {
		flows = appendFlow(flows, others, payee, external.members[payee].Received)
	}
	return appendFlow(flows, others, others, external.betweenParticipants)
}

// participantDay is one participant's part of a closed day.
type participantDay struct {
	balances payment.MemberDay
	memberTurnover
}

// visitWords calls visit with each field, and stores its result there.
func (p *participantDay) visitWords(visit func(uint64) uint64) {
	for _, balance := range [...]*int64{&p.balances.Opening, &p.balances.Closing, &p.balances.Reassigned} {
		*balance = int64(visit(uint64(*balance)))
	}
	for _, turnover := range [...]*payment.Turnover{&p.balances.Funded, &p.balances.Defunded, &p.Sent, &p.Received, &p.Internal} {
		// A turnover without a transfer takes one byte.
		turnover.Count = visit(turnover.Count)
		if turnover.Count > 0 {
			turnover.Low = visit(turnover.Low)
			turnover.High = visit(turnover.High)
		}
	}
}

func (p *participantDay) appendEncoding(buffer []byte) []byte {
	p.visitWords(func(word uint64) uint64 {
		buffer = binary.AppendUvarint(buffer, word)
		return word
	})
	return buffer
}

// decodeParticipantDay returns the zero value for empty data.
func decodeParticipantDay(data []byte) (day participantDay, rest []byte) {
	day.visitWords(func(uint64) uint64 {
		value, size := binary.Uvarint(data)
		data = data[max(size, 0):]
		return value
	})
	return day, data
}

// closedParticipantDays holds the participantDay of each participant that a closed day has had.
type closedParticipantDays struct {
	encoded []byte
	// offsets locates each in encoded. It is nil until the first read.
	offsets []uint32
}

// closeParticipantDays returns the participants' part of the open day, and clears their turnovers.
func (s *state) closeParticipantDays() (closed closedParticipantDays) {
	external := s.day.external
	if external == nil {
		return closed
	}
	for member := external.firstParticipant; member < len(s.day.members); member++ {
		day := participantDay{s.day.members[member], external.members[member]}
		closed.encoded = day.appendEncoding(closed.encoded)
	}
	clear(external.members)
	external.betweenParticipants = payment.Turnover{}
	return closed
}

// getDay returns the zero value for a participant that joined later.
func (c *closedParticipantDays) getDay(index int) participantDay {
	if c.offsets == nil {
		for rest := c.encoded; len(rest) > 0 && len(c.offsets) < payment.MaxMemberCount; _, rest = decodeParticipantDay(rest) {
			c.offsets = append(c.offsets, uint32(len(c.encoded)-len(rest)))
		}
	}
	if index >= len(c.offsets) {
		return participantDay{}
	}
	day, _ := decodeParticipantDay(c.encoded[c.offsets[index]:])
	return day
}

// findExpiredDay returns the latest closed day that is beyond ParticipantRetentionDays, or nil.
func (s *state) findExpiredDay() *closedDay {
	if len(s.closedDays) <= ParticipantRetentionDays {
		return nil
	}
	return &s.closedDays[len(s.closedDays)-1-ParticipantRetentionDays]
}

// maxOwnDaySize exceeds each part of the encoding of a participant's day.
const maxOwnDaySize = 256

var emptyFlowsDigest = sha256.Sum256(payment.AppendFlows(nil, nil))

// appendOwnDay is encodeDay for the participant member, and appends the two parts to the empty summary and flows. An expired day keeps
// its blocks, and has no members. It allocates nothing else, because an ordered read of a few bytes runs it each time.
func (s *state) appendOwnDay(summary, flows []byte, member int, date payment.Date, closed *closedDay) (_, _ []byte) {
	var members [2]payment.MemberDay
	day := payment.Day{Date: date, IsClosed: closed != nil, Members: members[:], MemberNumbers: []int{member, payment.OtherMembers}}
	if closed == nil {
		day.FirstSequence, day.CloseTime = s.day.firstSequence, s.closeTime.UnixNano()
		members[0] = payment.MemberDay{Opening: s.day.members[member].Opening, Reassigned: s.day.members[member].Reassigned}
		return day.AppendSummary(summary), flows
	}
	var own participantDay
	if expired := s.findExpiredDay(); expired != nil && closed.date <= expired.date {
		day.Members, day.MemberNumbers = nil, nil
	} else {
		own = closed.participants.getDay(member - int(s.participants.FirstMember))
	}
	members[0] = own.balances
	day.FirstSequence = closed.firstSequence
	day.LastSequence, day.CloseTime = payment.PeekDayEnd(closed.summary)
	ownFlows := make([]payment.Flow, 0, 3)
	if date == closed.date {
		ownFlows = appendFlow(ownFlows, 0, 0, own.Internal)
		ownFlows = appendFlow(ownFlows, 0, 1, own.Sent)
		ownFlows = appendFlow(ownFlows, 1, 0, own.Received)
	} else {
		day.FirstSequence = day.LastSequence + 1
		carryBalances(members[:])
	}
	flows = payment.AppendFlows(flows, ownFlows)
	if day.FlowsDigest = emptyFlowsDigest; len(ownFlows) > 0 {
		day.FlowsDigest = sha256.Sum256(flows)
	}
	return day.AppendSummary(summary), flows
}

// appendParticipantDays appends betweenParticipants, the memberTurnover of each member that has any after its number,
// and for each closed day the list closedParticipantDays.encoded.
func (s *state) appendParticipantDays(buffer []byte) []byte {
	external := s.day.external
	var active []byte
	for member := range external.members {
		if turnover := &external.members[member]; *turnover != (memberTurnover{}) {
			active = binary.AppendUvarint(active, uint64(member))
			day := participantDay{memberTurnover: *turnover}
			active = day.appendEncoding(active)
		}
	}
	buffer = appendList(appendValue(buffer, &external.betweenParticipants), active)
	for index := range s.closedDays {
		buffer = appendList(buffer, s.closedDays[index].participants.encoded)
	}
	return buffer
}

func (d *stateDecoder) decodeParticipantDays(s *state) {
	external := &externalTurnovers{firstParticipant: int(s.participants.FirstMember), members: make([]memberTurnover, len(s.payers))}
	d.decodeValue(&external.betweenParticipants)
	for active := decodeList[byte](d); len(active) > 0; {
		member, size := binary.Uvarint(active)
		if size <= 0 {
			member = payment.MaxMemberCount
		}
		if d.requireBelow("member with turnover", int(min(member, payment.MaxMemberCount)), len(s.payers)); d.err != nil {
			return
		}
		var day participantDay
		day, active = decodeParticipantDay(active[size:])
		external.members[member] = day.memberTurnover
	}
	for index := range s.closedDays {
		s.closedDays[index].participants.encoded = decodeList[byte](d)
	}
	s.day.external = external
}
