package sealing

// The ledger opens an account under any ID that is no valid IBAN, so the text of an ID does not tell a customer's mistyped IBAN
// from an account such as DE45100000770000000004-FEE. The gateway reads the digests of all such accounts under the bank code.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// listingRetryDelay leaves a replica that scans its accounts most of its time for execution.
const listingRetryDelay = 20 * time.Millisecond

// ibanLikeListing holds the accounts whose IDs resemble an IBAN under one bank code.
type ibanLikeListing struct {
	digests accountDigestSet
	// isComplete means that the ledger has no other such account.
	isComplete bool
}

// isKnownAccount reports whether resolveMistypedIDs has ever found the normalized id on the ledger.
func (s *Sealer) isKnownAccount(id string) bool {
	_, isKnown := s.ibanLikeAccounts.Load(id)
	return isKnown
}

// resolveMistypedIDs sets mayExist for each of the normalized ids, which have classMistyped. False means that no block from
// before callTime has opened that account. If the replicas cannot tell, it is true, because an account must never be frozen.
func (s *Sealer) resolveMistypedIDs(ctx context.Context, callTime time.Duration, ids []string, mayExist map[string]bool) error {
	listings := map[string]*ibanLikeListing{}
	for _, id := range ids {
		mayExist[id] = s.isKnownAccount(id)
		// The ledger opens no valid IBAN under a mapped code, whatever its size.
		if mayExist[id] || payment.IsValidIBAN(id) {
			continue
		}
		bankCode, _ := payment.FindMistypedBankCode(id)
		if listings[bankCode] == nil {
			listing, err := s.queryIBANLikeAccounts(ctx, callTime, bankCode)
			if err != nil {
				return fmt.Errorf("read the accounts whose IDs resemble an IBAN under bank code %s: %w", bankCode, err)
			}
			listings[bankCode] = listing
		}
		exists := listings[bankCode].digests[payment.NewAccountDigest(id)]
		if exists {
			s.ibanLikeAccounts.Store(id, struct{}{})
		}
		mayExist[id] = exists || !listings[bankCode].isComplete
	}
	return nil
}

// queryIBANLikeAccounts returns a listing that reflects every block from before callTime.
func (s *Sealer) queryIBANLikeAccounts(ctx context.Context, callTime time.Duration, bankCode string) (*ibanLikeListing, error) {
	if _, err := s.confirmOwners(ctx, callTime); err != nil {
		return nil, err
	}
	request := payment.AppendQueryIBANLikeAccounts(nil, bankCode)
	response, err := s.config.Ledger.QueryAgreedAnswer(ctx, request)
	// A replica that has just started refuses while it has accounts to scan, and scans some for each query.
	for isRefusal(err) && wait.Sleep(ctx, listingRetryDelay) == nil {
		response, err = s.config.Ledger.QueryAgreedAnswer(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	digests, err := payment.DecodeIBANLikeAccounts(response)
	if err != nil && s.getVersion() < protocol.Version6 {
		return &ibanLikeListing{}, nil // Replicas of v0.5.0 lack the query.
	}
	return &ibanLikeListing{digests: newAccountDigestSet(digests), isComplete: len(digests) < payment.MaxIBANLikeAccounts}, err
}

func isRefusal(err error) bool {
	_, isRefused := errors.AsType[*query.ApplicationError](err)
	return isRefused
}
