package checker

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// ledgerAcceptance holds reservations and settlement accounts. Unlike the product's ledger, the checker leaves a reserved
// amount in its debtor's balance until it settles.
type ledgerAcceptance struct {
	modes        map[int]payment.AcceptanceMode
	reservations map[payment.Position]*ledgerReservation
	// reservedAmounts is by account index, and reservationCounts by payer.
	reservedAmounts   map[int]int64
	reservationCounts map[int]int
	// settingSequences is by member.
	settingSequences map[int]uint64
	// settlementAccounts is by bank code.
	settlementAccounts map[string]ledgerAccount
	// mappingMoves holds, from version 6, every replacement of a settlement account in order, by bank code.
	mappingMoves map[string][]mappingMove
	// unassignedMappingCounts is by member.
	unassignedMappingCounts map[int]int
	// committee is that of the latest call.
	committee *protocol.Committee
	// instructionData is the encoding of sequentialLedger.instruction.
	instructionData []byte
}

type ledgerReservation struct {
	data             []byte
	transfer         payment.Transfer
	day              payment.Date
	debtor, creditor ledgerAccount
	// outcome is nil until a decision. It is then the result of payment.KindRecordOutcome, without its partition.
	outcome *payment.Result
}

func newLedgerAcceptance() ledgerAcceptance {
	return ledgerAcceptance{
		modes: map[int]payment.AcceptanceMode{}, reservations: map[payment.Position]*ledgerReservation{},
		reservedAmounts: map[int]int64{}, reservationCounts: map[int]int{}, settlementAccounts: map[string]ledgerAccount{},
		settingSequences: map[int]uint64{}, mappingMoves: map[string][]mappingMove{}, unassignedMappingCounts: map[int]int{},
	}
}

func (a *ledgerAcceptance) removeReservation(position payment.Position) {
	a.reservationCounts[a.reservations[position].debtor.owner]--
	delete(a.reservations, position)
}

func (l *sequentialLedger) getAvailableBalance(account ledgerAccount) int64 {
	return l.balances[account.index] - l.acceptance.reservedAmounts[account.index]
}

func (l *sequentialLedger) describeAccount(account ledgerAccount) payment.Result {
	return payment.Result{
		Balance: l.balances[account.index], ReservedAmount: l.acceptance.reservedAmounts[account.index], AccountStatus: l.statuses[account.index],
	}
}

func (l *sequentialLedger) executeSequencedSetting(call *ledgerCall, data []byte) payment.Result {
	readSequence, setting, _ := payment.DecodeSequencedSetting(data)
	lastSequence := l.acceptance.settingSequences[call.getMember()]
	if readSequence < lastSequence || readSequence == lastSequence && call.committee.Version >= protocol.Version6 && l.mayUndoSetting(call, readSequence, setting) {
		return payment.Result{Reason: payment.ReasonExpired}
	}
	result := l.executeAcceptanceInstruction(call, setting)
	if result.Reason == payment.ReasonNone {
		l.acceptance.settingSequences[call.getMember()] = min(readSequence, call.sequence)
	}
	return result
}

func (l *sequentialLedger) mayUndoSetting(call *ledgerCall, readSequence uint64, setting []byte) bool {
	if payment.Kind(setting[0]) == payment.KindSetAcceptance {
		return l.acceptance.modes[call.getMember()] != payment.AcceptanceMode(setting[1])
	}
	code, accountID, _ := payment.DecodeSetSettlementAccount(setting)
	account, reason := l.findAccount(call.committee.Version, accountID, call.getMember())
	isMove := reason == payment.ReasonNone && account.owner == call.getMember() && account.index != l.acceptance.settlementAccounts[string(code)].index
	return isMove && l.hasMovedAfter(string(code), payment.Position{Sequence: readSequence, Index: math.MaxUint32})
}

