package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"mirova.example/viewsync/application"
)

const (
	balanceSize        = 8
	balancesPerPage    = 1 << 16
	balancesPerSegment = application.SegmentSize / balanceSize
)

// balancePage holds consecutive balances, little-endian, as in a snapshot chunk.
type balancePage struct {
	data []byte
	// modified holds the segments that may differ from the baseline.
	modified segmentSet
	history  changeHistory
	// views is sorted from oldest to newest.
	views []*balanceView
}

// segmentSet is a bitmap of the segments of a page.
type segmentSet [balancesPerPage / balancesPerSegment / 64]uint64

func (s *segmentSet) isEmpty() bool { return *s == segmentSet{} }

func (s *segmentSet) listSegments() (segments []int) {
	for index, word := range s {
		for ; word != 0; word &= word - 1 {
			segments = append(segments, 64*index+bits.TrailingZeros64(word))
		}
	}
	return segments
}

func decodeBalance(data []byte, offset int) int64 {
	return int64(binary.LittleEndian.Uint64(data[offset*balanceSize:]))
}

func encodeBalance(data []byte, offset int, balance int64) {
	binary.LittleEndian.PutUint64(data[offset*balanceSize:], uint64(balance))
}

func (page *balancePage) addBalance(offset int, amount int64, sequence uint64) {
	balance := decodeBalance(page.data, offset)
	if len(page.views) > 0 {
		page.views[len(page.views)-1].preserveBalance(offset, balance)
	}
	encodeBalance(page.data, offset, balance+amount)
	segment := uint(offset) / balancesPerSegment
	page.modified[segment/64] |= 1 << (segment % 64)
	page.history.recordWrite(offset, sequence)
}

func (page *balancePage) appendBalance(balance int64, sequence uint64) {
	page.data, page.history.generations = binary.LittleEndian.AppendUint64(page.data, 0), append(page.history.generations, 0)
	page.addBalance(len(page.data)/balanceSize-1, balance, sequence)
}

// appendAddresses appends the addresses that addBalance reads for offset.
func (page *balancePage) appendAddresses(addresses []uintptr, offset int) []uintptr {
	addresses = append(addresses, uintptr(unsafe.Pointer(&page.data[offset*balanceSize])), uintptr(unsafe.Pointer(&page.history.generations[offset])))
	if count := len(page.views); count > 0 && offset/64 < len(page.views[count-1].preserved) {
		addresses = append(addresses, uintptr(unsafe.Pointer(&page.views[count-1].preserved[offset/64])))
	}
	return addresses
}

// balanceView is a page as it was at one instant: the live page, with the undo logs of this and all later
// views applied. A write therefore costs the same however many views are open. Copying pages on write
// instead would copy every page during the first block after a capture (journal/ledger.md).
type balanceView struct {
	page         *balancePage
	balanceCount int
	// modified is page.modified at that instant.
	modified segmentSet
	// undoLog holds the balances that were overwritten before the next view was opened. preserved is a bitmap
	// of their offsets, or nil.
	undoLog   []undoEntry
	preserved []uint64
}

type undoEntry struct {
	offset  int
	balance int64
}

func (page *balancePage) openView() *balanceView {
	view := &balanceView{page: page, balanceCount: len(page.data) / balanceSize, modified: page.modified}
	page.views = append(page.views, view)
	return view
}

func (view *balanceView) close() {
	views := view.page.views
	index := slices.Index(views, view)
	if index > 0 {
		for _, entry := range view.undoLog {
			views[index-1].preserveBalance(entry.offset, entry.balance)
		}
	}
	view.page.views = slices.Delete(views, index, index+1)
}

func (view *balanceView) preserveBalance(offset int, balance int64) {
	if view.preserved == nil {
		view.preserved = make([]uint64, view.balanceCount/64+1)
	}
	bit := uint64(1) << (offset % 64)
	if offset < view.balanceCount && view.preserved[offset/64]&bit == 0 {
		view.preserved[offset/64] |= bit
		view.undoLog = append(view.undoLog, undoEntry{offset: offset, balance: balance})
	}
}

// undoWrites reverts data, a copy of the live page or of some segments, to the view.
func (view *balanceView) undoWrites(data []byte) {
	views := view.page.views
	for _, later := range slices.Backward(views[slices.Index(views, view):]) {
		for _, entry := range later.undoLog {
			if entry.offset < view.balanceCount {
				encodeBalance(data, entry.offset, entry.balance)
			}
		}
	}
}

func (view *balanceView) appendBalances(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, view.page.data[:view.balanceCount*balanceSize]...)
	view.undoWrites(buffer[start:])
	return buffer
}

func (view *balanceView) readSegments(buffer []byte, segments []int) {
	for _, segment := range segments {
		start := segment * application.SegmentSize
		copy(buffer[start:start+application.SegmentSize], view.page.data[start:])
	}
	view.undoWrites(buffer)
}
