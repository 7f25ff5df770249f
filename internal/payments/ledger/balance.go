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
	balancesPerLine    = 7
	linesPerPage       = (balancesPerPage + balancesPerLine - 1) / balancesPerLine
)

// balanceLine is one cache line, so that a write to a balance has one cache miss (journal/execution-cache-misses.md).
type balanceLine struct {
	// balances are little-endian, as in a snapshot chunk.
	balances [balancesPerLine * balanceSize]byte
	// generations holds the generation of each balance's last write. See changeHistory.
	generations [balancesPerLine]byte
	_           byte
}

// balancePage holds the balances of one snapshot chunk.
type balancePage struct {
	lines        []balanceLine
	balanceCount int
	history      changeHistory
	// views is sorted from oldest to newest.
	views []*balanceView
	// modified holds the segments that may differ from the baseline.
	modified segmentSet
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

// locateBalance returns the line that holds the balance at offset, and the balance's index in it.
func (page *balancePage) locateBalance(offset uint16) (line *balanceLine, index int) {
	return &page.lines[offset/balancesPerLine], int(offset % balancesPerLine)
}

func (page *balancePage) getBalance(offset uint16) int64 {
	line, index := page.locateBalance(offset)
	return decodeBalance(line.balances[:], index)
}

// getAddress returns the address that addBalance reads for offset, for memory.Prefetch.
func (page *balancePage) getAddress(offset uint16) uintptr {
	line, _ := page.locateBalance(offset)
	return uintptr(unsafe.Pointer(line))
}

func (page *balancePage) addBalance(offset uint16, amount int64, sequence uint64) {
	if page.history.remainingCount == 0 {
		page.history.beginGeneration(page.lines, sequence)
	}
	line, index := page.locateBalance(offset)
	balance := decodeBalance(line.balances[:], index)
	encodeBalance(line.balances[:], index, balance+amount)
	preserveCount := page.history.recordWrite(&line.generations[index], sequence)
	if len(page.views) > 0 {
		page.views[len(page.views)-1].undoLog.addEntries(offset, balance, preserveCount)
	}
	segment := offset / balancesPerSegment
	page.modified[segment/64] |= 1 << (segment % 64)
}

func (page *balancePage) appendBalance(balance int64, sequence uint64) {
	if page.balanceCount%balancesPerLine == 0 {
		page.lines = append(page.lines, balanceLine{})
	}
	page.balanceCount++
	page.addBalance(uint16(page.balanceCount-1), balance, sequence)
}

// loadChunk sets every line of a page without a history from chunk, which has balanceCount balances.
func (page *balancePage) loadChunk(chunk []byte) {
	for index := range page.lines {
		line := &page.lines[index]
		*line = balanceLine{}
		chunk = chunk[copy(line.balances[:], chunk):]
	}
}

// listDifferences returns the offsets of the balances that differ in chunk, which has balanceCount balances.
func (page *balancePage) listDifferences(chunk []byte) (offsets []uint16) {
	for first := 0; first < page.balanceCount; first += balancesPerLine {
		line := &page.lines[first/balancesPerLine]
		if rest := chunk[first*balanceSize:]; len(rest) >= len(line.balances) && line.balances == [len(line.balances)]byte(rest) {
			continue
		}
		var differences uint8
		for index := range min(balancesPerLine, page.balanceCount-first) {
			// A branch for each balance would be unpredictable.
			differences |= uint8(1-countIfZero(uint64(decodeBalance(line.balances[:], index)^decodeBalance(chunk, first+index)))) << index
		}
		for ; differences != 0; differences &= differences - 1 {
			offsets = append(offsets, uint16(first+bits.TrailingZeros8(differences)))
		}
	}
	return offsets
}

// writeBalances copies the balances at offsets from chunk, and ends their generation.
func (page *balancePage) writeBalances(chunk []byte, offsets []uint16, sequence uint64) {
	for _, offset := range offsets {
		page.addBalance(offset, decodeBalance(chunk, int(offset))-page.getBalance(offset), sequence)
	}
	page.history.remainingCount = 0
}

// copyBalances fills output with the balances from offset on, in the layout of a chunk.
func (page *balancePage) copyBalances(output []byte, offset int) {
	const lineSize = len(balanceLine{}.balances)
	lines := page.lines[offset/balancesPerLine:]
	output = output[copy(output, lines[0].balances[offset%balancesPerLine*balanceSize:]):]
	for lines = lines[1:]; len(output) >= lineSize; lines = lines[1:] {
		*(*[lineSize]byte)(output) = lines[0].balances
		output = output[lineSize:]
	}
	if len(output) > 0 {
		copy(output, lines[0].balances[:])
	}
}

// balanceView is a page as it was at one instant: the live page, with the undo logs of this and all later
// views applied. A write therefore costs the same however many views are open. Copying pages on write
// instead would copy every page during the first block after a capture (journal/ledger.md).
type balanceView struct {
	// undoLog holds the balances that were overwritten before the next view was opened.
	undoLog      undoLog
	page         *balancePage
	balanceCount int
	// modified is page.modified at that instant.
	modified segmentSet
}

func (page *balancePage) openView() *balanceView {
	view := &balanceView{page: page, balanceCount: page.balanceCount, modified: page.modified}
	page.views = append(page.views, view)
	page.history.markView()
	return view
}

func (view *balanceView) close() {
	views := view.page.views
	index := slices.Index(views, view)
	if index > 0 {
		views[index-1].undoLog.addMissingEntries(&view.undoLog)
	}
	view.undoLog.release()
	view.page.views = slices.Delete(views, index, index+1)
}

// undoWrites reverts data, a copy of the live page or of some segments, to the view.
func (view *balanceView) undoWrites(data []byte) {
	views := view.page.views
	for _, later := range slices.Backward(views[slices.Index(views, view):]) {
		later.undoLog.undoWrites(data[:view.balanceCount*balanceSize])
	}
}

func (view *balanceView) appendBalances(buffer []byte) []byte {
	start := len(buffer)
	size := view.balanceCount * balanceSize
	buffer = slices.Grow(buffer, size)[:start+size]
	view.page.copyBalances(buffer[start:], 0)
	view.undoWrites(buffer[start:])
	return buffer
}

func (view *balanceView) readSegments(buffer []byte, segments []int) {
	for _, segment := range segments {
		offset := segment * balancesPerSegment
		end := min(offset+balancesPerSegment, view.balanceCount)
		view.page.copyBalances(buffer[offset*balanceSize:end*balanceSize], offset)
	}
	view.undoWrites(buffer)
}
