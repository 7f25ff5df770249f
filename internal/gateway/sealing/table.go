package sealing

import (
	"sync"
	"sync/atomic"

	"mirova.example/viewsync/payment"
)

// maxCachedAccounts bounds the memory of an ownerTable to about 70 MB.
const maxCachedAccounts = 1 << 20

// accountClass says whether an account ID may be sent to the replicas.
type accountClass uint8

const (
	// classUndecided becomes classCustomer or classMistyped if its bank code is mapped. The other classes are final.
	classUndecided accountClass = iota
	classPublic
	// classCustomer is an IBAN behind a settlement account.
	classCustomer
	// classMistyped is an incorrect IBAN under a mapped bank code, which may show most of a customer's account number.
	// It may also be the ID of an account; see resolveMistypedIDs.
	classMistyped
)

// ownerTable holds what f+1 replicas have reported under one payment.BankCodeListing. It is safe for concurrent use.
type ownerTable struct {
	revision                    uint64
	hasOtherIDs, hasMappedCodes bool
	codes                       map[payment.PaddedBankCode]payment.BankCodeOwner
	// formerMembers maps a member that has left to the owner of its accounts.
	formerMembers map[int]int
	// mappedAccountCount counts the mapped codes that have an account under them. accountDigests covers those, unless it is nil.
	mappedAccountCount int
	accountDigests     atomic.Pointer[accountDigestSet]

	// mutex guards accounts, which holds the owners of existing accounts that codes does not cover.
	mutex    sync.RWMutex
	accounts map[string]payment.Creditor
}

func newOwnerTable(listing *payment.BankCodeListing) *ownerTable {
	table := &ownerTable{
		revision: listing.Revision, hasOtherIDs: listing.HasOtherIDs,
		codes: make(map[payment.PaddedBankCode]payment.BankCodeOwner, len(listing.Codes)), formerMembers: map[int]int{}, accounts: map[string]payment.Creditor{},
	}
	for _, listed := range listing.Codes {
		table.codes[listed.Code] = listed
		table.hasMappedCodes = table.hasMappedCodes || listed.IsMapped
		if listed.IsMapped && listed.FirstAccountHash != 0 {
			table.mappedAccountCount++
		}
	}
	for _, former := range listing.FormerMembers {
		table.formerMembers[int(former.Member)] = int(former.Owner)
	}
	return table
}

// getEntry returns the entry of the bank code of id, or the zero value. It has no meaning unless id is a valid IBAN.
func (t *ownerTable) getEntry(id string) payment.BankCodeOwner {
	var code payment.PaddedBankCode
	payment.AppendBankCode(code[:0], id)
	return t.codes[code]
}

// findBankCode returns the entry that gives the owner of account.
func (t *ownerTable) findBankCode(account []byte) (_ payment.BankCodeOwner, exists bool) {
	id := string(account)
	listed := t.getEntry(id)
	if !listed.HasOwner || !payment.IsValidIBAN(id) {
		return payment.BankCodeOwner{}, false
	}
	// After a move of the mapping, an account under a mapped code is not the settlement account, and may have another owner.
	if listed.IsMapped {
		if isAccount, isExact := t.isLedgerAccount(id, listed); isAccount && isExact {
			return payment.BankCodeOwner{}, false
		}
	}
	return listed, true
}

// classifyAccount returns what a later table can say about the normalized id.
func (t *ownerTable) classifyAccount(id string) accountClass {
	listed := t.getEntry(id)
	if listed.HasSeveralAccounts {
		return classPublic
	}
	isValid := payment.IsValidIBAN(id)
	if isAccount, _ := t.isLedgerAccount(id, listed); isAccount && isValid {
		return classPublic
	}
	mappedClass := classCustomer
	if bankCode, isMistyped := payment.FindMistypedBankCode(id); isMistyped {
		var code payment.PaddedBankCode
		copy(code[:], bankCode)
		listed = t.codes[code]
		mappedClass = classMistyped
	} else if !isValid {
		return classPublic
	}
	switch {
	case listed.IsMapped:
		return mappedClass
	case listed.HasSeveralAccounts:
		return classPublic
	}
	return classUndecided
}

func (t *ownerTable) isFormerMember(member int) bool {
	_, isFormer := t.formerMembers[member]
	return isFormer
}

// getCurrentOwner returns the member that owns the accounts which were created for member.
func (t *ownerTable) getCurrentOwner(member int) int {
	if owner, isFormer := t.formerMembers[member]; isFormer {
		return owner
	}
	return member
}

// findCreditor returns what addAccounts has stored for account.
func (t *ownerTable) findCreditor(account []byte) (_ payment.Creditor, isKnown bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	creditor, isKnown := t.accounts[string(account)]
	return creditor, isKnown
}

// addAccounts omits the accounts that do not exist, because those may be opened at any time.
func (t *ownerTable) addAccounts(accounts []string, creditors []payment.Creditor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.accounts) >= maxCachedAccounts {
		clear(t.accounts)
	}
	for index, creditor := range creditors {
		if creditor.Owner != payment.NoMember {
			t.accounts[accounts[index]] = creditor
		}
	}
}
