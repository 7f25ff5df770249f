package ledger

import (
	"cmp"
	"math"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// executeLiquidity completes the result of the admitted funding or defunding at index of request.
func (ledger *Ledger) executeLiquidity(request *application.Request, index int, result *payment.Result) {
	transfer, debtor, creditor := ledger.getDecoded(index)
	s := ledger.state
	// Only the agent's transfers can settle, so no other member can make the ledger compute the hashes.
	var record *liquidityRecord
	if s.directory.members[request.Member].IsAgent {
		record = newLiquidityRecord(request.Member, transfer)
		if refusal := s.liquidity.checkDuplicate(record, s.calendar.Cutoff); refusal.Reason != payment.ReasonNone {
			*result = refusal
			return
		}
	}
	if result.CreditorMember, result.Reason = ledger.moveLiquidity(request.Member, transfer, debtor, creditor); result.Reason != payment.ReasonNone {
		return
	}
	record.Execution = payment.Execution{Sequence: request.Sequence, Index: uint32(request.Index + index), Time: request.Time.UnixNano()}
	if record.Owner = uint16(result.CreditorMember); transfer.Date != 0 {
		record.Partition = s.calendar.Today
	}
	s.liquidity.addRecord(record)
	s.liquidity.evictRecords(s.calendar.Cutoff)
}

// moveLiquidity executes a funding or defunding that member signed, and returns the owner of its account.
func (ledger *Ledger) moveLiquidity(member int, transfer *payment.Instruction, debtor, creditor *lookup) (owner int, _ payment.Reason) {
	s, isFunding := ledger.state, transfer.Purpose == payment.PurposeFunding
	id, target, change, block := transfer.Account, debtor, -transfer.Amount, payment.AccountDebitsBlocked
	if isFunding {
		id, target, change, block = transfer.Creditor, creditor, transfer.Amount, payment.AccountCreditsBlocked
	}
	switch reason := s.directory.resolveAccount(&ledger.table, id, nil, anyMember, target); {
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
