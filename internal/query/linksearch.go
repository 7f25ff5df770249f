package query

import (
	"context"
	"errors"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// MaxLinkSearchBlocks is the length of the longest range for which a replica answers KindLinkedHistory without any later block.
	MaxLinkSearchBlocks = 32
	// linkSearchDelay is the time that one page of the way back may take before a reader also searches its own range for a link.
	// It is also the timeout of a step of several blocks in that search.
	linkSearchDelay = 2 * time.Second
)

// errLinkSearchEnded ends a fetch that the cache has made unnecessary.
var errLinkSearchEnded = errors.New("a search has found the participant's last block of the range")

// runFetchWithSearch is linkCache.runFetch for a reader of the blocks from fetch.first to last. The way back from a later
// block never ends if it passes an offline one, so after linkSearchDelay it also runs searchLastLink. If that succeeds
// first, the error is errLinkSearchEnded.
func (r *Reader) runFetchWithSearch(
	ctx context.Context, fetch *pageFetch, last protocol.Sequence, fetchPage func(context.Context) (*receivedHistory, error),
) (*receivedHistory, error) {
	if fetch.last <= last {
		return r.links.runFetch(ctx, fetch, fetchPage)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for wait.Sleep(ctx, linkSearchDelay) == nil {
			if !fetch.isDownloading() && recovery.CallIfEnabled(ctx, func() error { return r.searchLastLink(ctx, fetch.first, last) }) == nil {
				cancel(errLinkSearchEnded)
			}
		}
	}()
	return r.links.runFetch(ctx, fetch, fetchPage)
}

// searchLastLink reads the blocks from last down to first until one concerns the participant. The cache then has that block as a
// page end, and the later ones as an empty range. A repeated call continues where the previous one has failed.
func (r *Reader) searchLastLink(ctx context.Context, first, last protocol.Sequence) error {
	for blockCount := protocol.Sequence(MaxLinkSearchBlocks); ; {
		end := r.links.skipEmptyRange(last)
		if end < max(first, 1) || r.links.findPageEnd(first) <= last {
			return nil
		}
		start, timeout := end-min(end-first, blockCount-1), linkSearchDelay
		if start == end {
			timeout = attemptTimeout
		}
		// A download outlasts the timeout of its step, and the next step waits for it.
		fetch, isNew := r.links.getFetch(start, end, true)
		if !isNew {
			if _, err := fetch.waitForEntries(ctx, start, end); err != nil {
				return err
			}
			continue
		}
		stepContext, cancel := context.WithTimeout(ctx, timeout)
		_, err := r.links.runFetch(stepContext, fetch, func(ctx context.Context) (*receivedHistory, error) {
			return r.fetchSearchPage(ctx, start, end, last)
		})
		cancel()
		if err != nil && (start == end || ctx.Err() != nil) {
			return err
		}
		if err != nil {
			// A replica refuses a range that a slow archive cannot deliver in time. One of v0.5.0 searches only a single block.
			blockCount = max(blockCount/4, 1)
		}
	}
}

// fetchSearchPage reads the blocks start to end, and adds the result to the cache. No block after end up to last concerns the participant.
func (r *Reader) fetchSearchPage(ctx context.Context, start, end, last protocol.Sequence) (*receivedHistory, error) {
	page, err := r.fetchLinkedHistory(ctx, start, end, nil, func(*LinkedHistory) bool { return false })
	if err != nil {
		return nil, err
	}
	if len(page.Entries) > 0 {
		linked := page.Entries[len(page.Entries)-1].Sequence
		r.links.addPageEnd(linked)
		start = linked + 1
	}
	r.links.addEmptyRange(start, last)
	return page, nil
}
