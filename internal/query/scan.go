package query

import (
	"context"
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/pipeline"
	"mirova.example/viewsync/internal/support/recovery"
)

// A scan reads consecutive ranges of blocks concurrently. It holds at most
// (scanQueueLength + 2) * (pageQueueLength + 1) converted pages.
const (
	// ScanRangeBlocks is the number of blocks in one range.
	ScanRangeBlocks = 32
	scanQueueLength = 4
	pageQueueLength = 8
)

// Scan reads many blocks in bounded memory.
type Scan[Page any] struct {
	Reader *Reader
	// Timeout bounds the wait for each page.
	Timeout time.Duration
	// ConvertPage is called concurrently with consecutive blocks.
	ConvertPage func([]protocol.ExecutedBlock) (Page, error)
}

// scannedRange delivers the pages of consecutive blocks.
type scannedRange[Page any] struct {
	pages chan Page
	// err is set before pages is closed.
	err error
}

// Run calls consume, in order, with the pages of the blocks first through last. After an
// error, consume has received a prefix of them.
func (s Scan[Page]) Run(ctx context.Context, first, last protocol.Sequence, consume func(Page) error) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	// The readers outlive the producer that starts them, and end when this function returns.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return pipeline.Run(ctx, scanQueueLength, func(_ context.Context, emit func(*scannedRange[Page]) error) error {
		for start := first; start <= last; start += ScanRangeBlocks {
			current := &scannedRange[Page]{pages: make(chan Page, pageQueueLength)}
			readers.Go(func() {
				defer close(current.pages)
				current.err = recovery.CallIfEnabled(ctx, func() error { return s.readRange(ctx, start, min(start+ScanRangeBlocks-1, last), current.pages) })
			})
			if err := emit(current); err != nil {
				return err
			}
		}
		return nil
	}, func(current *scannedRange[Page]) error {
		for page := range current.pages {
			if err := consume(page); err != nil {
				return err
			}
		}
		return current.err
	})
}

func (s Scan[Page]) readRange(ctx context.Context, first, last protocol.Sequence, pages chan<- Page) error {
	for first <= last {
		pageContext, cancel := context.WithTimeout(ctx, s.Timeout)
		blocks, err := s.Reader.ReadBlocks(pageContext, first, last)
		cancel()
		if err != nil {
			return err
		}
		page, err := s.ConvertPage(blocks)
		if err != nil {
			return err
		}
		select {
		case pages <- page:
			first += protocol.Sequence(len(blocks))
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