func (l *sequentialLedger) executeAcceptanceInstruction(call *ledgerCall, data []byte) payment.Result {
	switch payment.Kind(data[0]) {
	case payment.KindSequencedSetting:
		return l.executeSequencedSetting(call, data)
	case payment.KindSetAcceptance:
		l.acceptance.modes[call.getMember()] = payment.AcceptanceMode(data[1])
		return payment.Result{}
	case payment.KindDecision:
		return l.executeDecision(call, data)
	case payment.KindRecordOutcome:
		return l.recordOutcome(call, data)
	case payment.KindReadPosition:
		return l.readPosition(call)
	case payment.KindSetSettlementAccount:
		return payment.Result{Reason: l.setSettlementAccount(call, data)}
	default:
		return payment.Result{Reason: payment.ReasonMalformed}
	}
}

func (l *sequentialLedger) checkAcceptance(call *ledgerCall, creditor ledgerAccount) payment.Reason {
	maxLifetime := time.Minute
	if call.committee.Version >= protocol.Version6 {
		maxLifetime = 70 * time.Second
	}
	switch {
	case time.UnixMilli(int64(l.instruction.ExpiresAt)).Sub(call.time.ToTime()) > maxLifetime:
		return payment.ReasonInvalidDeadline
	case l.acceptance.modes[creditor.owner] == payment.AcceptanceOffline:
		return payment.ReasonPayeeOffline
	}
	return payment.ReasonNone
}

func (l *sequentialLedger) reserveAmount(call *ledgerCall, debtor, creditor ledgerAccount) payment.Result {
	a := &l.acceptance
	if a.reservationCounts[debtor.owner] >= min(max(1<<20/call.committee.MemberCount(), 256), 1<<16) {
		return payment.Result{Reason: payment.ReasonReservationLimit}
	}
	a.reservations[payment.Position{Sequence: call.sequence, Index: uint32(call.index)}] = &ledgerReservation{
		data: bytes.Clone(a.instructionData), transfer: l.instruction.CopyTransfer(), day: l.today, debtor: debtor, creditor: creditor,
	}
	a.reservationCounts[debtor.owner]++
	a.reservedAmounts[debtor.index] += l.instruction.Amount
	return payment.Result{Reason: payment.ReasonReserved, CreditorMember: creditor.owner}
}

// actsForPayer reports whether the caller is payer or, from version 6, owns its accounts.
func (l *sequentialLedger) actsForPayer(call *ledgerCall, payer int) bool {
	return call.getMember() == payer || call.committee.Version >= protocol.Version6 && call.getMember() == l.getOwner(payer)
}

func (l *sequentialLedger) executeDecision(call *ledgerCall, data []byte) payment.Result {
	decision, _ := payment.DecodeDecision(data)
	reserved := l.acceptance.reservations[decision.Reservation]
	if reserved == nil || reserved.outcome != nil || !bytes.Equal(reserved.data, decision.Transfer) {
		return payment.Result{Reason: payment.ReasonNotReserved}
	}
	payer, payee := reserved.debtor.owner, reserved.creditor.owner
	isRelease := decision.Verdict == payment.VerdictRelease
	hasPayerLeft := !call.committee.IsActive(protocol.MemberID(payer))
	result := payment.Result{CreditorMember: payee}
	switch {
	case call.getMember() != payee && (!l.actsForPayer(call, payer) || !isRelease):
		return payment.Result{Reason: payment.ReasonNotReserved}
	case call.time.ToTime().After(time.UnixMilli(int64(reserved.transfer.ExpiresAt))):
		result.Reason = payment.ReasonExpired
	case isRelease:
		return payment.Result{Reason: payment.ReasonUndecided}
	case decision.Verdict == payment.VerdictReject:
		result.Reason = payment.ReasonRejectedByPayee
		result.Decided.ReasonCode = decision.ReasonCode
	case hasPayerLeft:
		result.Reason = payment.ReasonAccountBlocked
	default:
		l.followMappingMove(reserved, decision.Reservation)
		result.Reason = l.checkStatus(reserved.creditor, payment.AccountCreditsBlocked)
	}
	l.acceptance.reservedAmounts[reserved.debtor.index] -= reserved.transfer.Amount
	if result.Reason == payment.ReasonNone {
		l.balances[reserved.debtor.index] -= reserved.transfer.Amount
		l.balances[reserved.creditor.index] += reserved.transfer.Amount
		_ = l.instruction.Decode(reserved.data) // It was valid when it was reserved.
		l.addTransfer(call, payer, payee)
	}
	reserved.outcome = new(result)
	reserved.outcome.Decided.Day = l.today
	reserved.outcome.Decided.Execution = payment.Execution{Sequence: call.sequence, Index: uint32(call.index), Time: call.time.ToTime().UnixNano()}
	if hasPayerLeft {
		l.acceptance.removeReservation(decision.Reservation)
	} else if call.committee.Version >= protocol.Version6 && reserved.transfer.Date != 0 && reserved.day >= l.cutoff {
		l.getPayer(payer).decisionDays[[2]payment.Date{reserved.day, l.today}] = true
	}
	result.Today = l.today
	result.Decided.Reservation = decision.Reservation
	result.Decided.Payer = uint16(payer)
	return result
}

