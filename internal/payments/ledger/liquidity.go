package ledger

import (
	"cmp"
	"math"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// executeLiquidity completes the result of the admitted funding or defunding at index of request.
func (ledger *Ledger) executeLiquidity(request *application.Request, index int, transfer *payment.Instruction, debtor, creditor *lookup, result *payment.Result) {
	s := ledger.state
	isAgent := s.directory.members[request.Member].IsAgent
	var record *liquidityRecord
	if isAgent || s.version >= versionLiquidityFilters {
		record = newLiquidityRecord(request.Member, transfer)
		var search payment.LiquiditySearch
		if isAgent {
			search = s.findSearch(request, index, transfer)
		}
		if refusal := s.admitLiquidity(record, isAgent, search); refusal.Reason != payment.ReasonNone {
			*result = refusal
			return
		}
	}
	// Such a gateway knows only the layout of version 2, and its request may execute after the activation.
	if s.version >= versionCleanLiquidity && transfer.Version < payment.CompactVersion && !payment.IsCleanASCII(string(transfer.ID)) {
		*result = payment.Result{Reason: payment.ReasonMalformed}
		return
	}
	switch result.CreditorMember, result.Reason = ledger.moveLiquidity(request.Member, transfer, debtor, creditor); {
	case result.Reason == payment.ReasonNone:
		record.Owner = uint16(result.CreditorMember)
	case s.version >= versionLiquidityFilters && result.IsRecorded():
		record.Owner = rejectionFlag | uint16(result.Reason)
	default:
		return
	}
	record.Execution = payment.Execution{Sequence: request.Sequence, Index: uint32(request.Index + index), Time: request.Time.UnixNano()}
	// A full filter admits only dated transfers, and their cancellations must not saturate it.
	if s.isRecordDated(transfer) || transfer.Date != 0 && s.liquidity.isUndatedFilterFull(record.Agent) {
		record.Partition = s.calendar.Today
	}
	s.liquidity.addRecord(record)
	s.liquidity.evictRecords(&s.calendar, s.version >= versionLiquidityFilters)
}

// findSearch returns the search for transfer, which is at index of request, that the previous instruction states. It returns the
// zero value unless that search has reached every evicted record. Those precede the oldest held one.
func (s *state) findSearch(request *application.Request, index int, transfer *payment.Instruction) (none payment.LiquiditySearch) {
	hasFilter := len(s.liquidity.filters) > 0 || len(s.liquidity.undatedFilters) > 0
	if s.version < versionLiquiditySearch || index == 0 || !hasFilter || len(s.liquidity.records) == 0 {
		return none
	}
	var previous payment.Instruction
	if previous.Decode(request.Instructions[index-1]) != nil || previous.Kind != payment.KindRefusal {
		return none
	}
	search, isValid := payment.ParseLiquiditySearch(previous.CopyRefusal(), string(transfer.ID))
	if !isValid || search.LastSequence < s.liquidity.records[0].Execution.Sequence {
		return none
	}
	return search
}

// hidesLiquidityFrom reports whether member may not learn the fundings and defundings of others. A participant can never
// be the settlement agent, so it has none to repeat.
func (s *state) hidesLiquidityFrom(member int) bool {
	return s.version >= versionPrivateLiquidity && s.isParticipant(member)
}

// admitLiquidity returns the refusal of candidate, which uses up no ID, or a result with ReasonNone.
func (s *state) admitLiquidity(candidate *liquidityRecord, isAgent bool, search payment.LiquiditySearch) payment.Result {
	// A record in this member's outbox would hide the outcome that the agent gets for the same transfer later.
	notAuthorized := payment.Result{Reason: payment.ReasonNotAuthorized, IsUnfenced: true}
	switch held := s.liquidity.findRecord(candidate, s.calendar.Cutoff); {
	case s.hidesLiquidityFrom(int(candidate.Agent)):
		return notAuthorized
	case held != nil && held.Content == candidate.Content:
		first := held.getOutcome()
		if s.version >= versionLiquidityFilters {
			first.Result.Today = s.findDay(first.Sequence, first.Sequence).Partition
		}
		return payment.NewRepeatResult(first)
	case held != nil && isAgent:
		return payment.Result{Reason: payment.ReasonDuplicateID}
	case s.liquidity.mayBeEvicted(candidate, s.calendar.Cutoff, search):
		return payment.Result{Reason: payment.ReasonExpiredDate}
	case !isAgent:
		return notAuthorized
	case hasUnheldDate(s.liquidity.unheldRejections, candidate), candidate.Date == 0 && s.liquidity.isUndatedFilterFull(candidate.Agent):
		return payment.Result{Reason: payment.ReasonExpiredDate}
	}
	return payment.Result{}
}

// findLiquidity executes payment.KindFindLiquidity. Its result is that of a repeat of transfer, or else empty.
func (s *state) findLiquidity(member int, transfer *payment.Instruction) payment.Result {
	if s.version < versionCancellations {
		return payment.Result{Reason: payment.ReasonMalformed}
	}
	result := s.admitLiquidity(newLiquidityRecord(member, transfer), false, payment.LiquiditySearch{})
	if result.Reason != payment.ReasonDuplicateID {
		return payment.Result{}
	}
	return result
}

// queryLiquidity returns the response to payment.KindQueryLiquidity for member.
func (s *state) queryLiquidity(member int, endSequence uint64) []byte {
	if s.hidesLiquidityFrom(member) {
		return payment.EncodeLiquidityListing(payment.LiquidityListing{})
	}
	listing := payment.LiquidityListing{HasEvicted: s.hasEvictedLiquidity(member, endSequence)}
	for index := range s.liquidity.records {
		record := &s.liquidity.records[index]
		if record.Execution.Sequence < endSequence && int(record.Agent) != member && !record.isExpired(s.calendar.Cutoff) {
			listing.Positions = append(listing.Positions, payment.LiquidityPosition{Sequence: record.Execution.Sequence, Index: record.Execution.Index})
		}
	}
	return payment.EncodeLiquidityListing(listing)
}

// hasEvictedLiquidity reports whether a filter may hold an unexpired transfer that another agent than member saved before endSequence.
func (s *state) hasEvictedLiquidity(member int, endSequence uint64) bool {
	for agent, filter := range s.liquidity.undatedFilters {
		if agent != member && filter.keyCount > 0 {
			return true
		}
	}
	lastDay := s.findDay(endSequence, endSequence).Partition
	for _, filter := range s.liquidity.filters {
		if int(filter.agent) != member && min(filter.lastDay, lastDay) >= s.calendar.Cutoff {
			return true
		}
	}
	return false
}

// moveLiquidity executes a funding or defunding that member signed, and returns the owner of its account.
func (ledger *Ledger) moveLiquidity(member int, transfer *payment.Instruction, debtor, creditor *lookup) (owner int, _ payment.Reason) {
	s, isFunding := ledger.state, transfer.Purpose == payment.PurposeFunding
	id, target, change, block := transfer.Account, debtor, -transfer.Amount, payment.AccountDebitsBlocked
	if isFunding {
		id, target, change, block = transfer.Creditor, creditor, transfer.Amount, payment.AccountCreditsBlocked
	}
	switch reason := s.directory.resolveAccount(&ledger.table, id, nil, anyMember, target); {
	case transfer.IsCancellation:
		return 0, payment.ReasonCancelled
	case transfer.Amount <= 0:
		return 0, payment.ReasonInvalidAmount
	case reason != payment.ReasonNone:
		return 0, reason
	case !s.directory.members[member].IsAgent:
		return 0, payment.ReasonNotAuthorized
	}
	if owner = s.directory.getOwner(target.record); isFunding && s.directory.members[owner].IsRetired {
		return 0, payment.ReasonAccountBlocked
	}
	totals := &s.day.members[owner]
	switch reason := cmp.Or(s.statuses.checkAccount(target.account, block), s.directory.checkNamedMember(transfer, id, target)); {
	case reason != payment.ReasonNone:
		return 0, reason
	case change > math.MaxInt64-s.day.sumBalances():
		return 0, payment.ReasonLiquidityLimit
	case isFunding:
		totals.Funded.AddTransfer(transfer.Amount)
	case ledger.table.getBalance(target.account) < transfer.Amount:
		return 0, payment.ReasonInsufficientFunds
	default:
		totals.Defunded.AddTransfer(transfer.Amount)
	}
	totals.Closing += change
	ledger.table.addBalance(target.account, change)
	return owner, payment.ReasonNone
}
