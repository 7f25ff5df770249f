package ledger

import (
	"math/bits"
	"runtime"
	"sync/atomic"

	"mirova.example/viewsync/payment"
)

// accountSummary is what one pass over the records finds. The bank codes of every protocol version follow from it.
type accountSummary struct {
	accountCount int
	// groups holds the accounts whose normalized ID is a valid IBAN. Several groups may have one key.
	groups []accountGroup
	// unnormalized lists the accounts whose ID is another spelling of an IBAN, in no order.
	unnormalized []int
	// firstOtherAccount is the first account that is in no group, or accountCount.
	firstOtherAccount int
}

// accountGroup counts the accounts with one key.
type accountGroup struct {
	groupKey
	firstAccount, accountCount uint32
}

type groupKey struct {
	code payment.BankCodeKey
	// owner is that of the record.
	owner int
}

// summarizeAccounts reads the records on all cores, unless no account has been added since its last call.
func (t *table) summarizeAccounts() *accountSummary {
	if t.summary != nil && t.summary.accountCount == t.accountCount {
		return t.summary
	}
	pageCount := countPages(t.accountCount, recordsPerPage)
	parts := make([]summaryBuilder, min(pageCount, runtime.GOMAXPROCS(0)))
	var nextPage atomic.Int64
	_ = runTasks(len(parts), func(index int) error {
		part := summaryBuilder{accountSummary: accountSummary{firstOtherAccount: t.accountCount}, groupIndexes: map[groupKey]uint32{}}
		for page := int(nextPage.Add(1)) - 1; page < pageCount; page = int(nextPage.Add(1)) - 1 {
			for offset := range countPageAccounts(t.accountCount, recordsPerPage, page) {
				part.addAccount(page*recordsPerPage+offset, (*record)(t.records[page][offset*recordSize:]))
			}
		}
		parts[index] = part
		return nil
	})
	t.summary = &accountSummary{accountCount: t.accountCount, firstOtherAccount: t.accountCount}
	for index := range parts {
		t.summary.groups = append(t.summary.groups, parts[index].groups...)
		t.summary.unnormalized = append(t.summary.unnormalized, parts[index].unnormalized...)
		t.summary.firstOtherAccount = min(t.summary.firstOtherAccount, parts[index].firstOtherAccount)
	}
	return t.summary
}

// summaryBuilder summarizes accounts in ascending order.
type summaryBuilder struct {
	accountSummary
	groupIndexes map[groupKey]uint32
	// cachedIndexes is a direct-mapped cache of groupIndexes.
	cachedIndexes [1 << 13]uint32
}

func (b *summaryBuilder) addAccount(account int, r *record) {
	id := r.getText()
	if !payment.IsValidIBAN(id) {
		if id = payment.NormalizeAccountID(id); id != r.getText() {
			b.unnormalized = append(b.unnormalized, account)
		}
		if !payment.IsValidIBAN(id) {
			b.firstOtherAccount = min(b.firstOtherAccount, account)
			return
		}
	}
	key := groupKey{payment.GetBankCodeKey(id), r.getOwner()}
	high, low := bits.Mul64(key.code.Low^0x9e3779b97f4a7c15, key.code.High^uint64(key.owner)<<32^0xd6e8feb86659fd93)
	cached := &b.cachedIndexes[(high^low)%uint64(len(b.cachedIndexes))]
	if int(*cached) >= len(b.groups) || b.groups[*cached].groupKey != key {
		index, exists := b.groupIndexes[key]
		if !exists {
			index = uint32(len(b.groups))
			b.groupIndexes[key], b.groups = index, append(b.groups, accountGroup{groupKey: key, firstAccount: uint32(account)})
		}
		*cached = index
	}
	b.groups[*cached].accountCount++
}
