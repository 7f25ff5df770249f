package checker

import (
	"cmp"
	"maps"
	"slices"

	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// LedgerRules are the parameters of the checked cluster's ledger.
type LedgerRules struct {
	IsTrial              bool
	HasRealisticAccounts bool
	Schedule             ledger.Schedule
	DuplicateWindowDays  int
	BankCodes            map[string]int
}

// sequentialLedger executes one instruction at a time on generated opening accounts. It shares only
// package payment and ledger.DayClock with the product's ledger.
type sequentialLedger struct {
	rules          LedgerRules
	generator      payment.AccountGenerator
	generatedCount int
	// balances holds the generated accounts by index, then the opened ones.
	balances []int64
	// opened holds the opened accounts by normalized ID.
	opened       map[string][]ledgerAccount
	openedCounts map[int]int
	// bankCodeOwners holds the members that had accounts under each code when version 2 began. It is
	// computed at its first use.
	bankCodeOwners map[string]map[int]bool

	// successors holds the member that a motion has given the accounts of each leaver.
	successors map[int]int
	// usesCurrentMapping is the result of redirectReturn for the current instruction.
	usesCurrentMapping bool

	statuses map[int]payment.AccountStatus
	// statusSequences holds the highest sequence of the status changes of each account, from version 4.
	statusSequences map[int]uint64
	quotas          map[int]int
	agent           int
	// liquidity is what genesis and the agent have paid in, less what the agent has paid out.
	liquidity        int64
	liquidityByAgent map[int][]settledLiquidity
	// liquidityCutoff is the cutoff at the last addition to liquidityByAgent.
	liquidityCutoff payment.Date
	// rejectionPartitions holds each agent's partitions that may have a rejection from before version 4. It is nil until then.
	rejectionPartitions map[int][]payment.Date

	clock      *ledger.DayClock
	day        ledgerDay
	closedDays []*payment.Day
	// lastSequence is the block of the last call from version 2 on.
	lastSequence uint64

	today, cutoff payment.Date
	payers        map[int]*ledgerPayer
	keys          map[protocol.KeyID]*ledgerKey

	instruction payment.Instruction
	output      *LedgerState

	pendingRecords []pendingRecord

	acceptance ledgerAcceptance
	handovers  map[payment.KeyNumber][]payment.KeyHandover
}

type ledgerAccount struct {
	index, owner int
	// spelling is the ID if that is not normalized.
	spelling string
	// version is the protocol version that opened the account, or 0 for a generated one.
	version protocol.Version
}

// ledgerCall says who executes an instruction, and where.
type ledgerCall struct {
	committee *protocol.Committee
	position
	time    protocol.Timestamp
	key     protocol.KeyID
	session uint64
}

func (c *ledgerCall) getMember() int { return int(c.committee.ClientKeys[c.key].Member) }

func newSequentialLedger(generator payment.AccountGenerator, accountCount int, rules LedgerRules) *sequentialLedger {
	l := &sequentialLedger{
		rules: rules, generator: generator, generatedCount: accountCount, balances: make([]int64, accountCount),
		opened: map[string][]ledgerAccount{}, openedCounts: map[int]int{}, successors: map[int]int{},
		payers: map[int]*ledgerPayer{}, keys: map[protocol.KeyID]*ledgerKey{}, liquidityByAgent: map[int][]settledLiquidity{},
		statuses: map[int]payment.AccountStatus{}, statusSequences: map[int]uint64{}, quotas: map[int]int{}, agent: noOwner, day: newLedgerDay(0, nil),
		acceptance: newLedgerAcceptance(), handovers: map[payment.KeyNumber][]payment.KeyHandover{},
	}
	l.clock, _ = ledger.NewDayClock(rules.Schedule) // Loading the cluster file has validated it.
	for index := range l.balances {
		l.balances[index] = generator.GetBalance(index)
		l.liquidity += l.balances[index]
	}
	return l
}

// executeInstruction appends the result of data to buffer.
func (l *sequentialLedger) executeInstruction(buffer []byte, call *ledgerCall, data []byte) []byte {
	instruction, result := &l.instruction, payment.Result{Reason: payment.ReasonMalformed}
	isValid := instruction.Decode(data) == nil
	if call.committee.Version == protocol.Version1 {
		l.markActivity(call)
		l.getKey(call.key).version1Sequence = call.sequence
		if isValid && instruction.Version == 1 {
			result = l.applyToAccounts(call)
		}
		return payment.AppendVersion1Result(buffer, result)
	}
	l.findRejectionPartitions(call.committee.Version)
	l.advanceDay(call)
	l.endReservationsOfFormerMembers(call.committee)
	l.acceptance.instructionData = data
	switch {
	case !isValid || instruction.Kind == payment.KindTransfer && instruction.Version == 1:
	case instruction.Version == 5 && call.committee.Version < protocol.Version5:
	case instruction.Kind == payment.KindTransfer || instruction.Kind == payment.KindRefusal:
		result = l.executeTransfer(call, data)
	case instruction.Kind >= payment.KindSetAcceptance && instruction.Kind <= payment.KindSequencedSetting:
		result = l.executeAcceptanceInstruction(call, data)
	case instruction.Kind == payment.KindAnnounceDeadlines:
		result = payment.Result{}
	case instruction.Kind == payment.KindHandOverKey:
		result.Reason = l.handOverKey(call, data)
	case instruction.Kind >= payment.KindQueryHandovers && instruction.Kind <= payment.KindQueryBankCodes:
	case instruction.Kind == payment.KindFindLiquidity:
		result = l.findLiquidity(call)
	case instruction.Kind == payment.KindQueryDay || instruction.Kind == payment.KindQueryLiquidity:
	case instruction.Version == 4 && (call.committee.Version < protocol.Version4 || instruction.Sequence >= call.sequence):
	case instruction.Kind == payment.KindReadVersion:
		result = payment.Result{Generation: uint64(call.committee.Version)}
	case instruction.Kind == payment.KindReadPredecessor:
		result = l.readPredecessor(call)
	case instruction.Kind == payment.KindReadCheckpoint || instruction.Kind == payment.KindCommitCheckpoint:
		result = l.applyToCheckpoint(call, data)
	case instruction.Kind == payment.KindReadDay:
		result = l.readDay(call)
	case instruction.Kind == payment.KindFindDay:
		result = l.findDay(call)
	case instruction.Kind == payment.KindSetStatus && !l.mayPay(call):
		result.Reason = payment.ReasonNotPayingSession
	case instruction.Version == 1 || instruction.Kind == payment.KindSetStatus:
		result = l.applyToAccounts(call)
	default:
		result = l.applyToPayer(call)
	}
	return payment.AppendResult(buffer, result)
}

// findAccount selects an account of preferredOwner if several spell the ID.
func (l *sequentialLedger) findAccount(version protocol.Version, id []byte, preferredOwner int) (ledgerAccount, payment.Reason) {
	normalized := payment.NormalizeAccountID(string(id))
	var buffer [2]ledgerAccount
	matches := append(buffer[:0], l.opened[normalized]...)
	if index, isGenerated := l.generator.FindIndex([]byte(normalized)); isGenerated && index < l.generatedCount {
		matches = append(matches, ledgerAccount{index: index, owner: index % l.generator.MemberCount})
	}
	for index := range matches {
		matches[index].owner = l.getOwner(matches[index].owner)
	}
	hasOtherID := func(account ledgerAccount) bool { return cmp.Or(account.spelling, normalized) != string(id) }
	if version == protocol.Version1 {
		matches = slices.DeleteFunc(matches, hasOtherID)
	}
	if len(matches) == 0 {
		return ledgerAccount{}, payment.ReasonUnknownAccount
	}
	if len(matches) > 1 {
		matches = slices.DeleteFunc(matches, func(account ledgerAccount) bool { return account.owner != preferredOwner })
	}
	if len(matches) > 1 {
		matches = slices.DeleteFunc(matches, hasOtherID)
	}
	if len(matches) == 0 {
		return ledgerAccount{}, payment.ReasonAmbiguousAccount
	}
	return matches[0], payment.ReasonNone
}

func (l *sequentialLedger) getExactAccountID() []byte {
	if len(l.instruction.DebtorSpelling) > 0 {
		return l.instruction.DebtorSpelling
	}
	return l.instruction.Account
}

func (l *sequentialLedger) findParties(call *ledgerCall) (account, creditor ledgerAccount, accountReason, creditorReason payment.Reason) {
	instruction, member, id := &l.instruction, call.getMember(), l.getExactAccountID()
	account, accountReason = l.findAccount(call.committee.Version, id, member)
	creditor, creditorReason = l.findAccount(call.committee.Version, instruction.Creditor, -1)
	if instruction.Envelope.HidesDebtor {
		account, accountReason = l.findDebtorSettlementAccount(member)
	}
	if instruction.Envelope.HidesCreditor {
		creditor, creditorReason = l.findSettlementAccount(instruction.Creditor)
	}
	return account, creditor, accountReason, creditorReason
}

// hasFormerDebtor reports whether the instruction, a transfer or its cancellation, could have settled for a member that has left.
func (l *sequentialLedger) hasFormerDebtor(call *ledgerCall) bool {
	if l.instruction.Amount < 1 || l.instruction.Purpose == payment.PurposeReturn && l.instruction.Amount > l.instruction.OriginalAmount {
		return false
	}
	debtor, _, debtorReason, creditorReason := l.findParties(call)
	return debtorReason == payment.ReasonNone && creditorReason == payment.ReasonNone &&
		debtor.owner != call.getMember() && !call.committee.IsActive(protocol.MemberID(debtor.owner))
}

func (l *sequentialLedger) applyToAccounts(call *ledgerCall) payment.Result {
	instruction, member, id := &l.instruction, call.getMember(), l.getExactAccountID()
	account, creditor, accountReason, creditorReason := l.findParties(call)
	isTransfer := instruction.Kind == payment.KindTransfer
	var reason payment.Reason
	switch {
	case instruction.Kind == payment.KindOpenAccount && accountReason != payment.ReasonUnknownAccount:
		if reason = payment.ReasonAccountExists; call.committee.Version >= protocol.Version4 && (accountReason != payment.ReasonNone || account.owner != member) {
			reason = cmp.Or(l.checkIBAN(member, payment.NormalizeAccountID(string(id))), reason)
		}
	case instruction.Kind == payment.KindOpenAccount:
		reason = l.openAccount(call.committee.Version, member, string(id))
	case isTransfer && instruction.Amount < 1:
		reason = payment.ReasonInvalidAmount
	case isTransfer && (l.isOffLedger(instruction.Account, accountReason) || l.isOffLedger(instruction.Creditor, creditorReason)):
		reason = payment.ReasonWrongEnvelopeKey
	case accountReason == payment.ReasonUnknownAccount || isTransfer && creditorReason == payment.ReasonUnknownAccount:
		reason = payment.ReasonUnknownAccount
	case accountReason != payment.ReasonNone || isTransfer && creditorReason != payment.ReasonNone:
		reason = payment.ReasonAmbiguousAccount
	case account.owner != member:
		reason = payment.ReasonNotAuthorized
	case instruction.Kind == payment.KindSetStatus:
		return l.setStatus(call, account)
	case !isTransfer:
		return l.describeAccount(account)
	case !call.committee.IsActive(protocol.MemberID(creditor.owner)):
		reason = payment.ReasonAccountBlocked
	default:
		return l.moveFunds(call, account, creditor)
	}
	return payment.Result{Reason: reason}
}

func (l *sequentialLedger) moveFunds(call *ledgerCall, debtor, creditor ledgerAccount) payment.Result {
	amount := l.instruction.Amount
	reason := cmp.Or(
		l.checkStatus(debtor, payment.AccountDebitsBlocked), l.checkStatus(creditor, payment.AccountCreditsBlocked),
		l.checkNamedMember(creditor, l.instruction.Creditor), l.checkEnvelopeKey(call, creditor),
	)
	if reason == payment.ReasonNone && l.instruction.RequiresAcceptance {
		reason = l.checkAcceptance(call, creditor)
	}
	if reason != payment.ReasonNone || amount > l.getAvailableBalance(debtor) {
		return payment.Result{Reason: cmp.Or(reason, payment.ReasonInsufficientFunds)}
	}
	if l.instruction.RequiresAcceptance && l.acceptance.modes[creditor.owner] == payment.AcceptanceManual {
		return l.reserveAmount(call, debtor, creditor)
	}
	l.balances[debtor.index] -= amount
	l.balances[creditor.index] += amount
	l.addTransfer(call, debtor.owner, creditor.owner)
	return payment.Result{CreditorMember: creditor.owner}
}

func (l *sequentialLedger) checkEnvelopeKey(call *ledgerCall, creditor ledgerAccount) payment.Reason {
	envelope := l.instruction.Envelope
	hasKeysOfBothParties := call.getKeyHolder(envelope.SenderKey) == call.getMember() && call.getKeyHolder(envelope.RecipientKey) == creditor.owner
	isSuperseded := hasKeysOfBothParties && call.committee.Version >= protocol.Version6 && call.hasLaterKey(envelope.RecipientKey)
	if envelope.State == payment.EnvelopeAbsent || hasKeysOfBothParties && !isSuperseded {
		return payment.ReasonNone
	}
	return payment.ReasonWrongEnvelopeKey
}

func (l *sequentialLedger) openAccount(version protocol.Version, member int, id string) payment.Reason {
	account, normalized := ledgerAccount{index: len(l.balances), owner: member, version: version}, payment.NormalizeAccountID(id)
	quota, hasQuota := l.quotas[member]
	if !hasQuota {
		quota = payment.MaxOpenedAccounts
	}
	switch isVersion1 := version == protocol.Version1; {
	case !isVersion1 && l.checkIBAN(member, normalized) != payment.ReasonNone:
		return l.checkIBAN(member, normalized)
	case l.isOffLedger([]byte(normalized), payment.ReasonUnknownAccount):
		return payment.ReasonBankCodeInUse
	case l.openedCounts[member] >= quota:
		return payment.ReasonAccountLimit
	case isVersion1 && id != normalized:
		account.spelling = id
	}
	l.openedCounts[member]++
	l.opened[normalized], l.balances = append(l.opened[normalized], account), append(l.balances, 0)
	return payment.ReasonNone
}

func (l *sequentialLedger) checkIBAN(member int, normalized string) payment.Reason {
	switch {
	case payment.HasWrongCheckDigits(normalized):
		return payment.ReasonInvalidIBAN
	case payment.IsValidIBAN(normalized) && !l.mayUseBankCode(member, payment.GetBankCode(normalized)):
		return payment.ReasonBankCodeNotOwned
	}
	return payment.ReasonNone
}

func (l *sequentialLedger) mayUseBankCode(member int, code string) bool {
	if owner, isDeclared := l.rules.BankCodes[code]; isDeclared {
		return l.getOwner(owner) == member || owner == noOwner && l.rules.IsTrial
	}
	if l.bankCodeOwners == nil {
		l.collectBankCodes()
	}
	if owners := l.bankCodeOwners[code]; len(owners) == 1 {
		return l.getOwner(slices.Collect(maps.Keys(owners))[0]) == member
	}
	return l.rules.IsTrial
}

func (l *sequentialLedger) collectBankCodes() {
	l.bankCodeOwners = map[string]map[int]bool{}
	addOwner := func(iban string, owner int) {
		code := payment.GetBankCode(iban)
		if l.bankCodeOwners[code] == nil {
			l.bankCodeOwners[code] = map[int]bool{}
		}
		l.bankCodeOwners[code][owner] = true
	}
	for index := range l.generatedCount {
		addOwner(string(l.generator.AppendID(nil, index)), index%l.generator.MemberCount)
	}
	for id, accounts := range l.opened {
		for _, account := range accounts {
			if account.version == protocol.Version1 && payment.IsValidIBAN(id) {
				addOwner(id, account.owner)
			}
		}
	}
}
