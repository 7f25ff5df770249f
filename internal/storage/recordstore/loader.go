package recordstore

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/storage/pagefile"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// loaderConcurrency transfers fill a link of 1 Gbit/s to an object store.
	loaderConcurrency = 16
	// After a range that is not urgent, the loader sleeps a multiple of the time that it took. A download leaves
	// half of the link to lookups. Pages that are on the disk are only checked for damage, which can wait longer.
	downloadSleepFactor = 1
	scrubSleepFactor    = 30
)

// fileRange lies within one multiple of pagefile.MaxExtentSize.
type fileRange struct {
	file       *pagefile.File
	start, end int64
	// isUrgent means that most lookups or the next append need the range.
	isUrgent bool
}

// loader verifies, and downloads where necessary, all that a store held when it was opened.
type loader struct {
	// remaining is in order of priority. Only the goroutine of loadTask uses it.
	remaining     []fileRange
	remainingSize atomic.Int64
	isUrgent      atomic.Bool
	isPaused      func() bool
}

// newLoader orders the filters first. The levels nearest to the root follow, since a Source replaces those
// soonest, and then the records, of which the newest are retried most.
func newLoader(s *Store) *loader {
	headersEnds := s.manifest.listHeadersEnds()
	var urgent, deferred []fileRange
	// The name of a file begins with its depth.
	for _, name := range slices.Sorted(maps.Keys(headersEnds)) {
		file := s.files[name]
		urgent = appendRanges(urgent, fileRange{file, 0, headersEnds[name], true})
		deferred = appendRanges(deferred, fileRange{file, headersEnds[name], file.GetInitialSize(), false})
	}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(s.files))) {
		if file := s.files[name]; path.Dir(name) == logDirectoryName {
			stableSize := file.GetInitialSize() / pagefile.MaxExtentSize * pagefile.MaxExtentSize
			urgent = appendRanges(urgent, fileRange{file, stableSize, file.GetInitialSize(), true})
			deferred = appendRanges(deferred, fileRange{file, 0, stableSize, false})
		}
	}
	l := &loader{remaining: slices.Concat(urgent, deferred), isPaused: s.options.IsLoadingPaused}
	l.isUrgent.Store(len(urgent) > 0)
	for _, current := range l.remaining {
		l.remainingSize.Add(current.end - current.start)
	}
	return l
}

// listHeadersEnds returns the offset after the filters of each file of runs, by name.
func (m *manifest) listHeadersEnds() map[string]int64 {
	ends := map[string]int64{}
	for _, r := range m.runs {
		ends[r.getFileName()] = max(ends[r.getFileName()], r.headerOffset+r.getFiltersSize())
	}
	return ends
}

func appendRanges(ranges []fileRange, added fileRange) []fileRange {
	for part := added; part.start < added.end; part.start = part.end {
		part.end = min(added.end, (part.start/pagefile.MaxExtentSize+1)*pagefile.MaxExtentSize)
		ranges = append(ranges, part)
	}
	return ranges
}

func (l *loader) loadRemaining(ctx context.Context) error {
	for len(l.remaining) > 0 && (l.isPaused == nil || !l.isPaused()) {
		current, startTime := l.remaining[0], time.Now()
		hasDownloaded, err := current.loadPages(ctx)
		if err != nil && !current.file.IsRemoved() {
			return classifyReadError(err, current.file.GetName())
		}
		l.remaining = l.remaining[1:]
		l.isUrgent.Store(len(l.remaining) > 0 && l.remaining[0].isUrgent)
		if l.remainingSize.Add(current.start - current.end); current.isUrgent {
			continue
		}
		evictFileRange(current.file, current.start, current.end)
		factor := time.Duration(scrubSleepFactor)
		if hasDownloaded {
			factor = downloadSleepFactor
		}
		if err := wait.Sleep(ctx, factor*time.Since(startTime)); err != nil {
			return err
		}
	}
	return nil
}

func (r fileRange) loadPages(ctx context.Context) (hasDownloaded bool, _ error) {
	transfers, transferContext := errgroup.WithContext(ctx)
	transfers.SetLimit(loaderConcurrency)
	var downloadedSize atomic.Int64
	for start := r.start; start < r.end && transferContext.Err() == nil && !r.file.IsRemoved(); {
		first, end := start, min(r.end, (start/pagefile.MaxTransferSize+1)*pagefile.MaxTransferSize)
		transfers.Go(func() error {
			size, err := r.file.VerifyRange(first, end)
			downloadedSize.Add(size)
			return err
		})
		start = end
	}
	if err := cmp.Or(transfers.Wait(), ctx.Err()); err != nil {
		return false, err
	}
	// A lookup, an earlier process or a copy may have written the pages.
	return downloadedSize.Load() > 0, r.file.Sync()
}

// evictFileRange leaves the page cache to the filters, which every lookup reads. A failure affects only speed.
func evictFileRange(file *pagefile.File, start, end int64) {
	if reader, err := file.OpenReader(); err == nil {
		defer reader.Close()
		reader.EvictRange(start, end)
	}
}
