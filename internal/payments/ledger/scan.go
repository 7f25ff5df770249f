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
	// unnormalized lists the accounts whose ID is another spelling of an IBAN, in ascending order.
	unnormalized []int
}

// scanAccounts gives each bank code to the member that declared it, or else to the owner of its accounts.
func (t *table) scanAccounts(declaredBankCodes map[string]int) accountScan {
	summary := t.summarizeAccounts()
	scan := accountScan{bankCodeOwners: map[string]int{}, unnormalized: slices.Sorted(slices.Values(summary.unnormalized))}
	for _, group := range summary.groups {
		scan.addOwner(payment.GetBankCode(t.getNormalizedID(group.firstAccount)), group.owner) // The order does not matter.
	}
	maps.Copy(scan.bankCodeOwners, declaredBankCodes)
	return scan
}

func (t *table) getNormalizedID(account uint32) string {
	return payment.NormalizeAccountID(string(t.records.getRecord(int(account)).getID()))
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