func (l *sequentialLedger) recordOutcome(call *ledgerCall, data []byte) payment.Result {
	position := payment.GetRecordedReservation(data)
	reserved := l.acceptance.reservations[position]
	switch {
	case !l.getPayer(call.getMember()).isPayingSession(call):
		return payment.Result{Reason: payment.ReasonNotPayingSession}
	case reserved == nil || reserved.debtor.owner != call.getMember():
		return payment.Result{Reason: payment.ReasonNotReserved}
	case reserved.outcome == nil:
		return payment.Result{Reason: payment.ReasonUndecided}
	}
	l.acceptance.removeReservation(position)
	return l.addRecord(call, data, reserved.transfer.Date, *reserved.outcome)
}

func (l *sequentialLedger) endReservationsOfFormerMembers(committee *protocol.Committee) {
	if committee == l.acceptance.committee {
		return
	}
	l.acceptance.committee = committee
	for position, reserved := range maps.Clone(l.acceptance.reservations) {
		switch {
		case committee.IsActive(protocol.MemberID(reserved.debtor.owner)):
		case reserved.outcome != nil:
			l.acceptance.removeReservation(position)
		case !committee.IsActive(protocol.MemberID(reserved.creditor.owner)):
			l.acceptance.reservedAmounts[reserved.debtor.index] -= reserved.transfer.Amount
			l.acceptance.removeReservation(position)
		}
	}
}

func (l *sequentialLedger) releaseAbandonedReservations(call *ledgerCall) {
	if call.committee.Version < protocol.Version6 {
		return
	}
	for position, reserved := range maps.Clone(l.acceptance.reservations) {
		isOverdue := reserved.outcome == nil && slices.ContainsFunc(l.closedDays, func(day *payment.Day) bool {
			closeTime := time.Unix(0, day.CloseTime)
			return closeTime.After(time.UnixMilli(int64(reserved.transfer.ExpiresAt))) && call.time.ToTime().Sub(closeTime) >= 30*time.Second
		})
		if isOverdue && reserved.transfer.Date != 0 && reserved.day < l.getRetentionCutoff(l.getPayer(reserved.debtor.owner)) {
			l.acceptance.reservedAmounts[reserved.debtor.index] -= reserved.transfer.Amount
			l.acceptance.removeReservation(position)
		}
	}
}

func (l *sequentialLedger) readPosition(call *ledgerCall) payment.Result {
	member := call.getMember()
	result := payment.Result{Today: l.today, Balance: l.sumBalancesByOwner()[member]}
	own := &result.Position
	own.Mode = l.acceptance.modes[member]
	for pair, turnover := range l.day.turnovers {
		if pair[0] != payment.NoMember && pair[1] == member {
			own.NetAmount += int64(turnover.Low)
		}
		if pair[1] != payment.NoMember && pair[0] == member {
			own.NetAmount -= int64(turnover.Low)
		}
	}
	for position, reserved := range l.acceptance.reservations {
		isPayer, isUndecided := l.actsForPayer(call, reserved.debtor.owner), reserved.outcome == nil
		if isPayer && isUndecided {
			own.OutgoingCount++
			result.ReservedAmount += reserved.transfer.Amount
		} else if isPayer {
			own.DecidedCount++
		}
		if reserved.creditor.owner == member && isUndecided {
			own.IncomingCount++
			own.IncomingAmount += reserved.transfer.Amount
			if own.OldestIncomingSequence == 0 || position.Sequence < own.OldestIncomingSequence {
				own.OldestIncomingSequence = position.Sequence
			}
		}
	}
	return result
}
