package ledger

import "slices"

// A larger index catches up by at most this many accounts at each opening of an account, and at each window.
const accountsPerOpening, accountsPerWindow = 4, 1024

// indexGrowth is a larger index that another goroutine builds, so that execution does not wait for it.
type indexGrowth struct {
	index index
	// built is closed once index holds the accounts that existed at its start.
	built chan struct{}
}

// indexLastAccount adds the newest record to the index. A larger one is built from a load of three quarters on, and
// awaited only at 15 sixteenths.
func (t *table) indexLastAccount() {
	t.index.appendDistinct(t.records, t.accountCount)
	if t.growth == nil && !t.index.hasRoom(t.accountCount) {
		t.startGrowth()
	}
	if t.accountCount >= len(t.index.slots)-countPages(len(t.index.slots), 16) {
		<-t.growth.built
		t.advanceGrowth(t.accountCount)
	}
	t.advanceGrowth(accountsPerOpening)
}

func (t *table) startGrowth() {
	growth := &indexGrowth{index: index{seed: t.index.seed}, built: make(chan struct{})}
	records, accountCount := slices.Clone(t.records), t.accountCount
	t.growth = growth
	go func() {
		_ = growth.index.build(records, accountCount, nil) // The current index has shown that the IDs are distinct.
		close(growth.built)
	}()
}

// advanceGrowth adds up to accountLimit accounts to a larger index that has been built, and uses it once it has all.
func (t *table) advanceGrowth(accountLimit int) {
	if t.growth == nil {
		return
	}
	select {
	case <-t.growth.built:
	default:
		return
	}
	larger := &t.growth.index
	larger.appendDistinct(t.records, min(larger.accountCount+accountLimit, t.accountCount))
	if larger.accountCount == t.accountCount {
		t.index = *larger
		t.growth = nil
	}
}
