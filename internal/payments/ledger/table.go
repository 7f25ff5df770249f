package ledger

import (
	"hash/maphash"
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
	records      recordPages
	balances     []*balancePage
	index        index
	// growth is set while index is being replaced.
	growth     *indexGrowth
	keyIndexer keyIndexer
	// summary is the cache of summarizeAccounts.
	summary *summaryBuilder
	// sequence is the block that is being executed.
	sequence uint64
}

func newTable() table {
	return table{index: newIndex(maphash.MakeSeed())}
}

func (t *table) findAccount(id []byte, hash uint64) (account int, exists bool) {
	for slot := t.index.getFirstSlot(hash); ; slot = t.index.getNextSlot(slot) {
		account, slot = t.index.findCandidate(hash, slot)
		if account < 0 {
			return 0, false
		}
		if t.records.getRecord(account).hasID(id) {
			return account, true
		}
	}
}

// lookup is the search for one ID, which prefetchRecords begins and resolveAccount completes.
type lookup struct {
	hash uint64
	// account is the first one whose tag matches hash. record is nil if there is none.
	account int
	record  *record
	// owner is that of record once the search has succeeded.
	owner int
	// isKeyed means that the keyIndex has found account and owner. The ID is then a valid IBAN, and record is nil.
	isKeyed bool
}

func (l *lookup) setAccount(account int, r *record) {
	l.account = account
	l.record = r
	l.owner = r.getOwner()
}

func (t *table) newLookup(id []byte) lookup { return lookup{hash: t.index.hashID(id)} }

// prefetchRecords starts loading the records that the hashes of lookups most likely name. It returns its buffer, addresses.
func (t *table) prefetchRecords(lookups []lookup, addresses []uintptr) []uintptr {
	addresses = addresses[:0]
	for index := range lookups {
		addresses = append(addresses, t.index.getSlotAddress(lookups[index].hash))
	}
	memory.Prefetch(addresses)
	addresses = addresses[:0]
	for index := range lookups {
		l := &lookups[index]
		if l.account, _ = t.index.findCandidate(l.hash, t.index.getFirstSlot(l.hash)); l.account >= 0 {
			l.record = t.records.getRecord(l.account)
			address := uintptr(unsafe.Pointer(l.record))
			addresses = append(addresses, address, address+recordSize-1)
		}
	}
	memory.Prefetch(addresses)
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

// resolveAccount reports whether id exists, and if so sets l to its account. It searches again only
// if another ID has the same tag or the account was missing at the prefetch.
func (t *table) resolveAccount(id []byte, l *lookup) (exists bool) {
	if l.record != nil && l.record.hasID(id) {
		l.owner = l.record.getOwner()
		return true
	}
	if l.account, exists = t.findAccount(id, l.hash); exists {
		l.setAccount(l.account, t.records.getRecord(l.account))
	}
	return exists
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
	}
	if t.accountCount%balancesPerPage == 0 {
		t.balances = append(t.balances, &balancePage{})
	}
	records := &t.records[len(t.records)-1]
	*records = appendRecord(*records, id, owner)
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
	// Tasks that run at once are far apart. Threads that touch one huge page together each make the kernel clear one.
	stride := countPages(taskCount, runtime.GOMAXPROCS(0))
	for first := range stride {
		for task := first; task < taskCount; task += stride {
			group.Go(func() error { return run(task) })
		}
	}
	return group.Wait()
}
