package sealing

import (
	"context"
	"fmt"
	"slices"

	"mirova.example/viewsync/payment"
)

// A gateway polls the protocol version and the bank codes, so either may be stale. Whatever a stale value would disclose waits
// for an ordered read. See journal/private-details.md.

func (s *Sealer) knowsActivation() bool {
	return s.hasReadActivation.Load() || s.config.Ledger.GetEpochs().Latest().Version >= payment.CompactVersion
}

// loadCurrentOwners returns a table that reflects every mapping from before the call, or nil if payment.CompactVersion was
// not active then.
func (s *Sealer) loadCurrentOwners(ctx context.Context) (*ownerTable, error) {
	version, sequence, err := s.config.OrderVersionRead(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the protocol version: %w", err)
	}
	if version < payment.CompactVersion {
		return nil, nil
	}
	s.config.Ledger.RaiseMinimumSequence(sequence)
	s.hasReadActivation.Store(true)
	return s.loadOwners(ctx, s.owners.Load())
}

// FindCustomers reports for each of accountIDs whether it is an IBAN behind a settlement account. No such account can ever be
// on the ledger, and no replica may see its ID.
func (s *Sealer) FindCustomers(ctx context.Context, accountIDs ...string) (isCustomer []bool, err error) {
	var table *ownerTable
	if s.knowsActivation() {
		table, err = s.getOwners(ctx)
	}
	classifyAccount := func(id string) accountClass { return table.classifyAccount(payment.NormalizeAccountID(id)) }
	isUndecided := func(id string) bool { return table == nil || classifyAccount(id) == classUndecided }
	if err == nil && slices.ContainsFunc(accountIDs, isUndecided) {
		table, err = s.loadCurrentOwners(ctx)
	}
	isCustomer = make([]bool, len(accountIDs))
	for index := 0; table != nil && index < len(accountIDs); index++ {
		isCustomer[index] = classifyAccount(accountIDs[index]) == classCustomer
	}
	return isCustomer, err
}
