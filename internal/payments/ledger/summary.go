package ledger

import (
	"math"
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
	// firstOtherAccount is the first account that is in no group, or math.MaxInt.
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

// getSummaryBuilder returns the summary of the first accounts. An account is never removed, and its record never changes.
func (t *table) getSummaryBuilder() *summaryBuilder {
	if t.summary == nil {
		t.summary = newSummaryBuilder()
	}
	return t.summary
}

// advanceSummary summarizes the next accounts within scanCostPerWindow, so that the activation of versionAcceptance finds few left.
func (t *table) advanceSummary() {
	summary := t.getSummaryBuilder()
	for cost := 0; cost < scanCostPerWindow && summary.accountCount < t.accountCount; summary.accountCount++ {
		cost += summary.addAccount(summary.accountCount, t.records.getRecord(summary.accountCount))
	}
}

// summarizeAccounts reads the records that are not summarized yet, on all cores.
func (t *table) summarizeAccounts() *accountSummary {
	summary := t.getSummaryBuilder()
	chunkCount := countPages(t.accountCount-summary.accountCount, recordsPerPage)
	parts := make([]*summaryBuilder, min(chunkCount, runtime.GOMAXPROCS(0)))
	var nextChunk atomic.Int64
	_ = runTasks(len(parts), func(index int) error {
		part := newSummaryBuilder()
		for chunk := int(nextChunk.Add(1)) - 1; chunk < chunkCount; chunk = int(nextChunk.Add(1)) - 1 {
			first := summary.accountCount + chunk*recordsPerPage
			for account := first; account < min(first+recordsPerPage, t.accountCount); account++ {
				part.addAccount(account, t.records.getRecord(account))
			}
		}
		parts[index] = part
		return nil
	})
	summary.accountCount = t.accountCount
	for _, part := range parts {
		summary.groups = append(summary.groups, part.groups...)
		summary.unnormalized = append(summary.unnormalized, part.unnormalized...)
		summary.firstOtherAccount = min(summary.firstOtherAccount, part.firstOtherAccount)
	}
	return &summary.accountSummary
}

// summaryBuilder summarizes accounts in ascending order.
type summaryBuilder struct {
	accountSummary
	groupIndexes map[groupKey]uint32
	// cachedIndexes is a direct-mapped cache of groupIndexes.
	cachedIndexes [1 << 13]uint32
}

func newSummaryBuilder() *summaryBuilder {
	return &summaryBuilder{accountSummary: accountSummary{firstOtherAccount: math.MaxInt}, groupIndexes: map[groupKey]uint32{}}
}

// addAccount returns its cost, in the unit of scanCostPerWindow.
func (b *summaryBuilder) addAccount(account int, r *record) (cost int) {
	id, cost := r.getText(), 1
	if !payment.IsValidIBAN(id) {
		cost = otherIDScanCost
		if id = payment.NormalizeAccountID(id); id != r.getText() {
			b.unnormalized = append(b.unnormalized, account)
		}
		if !payment.IsValidIBAN(id) {
			b.firstOtherAccount = min(b.firstOtherAccount, account)
			return cost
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
	return cost
}
