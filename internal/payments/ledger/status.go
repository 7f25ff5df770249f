package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

const statusBits = 8

// statusTable holds the accounts whose status is not payment.AccountOpen.
type statusTable struct {
	// pages is indexed by balance page and then by offset. A page ends at the last account whose status was set.
	pages [][]payment.AccountStatus
	// listed is a bitmap of the accounts that are not open, so that a transfer between open accounts reads no page.
	listed []uint64
}

func (t *statusTable) isListed(account int) bool {
	word := uint(account) / 64
	return word < uint(len(t.listed)) && t.listed[word]&(1<<(uint(account)%64)) != 0
}

func (t *statusTable) getStatus(account int) payment.AccountStatus {
	if !t.isListed(account) {
		return payment.AccountOpen
	}
	return t.pages[account/balancesPerPage][account%balancesPerPage]
}

func (t *statusTable) setStatus(account int, status payment.AccountStatus) {
	t.pages, t.listed = extendList(t.pages, account/balancesPerPage+1), extendList(t.listed, account/64+1)
	page := &t.pages[account/balancesPerPage]
	*page = extendList(*page, account%balancesPerPage+1)
	(*page)[account%balancesPerPage] = status
	if t.listed[account/64] &^= 1 << (account % 64); status != payment.AccountOpen {
		t.listed[account/64] |= 1 << (account % 64)
	}
}

func (t *statusTable) clone() *statusTable {
	cloned := &statusTable{listed: slices.Clone(t.listed)}
	for _, page := range t.pages {
		cloned.pages = append(cloned.pages, slices.Clone(page))
	}
	return cloned
}

// appendEncoding is the inverse of stateDecoder.decodeStatuses.
func (t *statusTable) appendEncoding(buffer []byte, balancePageCount int) []byte {
	for page := range balancePageCount {
		buffer = t.appendPage(buffer, page)
	}
	return buffer
}

// appendPage appends the sorted list of the listed accounts of page. An entry is the account's offset, then statusBits of status.
func (t *statusTable) appendPage(buffer []byte, page int) []byte {
	const wordsPerPage, entrySize = balancesPerPage / 64, 4
	countOffset := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, 0)
	for index, word := range t.listed[min(page*wordsPerPage, len(t.listed)):min((page+1)*wordsPerPage, len(t.listed))] {
		for ; word != 0; word &= word - 1 {
			offset := 64*index + bits.TrailingZeros64(word)
			buffer = binary.LittleEndian.AppendUint32(buffer, uint32(offset)<<statusBits|uint32(t.pages[page][offset]))
		}
	}
	binary.LittleEndian.PutUint32(buffer[countOffset:], uint32((len(buffer)-countOffset)/entrySize-1))
	return buffer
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
	// A change without a sequence counts as read in the previous block.
	sequence := request.Sequence - 1
	if instruction.Version == versionStatusOrder {
		if ledger.state.version < versionStatusOrder || instruction.Sequence > sequence {
			return payment.Result{Reason: payment.ReasonMalformed}
		}
		sequence = instruction.Sequence
	}
	if reason, _ := ledger.admitTransfer(request, instruction); reason != payment.ReasonNone {
		return payment.Result{Reason: reason}
	}
	account, result := ledger.readAccount(request.Member, instruction.Account)
	if result.Reason != payment.ReasonNone {
		return result
	}
	// A change that is refused, or changes nothing, must also make its copies and all earlier changes ineffective.
	isSuperseded := ledger.state.version >= versionStatusOrder && !ledger.state.statusOrder.raiseSequence(uint32(account), sequence) && instruction.Version == versionStatusOrder
	switch {
	case result.AccountStatus == instruction.Status:
		return result
	case result.AccountStatus == payment.AccountClosed:
		return payment.Result{Reason: payment.ReasonAccountClosed}
	case instruction.Status == payment.AccountClosed && result.Balance != 0:
		return payment.Result{Reason: payment.ReasonAccountNotEmpty}
	case isSuperseded:
		return result
	}
	ledger.state.statuses.setStatus(account, instruction.Status)
	result.AccountStatus = instruction.Status
	return result
}

// readAccount returns the number, balance and status of an account of member.
func (ledger *Ledger) readAccount(member int, exactID []byte) (account int, result payment.Result) {
	found, reason := ledger.findAccount(member, exactID)
	if reason != payment.ReasonNone {
		return 0, payment.Result{Reason: reason}
	}
	if result = ledger.readBalance(member, &found); result.Reason == payment.ReasonNone {
		result.AccountStatus = ledger.state.statuses.getStatus(found.account)
		result.ReservedAmount = ledger.state.reservations.accountAmounts[uint32(found.account)]
		result.Balance += result.ReservedAmount
	}
	return found.account, result
}
