package ledger

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"runtime"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/memory"
)

// table holds the accounts, numbered in order of creation, in pointer-free
// pages that the garbage collector does not scan.
type table struct {
	accountCount int
	records      recordPages
	balances     []*balancePage
	index        index

	addressBuffer []uintptr
}

func newTable() table {
	return table{index: newIndex(maphash.MakeSeed(), 0)}
}

func (t *table) findAccount(id []byte, hash uint64) (account int, exists bool) {
	for slot := t.index.getFirstSlot(hash); ; slot = t.index.getNextSlot(slot) {
		account, slot = t.index.findCandidate(hash, slot)
		if account < 0 {
			return 0, false
		}
		if bytes.Equal(t.records.getRecord(account).getID(), id) {
			return account, true
		}
	}
}

// prefetchAccounts starts loading the accounts that IDs with these hashes most likely name.
func (t *table) prefetchAccounts(hashes []uint64) {
	addresses := t.index.appendSlotAddresses(t.addressBuffer[:0], hashes)
	memory.Prefetch(addresses)
	addresses = addresses[:0]
	for _, hash := range hashes {
		if account, _ := t.index.findCandidate(hash, t.index.getFirstSlot(hash)); account >= 0 {
			record := uintptr(unsafe.Pointer(t.records.getRecord(account)))
			addresses = append(addresses, record, record+recordSize-1)
			addresses = t.balances[uint(account)/balancesPerPage].appendAddresses(addresses, int(uint(account)%balancesPerPage))
		}
	}
	memory.Prefetch(addresses)
	t.addressBuffer = addresses
}

func (t *table) getBalance(account int) int64 {
	return decodeBalance(t.balances[uint(account)/balancesPerPage].data, int(uint(account)%balancesPerPage))
}

func (t *table) addBalance(account int, amount int64) {
	t.balances[uint(account)/balancesPerPage].addBalance(int(uint(account)%balancesPerPage), amount)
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
	page := t.balances[len(t.balances)-1]
	page.data = binary.LittleEndian.AppendUint64(page.data, uint64(balance))
	page.isModified = true
	t.accountCount++
	if err := t.index.extend(t.records, t.accountCount); err != nil {
		panic(err)
	}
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
