package query

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/recovery"
)

// pageFetch is the fetch of one page for a participant. A page holds at least a whole block, and a replica cannot be told
// to stop sending it. So the readers of a participant wait for each other's fetches, and none abandons a download.
type pageFetch struct {
	first, last protocol.Sequence
	// downloadTime is the latest time at which an attempt was running whose bytes had deferred a hedge, or nil.
	downloadTime atomic.Pointer[time.Time]
	// done is closed once page or err is set, and the cache has the page.
	done chan struct{}
	page *receivedHistory
	err  error
}

type pageFetchKey struct{}

// reportDownload sets downloadTime of the pageFetch that ctx belongs to, if there is one.
func reportDownload(ctx context.Context) {
	if fetch, isFetch := ctx.Value(pageFetchKey{}).(*pageFetch); isFetch {
		fetch.downloadTime.Store(new(time.Now()))
	}
}

func (f *pageFetch) isDownloading() bool {
	downloadTime := f.downloadTime.Load()
	return downloadTime != nil && time.Since(*downloadTime) < hedgeDelay
}

// mayServe reports whether a reader of the blocks first to last should wait for the fetch. One of other blocks may never
// succeed, because some of them are offline, so it counts only while a page arrives.
func (f *pageFetch) mayServe(first, last protocol.Sequence) bool {
	return f.first == first && f.last == last || f.first <= first && first <= f.last && f.isDownloading()
}

// getFetch returns a running fetch that may serve the blocks first to last if mayShare is set. Otherwise it registers a new
// one, which the caller must pass to runFetch.
func (l *linkCache) getFetch(first, last protocol.Sequence, mayShare bool) (fetch *pageFetch, isNew bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.fetches, func(running *pageFetch) bool { return running.mayServe(first, last) })
	if mayShare && index >= 0 {
		return l.fetches[index], false
	}
	fetch = &pageFetch{first: first, last: last, done: make(chan struct{})}
	l.fetches = append(l.fetches, fetch)
	return fetch, true
}

// runFetch completes fetch with the result of fetchPage, and returns that. If ctx ends during a download, it returns at
// once, and the fetch continues for up to attemptTimeout.
func (l *linkCache) runFetch(ctx context.Context, fetch *pageFetch, fetchPage func(context.Context) (*receivedHistory, error)) (*receivedHistory, error) {
	fetchContext, cancel := context.WithCancelCause(context.WithValue(context.WithoutCancel(ctx), pageFetchKey{}, fetch))
	go func() {
		defer cancel(nil)
		fetch.err = recovery.CallIfEnabled(ctx, func() (err error) {
			fetch.page, err = fetchPage(fetchContext)
			return err
		})
		l.finishFetch(fetch)
	}()
	select {
	case <-fetch.done:
	case <-ctx.Done():
		if fetch.isDownloading() {
			time.AfterFunc(attemptTimeout, func() { cancel(context.DeadlineExceeded) })
			return nil, context.Cause(ctx)
		}
		cancel(context.Cause(ctx))
		<-fetch.done
	}
	return fetch.page, fetch.err
}

func (l *linkCache) finishFetch(fetch *pageFetch) {
	if fetch.err == nil {
		l.addPage(fetch.first, &fetch.page.LinkedHistory)
		if fetch.page.Next >= fetch.first {
			l.addPageEnd(fetch.page.Next)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.fetches = slices.DeleteFunc(l.fetches, func(running *pageFetch) bool { return running == fetch })
	close(fetch.done)
}

// waitForEntries waits while the fetch may serve the blocks first to last, and reports whether it has added entries to the cache.
func (f *pageFetch) waitForEntries(ctx context.Context, first, last protocol.Sequence) (hasEntries bool, _ error) {
	for f.mayServe(first, last) {
		select {
		case <-f.done:
			return f.err == nil && len(f.page.Entries) > 0, nil
		case <-ctx.Done():
			return false, context.Cause(ctx)
		case <-time.After(hedgeDelay):
		}
	}
	return false, nil
}
