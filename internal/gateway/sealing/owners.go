package sealing

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/payment"
)

// loadOwners reads the owners and keys as of the latest barrier, unless they are confirmed since earliestTime. That barrier
// must not precede earliestTime.
func (s *Sealer) loadOwners(ctx context.Context, earliestTime time.Duration) (*confirmedOwners, error) {
	if err := s.loading.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.loading.Release(1)
	known := s.owners.Load()
	if s.isConfirmedSince(known, earliestTime) {
		return known, nil
	}
	loaded := &confirmedOwners{barrier: s.getBarrier(), version: s.getVersion()}
	if known != nil && !s.isInvalidated(known) && known.version == loaded.version {
		loaded.table = known.table
	}
	s.config.Ledger.RaiseMinimumSequence(loaded.barrier.sequence)
	reads, ctx := errgroup.WithContext(ctx)
	reads.Go(func() error { return s.config.ConfirmKeys(ctx) })
	// The reader also learns of every epoch up to the barrier from this query, and so of the keys of members with a replica.
	reads.Go(func() (err error) {
		previous := loaded.table
		loaded.table, err = s.readTable(ctx, previous)
		if err != nil {
			return err
		}
		return s.loadAccountDigests(ctx, loaded.table, previous)
	})
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	s.owners.Store(loaded)
	return loaded, nil
}

// readTable returns known, which may be nil, if the listing of bank codes has not changed.
func (s *Sealer) readTable(ctx context.Context, known *ownerTable) (*ownerTable, error) {
	query := payment.AppendQueryBankCodes(nil, 0)
	if known != nil {
		query = payment.AppendQueryBankCodes(nil, known.revision)
	}
	response, err := s.config.Ledger.QueryAgreedAnswer(ctx, query)
	if known != nil && bytes.Equal(response, query) {
		return known, nil
	}
	var listing *payment.BankCodeListing
	if err == nil {
		listing, err = payment.DecodeBankCodeListing(response)
	}
	if err != nil {
		return nil, fmt.Errorf("read the owners of bank codes: %w", err)
	}
	return newOwnerTable(listing), nil
}
