package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"mirova.example/viewsync/payment"
)

type paddedBankCode = payment.PaddedBankCode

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
	// HasSeveralOwners is set once an account has had another owner than FirstAccount.
	HasSeveralOwners bool
	// SettlementAccount is valid if IsMapped is set. At most one account, its first settlement account or a closed one, is then under the code.
	IsMapped          bool
	SettlementAccount uint32
}

const severalAccountsCount = 2

// bankCodeTable holds each bank code that has an account or a settlement account, from versionAcceptance.
type bankCodeTable struct {
	// uses is in order of code. addedUses holds the codes that listUses has yet to merge into it, since an insertion
	// would move all later ones.
	uses      []bankCodeUse
	addedUses map[paddedBankCode]bankCodeUse
	// mappedCount of them have a settlement account.
	mappedCount int
	// hasOtherIDs is payment.BankCodeListing.HasOtherIDs.
	hasOtherIDs bool
	// ownerChangeCount grows whenever an account or a mapping may have changed the result of listBankCodes. Snapshots omit it.
	ownerChangeCount int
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
	if use, exists := t.addedUses[code]; exists {
		return use
	}
	return bankCodeUse{Code: code}
}

// setUse needs a use that has an account or a settlement account.
func (t *bankCodeTable) setUse(use bankCodeUse) {
	previous := t.getUse(use.Code)
	if use == previous {
		return
	}
	if use.IsMapped && !previous.IsMapped {
		t.mappedCount++
	}
	t.encoded = nil
	t.ownerChangeCount++
	if index, exists := t.searchCode(use.Code); exists {
		t.uses[index] = use
		return
	}
	if t.addedUses == nil {
		t.addedUses = map[paddedBankCode]bankCodeUse{}
	}
	t.addedUses[use.Code] = use
}

func compareUses(a, b bankCodeUse) int { return bytes.Compare(a.Code[:], b.Code[:]) }

// listUses returns all entries in order of code.
func (t *bankCodeTable) listUses() []bankCodeUse {
	if len(t.addedUses) == 0 {
		return t.uses
	}
	merged := make([]bankCodeUse, 0, len(t.uses)+len(t.addedUses))
	for _, added := range slices.SortedFunc(maps.Values(t.addedUses), compareUses) {
		index, _ := t.searchCode(added.Code)
		merged = append(merged, t.uses[:index]...)
		merged = append(merged, added)
		t.uses = t.uses[index:]
	}
	t.uses = append(merged, t.uses...)
	t.addedUses = nil
	return t.uses
}

// isMappedIBAN reports whether id is a valid IBAN whose bank code has a settlement account.
func (t *bankCodeTable) isMappedIBAN(id string) bool {
	return t.mappedCount > 0 && payment.IsValidIBAN(id) && t.getUse(padBankCodeOf(id)).IsMapped
}

// accountOwners finds the current owner of an account.
type accountOwners struct {
	table     *table
	directory *directory
}

func (o accountOwners) getOwner(account uint32) int {
	return o.directory.getOwner(o.table.records.getRecord(int(account)))
}

// addAccounts counts the accounts of added, whose first follows the first that is counted.
func (u *bankCodeUse) addAccounts(added bankCodeUse, owners accountOwners) {
	if u.AccountCount == 0 {
		u.FirstAccount = added.FirstAccount
	}
	u.AccountCount = min(u.AccountCount+added.AccountCount, severalAccountsCount)
	u.HasSeveralOwners = u.HasSeveralOwners || added.HasSeveralOwners || owners.getOwner(added.FirstAccount) != owners.getOwner(u.FirstAccount)
}

// countAccount counts a new account, whose normalized ID is id.
func (t *bankCodeTable) countAccount(id string, account int, owners accountOwners) {
	if payment.IsValidIBAN(id) {
		use := t.getUse(padBankCodeOf(id))
		use.addAccounts(bankCodeUse{AccountCount: 1, FirstAccount: uint32(account)}, owners)
		t.setUse(use)
	}
}

// scanBankCodes returns the table of the existing accounts.
func (o accountOwners) scanBankCodes() (scanned bankCodeTable) {
	summary := o.table.summarizeAccounts()
	o.table.summary = nil // No later version needs it.
	scanned.hasOtherIDs = summary.firstOtherAccount < min(o.directory.firstOpenedAccount, summary.accountCount)
	slices.SortFunc(summary.groups, func(a, b accountGroup) int { return cmp.Compare(a.firstAccount, b.firstAccount) })
	uses := map[paddedBankCode]bankCodeUse{}
	for _, group := range summary.groups {
		code := padBankCodeOf(o.table.getNormalizedID(group.firstAccount))
		use := uses[code]
		use.Code = code
		use.addAccounts(bankCodeUse{AccountCount: uint8(min(group.accountCount, severalAccountsCount)), FirstAccount: group.firstAccount}, o)
		uses[code] = use
	}
	scanned.uses = slices.SortedFunc(maps.Values(uses), compareUses)
	return scanned
}

func (t *bankCodeTable) appendEncoding(buffer []byte) []byte {
	if t.encoded == nil {
		uses := t.listUses()
		t.encoded = binary.LittleEndian.AppendUint32(appendValue(nil, t.hasOtherIDs), uint32(len(uses)))
		// Execution waits for this loop, which appendList would run by reflection.
		for index := range uses {
			use := &uses[index]
			t.encoded = binary.LittleEndian.AppendUint32(append(append(t.encoded, use.Code[:]...), use.AccountCount), use.FirstAccount)
			t.encoded = binary.LittleEndian.AppendUint32(appendValue(appendValue(t.encoded, use.HasSeveralOwners), use.IsMapped), use.SettlementAccount)
		}
	}
	return append(buffer, t.encoded...)
}

func (d *stateDecoder) decodeBankCodes(t *bankCodeTable, accountCount int) {
	d.decodeValue(&t.hasOtherIDs)
	t.uses = decodeList[bankCodeUse](d)
	for _, use := range t.uses {
		if use.AccountCount > 0 {
			d.requireBelow("first account of a bank code", int(use.FirstAccount), accountCount)
		}
		if use.IsMapped {
			d.requireBelow("settlement account", int(use.SettlementAccount), accountCount)
			t.mappedCount++
		}
	}
}
