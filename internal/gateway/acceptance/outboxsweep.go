package acceptance

import (
	"context"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// outboxScanPauseFactor times the duration of a scan of the outbox passes before the next one.
const outboxScanPauseFactor = 9

// releaseFromOutbox releases the member's overdue payments without a date, whose blocks may be offline while the outbox keeps
// their transfers. The outbox has no key for a position, so this scans it, and runs only while the search of history fails.
func (s *sweeper) releaseFromOutbox(ctx context.Context) error {
	outbox, _ := s.config.Elector.GetOutbox()
	if outbox == nil {
		return nil
	}
	var scanDuration time.Duration
	err := s.releaseOverdue(ctx, payment.ListOverdueOutgoing, func(ctx context.Context, positions []payment.Position) error {
		startTime := time.Now()
		transfers, err := outbox.FindUndatedInstructions(ctx, positions, s.isOutgoingReleaseFailing.Load)
		scanDuration += time.Since(startTime)
		if err != nil {
			return fmt.Errorf("search the outbox: %w", err)
		}
		// The ledger compares each transfer with its hash, so the outbox need not be trusted.
		releases := newReleases(positions)
		for index := range releases {
			releases[index].Transfer = transfers[index]
		}
		return s.submitReleases(ctx, releases)
	})
	_ = wait.Sleep(ctx, outboxScanPauseFactor*scanDuration) // Run ends with ctx.
	return err
}
