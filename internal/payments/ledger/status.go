package ledger

import (
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

const statusBits = 8

// statusTable holds the accounts whose status is not payment.AccountOpen.
type statusTable struct {
	// pages has a sorted list for each balance page. An entry is the account's offset, then statusBits of status.
	pages [][]uint32
	// listed is a bitmap of the accounts in pages, so that a transfer between open accounts searches nothing.
	listed []uint64
}

func (t *statusTable) isListed(account int) bool {
	word := uint(account) / 64
	return word < uint(len(t.listed)) && t.listed[word]&(1<<(uint(account)%64)) != 0
}

func (t *statusTable) findEntry(account int) (page *[]uint32, index int) {
	page = &t.pages[account/balancesPerPage]
	index, _ = slices.BinarySearch(*page, uint32(account%balancesPerPage)<<statusBits)
	return page, index
}

func (t *statusTable) getStatus(account int) payment.AccountStatus {
	if !t.isListed(account) {
		return payment.AccountOpen
	}
	page, index := t.findEntry(account)
	return payment.AccountStatus((*page)[index])
}

func (t *statusTable) setStatus(account int, status payment.AccountStatus) {
	t.pages, t.listed = extendList(t.pages, account/balancesPerPage+1), extendList(t.listed, account/64+1)
	page, index := t.findEntry(account)
	if t.isListed(account) {
		*page = slices.Delete(*page, index, index+1)
		t.listed[account/64] &^= 1 << (account % 64)
	}
	if status != payment.AccountOpen {
		*page = slices.Insert(*page, index, uint32(account%balancesPerPage)<<statusBits|uint32(status))
		t.listed[account/64] |= 1 << (account % 64)
	}
}

// extendList appends zero values until list has at least length elements.
func extendList[T any](list []T, length int) []T {
	return append(list, make([]T, max(0, length-len(list)))...)
}

// checkAccount refuses an account that is closed or has the block, payment.AccountDebitsBlocked or AccountCreditsBlocked.
func (t *statusTable) checkAccount(account int, block payment.AccountStatus) payment.Reason {
	switch t.getStatus(account) {
	case payment.AccountClosed:
		return payment.ReasonAccountClosed
	case block, payment.AccountBlocked:
		return payment.ReasonAccountBlocked
	default:
		return payment.ReasonNone
	}
}

func (ledger *Ledger) executeSetStatus(request *application.Request, instruction *payment.Instruction) payment.Result {
	if reason, _ := ledger.admitTransfer(request, instruction); reason != payment.ReasonNone {
		return payment.Result{Reason: reason}
	}
	account, result := ledger.readAccount(request.Member, instruction.Account)
	switch {
	case result.Reason != payment.ReasonNone || result.AccountStatus == instruction.Status:
		return result
	case result.AccountStatus == payment.AccountClosed:
		return payment.Result{Reason: payment.ReasonAccountClosed}
	case instruction.Status == payment.AccountClosed && result.Balance != 0:
		return payment.Result{Reason: payment.ReasonAccountNotEmpty}
	}
	ledger.state.statuses.setStatus(account, instruction.Status)
	return payment.Result{Balance: result.Balance, AccountStatus: instruction.Status}
}

// readAccount returns the number, balance and status of an account of member.
func (ledger *Ledger) readAccount(member int, exactID []byte) (account int, result payment.Result) {
	found, reason := ledger.findAccount(member, exactID)
	if reason != payment.ReasonNone {
		return 0, payment.Result{Reason: reason}
	}
	if result = ledger.readBalance(member, &found); result.Reason == payment.ReasonNone {
		result.AccountStatus = ledger.state.statuses.getStatus(found.account)
	}
	return found.account, result
}
