package queryserver

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
)

// A listing pins one version of the application's state, so listings are few and expire.
const (
	maxListings        = 4
	listingIdleTimeout = 2 * time.Minute
)

type listing struct {
	next      func() ([]byte, bool)
	stop      func()
	pageIndex uint32
	expiry    *time.Timer
}

// listingTable holds the listings in progress, by the ID that their client chose.
type listingTable struct {
	mutex    sync.Mutex
	listings map[uint64]*listing
}

// readPage returns the next encoded query.StatePage of a listing. Page 0 starts it.
func (t *listingTable) readPage(records iter.Seq[[]byte], id uint64, pageIndex uint32) ([]byte, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.listings[id] == nil && pageIndex == 0 {
		t.startListing(records, id)
	}
	current := t.listings[id]
	if current == nil || current.pageIndex != pageIndex {
		return nil, fmt.Errorf("page %d is unavailable: the listing was idle for %v or displaced by %d newer ones",
			pageIndex, listingIdleTimeout, maxListings)
	}
	current.pageIndex++
	current.expiry.Reset(listingIdleTimeout)
	page, hasRecords := current.next()
	if !hasRecords {
		t.endListing(id)
		return protocol.Encode(&query.StatePage{}), nil
	}
	return page, nil
}

// encodePages groups records into encoded query.StatePage values, none of them empty. A listing pulls whole
// pages, because each pull switches goroutines.
func encodePages(records iter.Seq[[]byte]) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var page query.StatePage
		var content []byte
		size := 0
		yieldPage := func() bool {
			encoded := protocol.Append(make([]byte, 0, size), &page)
			page.Records, content, size = page.Records[:0], content[:0], 0
			return yield(encoded)
		}
		for record := range records {
			content = append(content, record...)
			page.Records = append(page.Records, content[len(content)-len(record):])
			if size += len(record) + query.ItemOverhead; size >= query.MaxPageBytes && !yieldPage() {
				return
			}
		}
		if len(page.Records) > 0 {
			yieldPage()
		}
	}
}

// startListing displaces the listing with the lowest ID if the table is full. Clients use the time as
// the ID, so that is the oldest, which is likely abandoned.
func (t *listingTable) startListing(records iter.Seq[[]byte], id uint64) {
	if t.listings == nil {
		t.listings = make(map[uint64]*listing)
	}
	if len(t.listings) == maxListings {
		t.endListing(slices.Min(slices.Collect(maps.Keys(t.listings))))
	}
	started := &listing{expiry: time.AfterFunc(listingIdleTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.endListing(id)
	})}
	started.next, started.stop = iter.Pull(encodePages(records))
	t.listings[id] = started
}

func (t *listingTable) endListing(id uint64) {
	if ended := t.listings[id]; ended != nil {
		ended.expiry.Stop()
		ended.stop()
		delete(t.listings, id)
	}
}
