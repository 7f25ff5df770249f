package ledger

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

const (
	balanceSize     = 8
	balancesPerPage = 1 << 16
)

// balancePage holds consecutive balances, little-endian, as in a snapshot chunk.
type balancePage struct {
	data []byte
	// isModified means that data may differ from the baseline.
	isModified bool
	views      []*balanceView
}

func decodeBalance(data []byte, offset int) int64 {
	return int64(binary.LittleEndian.Uint64(data[offset*balanceSize:]))
}

func encodeBalance(data []byte, offset int, balance int64) {
	binary.LittleEndian.PutUint64(data[offset*balanceSize:], uint64(balance))
}

func (page *balancePage) addBalance(offset int, amount int64) {
	balance := decodeBalance(page.data, offset)
	for _, view := range page.views {
		view.preserveBalance(offset, balance)
	}
	encodeBalance(page.data, offset, balance+amount)
	page.isModified = true
}

// appendAddresses appends the addresses that addBalance reads for offset.
func (page *balancePage) appendAddresses(addresses []uintptr, offset int) []uintptr {
	addresses = append(addresses, uintptr(unsafe.Pointer(&page.data[offset*balanceSize])))
	for _, view := range page.views {
		if offset < view.balanceCount {
			addresses = append(addresses, uintptr(unsafe.Pointer(&view.preserved[offset/64])))
		}
	}
	return addresses
}

// balanceView is a page as it was at one instant: the live page plus an undo log
// of the balances overwritten since. Copying pages on write instead would copy
// every page during the first block after a capture (journal/ledger.md).
type balanceView struct {
	page         *balancePage
	balanceCount int
	// wasModified is page.isModified at that instant.
	wasModified bool
	// preserved is a bitmap of the offsets in undoLog.
	preserved []uint64
	undoLog   []undoEntry
}

type undoEntry struct {
	offset  int
	balance int64
}

func (page *balancePage) openView() *balanceView {
	view := &balanceView{page: page, balanceCount: len(page.data) / balanceSize, wasModified: page.isModified}
	view.preserved = make([]uint64, view.balanceCount/64+1)
	page.views = append(page.views, view)
	return view
}

func (view *balanceView) close() {
	view.page.views = slices.DeleteFunc(view.page.views, func(other *balanceView) bool { return other == view })
}

func (view *balanceView) preserveBalance(offset int, balance int64) {
	bit := uint64(1) << (offset % 64)
	if offset < view.balanceCount && view.preserved[offset/64]&bit == 0 {
		view.preserved[offset/64] |= bit
		view.undoLog = append(view.undoLog, undoEntry{offset: offset, balance: balance})
	}
}

func (view *balanceView) appendBalances(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, view.page.data[:view.balanceCount*balanceSize]...)
	for _, entry := range view.undoLog {
		encodeBalance(buffer[start:], entry.offset, entry.balance)
	}
	return buffer
}
