package query

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

// Bounds of the verified pages that a participant's reader keeps.
const (
	maxCachedPageBytes = 8 << 20
	maxCachedPageCount = 256
)

// linkCache is what a participant's reader remembers of the links between its blocks, which lead only backwards.
type linkCache struct {
	mutex sync.Mutex
	// pageEnds holds blocks that concern the participant, about one for each page, in ascending order.
	pageEnds []protocol.Sequence
	// pages holds the latest verified pages, oldest first. They serve the way forward again, and the member's other readers.
	pages     []cachedPage
	pageBytes int
	// searchStepCount counts the calls of addEmptyRange.
	searchStepCount int
	// followTime is when the latest read that waits for new blocks began.
	followTime time.Time
	// fetches holds those that are running.
	fetches []*pageFetch
}

// findPageEnd returns the lowest known block from first on that concerns the participant, or else HeadSequence.
func (l *linkCache) findPageEnd(first protocol.Sequence) protocol.Sequence {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index, _ := slices.BinarySearch(l.pageEnds, first); index < len(l.pageEnds) {
		return l.pageEnds[index]
	}
	return HeadSequence
}

func (l *linkCache) addPageEnd(sequence protocol.Sequence) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index, exists := slices.BinarySearch(l.pageEnds, sequence); !exists {
		l.pageEnds = slices.Insert(l.pageEnds, index, sequence)
	}
}

// waitToFollow spaces the reads at the head by interval. Each costs f+1 queries, and thousands of participants may follow.
func (l *linkCache) waitToFollow(ctx context.Context, interval time.Duration) error {
	l.mutex.Lock()
	delay := max(interval-time.Since(l.followTime), 0)
	if delay == 0 || time.Until(l.followTime) <= 0 {
		l.followTime = time.Now().Add(delay)
	} else {
		delay = time.Until(l.followTime)
	}
	l.mutex.Unlock()
	return wait.Sleep(ctx, delay)
}

// cachedPage holds every entry that concerns the participant in the blocks first to last.
type cachedPage struct {
	first, last protocol.Sequence
	entries     []Entry
	size        int
}

// addPage keeps a verified page that was requested from block first on. It does not keep an empty one, which costs little.
func (l *linkCache) addPage(first protocol.Sequence, page *LinkedHistory) {
	if len(page.Entries) == 0 {
		return
	}
	added := cachedPage{first: max(first, page.Next+1), last: page.Last, entries: slices.Clone(page.Entries)}
	for _, entry := range page.Entries {
		added.size += len(entry.Instruction) + len(entry.Result) + int(reflect.TypeFor[Entry]().Size())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appendPage(added)
}

// addEmptyRange keeps the result of a search: none of the blocks first to last concerns the participant.
func (l *linkCache) addEmptyRange(first, last protocol.Sequence) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.searchStepCount++
	if index := l.findEmptyRange(last); index >= 0 {
		first = min(first, l.pages[index].first)
		l.pages = slices.Delete(l.pages, index, index+1)
	}
	l.appendPage(cachedPage{first: first, last: last})
}

// skipEmptyRange returns the block before the empty range that ends at block last, or last if there is none.
func (l *linkCache) skipEmptyRange(last protocol.Sequence) protocol.Sequence {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := l.findEmptyRange(last); index >= 0 {
		return max(l.pages[index].first, 1) - 1
	}
	return last
}

// findEmptyRange returns the index in pages of the empty range that ends at block last, or -1. The caller holds the mutex.
func (l *linkCache) findEmptyRange(last protocol.Sequence) int {
	return slices.IndexFunc(l.pages, func(page cachedPage) bool { return len(page.entries) == 0 && page.last == last })
}

// appendPage evicts the oldest pages beyond the bounds. The caller holds the mutex.
func (l *linkCache) appendPage(added cachedPage) {
	l.pages = append(l.pages, added)
	l.pageBytes += added.size
	for l.pageBytes > maxCachedPageBytes || len(l.pages) > maxCachedPageCount {
		l.pageBytes -= l.pages[0].size
		l.pages = slices.Delete(l.pages, 0, 1)
	}
}

// findEntries is Reader.ReadEntries for the cached pages.
func (l *linkCache) findEntries(first, last protocol.Sequence) (entries []Entry, next protocol.Sequence, isCached bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.pages, func(page cachedPage) bool { return page.first <= first && first <= page.last })
	if index < 0 {
		return nil, 0, false
	}
	page := &l.pages[index]
	return selectEntries(page.entries, first, last), min(page.last, last) + 1, true
}

// selectEntries returns a copy of those of entries that are in the blocks first to last.
func selectEntries(entries []Entry, first, last protocol.Sequence) (selected []Entry) {
	for _, entry := range entries {
		if first <= entry.Sequence && entry.Sequence <= last {
			selected = append(selected, entry)
		}
	}
	return selected
}

// CountFollowedLinks returns the number of pages that the reader of a participant has passed on its way back to earlier
// blocks. A call of ReadEntries that fails while this number grows has made progress, and a repeated call continues it.
func (r *Reader) CountFollowedLinks() int {
	r.links.mutex.Lock()
	defer r.links.mutex.Unlock()
	return len(r.links.pageEnds) + r.links.searchStepCount
}
