package ledger

import (
	"math/bits"
	"slices"

	"mirova.example/viewsync/internal/support/memory"
)

// slotsPerPartition slots fit in a core's cache.
const slotsPerPartition = 1 << 17

// insertion is an index entry in its low half and the entry's first slot in its high half.
type insertion = uint64

func getInsertionSlot(i insertion) int { return int(i >> 32) }

// build replaces the index with one that accountCount records half fill. It sorts them by partition first, so
// that one core fills each partition without a cache miss or an atomic operation per account. It overwrites scratch if
// that has accountCount elements.
func (x *index) build(records recordPages, accountCount int, scratch []insertion) error {
	if len(scratch) < accountCount {
		scratch = memory.AllocateTable[insertion](accountCount)
	}
	slotCount := max(minSlotCount, 2*accountCount)
	x.slots, x.accountMask, x.accountCount = memory.AllocateTable[uint32](slotCount), 1<<bits.Len(uint(slotCount))-1, accountCount
	insertions := slices.Collect(slices.Chunk(scratch[:accountCount], recordsPerPage))
	partitionCount := countPages(len(x.slots), slotsPerPartition)
	offsets := make([][]uint16, len(insertions))
	_ = runTasks(len(insertions), func(page int) error {
		offsets[page] = x.sortPage(records, page, insertions[page], partitionCount)
		return nil
	})
	overflows := make([][]insertion, partitionCount)
	err := runTasks(partitionCount, func(partition int) (err error) {
		end := min((partition+1)*slotsPerPartition, len(x.slots))
		pending := make([]insertion, 0, (end-partition*slotsPerPartition)*5/8)
		for page := range insertions {
			pending = append(pending, insertions[page][offsets[page][partition]:offsets[page][partition+1]]...)
		}
		clear(x.slots[partition*slotsPerPartition : end])
		overflows[partition], err = x.insertBelow(records, pending, end)
		return err
	})
	for _, overflow := range slices.Concat(overflows...) {
		if err == nil {
			err = x.insertAccount(records, x.getAccount(uint32(overflow)))
		}
	}
	return err
}

// sortPage fills sorted with the insertions of one page, and returns where each partition starts in it.
func (x *index) sortPage(records recordPages, page int, sorted []insertion, partitionCount int) []uint16 {
	var buffer [recordsPerPage]insertion
	unsorted, offsets := buffer[:len(sorted)], make([]uint16, partitionCount+1)
	for offset := range unsorted {
		unsorted[offset] = x.newInsertion(records, page*recordsPerPage+offset)
		offsets[getInsertionSlot(unsorted[offset])/slotsPerPartition]++
	}
	for partition := range partitionCount {
		offsets[partition+1] += offsets[partition]
	}
	for _, next := range unsorted {
		offset := &offsets[getInsertionSlot(next)/slotsPerPartition]
		*offset--
		sorted[*offset] = next
	}
	return offsets
}
