package query

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"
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

// readPage returns the next page of a listing. Page 0 starts it.
func (t *listingTable) readPage(records iter.Seq[[]byte], id uint64, pageIndex uint32) (*statePage, error) {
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
	page := &statePage{}
	for size := 0; size < maxPageBytes; {
		record, ok := current.next()
		if !ok {
			break
		}
		page.Records = append(page.Records, bytes.Clone(record))
		size += len(record) + itemOverhead
	}
	if len(page.Records) == 0 {
		t.endListing(id)
	}
	return page, nil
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
	started.next, started.stop = iter.Pull(records)
	t.listings[id] = started
}

func (t *listingTable) endListing(id uint64) {
	if ended := t.listings[id]; ended != nil {
		ended.expiry.Stop()
		ended.stop()
		delete(t.listings, id)
	}
}
