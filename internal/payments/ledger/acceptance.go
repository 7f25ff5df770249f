package ledger

import (
	"math"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// maxBlockTimeLag is the age that the time of a block can have with the default timeouts, under any leader.
const maxBlockTimeLag = 10 * time.Second

// getLatestDeadline returns the latest deadline of a payment that requires acceptance, in a block with blockTime.
func (s *state) getLatestDeadline(blockTime time.Time) time.Time {
	if s.version >= versionDeadlineTolerance {
		blockTime = blockTime.Add(maxBlockTimeLag)
	}
	return blockTime.Add(payment.MaxAcceptanceTime)
}

// getReservationLimit returns the number of reservations that payer may have.
func (s *state) getReservationLimit(payer int) int {
	if s.isParticipant(payer) {
		return minReservationLimit
	}
	return min(max(sharedReservationLimit/s.countReplicaMembers(), minReservationLimit), maxReservationLimit)
}

// applyAcceptanceMode returns ReasonNone if transfer, which requires acceptance and has passed checkTransfer, settles at
// once. With ReasonReserved it has reserved the amount. The transfer is the next instruction of request.
func (ledger *Ledger) applyAcceptanceMode(request *application.Request, transfer *resolvedTransfer) payment.Reason {
	s := ledger.state
	switch mode := s.reservations.getMember(int(transfer.creditorMember)).mode; {
	case time.UnixMilli(int64(transfer.expiresAt)).After(s.getLatestDeadline(request.Time)):
		return payment.ReasonInvalidDeadline
	case mode == payment.AcceptanceAutomatic:
		return payment.ReasonNone
	case mode == payment.AcceptanceOffline:
		return payment.ReasonPayeeOffline
	case ledger.table.getBalance(int(transfer.debtor)) < transfer.amount:
		return payment.ReasonInsufficientFunds
	case s.reservations.getMember(request.Member).outgoing.getLength() >= s.getReservationLimit(request.Member):
		return payment.ReasonReservationLimit
	}
	index := ledger.recorder.getNextIndex()
	ledger.table.addBalance(int(transfer.debtor), -transfer.amount)
	s.reservations.addReservation(request.Member, payment.Position{Sequence: request.Sequence, Index: uint32(request.Index + index)}, &reservation{
		amount: transfer.amount, deadline: transfer.expiresAt, debtor: transfer.debtor, creditor: transfer.creditor,
		payee: transfer.creditorMember, isDated: transfer.date != 0, transferHash: hashTransfer(request.Instructions[index]),
	})
	return payment.ReasonReserved
}

// executeDecision executes the instruction of payment.KindDecision at index of request.
func (ledger *Ledger) executeDecision(request *application.Request, index int) payment.Result {
	s := ledger.state
	decision, _ := payment.DecodeDecision(request.Instructions[index]) // Decode has validated it.
	payer, reserved := s.findUndecided(request.Member, &decision)
	if reserved == nil {
		return payment.Result{Reason: payment.ReasonNotReserved}
	}
	ledger.addresses = ledger.table.prefetchBalances([]resolvedTransfer{{isResolved: true, debtor: reserved.debtor, creditor: reserved.creditor}}, ledger.addresses)
	outcome := reservationOutcome{
		execution: payment.Execution{Sequence: request.Sequence, Index: uint32(request.Index + index), Time: request.Time.UnixNano()},
		day:       s.calendar.Today,
	}
	hasPayerLeft := s.directory.members[payer].IsRetired
	switch {
	case reserved.deadline.HasPassed(request.Time):
		outcome.reason = payment.ReasonExpired
	case decision.Verdict == payment.VerdictRelease:
		return payment.Result{Reason: payment.ReasonUndecided}
	case decision.Verdict == payment.VerdictReject:
		outcome.reason = payment.ReasonRejectedByPayee
		outcome.reasonCode = decision.ReasonCode
	case hasPayerLeft:
		// A vote may have given the debtor to a member whose statement would lack the debit.
		outcome.reason = payment.ReasonAccountBlocked
	default:
		ledger.followMappingMove(reserved, &decision, payment.Position{Sequence: request.Sequence, Index: outcome.execution.Index})
		outcome.reason = s.statuses.checkAccount(int(reserved.creditor), payment.AccountCreditsBlocked)
	}
	result := payment.Result{
		Reason: outcome.reason, CreditorMember: int(reserved.payee), Today: outcome.day,
		Decided: payment.Decided{Reservation: decision.Reservation, Payer: uint16(payer), ReasonCode: outcome.reasonCode},
	}
	s.linkParticipants(request.Sequence, payer, &result)
	s.reservations.removeIncoming(payer, decision.Reservation, reserved)
	if outcome.reason == payment.ReasonNone {
		ledger.table.addBalance(int(reserved.creditor), reserved.amount)
		s.day.addPayment(payer, int(reserved.payee), reserved.amount)
	} else {
		ledger.table.addBalance(int(reserved.debtor), reserved.amount)
	}
	own := s.reservations.getMember(payer)
	if hasPayerLeft {
		own.outgoing.removeValue(decision.Reservation)
		return result
	}
	if reserved.isDated {
		s.retainPartition(payer, decision.Reservation.Sequence)
	}
	reserved.outcome = outcome
	own.decided.appendValue(reserved.getDecisionPosition(), decision.Reservation)
	return result
}

// recordOutcome executes the instruction of payment.KindRecordOutcome at index of request.
func (ledger *Ledger) recordOutcome(request *application.Request, index int) {
	position := payment.GetRecordedReservation(request.Instructions[index])
	own := ledger.state.reservations.getMember(request.Member)
	reserved := own.outgoing.findValue(position)
	var result payment.Result
	result.Reason, _ = ledger.state.checkSessionAndDate(request, 0, true)
	isDated := false
	if result.Reason == payment.ReasonNone {
		result = describeOutcome(reserved)
	}
	if result.Decided.Execution.Sequence != 0 {
		isDated = reserved.isDated
		own.decided.removeValue(reserved.getDecisionPosition())
		own.outgoing.removeValue(position)
	}
	ledger.finishTransfer(request, &result, isDated)
}

// describeOutcome returns a result whose Decided is zero if reserved is nil or undecided.
func describeOutcome(reserved *reservation) payment.Result {
	switch {
	case reserved == nil:
		return payment.Result{Reason: payment.ReasonNotReserved}
	case !reserved.isDecided():
		return payment.Result{Reason: payment.ReasonUndecided}
	}
	outcome := &reserved.outcome
	return payment.Result{
		Reason: outcome.reason, CreditorMember: int(reserved.payee),
		Decided: payment.Decided{Day: outcome.day, ReasonCode: outcome.reasonCode, Execution: outcome.execution},
	}
}

// queryOutcomes returns the response to payment.AppendOutcomeQuery for member.
func (t *reservationTable) queryOutcomes(member int, reservations []payment.Position) (response []byte) {
	own := t.getMember(member)
	for _, position := range reservations {
		response = payment.AppendQueriedOutcome(response, describeOutcome(own.outgoing.findValue(position)))
	}
	return response
}

// endReservationsOfFormerMembers removes the outcomes that no payer is left to record, and releases the reservations
// that neither party is left to end.
func (ledger *Ledger) endReservationsOfFormerMembers() {
	s := ledger.state
	for payer, own := range s.reservations.members {
		if own == nil || !s.directory.members[payer].IsRetired {
			continue
		}
		var remaining positionList[reservation]
		for position, reserved := range own.outgoing.listValues(payment.Position{}) {
			switch {
			case reserved.isDecided():
			case s.directory.members[reserved.payee].IsRetired:
				ledger.table.addBalance(int(reserved.debtor), reserved.amount)
				s.reservations.removeIncoming(payer, position, reserved)
			default:
				remaining.appendValue(position, *reserved)
			}
		}
		own.outgoing = remaining
		own.decided = positionList[payment.Position]{}
	}
}

// readPosition executes payment.KindReadPosition.
func (s *state) readPosition(member int) payment.Result {
	own, totals := s.reservations.getMember(member), &s.day.members[member]
	position := payment.MemberPosition{
		NetAmount: getSaturatedNetPosition(totals), IncomingAmount: own.incomingAmount, IncomingCount: uint32(own.incoming.getLength()),
		OutgoingCount: uint32(own.outgoing.getLength() - own.decided.getLength()), DecidedCount: uint32(own.decided.getLength()), Mode: own.mode,
	}
	if position.IncomingCount > 0 {
		position.OldestIncomingSequence = own.incoming.keys[0].sequence
	}
	reservedAmount := own.outgoingAmount
	for _, former := range s.listFormerPayers(member) {
		inherited := s.reservations.getMember(former)
		position.OutgoingCount += uint32(inherited.outgoing.getLength())
		reservedAmount += inherited.outgoingAmount
	}
	return payment.Result{Today: s.calendar.Today, Balance: totals.Closing, ReservedAmount: reservedAmount, Position: position}
}

func getSaturatedNetPosition(totals *payment.MemberDay) int64 {
	switch net := totals.GetNetPosition(); {
	case net.IsInt64():
		return net.Int64()
	case net.Sign() < 0:
		return math.MinInt64
	default:
		return math.MaxInt64
	}
}
