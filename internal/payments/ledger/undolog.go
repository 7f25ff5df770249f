package ledger

import (
	"slices"
	"sync"
)

// entriesPerUndoBlock makes an undoBlock fill 2 KiB.
const entriesPerUndoBlock = 204

// undoBlocks is a pool of *undoBlock. Growing a slice for each view took a sixth of execution at the peak.
var undoBlocks = sync.Pool{New: func() any { return new(undoBlock) }}

type undoBlock [entriesPerUndoBlock]undoEntry

// undoEntry is a balance of one page before a write.
type undoEntry struct {
	offset  uint16
	balance [balanceSize]byte
}

// undoLog lists entries in order of writing. An offset may recur, and its first entry counts.
type undoLog struct {
	// free is the unused end of the last of blocks.
	free   []undoEntry
	blocks []*undoBlock
}

// addEntries adds count entries, which is 0 or 1. A branch on count would be unpredictable.
func (l *undoLog) addEntries(offset uint16, balance int64, count int) {
	if len(l.free) == 0 {
		l.addBlock()
	}
	l.free[0].offset = offset
	encodeBalance(l.free[0].balance[:], 0, balance)
	l.free = l.free[count:]
}

func (l *undoLog) addBlock() {
	block := undoBlocks.Get().(*undoBlock)
	l.blocks = append(l.blocks, block)
	l.free = block[:]
}

// getEntries returns the used part of the block at index.
func (l *undoLog) getEntries(index int) []undoEntry {
	if index == len(l.blocks)-1 {
		return l.blocks[index][:entriesPerUndoBlock-len(l.free)]
	}
	return l.blocks[index][:]
}

// undoWrites reverts the balances in chunk, and ignores those beyond it.
func (l *undoLog) undoWrites(chunk []byte) {
	for index := range slices.Backward(l.blocks) {
		for _, entry := range slices.Backward(l.getEntries(index)) {
			if start := int(entry.offset) * balanceSize; start < len(chunk) {
				*(*[balanceSize]byte)(chunk[start:]) = entry.balance
			}
		}
	}
}

// addMissingEntries appends later, and keeps only the first entry of each offset. So the size of l stays bounded, however
// many later views are closed.
func (l *undoLog) addMissingEntries(later *undoLog) {
	var offsets offsetSet
	var merged undoLog
	for _, log := range []*undoLog{l, later} {
		for index := range log.blocks {
			for _, entry := range log.getEntries(index) {
				merged.addEntries(entry.offset, decodeBalance(entry.balance[:], 0), offsets.addOffset(entry.offset))
			}
		}
	}
	l.release()
	*l = merged
}

// release empties the log.
func (l *undoLog) release() {
	for _, block := range l.blocks {
		undoBlocks.Put(block)
	}
	*l = undoLog{}
}

// offsetSet is a bitmap of the offsets of a page.
type offsetSet [balancesPerPage / 64]uint64

// addOffset returns 1 if offset is new, and otherwise 0.
func (s *offsetSet) addOffset(offset uint16) (addedCount int) {
	addedCount = int(^s[offset/64] >> (offset % 64) & 1)
	s[offset/64] |= 1 << (offset % 64)
	return addedCount
}
