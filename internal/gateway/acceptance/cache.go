package acceptance

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

const (
	cacheGenerationSize = 32 << 20
	cacheEntryOverhead  = 192
	// cacheRangeOverhead exceeds the memory of a range, and so bounds the time of an insertion.
	cacheRangeOverhead = 4 << 10
)

// reservationEntries holds the entries of some blocks by the position of their reservation.
type reservationEntries struct {
	// reserved holds the entries that have reserved a payment to the member and, unless the block is from the feed, from it.
	reserved map[payment.Position]*query.Entry
	// final holds the entries that have ended a reservation of which the member is the payee. Those from the feed have no Instruction.
	final map[payment.Position]*query.Entry
}

// copyReservationEntries selects from the entries of member. Its result shares no memory with them.
func copyReservationEntries(entries []query.Entry, member protocol.MemberID) (copied reservationEntries, size int) {
	copied = newReservationEntries()
	for _, entry := range entries {
		target, position := copied.reserved, getPosition(&entry)
		if !payment.PeekIsReserved(entry.Result) {
			result, _ := payment.DecodeResult(entry.Result) // The reader has selected the entry by its result.
			if result.Decided.Reservation.Sequence == 0 || result.CreditorMember != int(member) {
				continue
			}
			target = copied.final
			position = result.Decided.Reservation
		}
		target[position] = new(cloneEntry(&entry))
		size += cacheEntryOverhead + len(entry.Instruction) + len(entry.Result)
	}
	return copied, size
}

// cloneEntry returns a copy that does not keep the page of entry in memory.
func cloneEntry(entry *query.Entry) query.Entry {
	clone, content := *entry, slices.Concat(entry.Instruction, entry.Result)
	clone.Instruction = slices.Clip(content[:len(entry.Instruction)])
	clone.Result = content[len(entry.Instruction):]
	return clone
}

func newReservationEntries() reservationEntries {
	return reservationEntries{reserved: map[payment.Position]*query.Entry{}, final: map[payment.Position]*query.Entry{}}
}

// blockRange is the blocks from first until before next.
type blockRange struct{ first, next protocol.Sequence }

// cacheGeneration holds all reservationEntries of the blocks in ranges.
type cacheGeneration struct {
	reservationEntries
	// ranges are in ascending order, and neither overlap nor touch.
	ranges []blockRange
	size   int
}

// skipBlocks returns the first block from sequence on that the generation lacks.
func (g *cacheGeneration) skipBlocks(sequence protocol.Sequence) protocol.Sequence {
	index := sort.Search(len(g.ranges), func(index int) bool { return g.ranges[index].next > sequence })
	if index < len(g.ranges) && g.ranges[index].first <= sequence {
		return g.ranges[index].next
	}
	return sequence
}

func (g *cacheGeneration) addRange(added blockRange) {
	start := sort.Search(len(g.ranges), func(index int) bool { return g.ranges[index].next >= added.first })
	end := sort.Search(len(g.ranges), func(index int) bool { return g.ranges[index].first > added.next })
	if start < end {
		added.first = min(added.first, g.ranges[start].first)
		added.next = max(added.next, g.ranges[end-1].next)
	}
	g.ranges = slices.Replace(g.ranges, start, end, added)
}

// reservationCache holds what streams and decisions have lately read of the member's history, so that the cost of that
// history is paid for each page and not for each decision. Its entries are never modified. It is safe for concurrent use.
type reservationCache struct {
	mutex sync.Mutex
	// previous is dropped when current has reached cacheGenerationSize.
	current, previous cacheGeneration
}

// addPage takes all entries of member in blocks.
func (c *reservationCache) addPage(blocks blockRange, entries []query.Entry, member protocol.MemberID) {
	if c.findMissingBlock(blocks.first) >= blocks.next {
		return
	}
	added, size := copyReservationEntries(entries, member)
	c.addEntries(blocks, added, size)
}

func (c *reservationCache) addEntries(blocks blockRange, added reservationEntries, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current.reserved == nil || c.current.size+cacheRangeOverhead*len(c.current.ranges) >= cacheGenerationSize {
		c.previous = c.current
		c.current = cacheGeneration{reservationEntries: newReservationEntries()}
	}
	maps.Copy(c.current.reserved, added.reserved)
	maps.Copy(c.current.final, added.final)
	c.current.size += size
	c.current.addRange(blocks)
}

// addFeedPage takes the member's incoming reservations and their endings in blocks.
func (c *reservationCache) addFeedPage(blocks blockRange, reserved []query.Entry, final map[payment.Position]*query.Entry) {
	added := reservationEntries{reserved: make(map[payment.Position]*query.Entry, len(reserved)), final: final}
	size := cacheEntryOverhead * (len(reserved) + len(final))
	for index := range reserved {
		added.reserved[getPosition(&reserved[index])] = &reserved[index]
		size += len(reserved[index].Instruction)
	}
	c.addEntries(blocks, added, size)
}

// skipBlocks is findMissingBlock for a caller that holds the mutex.
func (c *reservationCache) skipBlocks(sequence protocol.Sequence) protocol.Sequence {
	for {
		next := c.current.skipBlocks(c.previous.skipBlocks(sequence))
		if next == sequence {
			return next
		}
		sequence = next
	}
}

// findMissingBlock returns the first block from sequence on that the cache lacks.
func (c *reservationCache) findMissingBlock(sequence protocol.Sequence) protocol.Sequence {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.skipBlocks(sequence)
}

// getReserved returns the entry that has reserved a payment at position, or nil. With isKnown, nil means that there is none.
func (c *reservationCache) getReserved(position payment.Position) (entry *query.Entry, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sequence := protocol.Sequence(position.Sequence)
	entry = cmp.Or(c.current.reserved[position], c.previous.reserved[position])
	return entry, entry != nil || c.skipBlocks(sequence) > sequence
}

// searchFinal returns the entry that has ended reservation. If that is nil, it is in no block from first until before missing.
func (c *reservationCache) searchFinal(reservation payment.Position, first protocol.Sequence) (_ *query.Entry, missing protocol.Sequence) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(c.current.final[reservation], c.previous.final[reservation]), c.skipBlocks(first)
}

// getFinal returns the entry that has ended reservation, or nil if the cache lacks it.
func (c *reservationCache) getFinal(reservation payment.Position) *query.Entry {
	final, _ := c.searchFinal(reservation, 0)
	return final
}
