package ledger

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"mirova.example/viewsync/payment"
)

// paddedBankCode is a bank code and zeros.
type paddedBankCode [14]byte

func padBankCode(code []byte) (padded paddedBankCode) {
	copy(padded[:], code)
	return padded
}

// padBankCodeOf returns the bank code of an IBAN. The result for any other ID has no meaning.
func padBankCodeOf(iban string) (padded paddedBankCode) {
	payment.AppendBankCode(padded[:0], iban)
	return padded
}

// bankCodeUse describes the accounts that concern one bank code. Its fields are encoded in order.
type bankCodeUse struct {
	Code paddedBankCode
	// AccountCount counts the accounts under the code up to severalAccountsCount. FirstAccount is valid unless it is 0.
	AccountCount uint8
	FirstAccount uint32
	// SettlementAccount is valid if IsMapped is set. No other account is then under the code.
	IsMapped          bool
	SettlementAccount uint32
}

const severalAccountsCount = 2

// bankCodeTable holds each bank code that has an account or a settlement account, from versionAcceptance.
type bankCodeTable struct {
	// uses is in order of code.
	uses []bankCodeUse
	// mappedCount of them have a settlement account.
	mappedCount int
	// encoded is the table's part of a snapshot, or nil after a change.
	encoded []byte
}

func (t *bankCodeTable) searchCode(code paddedBankCode) (index int, exists bool) {
	return slices.BinarySearchFunc(t.uses, &code, func(use bankCodeUse, code *paddedBankCode) int { return bytes.Compare(use.Code[:], code[:]) })
}

func (t *bankCodeTable) getUse(code paddedBankCode) bankCodeUse {
	if index, exists := t.searchCode(code); exists {
		return t.uses[index]
	}
	return bankCodeUse{Code: code}
}

func (t *bankCodeTable) setUse(use bankCodeUse) {
	index, exists := t.searchCode(use.Code)
	if !exists {
		t.uses = slices.Insert(t.uses, index, bankCodeUse{})
	}
	if use.IsMapped && !t.uses[index].IsMapped {
		t.mappedCount++
	}
	if t.uses[index] != use {
		t.uses[index] = use
		t.encoded = nil
	}
}

// isMappedIBAN reports whether id is a valid IBAN whose bank code has a settlement account.
func (t *bankCodeTable) isMappedIBAN(id string) bool {
	return t.mappedCount > 0 && payment.IsValidIBAN(id) && t.getUse(padBankCodeOf(id)).IsMapped
}

// addAccounts counts accountCount accounts, of which firstAccount is the first, after all that are counted.
func (u *bankCodeUse) addAccounts(accountCount uint8, firstAccount uint32) {
	if u.AccountCount == 0 {
		u.FirstAccount = firstAccount
	}
	u.AccountCount = min(u.AccountCount+accountCount, severalAccountsCount)
}

// countAccount counts a new account, whose normalized ID is id.
func (t *bankCodeTable) countAccount(id string, account int) {
	if payment.IsValidIBAN(id) {
		use := t.getUse(padBankCodeOf(id))
		use.addAccounts(1, uint32(account))
		t.setUse(use)
	}
}

// scanBankCodes returns the table of the existing accounts.
func (t *table) scanBankCodes() bankCodeTable {
	pages := make([]map[paddedBankCode]bankCodeUse, countPages(t.accountCount, recordsPerPage))
	_ = runTasks(len(pages), func(page int) error {
		pages[page] = t.scanBankCodePage(page)
		return nil
	})
	uses := map[paddedBankCode]bankCodeUse{}
	for _, page := range pages {
		for code, pageUse := range page {
			use := uses[code]
			use.Code = code
			use.addAccounts(pageUse.AccountCount, pageUse.FirstAccount)
			uses[code] = use
		}
	}
	return bankCodeTable{uses: slices.SortedFunc(maps.Values(uses), func(a, b bankCodeUse) int { return bytes.Compare(a.Code[:], b.Code[:]) })}
}

func (t *table) scanBankCodePage(page int) map[paddedBankCode]bankCodeUse {
	uses := map[paddedBankCode]bankCodeUse{}
	for offset := range countPageAccounts(t.accountCount, recordsPerPage, page) {
		account := page*recordsPerPage + offset
		id := payment.NormalizeAccountID(string(t.records.getRecord(account).getID()))
		code := padBankCodeOf(id)
		// Most accounts repeat a code that has several, and need no check of their digits.
		if use := uses[code]; use.AccountCount < severalAccountsCount && payment.IsValidIBAN(id) {
			use.addAccounts(1, uint32(account))
			uses[code] = use
		}
	}
	return uses
}

func (t *bankCodeTable) appendEncoding(buffer []byte) []byte {
	if t.encoded == nil {
		t.encoded = binary.LittleEndian.AppendUint32(nil, uint32(len(t.uses)))
		// Execution waits for this loop, which appendList would run by reflection.
		for index := range t.uses {
			use := &t.uses[index]
			t.encoded = binary.LittleEndian.AppendUint32(append(append(t.encoded, use.Code[:]...), use.AccountCount), use.FirstAccount)
			t.encoded = binary.LittleEndian.AppendUint32(appendValue(t.encoded, use.IsMapped), use.SettlementAccount)
		}
	}
	return append(buffer, t.encoded...)
}

func (d *stateDecoder) decodeBankCodes(t *bankCodeTable, accountCount int) {
	t.uses = decodeList[bankCodeUse](d)
	for _, use := range t.uses {
		if use.IsMapped {
			d.requireBelow("settlement account", int(use.SettlementAccount), accountCount)
			t.mappedCount++
		}
	}
}
