package sealing

import (
	"context"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// digestRetryInterval is the wait for replicas whose digests are older than the listing of bank codes.
const digestRetryInterval = 20 * time.Millisecond

// accountDigestSet holds the digests of the accounts on the ledger that are under mapped bank codes. It only grows.
type accountDigestSet map[payment.AccountDigest]bool

// loadAccountDigests sets table.accountDigests from payment.AccountDigestVersion on. previous, which may be nil, is the
// table that it replaces.
func (s *Sealer) loadAccountDigests(ctx context.Context, table, previous *ownerTable) error {
	committee := s.config.Ledger.GetEpochs().Latest()
	if committee.Version < payment.AccountDigestVersion || table.mappedAccountCount == 0 {
		return nil
	}
	if previous != nil && previous.mappedAccountCount == table.mappedAccountCount {
		table.accountDigests.Store(previous.accountDigests.Load())
	}
	if table.accountDigests.Load() != nil {
		return nil
	}
	s.config.Ledger.RaiseMinimumSequence(committee.Base.Sequence)
	for {
		digests, err := s.queryAccountDigests(ctx)
		if err != nil {
			return fmt.Errorf("read the accounts under mapped bank codes: %w", err)
		}
		if len(digests) >= table.mappedAccountCount {
			table.accountDigests.Store(&digests)
			return nil
		}
		if err := wait.Sleep(ctx, digestRetryInterval); err != nil {
			return err
		}
	}
}

func (s *Sealer) queryAccountDigests(ctx context.Context) (accountDigestSet, error) {
	response, err := s.config.Ledger.QueryAgreedAnswer(ctx, payment.AppendQueryAccountDigests(nil))
	if err != nil {
		return nil, err
	}
	listed, err := payment.DecodeAccountDigests(response)
	return newAccountDigestSet(listed), err
}

func newAccountDigestSet(listed []payment.AccountDigest) accountDigestSet {
	digests := make(accountDigestSet, len(listed))
	for _, digest := range listed {
		digests[digest] = true
	}
	return digests
}

// isLedgerAccount reports whether the valid IBAN id, whose bank code has the entry listed, is the first account under it.
// isExact is false if only a checksum says so.
func (t *ownerTable) isLedgerAccount(id string, listed payment.BankCodeOwner) (isAccount, isExact bool) {
	if listed.FirstAccountHash == 0 || listed.FirstAccountHash != payment.HashAccountID(id) {
		return false, true
	}
	digests := t.accountDigests.Load()
	if digests == nil || !listed.IsMapped {
		return true, false
	}
	return (*digests)[payment.NewAccountDigest(id)], true
}
