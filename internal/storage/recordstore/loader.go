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
	// After a step that is not urgent, the loader sleeps a multiple of the time that it took. A download leaves
	// half of the link to lookups. Pages that are on the disk are only checked for damage, which can wait longer.
	downloadSleepFactor = 1
	scrubSleepFactor    = 30
)

// byteRange is the bytes of a file from start up to end.
type byteRange struct{ start, end int64 }

// loadStep is up to about pagefile.MaxExtentSize bytes of one file, which are loaded concurrently.
type loadStep struct {
	file *pagefile.File
	// Each of transfers lies within one multiple of pagefile.MaxTransferSize. They hold size bytes.
	transfers []byteRange
	size      int64
	// isUrgent means that many lookups or the next append need the bytes.
	isUrgent bool
}

// loader verifies, and downloads where necessary, all that a store held when it was opened.
type loader struct {
	// remaining is in order of priority. Only the goroutine of loadTask uses it.
	remaining     []loadStep
	remainingSize atomic.Int64
	isUrgent      atomic.Bool
	isPaused      func() bool
}

// newLoader orders the first filters first, since every lookup needs them, and then the second ones, which about a tenth
// need. The levels nearest to the root follow, since a Source replaces those soonest, and then the records, of which the
// newest are retried most.
func newLoader(s *Store) *loader {
	firstFilters, secondFilters := map[string][]byteRange{}, map[string][]byteRange{}
	for _, r := range s.manifest.runs {
		name, secondOffset := r.getFileName(), r.getHeaderOffset(r.bucketCount)
		firstFilters[name] = append(firstFilters[name], byteRange{r.headerOffset, secondOffset})
		secondFilters[name] = append(secondFilters[name], byteRange{secondOffset, r.headerOffset + r.getFiltersSize()})
	}
	headersEnds := s.manifest.listHeadersEnds()
	var first, second, deferred []loadStep
	// The name of a file begins with its depth.
	for _, name := range slices.Sorted(maps.Keys(headersEnds)) {
		file := s.files[name]
		first = append(first, listSteps(loadStep{file: file, isUrgent: true}, firstFilters[name]...)...)
		second = append(second, listSteps(loadStep{file: file, isUrgent: true}, secondFilters[name]...)...)
		deferred = append(deferred, listSteps(loadStep{file: file}, byteRange{headersEnds[name], file.GetInitialSize()})...)
	}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(s.files))) {
		if file := s.files[name]; path.Dir(name) == logDirectoryName {
			stableSize := file.GetInitialSize() / pagefile.MaxExtentSize * pagefile.MaxExtentSize
			first = append(first, listSteps(loadStep{file: file, isUrgent: true}, byteRange{stableSize, file.GetInitialSize()})...)
			deferred = append(deferred, listSteps(loadStep{file: file}, byteRange{0, stableSize})...)
		}
	}
	l := &loader{remaining: slices.Concat(first, second, deferred), isPaused: s.options.IsLoadingPaused}
	l.isUrgent.Store(len(first) > 0)
	for _, current := range l.remaining {
		l.remainingSize.Add(current.size)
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

// listSteps divides ranges between copies of empty, which has no transfers.
func listSteps(empty loadStep, ranges ...byteRange) (steps []loadStep) {
	for _, added := range ranges {
		for part := added; part.start < added.end; part.start = part.end {
			part.end = min(added.end, (part.start/pagefile.MaxTransferSize+1)*pagefile.MaxTransferSize)
			if len(steps) == 0 || steps[len(steps)-1].size >= pagefile.MaxExtentSize {
				steps = append(steps, empty)
			}
			last := &steps[len(steps)-1]
			last.transfers = append(last.transfers, part)
			last.size += part.end - part.start
		}
	}
	return steps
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
		l.remainingSize.Add(-current.size)
		if current.isUrgent {
			continue
		}
		// The transfers of such a step are consecutive.
		start := current.transfers[0].start
		evictFileRange(current.file, start, start+current.size)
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

func (r loadStep) loadPages(ctx context.Context) (hasDownloaded bool, _ error) {
	transfers, transferContext := errgroup.WithContext(ctx)
	transfers.SetLimit(loaderConcurrency)
	var downloadedSize atomic.Int64
	for _, transfer := range r.transfers {
		if transferContext.Err() != nil || r.file.IsRemoved() {
			break
		}
		transfers.Go(func() error {
			size, err := r.file.VerifyRange(transfer.start, transfer.end)
			downloadedSize.Add(size)
			return err
		})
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
