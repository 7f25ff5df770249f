package ledger

import (
	"runtime"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/support/memory"
	"mirova.example/viewsync/payment"
)

// table holds the accounts, numbered in order of creation, in pointer-free
// pages that the garbage collector does not scan.
type table struct {
	accountCount int
	keyedRecords
	balances []*balancePage
	index    index
	// growth is set while index is being replaced.
	growth *indexGrowth
	// sequence is the block that is being executed.
	sequence uint64
}

func newTable() table { return table{index: newIndex()} }

// lookup is the search for one ID, which prefetchAccounts may begin and resolveAccount completes.
type lookup struct {
	key  accountKey
	hash uint64
	// account and owner, the member for which it was created, are valid once the search has succeeded.
	account, owner int
	isFound        bool
}

func newLookup(id []byte) lookup {
	var l lookup
	l.setKey(newAccountKey(id))
	return l
}

// setKey begins a new search.
func (l *lookup) setKey(key accountKey) {
	l.key = key
	l.hash = key.computeHash()
	l.isFound = false
}

// prefetchAccounts overlaps the cache misses of lookups, and completes most of them. It returns its buffer, addresses.
func (t *table) prefetchAccounts(lookups []lookup, addresses []uintptr) []uintptr {
	addresses = addresses[:0]
	for index := range lookups {
		addresses = append(addresses, t.index.getSlotAddress(lookups[index].hash))
	}
	memory.Prefetch(addresses)
	addresses = addresses[:0]
	for index := range lookups {
		l := &lookups[index]
		l.account, _ = t.index.findCandidate(l.hash, t.index.getFirstSlot(l.hash))
		if l.account < 0 {
			continue
		}
		addresses = append(addresses, uintptr(unsafe.Pointer(t.getKeyEntry(l.account))))
		if l.key.isHashed() {
			address := uintptr(unsafe.Pointer(t.records.getRecord(l.account)))
			addresses = append(addresses, address, address+recordSize-1)
		}
	}
	memory.Prefetch(addresses)
	for index := range lookups {
		if l := &lookups[index]; l.account >= 0 && !l.key.isHashed() {
			entry := t.getKeyEntry(l.account)
			l.owner = entry.getOwner()
			l.isFound = entry.getKey() == l.key
		}
	}
	return addresses
}

// prefetchBalances starts loading what settling transfers changes. It returns its buffer, addresses.
func (t *table) prefetchBalances(transfers []resolvedTransfer, addresses []uintptr) []uintptr {
	addresses = addresses[:0]
	for index := range transfers {
		if transfer := &transfers[index]; transfer.isResolved && transfer.accountReason == payment.ReasonNone {
			addresses = append(addresses, t.getBalanceAddress(transfer.debtor), t.getBalanceAddress(transfer.creditor))
		}
	}
	memory.Prefetch(addresses)
	return addresses
}

// resolveAccount reports whether id exists, and if so sets l, its lookup, to its account. id is read only if its key is hashed.
func (t *table) resolveAccount(id []byte, l *lookup) (exists bool) {
	return l.isFound || t.searchIndex(id, l)
}

func (t *table) searchIndex(id []byte, l *lookup) (exists bool) {
	for slot := t.index.getFirstSlot(l.hash); ; slot = t.index.getNextSlot(slot) {
		var account int
		account, slot = t.index.findCandidate(l.hash, slot)
		if account < 0 {
			return false
		}
		if t.hasID(account, l.key, id) {
			t.selectAccount(account, l)
			return true
		}
	}
}

// selectAccount ends the search of l with account.
func (t *table) selectAccount(account int, l *lookup) {
	l.account = account
	l.owner = t.getKeyEntry(account).getOwner()
	l.isFound = true
}

func (t *table) getBalance(account int) int64 {
	return t.balances[uint(account)/balancesPerPage].getBalance(uint16(uint(account) % balancesPerPage))
}

func (t *table) getBalanceAddress(account uint32) uintptr {
	return t.balances[account/balancesPerPage].getAddress(uint16(account % balancesPerPage))
}

func (t *table) addBalance(account int, amount int64) {
	t.balances[uint(account)/balancesPerPage].addBalance(uint16(uint(account)%balancesPerPage), amount, t.sequence)
}

func (t *table) transferBalance(debtor, creditor int, amount int64) payment.Reason {
	if t.getBalance(debtor) < amount {
		return payment.ReasonInsufficientFunds
	}
	t.addBalance(debtor, -amount)
	t.addBalance(creditor, amount)
	return payment.ReasonNone
}

// appendAccount adds an account whose ID is not in the table.
func (t *table) appendAccount(id []byte, owner int, balance int64) {
	if t.accountCount%recordsPerPage == 0 {
		t.records = append(t.records, nil)
		t.keys = append(t.keys, nil)
	}
	if t.accountCount%balancesPerPage == 0 {
		t.balances = append(t.balances, &balancePage{})
	}
	page := len(t.records) - 1
	t.records[page] = appendRecord(t.records[page], id, owner)
	t.keys[page] = append(t.keys[page], newKeyEntry(t.records.getRecord(t.accountCount)))
	t.balances[len(t.balances)-1].appendBalance(balance, t.sequence)
	t.accountCount++
	t.indexLastAccount()
}

func countPages(accountCount, pageCapacity int) int {
	return (accountCount + pageCapacity - 1) / pageCapacity
}

// countPageAccounts returns how many of accountCount accounts are in page.
func countPageAccounts(accountCount, pageCapacity, page int) int {
	return max(0, min(pageCapacity, accountCount-page*pageCapacity))
}

// runTasks runs tasks 0 to taskCount-1 on all cores and returns the first error.
// A single task needs no goroutine, which keeps small ledgers cheap.
func runTasks(taskCount int, run func(task int) error) error {
	if taskCount == 1 {
		return run(0)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for task := range taskCount {
		group.Go(func() error { return run(task) })
	}
	return group.Wait()
}
