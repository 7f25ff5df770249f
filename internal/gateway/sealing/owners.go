package sealing

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// pollInterval bounds how long envelopes go to the previous owner of a bank code that a vote has moved.
	pollInterval = time.Second
	pollTimeout  = 5 * time.Second
	// PropagationTime is the time after which every gateway that reaches f+1 replicas knows of a change to a bank code.
	PropagationTime = 2 * pollInterval
)

// ownerSlot holds the ownerTable between two calls of InvalidateOwners.
type ownerSlot struct {
	// loading is held during the load of the first table.
	loading *semaphore.Weighted
	table   atomic.Pointer[ownerTable]
}

func newOwnerSlot() *ownerSlot { return &ownerSlot{loading: semaphore.NewWeighted(1)} }

// getOwners waits for the replicas only if there is no table.
func (s *Sealer) getOwners(ctx context.Context) (*ownerTable, error) {
	if s.config.IdleTimeout > 0 {
		s.isUsed.Store(true)
	}
	slot := s.owners.Load()
	if table := slot.table.Load(); table != nil {
		return table, nil
	}
	if err := slot.loading.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer slot.loading.Release(1)
	if table := slot.table.Load(); table != nil {
		return table, nil
	}
	return s.loadOwners(ctx, slot)
}

func (s *Sealer) loadOwners(ctx context.Context, slot *ownerSlot) (*ownerTable, error) {
	table := slot.table.Load()
	query := payment.AppendQueryBankCodes(nil, 0)
	if table != nil {
		query = payment.AppendQueryBankCodes(nil, table.revision)
	}
	response, err := s.config.Ledger.QueryAgreedAnswer(ctx, query)
	// A faulty replica may have caused the load, and must not cost the cached accounts.
	if table != nil && bytes.Equal(response, query) {
		return table, nil
	}
	var listing *payment.BankCodeListing
	if err == nil {
		listing, err = payment.DecodeBankCodeListing(response)
	}
	if err != nil {
		return nil, fmt.Errorf("read the owners of bank codes: %w", err)
	}
	table = newOwnerTable(listing)
	slot.table.Store(table)
	return table, nil
}

// queryOwners returns the owner of each of accounts, or payment.NoMember.
func (s *Sealer) queryOwners(ctx context.Context, accounts []string) ([]int32, error) {
	response, err := s.config.Ledger.QueryAgreedAnswer(ctx, payment.AppendQueryOwners(nil, accounts))
	if err != nil {
		return nil, fmt.Errorf("read the owners of %d creditors: %w", len(accounts), err)
	}
	owners, err := payment.DecodeOwners(response)
	if err != nil || len(owners) != len(accounts) {
		return nil, fmt.Errorf("the ledger has listed %d owners, expected %d", len(owners), len(accounts))
	}
	return owners, nil
}

// InvalidateOwners makes later envelopes go to the owners as of the block at sequence or a later one.
func (s *Sealer) InvalidateOwners(sequence protocol.Sequence) {
	s.config.Ledger.RaiseMinimumSequence(sequence)
	s.owners.Store(newOwnerSlot())
	if s.config.InvalidateKeys != nil {
		s.config.InvalidateKeys()
	}
}

// WatchOwners keeps the owners of bank codes current until ctx ends. The ledger would refuse an envelope for a previous
// owner, but that member could read it.
func (s *Sealer) WatchOwners(ctx context.Context) {
	for useTime := (time.Time{}); ctx.Err() == nil; _ = wait.Sleep(ctx, pollInterval) {
		if s.isUsed.Swap(false) {
			useTime = time.Now()
		}
		if s.config.IdleTimeout > 0 && time.Since(useTime) > s.config.IdleTimeout {
			s.owners.Store(newOwnerSlot())
		} else if s.knowsActivation() {
			_ = s.refreshOwners(ctx) // SealTransfers reports a table that is missing.
		}
	}
}

func (s *Sealer) refreshOwners(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	slot := s.owners.Load()
	table := slot.table.Load()
	if table == nil {
		_, err := s.getOwners(ctx)
		return err
	}
	query := payment.AppendQueryBankCodes(nil, table.revision)
	// f+1 replicas cannot all hide a change.
	responses, err := s.config.Ledger.CollectApplicationAnswers(ctx, query)
	if slices.ContainsFunc(responses, func(response []byte) bool { return !bytes.Equal(response, query) }) {
		_, err = s.loadOwners(ctx, slot)
	}
	return err
}
