package ledger

import (
	"crypto/sha256"
	"time"

	"mirova.example/viewsync/payment"
)

const (
	// sharedReservationLimit is divided among the members, because every snapshot holds all reservations.
	sharedReservationLimit = 1 << 20
	maxReservationLimit    = 1 << 16
	minReservationLimit    = 256

	transferHashSize = 20
)

// reservation is a payment whose amount has left the available balance of its debtor. It lasts until the payer has
// recorded its outcome.
type reservation struct {
	amount           int64
	deadline         payment.Deadline
	debtor, creditor uint32
	payee            uint16
	isDated          bool
	// transferHash identifies the transfer, which a decision must repeat.
	transferHash [transferHashSize]byte
	outcome      reservationOutcome
}

// reservationOutcome is zero until a decision has ended the reservation.
type reservationOutcome struct {
	execution  payment.Execution
	day        payment.Date
	reason     payment.Reason
	reasonCode payment.ReasonCode
}

func (r *reservation) isDecided() bool { return r.outcome.execution.Sequence != 0 }

func (r *reservation) getDecisionPosition() payment.Position {
	return payment.Position{Sequence: r.outcome.execution.Sequence, Index: r.outcome.execution.Index}
}

func hashTransfer(transfer []byte) [transferHashSize]byte {
	digest := sha256.Sum256(transfer)
	return [transferHashSize]byte(digest[:])
}

// memberReservations is the part of a reservationTable that concerns one member. Snapshots hold mode, settingSequence and outgoing.
type memberReservations struct {
	mode payment.AcceptanceMode
	// settingSequence is the read sequence of the latest applied payment.KindSequencedSetting.
	settingSequence uint64
	// outgoing holds the member's own reservations.
	outgoing positionList[reservation]
	// decided maps the position of each decision in outgoing to that of its reservation.
	decided positionList[payment.Position]
	// incoming holds the undecided reservations of which the member is the payee.
	incoming positionList[incomingReservation]
	// outgoingAmount and incomingAmount are sums over the undecided reservations.
	outgoingAmount, incomingAmount int64
}

type incomingReservation struct {
	deadline payment.Deadline
	payer    uint16
}

// reservationTable holds the reservations and acceptance modes of all members.
type reservationTable struct {
	// members has nil for a member that has never used either.
	members []*memberReservations
	// accountAmounts holds the sum of the undecided reservations of each debtor that has one.
	accountAmounts map[uint32]int64
}

func (t *reservationTable) getMember(member int) *memberReservations {
	t.members = extendList(t.members, member+1)
	if t.members[member] == nil {
		t.members[member] = &memberReservations{}
	}
	return t.members[member]
}

// addReservation adds an undecided or, from a snapshot, a decided reservation of payer.
func (t *reservationTable) addReservation(payer int, position payment.Position, added *reservation) {
	own := t.getMember(payer)
	own.outgoing.appendValue(position, *added)
	if added.isDecided() {
		own.decided.appendValue(added.getDecisionPosition(), position)
		return
	}
	t.getMember(int(added.payee)).incoming.appendValue(position, incomingReservation{deadline: added.deadline, payer: uint16(payer)})
	t.addAmount(payer, added, added.amount)
}

func (t *reservationTable) addAmount(payer int, reserved *reservation, change int64) {
	t.members[payer].outgoingAmount += change
	t.members[reserved.payee].incomingAmount += change
	if t.accountAmounts == nil {
		t.accountAmounts = map[uint32]int64{}
	}
	if sum := t.accountAmounts[reserved.debtor] + change; sum != 0 {
		t.accountAmounts[reserved.debtor] = sum
	} else {
		delete(t.accountAmounts, reserved.debtor)
	}
}

// removeIncoming takes the undecided reservation of payer at position out of its payee's list and out of the sums.
func (t *reservationTable) removeIncoming(payer int, position payment.Position, reserved *reservation) {
	t.members[reserved.payee].incoming.removeValue(position)
	t.addAmount(payer, reserved, -reserved.amount)
}

// findLatestDeadline returns that of the undecided reservations, if there is any.
func (t *reservationTable) findLatestDeadline() (_ time.Time, exists bool) {
	var latest payment.Deadline
	for _, own := range t.members {
		if own == nil {
			continue
		}
		for _, incoming := range own.incoming.listValues(payment.Position{}) {
			latest = max(latest, incoming.deadline)
		}
	}
	return time.UnixMilli(int64(latest)), latest != 0
}

// findUndecided returns the reservation that member may end with decision, or nil.
func (s *state) findUndecided(member int, decision *payment.Decision) (payer int, _ *reservation) {
	switch incoming := s.reservations.getMember(member).incoming.findValue(decision.Reservation); {
	case incoming != nil:
		payer = int(incoming.payer)
	case decision.Verdict == payment.VerdictRelease:
		payer = s.findReleasingPayer(member, decision.Reservation)
	default:
		return 0, nil
	}
	found := s.reservations.members[payer].outgoing.findValue(decision.Reservation)
	if found == nil || found.isDecided() || found.transferHash != hashTransfer(decision.Transfer) {
		return 0, nil
	}
	return payer, found
}

// queryReservations returns the response to payment.KindQueryReservations for member.
func (s *state) queryReservations(member int, query payment.ReservationQuery) []byte {
	own := s.reservations.getMember(member)
	isOverdue := func(deadline payment.Deadline) bool { return deadline < query.Time }
	switch query.List {
	case payment.ListOverdueOutgoing:
		return encodePage(s.listOutgoing(member, query.Cursor), query.Cursor, func(position payment.Position, current *reservation) (payment.Position, bool) {
			return position, !current.isDecided() && isOverdue(current.deadline)
		})
	case payment.ListOverdueIncoming:
		return encodePage(&own.incoming, query.Cursor, func(position payment.Position, current *incomingReservation) (payment.Position, bool) {
			return position, isOverdue(current.deadline)
		})
	default:
		return encodePage(&own.decided, query.Cursor, func(_ payment.Position, reservation *payment.Position) (payment.Position, bool) {
			return *reservation, true
		})
	}
}

// encodePage applies selectReservation to the entries of list from cursor on.
func encodePage[T any](list *positionList[T], cursor payment.Position, selectReservation func(payment.Position, *T) (payment.Position, bool)) []byte {
	page := payment.ReservationPage{Cursor: cursor, IsLast: true}
	examinedCount := 0
	for position, value := range list.listValues(cursor) {
		if examinedCount == payment.MaxReservationPageSize {
			page.IsLast = false
			break
		}
		examinedCount++
		page.Cursor = payment.Position{Sequence: position.Sequence, Index: position.Index + 1}
		if reservation, isSelected := selectReservation(position, value); isSelected {
			page.Reservations = append(page.Reservations, reservation)
		}
	}
	return payment.EncodeReservationPage(&page)
}
