package ledger

import (
	"maps"
	"slices"

	"mirova.example/viewsync/payment"
)

// SeveralOwners stands for the owner of a bank code under which several members have accounts.
const SeveralOwners = -1

// accountScan is what the IDs of existing accounts imply for version 2.
type accountScan struct {
	bankCodeOwners map[string]int
	// sharedBankCodes lists, in ascending order, the codes under which another member than the assigned one may have an
	// account. It is valid from versionEnvelopes on.
	sharedBankCodes []string
	// unnormalized lists the accounts whose ID is another spelling of an IBAN, in ascending order.
	unnormalized []int
}

// scanAccounts gives each bank code to the member that declared it, or else to the owner of its accounts.
func (t *table) scanAccounts(declaredBankCodes map[string]int) accountScan {
	pages := make([]accountScan, countPages(t.accountCount, recordsPerPage))
	_ = runTasks(len(pages), func(page int) error {
		pages[page] = t.scanPage(page)
		return nil
	})
	scan := accountScan{bankCodeOwners: map[string]int{}}
	for _, page := range pages {
		scan.unnormalized = append(scan.unnormalized, page.unnormalized...)
		for code, owner := range page.bankCodeOwners {
			scan.addOwner(code, owner) // The order does not matter.
		}
	}
	for code, owner := range scan.bankCodeOwners {
		declaredOwner, isDeclared := declaredBankCodes[code]
		if owner == SeveralOwners || isDeclared && declaredOwner != owner {
			scan.sharedBankCodes = append(scan.sharedBankCodes, code)
		}
	}
	slices.Sort(scan.sharedBankCodes)
	maps.Copy(scan.bankCodeOwners, declaredBankCodes)
	return scan
}

func (t *table) scanPage(page int) accountScan {
	scan := accountScan{bankCodeOwners: map[string]int{}}
	for offset := range countPageAccounts(t.accountCount, recordsPerPage, page) {
		account := page*recordsPerPage + offset
		record := t.records.getRecord(account)
		id := payment.NormalizeAccountID(string(record.getID()))
		if id != string(record.getID()) {
			scan.unnormalized = append(scan.unnormalized, account)
		}
		// Most accounts repeat a known code and owner, and need no check of their digits.
		var buffer [payment.MaxAccountIDSize]byte
		code := payment.AppendBankCode(buffer[:0], id)
		owner, exists := scan.bankCodeOwners[string(code)]
		if (!exists || owner != SeveralOwners && owner != record.getOwner()) && payment.IsValidIBAN(id) {
			scan.addOwner(string(code), record.getOwner())
		}
	}
	return scan
}

func (scan *accountScan) addOwner(code string, member int) {
	if owner, exists := scan.bankCodeOwners[code]; exists && owner != member {
		member = SeveralOwners
	}
	scan.bankCodeOwners[code] = member
}

// sumBalancesByOwner returns the members as the first business day finds them.
func (t *table) sumBalancesByOwner(memberCount int) []payment.MemberDay {
	pageSums := make([][]int64, len(t.balances))
	_ = runTasks(len(pageSums), func(page int) error {
		pageSums[page] = make([]int64, memberCount)
		for offset := range countPageAccounts(t.accountCount, balancesPerPage, page) {
			account := page*balancesPerPage + offset
			pageSums[page][t.records.getRecord(account).getOwner()] += t.getBalance(account)
		}
		return nil
	})
	members := make([]payment.MemberDay, memberCount)
	for _, sums := range pageSums {
		for member, sum := range sums {
			members[member].Closing += sum
		}
	}
	carryBalances(members)
	return members
}
