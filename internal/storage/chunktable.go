package storage

import (
	"bytes"
	"hash/crc32"
	"math"

	"mirova.example/viewsync/internal/protocol"
)

// All chunks share one file, in which the pages of dropped chunks are reused: a checkpoint then needs
// one fsync for all of its chunks, and creates and deletes no large file. The table file is an array
// of chunkEntry, each with a checksum; a free slot is all zeros.
const (
	chunkFileName  = snapshotDirectory + "/chunks"
	tableFileName  = snapshotDirectory + "/table"
	chunkPageSize  = 4096
	chunkEntrySize = 64
	// maxChunkPages keeps byte offsets far from overflow.
	maxChunkPages = math.MaxUint32
)

type chunkEntry struct {
	protocol.ChunkRef
	firstPage uint64
	// checksum is the CRC-32C of the data. Format 1 has none.
	hasChecksum bool
	checksum    uint32
	// cluster is zero in the entries that releases up to 7ebecb2 wrote.
	cluster clusterTag
	// slot is the entry's index in the table file.
	slot uint64
}

// Code implements protocol.Codable.
func (e *chunkEntry) Code(c *protocol.Codec) {
	e.ChunkRef.Code(c)
	protocol.Uint64(c, &e.firstPage)
	c.Bool(&e.hasChecksum)
	protocol.Uint32(c, &e.checksum)
	c.Fixed(e.cluster[:])
	var padding [3]byte
	c.Fixed(padding[:])
	if c.IsDecoding() && (e.Size > protocol.MaxChunkSize || e.firstPage > maxChunkPages) {
		c.Fail("chunk of %d bytes at page %d is out of range", e.Size, e.firstPage)
	}
}

func (e *chunkEntry) setChecksum(data []byte) {
	e.hasChecksum, e.checksum = true, crc32.Checksum(data, castagnoli)
}

// isIntact uses the checksum, which is about ten times as fast as the hash.
func (e *chunkEntry) isIntact(data []byte) bool {
	if e.hasChecksum {
		return crc32.Checksum(data, castagnoli) == e.checksum
	}
	return e.Matches(data)
}

func (e *chunkEntry) getPageCount() uint64 {
	return max(1, (uint64(e.Size)+chunkPageSize-1)/chunkPageSize)
}

func (e *chunkEntry) getLastPage() uint64 { return e.firstPage + e.getPageCount() - 1 }

func (e *chunkEntry) getDataOffset() int64 { return int64(e.firstPage) * chunkPageSize }

// chunkAllocator tracks the free table slots and pages.
type chunkAllocator struct {
	freeSlots, freePages rangeSet[uint64]
}

func newChunkAllocator() chunkAllocator {
	return chunkAllocator{rangeSet[uint64]{{0, math.MaxInt64}}, rangeSet[uint64]{{0, math.MaxInt64}}}
}

func (a *chunkAllocator) allocateEntry(ref protocol.ChunkRef) chunkEntry {
	entry := chunkEntry{ChunkRef: ref, slot: a.freeSlots.takeRange(1)}
	entry.firstPage = a.freePages.takeRange(entry.getPageCount())
	return entry
}

// reserveEntry marks a loaded entry as used, unless it overlaps one that is.
func (a *chunkAllocator) reserveEntry(entry chunkEntry) bool {
	if !a.freePages.containsRange(entry.firstPage, entry.getLastPage()) {
		return false
	}
	a.freeSlots.removeRange(entry.slot, entry.slot)
	a.freePages.removeRange(entry.firstPage, entry.getLastPage())
	return true
}

func (a *chunkAllocator) releaseEntry(entry chunkEntry) {
	a.freeSlots.addRange(entry.slot, entry.slot)
	a.freePages.addRange(entry.firstPage, entry.getLastPage())
}

// withholdUnreadable removes from a, and returns, the slots in the unreadable disk blocks of table and the free pages
// below pageCount, to which the entries in those slots may refer.
func (a *chunkAllocator) withholdUnreadable(table []byte, pageCount uint64) (withheld chunkAllocator) {
	for offset := 0; offset < len(table); offset += diskBlockSize {
		if block := table[offset:min(offset+diskBlockSize, len(table))]; bytes.Count(block, []byte{unreadableByte}) == len(block) {
			withheld.freeSlots.addRange(uint64(offset/chunkEntrySize), uint64((offset+diskBlockSize)/chunkEntrySize-1))
		}
	}
	withheld.freePages = a.freePages.Intersect(rangeSet[uint64]{{0, pageCount - 1}})
	a.freeSlots, a.freePages = a.freeSlots.Subtract(withheld.freeSlots), a.freePages.Subtract(withheld.freePages)
	return withheld
}

// decodeChunkTable returns the valid entries of a table file.
func decodeChunkTable(table []byte) []chunkEntry {
	var entries []chunkEntry
	for slot := range len(table) / chunkEntrySize {
		entry := chunkEntry{slot: uint64(slot)}
		content, isValid := CutChecksum(uint32(slot), table[slot*chunkEntrySize:][:chunkEntrySize])
		if isValid && protocol.Decode(content, &entry) == nil {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (e *chunkEntry) encode() []byte { return AppendChecksum(uint32(e.slot), protocol.Encode(e)) }

func writeChunkEntry(table File, entry chunkEntry) error {
	return overwriteRange(table, entry.encode(), int64(entry.slot)*chunkEntrySize)
}

func eraseChunkEntry(table File, slot uint64) error {
	return overwriteRange(table, zeroSector[:chunkEntrySize], int64(slot)*chunkEntrySize)
}
