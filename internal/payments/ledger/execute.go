package ledger

import (
	"errors"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// executePayment executes the next instruction of request, which the window has resolved as transfer.
func (ledger *Ledger) executePayment(request *application.Request, transfer *resolvedTransfer) {
	var result payment.Result
	result.Reason, result.IsUnfenced = ledger.state.checkSessionAndDate(request, transfer.date, transfer.requiresAcceptance)
	if result.Reason == payment.ReasonNone {
		ledger.settleTransfer(request, transfer, &result)
	}
	ledger.finishTransfer(request, &result, transfer.date != 0)
}

// executeInstruction applies the rules of version 2 and later to the instruction at index of request.
func (ledger *Ledger) executeInstruction(request *application.Request, index int) {
	s := ledger.state
	instruction, debtor, creditor := ledger.decodeSingle(request.Instructions[index], s.version)
	if !instruction.Kind.IsRecordable() || instruction.Version == 1 {
		ledger.recorder.flushRecords() // The instruction may read their digest.
		ledger.recorder.writeResult(ledger.executeUnrecorded(request, index, instruction))
		return
	}
	if instruction.Kind == payment.KindRecordOutcome {
		ledger.recordOutcome(request, index)
		return
	}
	var result payment.Result
	result.Reason, result.IsUnfenced = ledger.admitTransfer(request, instruction)
	switch {
	case result.Reason != payment.ReasonNone:
	case instruction.Kind == payment.KindRefusal:
		s.addRevocation(request.Member, instruction.CopyRefusal())
	case instruction.Purpose.IsLiquidity():
		ledger.executeLiquidity(request, index, instruction, &debtor, &creditor, &result)
	case instruction.IsCancellation:
		result.Reason = ledger.checkCancellation(request.Member, instruction, &debtor, &creditor)
	default:
		var transfer resolvedTransfer
		ledger.resolveWithBankCodes(request.Member, instruction, &debtor, &creditor, &transfer)
		ledger.settleTransfer(request, &transfer, &result)
	}
	ledger.finishTransfer(request, &result, s.isRecordDated(instruction))
}

// checkCancellation returns the reason of the cancellation of a payment or return.
func (ledger *Ledger) checkCancellation(member int, cancellation *payment.Instruction, debtor, creditor *lookup) payment.Reason {
	if ledger.state.version >= versionUnassignedDebtors {
		var transfer resolvedTransfer
		if ledger.resolveWithBankCodes(member, cancellation, debtor, creditor, &transfer); transfer.hasFormerDebtor {
			return payment.ReasonDuplicateID
		}
	}
	return cancellation.GetCancellationReason()
}

// isRecordDated reports whether the record of instruction expires with the duplicate window.
func (s *state) isRecordDated(instruction *payment.Instruction) bool {
	// A gateway of version 2 dates every return, although its caller may rely on an ID that never expires.
	isUndatedReturn := instruction.IsVersion2Return() && s.version >= versionUndatedReturns
	isUndatedCancellation := instruction.IsCancellation && !instruction.IsExpiry && s.version >= versionUndatedCancellations
	return instruction.Date != 0 && !isUndatedReturn && !isUndatedCancellation
}

// executeUnrecorded executes an instruction that is neither a transfer nor a refusal.
func (ledger *Ledger) executeUnrecorded(request *application.Request, index int, instruction *payment.Instruction) payment.Result {
	switch instruction.Kind {
	case payment.KindOpenAccount:
		return payment.Result{Reason: ledger.openAccount(request.Member, instruction.Account)}
	case payment.KindClaim:
		return ledger.state.executeClaim(request, instruction.Generation)
	case payment.KindCommitCheckpoint:
		return ledger.state.commitCheckpoint(request.Member, request.Instructions[index])
	case payment.KindAnnounceDeadlines:
		ledger.deadlineUse.addInstruction(request.Time, true)
		return payment.Result{}
	case payment.KindHandOverKey:
		return payment.Result{Reason: ledger.state.handOverKey(&request.Context, request.Instructions[index])}
	case payment.KindSetStatus:
		return ledger.executeSetStatus(request, instruction)
	case payment.KindDecision:
		return ledger.executeDecision(request, index)
	case payment.KindSetAcceptance, payment.KindSetSettlementAccount:
		return payment.Result{Reason: ledger.applySetting(request, index, request.Instructions[index])}
	case payment.KindSequencedSetting:
		return payment.Result{Reason: ledger.applySequencedSetting(request, index)}
	default:
		return ledger.executeRead(&request.Context, request.Session, instruction)
	}
}

// finishTransfer writes the result of a transfer or refusal, and records it if it has used up its ID.
func (ledger *Ledger) finishTransfer(request *application.Request, result *payment.Result, isDated bool) {
	s := ledger.state
	isRecorded := result.IsRecorded()
	if isRecorded || result.IsUnfenced {
		s.linkParticipants(request.Sequence, request.Member, result)
	}
	if !isRecorded {
		ledger.recorder.writeResult(*result)
		return
	}
	if isDated {
		result.Partition = s.calendar.Today
	} else {
		result.LastSequence = s.linkUndatedTransfer(&request.Context)
		if request.Version >= versionUndatedBusinessDay {
			result.Today = s.calendar.Today
		}
	}
	ledger.recorder.addRecord(s.countRecord(request, result.Partition), result)
}

// admitTransfer makes the checks whose failure does not use up the transfer's ID.
func (ledger *Ledger) admitTransfer(request *application.Request, transfer *payment.Instruction) (reason payment.Reason, isUnfenced bool) {
	needsRecord := transfer.IsCancellation || transfer.RequiresAcceptance || transfer.Kind == payment.KindRefusal
	reason, isUnfenced = ledger.state.checkSessionAndDate(request, transfer.Date, needsRecord)
	if reason == payment.ReasonNone && transfer.Purpose == payment.PurposeReturn {
		reason = ledger.state.admitReturn(&request.Context, transfer)
	}
	return reason, isUnfenced
}

// checkSessionAndDate lets a trial cluster execute an instruction outside the paying session. It is then not recorded, so
// one that needsRecord to have any effect is refused.
func (s *state) checkSessionAndDate(request *application.Request, date payment.Date, needsRecord bool) (reason payment.Reason, isUnfenced bool) {
	isUnfenced = !s.payers[request.Member].isHeldBy(request.Key, request.Session)
	if isUnfenced && (needsRecord || !s.hasTrialGrant(request)) {
		return payment.ReasonNotPayingSession, false
	}
	return s.calendar.checkDate(date), isUnfenced
}

func (s *state) hasTrialGrant(request *application.Request) bool {
	return s.isTrial && request.Session > s.getKey(request.Key).HighestClaimant
}

// findAccount resolves an account ID in any spelling for member.
func (ledger *Ledger) findAccount(member int, exactID []byte) (found lookup, reason payment.Reason) {
	id := []byte(payment.NormalizeAccountID(string(exactID)))
	found = ledger.table.newLookup(id)
	reason = ledger.state.directory.resolveAccount(&ledger.table, id, exactID, member, &found)
	return found, reason
}

func (ledger *Ledger) openAccount(member int, exactID []byte) payment.Reason {
	s, id := ledger.state, payment.NormalizeAccountID(string(exactID))
	found, reason := ledger.findAccount(member, exactID)
	refusal := s.directory.checkNewAccount(member, id, s.isTrial)
	// From version 4, an ID that the member could not open anyway does not reveal another member's account.
	isHidden := s.version >= versionHiddenAccounts && refusal != payment.ReasonNone && (reason != payment.ReasonNone || s.directory.getOwner(found.record) != member)
	if reason != payment.ReasonUnknownAccount && !isHidden {
		return payment.ReasonAccountExists
	}
	if refusal != payment.ReasonNone {
		return refusal
	}
	if s.bankCodes.isMappedIBAN(id) {
		return payment.ReasonBankCodeInUse
	}
	reason = ledger.addAccount(member, []byte(id))
	if reason == payment.ReasonNone && s.version >= versionAcceptance {
		s.bankCodes.countAccount(id, ledger.table.accountCount-1, accountOwners{&ledger.table, s.directory})
	}
	return reason
}

// executeRead answers an instruction that changes nothing. Any other is malformed.
func (ledger *Ledger) executeRead(caller *application.Context, session uint64, instruction *payment.Instruction) payment.Result {
	switch instruction.Kind {
	case payment.KindReadBalance:
		_, result := ledger.readAccount(caller.Member, instruction.Account)
		return result
	case payment.KindReadDay:
		return ledger.state.readDay(caller.Member, instruction.Date)
	case payment.KindFindDay:
		return ledger.state.findDay(instruction.Sequence, caller.Sequence)
	case payment.KindReadPayer:
		return ledger.state.readPayer(caller, session)
	case payment.KindReadPredecessor:
		return ledger.state.readPredecessor(caller, int(instruction.Member))
	case payment.KindReadCheckpoint:
		return ledger.state.readCheckpoint(caller.Member)
	case payment.KindReadVersion:
		return ledger.state.readVersion(caller)
	case payment.KindFindLiquidity:
		return ledger.state.findLiquidity(caller.Member, instruction)
	case payment.KindReadPosition:
		return ledger.state.readPosition(caller.Member)
	case payment.KindReadKey:
		return ledger.state.readKey(caller.Member, int(instruction.Key))
	case payment.KindReadPartition:
		return ledger.state.readPartition(caller.Member, instruction.Date)
	default:
		return payment.Result{Reason: payment.ReasonMalformed}
	}
}

// Query implements application.Querier. A query is one of the read instructions, and the answer is its
// result, or it is payment.AppendQueryDay. Result.Today and Cutoff are those of the last executed request.
func (ledger *Ledger) Query(caller application.Context, query []byte) ([]byte, error) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	if ledger.state == nil {
		return nil, errors.New("the ledger answers queries from protocol version 2 on")
	}
	var instruction payment.Instruction
	_ = instruction.Decode(query) // A malformed instruction has no Kind.
	if instruction.Kind == payment.KindQueryLiquidity {
		return ledger.state.queryLiquidity(caller.Member, instruction.Sequence), nil
	}
	if subject, isValid := payment.DecodeLiquidityLookup(query); isValid {
		return payment.EncodeLiquidityListing(ledger.state.lookUpLiquidity(caller.Member, subject)), nil
	}
	if reservationQuery, isValid := payment.DecodeReservationQuery(query); isValid {
		return ledger.state.queryReservations(caller.Member, reservationQuery), nil
	}
	if reservations, isValid := payment.DecodeOutcomeQuery(query); isValid {
		return ledger.state.reservations.queryOutcomes(caller.Member, reservations), nil
	}
	if member, isValid := payment.DecodeQueryLastUndated(query); isValid {
		return payment.AppendResult(nil, ledger.state.queryLastUndated(caller.Member, member)), nil
	}
	if lastSequence, isValid := payment.DecodeQueryUndatedAgents(query); isValid && ledger.state.version >= versionLiquidityFilters {
		return ledger.state.queryUndatedAgents(caller.Member, lastSequence), nil
	}
	if payment.IsQueryRevocations(query) {
		return payment.EncodeRevocations(ledger.state.revocations[caller.Member]), nil
	}
	if bankCode, isValid := payment.DecodeQueryIBANLikeAccounts(query); isValid && ledger.state.version >= versionEnvelopes {
		return ledger.queryIBANLikeAccounts(bankCode)
	}
	if response := ledger.queryEnvelopes(caller.Member, instruction.Kind, query); response != nil {
		return response, nil
	}
	if instruction.Kind == payment.KindQueryDay {
		return ledger.state.queryDay(caller.Member, instruction.Date), nil
	}
	return payment.AppendResult(nil, ledger.executeRead(&caller, 0, &instruction)), nil
}
