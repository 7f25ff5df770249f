package ledger

import (
	"cmp"
	"errors"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// executeInstruction applies the rules of version 2 and later to the instruction at index of request, and appends
// its result to buffer.
func (ledger *Ledger) executeInstruction(buffer []byte, request *application.Request, index int) []byte {
	instruction, account, creditor := ledger.getDecoded(index)
	switch {
	case instruction.Version >= versionCancellations && ledger.state.version < versionCancellations:
		return payment.AppendResult(buffer, payment.Result{Reason: payment.ReasonMalformed})
	case instruction.Kind == payment.KindOpenAccount:
		return payment.AppendResult(buffer, payment.Result{Reason: ledger.openAccount(request.Member, instruction.Account)})
	case instruction.Kind == payment.KindClaim:
		return payment.AppendResult(buffer, ledger.state.executeClaim(request, instruction.Generation))
	case instruction.Kind == payment.KindCommitCheckpoint:
		return payment.AppendResult(buffer, ledger.state.commitCheckpoint(request.Member, request.Instructions[index]))
	case instruction.Kind == payment.KindHandOverKey:
		return payment.AppendResult(buffer, ledger.state.handOverKey(&request.Context, instruction.Key, payment.GetSealedSecret(request.Instructions[index])))
	case instruction.Kind == payment.KindSetStatus:
		return payment.AppendResult(buffer, ledger.executeSetStatus(request, instruction))
	case !instruction.Kind.IsRecordable() || instruction.Version == 1:
		return payment.AppendResult(buffer, ledger.executeRead(&request.Context, request.Session, instruction))
	}
	var result payment.Result
	result.Reason, result.IsUnfenced = ledger.admitTransfer(request, instruction)
	switch {
	case result.Reason != payment.ReasonNone || instruction.Kind == payment.KindRefusal:
	case instruction.Purpose.IsLiquidity():
		ledger.executeLiquidity(request, index, &result)
	case instruction.IsCancellation:
		result.Reason = payment.ReasonCancelled
	case instruction.ExpiresAt.HasPassed(request.Time):
		result.Reason = payment.ReasonExpired
	default:
		result.Reason = ledger.moveFunds(request.Member, instruction, account, creditor)
		if result.Reason == payment.ReasonNone {
			result.CreditorMember = ledger.state.directory.getOwner(creditor.record)
			ledger.state.day.addPayment(request.Member, result.CreditorMember, instruction.Amount)
		}
	}
	if result.Reason == payment.ReasonDuplicateID {
		return payment.AppendResult(buffer, result)
	}
	if !result.IsRecorded() {
		return payment.AppendTransferResult(buffer, &result)
	}
	// A gateway of version 2 dates every return, although its caller may rely on an ID that never expires.
	isUndatedReturn := instruction.IsVersion2Return() && ledger.state.version >= versionUndatedReturns
	if instruction.Date != 0 && !isUndatedReturn {
		result.Partition = ledger.state.calendar.Today
	} else {
		result.LastSequence = ledger.state.linkUndatedTransfer(&request.Context)
		if request.Version >= versionUndatedBusinessDay {
			result.Today = ledger.state.calendar.Today
		}
	}
	buffer = payment.AppendTransferResult(buffer, &result)
	ledger.state.addRecord(request, result.Partition, &payment.Record{
		Sequence: request.Sequence, Index: uint32(request.Index + index), Time: request.Time.UnixNano(),
		Instruction: request.Instructions[index], Result: buffer,
	})
	return buffer
}

// admitTransfer makes the checks whose failure does not use up the transfer's ID.
func (ledger *Ledger) admitTransfer(request *application.Request, transfer *payment.Instruction) (reason payment.Reason, isUnfenced bool) {
	s := ledger.state
	isUnfenced = !s.payers[request.Member].isHeldBy(request.Key, request.Session)
	if isUnfenced && !s.hasTrialGrant(request, transfer) {
		return payment.ReasonNotPayingSession, false
	}
	if reason = s.calendar.checkDate(transfer.Date); reason == payment.ReasonNone && transfer.Purpose == payment.PurposeReturn {
		reason = s.admitReturn(&request.Context, transfer)
	}
	return reason, isUnfenced
}

// hasTrialGrant reports whether instruction may execute outside the paying session. It is then not recorded,
// so a cancellation or a refusal would have no effect.
func (s *state) hasTrialGrant(request *application.Request, instruction *payment.Instruction) bool {
	needsRecord := instruction.IsCancellation || instruction.Kind == payment.KindRefusal
	return s.isTrial && !needsRecord && request.Session > s.keys[request.Key].HighestClaimant
}

func (ledger *Ledger) moveFunds(member int, transfer *payment.Instruction, debtor, creditor *lookup) payment.Reason {
	table, directory, exactDebtor := &ledger.table, ledger.state.directory, transfer.DebtorSpelling
	if exactDebtor == nil {
		exactDebtor = transfer.Account
	}
	debtorReason := directory.resolveAccount(table, transfer.Account, exactDebtor, member, debtor)
	creditorReason := directory.resolveAccount(table, transfer.Creditor, nil, anyMember, creditor)
	switch {
	case transfer.Amount <= 0:
		return payment.ReasonInvalidAmount
	case transfer.Purpose == payment.PurposeReturn && transfer.Amount > transfer.OriginalAmount:
		return payment.ReasonReturnExceedsOriginal
	case creditorReason == payment.ReasonUnknownAccount:
		return creditorReason
	case debtorReason != payment.ReasonNone || creditorReason != payment.ReasonNone:
		return cmp.Or(debtorReason, creditorReason)
	case directory.getOwner(debtor.record) != member:
		return payment.ReasonNotAuthorized
	case directory.members[directory.getOwner(creditor.record)].IsRetired:
		return payment.ReasonAccountBlocked
	}
	if statuses := &ledger.state.statuses; statuses.isListed(debtor.account) || statuses.isListed(creditor.account) {
		reason := cmp.Or(statuses.checkAccount(debtor.account, payment.AccountDebitsBlocked), statuses.checkAccount(creditor.account, payment.AccountCreditsBlocked))
		if reason != payment.ReasonNone {
			return reason
		}
	}
	if reason := directory.checkNamedMember(transfer, transfer.Creditor, creditor); reason != payment.ReasonNone {
		return reason
	}
	if ledger.state.hasWrongEnvelopeKey(transfer, directory.getOwner(creditor.record)) {
		return payment.ReasonWrongEnvelopeKey
	}
	return table.transferBalance(debtor.account, creditor.account, transfer.Amount)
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
	return ledger.addAccount(member, []byte(id))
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
	if instruction.Kind == payment.KindQueryHandovers && ledger.state.version >= versionEnvelopes {
		return ledger.state.queryHandovers(caller.Member), nil
	}
	if instruction.Kind == payment.KindQueryOwners && ledger.state.version >= versionEnvelopes {
		return ledger.queryOwners(query), nil
	}
	if instruction.Kind == payment.KindQueryDay {
		return ledger.state.queryDay(instruction.Date), nil
	}
	return payment.AppendResult(nil, ledger.executeRead(&caller, 0, &instruction)), nil
}
