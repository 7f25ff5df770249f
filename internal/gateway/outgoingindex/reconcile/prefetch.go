package reconcile

import (
	"context"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
)

const (
	prefetchedRangeCount = 8
	// rangePageCount is the number of pages that a range buffers, and to which its size adapts.
	rangePageCount = 2
)

// pageSource reads the newest page of one key's payments in the blocks first to last. It is safe for concurrent use.
type pageSource func(ctx context.Context, first, last protocol.Sequence) (*query.KeyHistory, error)

// prefetcher reads the blocks below a download's position in concurrent ranges. Each page names the start of
// the next, so reading them in turn would take a round trip for each.
type prefetcher struct {
	// ranges are consecutive, by descending sequence.
	ranges []*prefetchedRange
	// blockCount is the size of the next range.
	blockCount protocol.Sequence
}

type prefetchedRange struct {
	first protocol.Sequence
	// pages is closed after the last page, or early after any failure.
	pages      chan *query.KeyHistory
	cancel     context.CancelFunc
	takenCount int
}

func startRange(ctx context.Context, readPage pageSource, first, last protocol.Sequence) *prefetchedRange {
	ctx, cancel := context.WithCancel(ctx)
	started := &prefetchedRange{first: first, pages: make(chan *query.KeyHistory, rangePageCount), cancel: cancel}
	go func() {
		defer close(started.pages)
		for last >= first {
			// An empty page means that the key was idle. Following its link costs less than searching further.
			page, err := readPage(ctx, first, last)
			if err != nil || len(page.Entries) == 0 {
				return
			}
			last = page.Next
			select {
			case started.pages <- page:
			case <-ctx.Done():
				return
			}
		}
	}()
	return started
}

// startRanges extends the ranges within the blocks first to last. They end with ctx.
func (p *prefetcher) startRanges(ctx context.Context, readPage pageSource, first, last protocol.Sequence) {
	for len(p.ranges) < prefetchedRangeCount {
		if len(p.ranges) > 0 {
			last = min(last, p.ranges[len(p.ranges)-1].first-1)
		}
		if last < first {
			return
		}
		p.ranges = append(p.ranges, startRange(ctx, readPage, last-min(p.blockCount, last-first), last))
	}
}

// takePage returns a page that begins at block next or above, or nil if the caller must read it.
func (p *prefetcher) takePage(next protocol.Sequence) *query.KeyHistory {
	for ; len(p.ranges) > 0 && p.ranges[0].first > next; p.ranges = p.ranges[1:] {
		p.ranges[0].cancel()
		if takenCount := p.ranges[0].takenCount; takenCount > rangePageCount {
			p.blockCount -= p.blockCount / prefetchedRangeCount
		} else if takenCount > 0 && takenCount < rangePageCount {
			p.blockCount += p.blockCount/prefetchedRangeCount + 1
		}
	}
	if len(p.ranges) == 0 {
		return nil
	}
	p.ranges[0].takenCount++
	return <-p.ranges[0].pages
}

func (p *prefetcher) isPrefetching(sequence protocol.Sequence) bool {
	return len(p.ranges) > 0 && p.ranges[len(p.ranges)-1].first <= sequence
}

func (p *prefetcher) cancelRanges() {
	for _, started := range p.ranges {
		started.cancel()
	}
	*p = prefetcher{}
}
