package ledger

import (
	"maps"

	"mirova.example/viewsync/payment"
)

const (
	// anyMember stands for the owner in a lookup that may find the account of any member.
	anyMember = -1
	// severalAccounts stands for the account of an ambiguous spelling.
	severalAccounts = -1
)

// directorySource is the part of a directory that snapshots hold.
type directorySource struct {
	// firstOpenedAccount is the number of the first account that version 2 opens.
	firstOpenedAccount int
	// Its bankCodeOwners has only the assigned codes.
	accountScan
	members []memberState
}

type memberState struct {
	IsRetired bool
	// Owner owns the accounts that were created for the member: itself, until a vote reassigns them.
	Owner uint16
	// IsAgent is set for the settlement agent.
	IsAgent bool
	// AccountQuota bounds the accounts that the member opens.
	AccountQuota uint32
}

// getOwner returns the member that owns the account of r now.
func (d *directorySource) getOwner(r *record) int { return int(d.members[r.getOwner()].Owner) }

// addMembers extends members to at least memberCount.
func (d *directorySource) addMembers(memberCount int) {
	for member := len(d.members); member < memberCount; member++ {
		d.members = append(d.members, memberState{Owner: uint16(member), AccountQuota: payment.MaxOpenedAccounts})
	}
}

// getFoundOwner is getOwner for the account that l has found.
func (d *directorySource) getFoundOwner(l *lookup) int { return int(d.members[l.owner].Owner) }

func (d *directorySource) reassignAccounts(leaver, successor int) {
	for index := range d.members {
		if int(d.members[index].Owner) == leaver {
			d.members[index].Owner = uint16(successor)
		}
	}
	for code, owner := range d.bankCodeOwners {
		if owner == leaver {
			d.bankCodeOwners[code] = successor
		}
	}
}

// directory says which account an ID names, and who owns it. It is immutable.
type directory struct {
	directorySource
	// spellings gives the account, or severalAccounts, of each IBAN that some account spells in another
	// form: among all accounts, and among those of each owner.
	spellings map[spelling]int
	// predecessors is the result of listPredecessors.
	predecessors map[int][]int
	// encoded is the directory's part of a snapshot.
	encoded []byte
}

type spelling struct {
	iban  string
	owner int
}

func newDirectory(t *table, source directorySource) *directory {
	maps.DeleteFunc(source.bankCodeOwners, func(_ string, owner int) bool { return owner == SeveralOwners })
	d := &directory{directorySource: source, spellings: map[spelling]int{}, predecessors: source.listPredecessors(), encoded: source.encode()}
	for _, account := range source.unnormalized {
		record := t.records.getRecord(account)
		iban := payment.NormalizeAccountID(string(record.getID()))
		d.addSpelling(iban, d.getOwner(record), account)
		if normalized := t.newLookup([]byte(iban)); t.resolveAccount([]byte(iban), &normalized) {
			d.addSpelling(iban, d.getOwner(normalized.record), normalized.account)
		}
	}
	return d
}

func (d *directory) addSpelling(iban string, owner, account int) {
	for _, key := range []spelling{{iban, anyMember}, {iban, owner}} {
		if existing, exists := d.spellings[key]; exists && existing != account {
			d.spellings[key] = severalAccounts
		} else {
			d.spellings[key] = account
		}
	}
}

// resolveAccount sets l, the lookup of the normalized id, to its account. If several accounts spell id,
// it selects the only one of owner, or else the one of owner whose ID is exactID.
func (d *directory) resolveAccount(t *table, id, exactID []byte, owner int, l *lookup) payment.Reason {
	if len(d.spellings) > 0 {
		if account, exists := d.spellings[spelling{string(id), anyMember}]; exists {
			return d.resolveSpelling(t, account, spelling{string(id), owner}, exactID, l)
		}
	}
	if !t.resolveAccount(id, l) {
		return payment.ReasonUnknownAccount
	}
	return payment.ReasonNone
}

func (d *directory) resolveSpelling(t *table, account int, key spelling, exactID []byte, l *lookup) payment.Reason {
	if owned, exists := d.spellings[key]; exists {
		account = owned
	}
	if account != severalAccounts {
		l.setAccount(account, t.records.getRecord(account))
	} else if *l = t.newLookup(exactID); !t.resolveAccount(exactID, l) || d.getOwner(l.record) != key.owner {
		return payment.ReasonAmbiguousAccount
	}
	return payment.ReasonNone
}

// checkNamedMember applies the rule that an ID without a bank code does not say whose account it is.
func (d *directory) checkNamedMember(transfer *payment.Instruction, id []byte, l *lookup) payment.Reason {
	switch {
	case transfer.HasCreditorMember && transfer.CreditorMember != d.getFoundOwner(l):
		return payment.ReasonWrongCreditorMember
	case !transfer.HasCreditorMember && l.account >= d.firstOpenedAccount && !l.isKeyed && !payment.HasIBANFormat(string(id)):
		return payment.ReasonCreditorMemberRequired
	}
	return payment.ReasonNone
}

// checkNewAccount checks that member may open an account with the normalized id.
func (d *directory) checkNewAccount(member int, id string, isTrial bool) payment.Reason {
	if !payment.HasIBANFormat(id) {
		return payment.ReasonNone
	}
	if payment.HasWrongCheckDigits(id) {
		return payment.ReasonInvalidIBAN
	}
	if owner, isAssigned := d.bankCodeOwners[payment.GetBankCode(id)]; isAssigned && owner == member || !isAssigned && isTrial {
		return payment.ReasonNone
	}
	return payment.ReasonBankCodeNotOwned
}
