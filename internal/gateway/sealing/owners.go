package sealing

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// maxCachedAccounts bounds the memory of an ownerCache to about 70 MB.
	maxCachedAccounts = 1 << 20
	// pollInterval bounds how long envelopes go to the previous owner of a bank code that a vote has moved.
	pollInterval = time.Second
	pollTimeout  = 5 * time.Second
)

// ownerCache holds what f+1 replicas have reported under one payment.OwnerListing.Revision.
type ownerCache struct {
	revision              uint64
	byBankCode, byAccount map[string]protocol.MemberID
}

func newOwnerCache(revision uint64) ownerCache {
	return ownerCache{revision: revision, byBankCode: map[string]protocol.MemberID{}, byAccount: map[string]protocol.MemberID{}}
}

// findRecipient returns the member that may read the envelope of transfer beside the payer.
func (s *Sealer) findRecipient(transfer *payment.Fields) (recipient protocol.MemberID, isKnown bool) {
	switch {
	case transfer.IsCancellation || !transfer.NeedsEnvelope() || transfer.CreditorMember >= s.committee.MemberCount():
		return s.config.Member, true
	case transfer.HasCreditorMember:
		recipient, isKnown = protocol.MemberID(transfer.CreditorMember), true
	default:
		recipient, isKnown = s.findOwner(transfer.Creditor)
	}
	// A vote may reassign the accounts of a former member at any time.
	return recipient, isKnown && s.committee.IsActive(recipient)
}

func (s *Sealer) findOwner(account []byte) (owner protocol.MemberID, isKnown bool) {
	id := string(account)
	owner, isKnown = s.owners.byBankCode[string(payment.AppendBankCode(make([]byte, 0, payment.MaxAccountIDSize), id))]
	isIBAN := payment.IsValidIBAN(id)
	if isKnown && isIBAN {
		return owner, true
	}
	// A payment that names no member reaches another ID only if that account precedes version 2, and generated ones are IBANs.
	if !isIBAN && s.config.GeneratedCount > 0 && s.config.Ledger.GetEpochs().GetCommittee(0).Version > protocol.Version1 {
		return s.config.Member, true
	}
	// The trial accounts of all members share one bank code. The cluster file defines their owners.
	if bytes.HasPrefix(account, []byte("ZZ")) {
		index, isGenerated := s.config.Generator.FindIndex(account)
		if isGenerated && index < s.config.GeneratedCount {
			return protocol.MemberID(payment.GetGeneratedOwner(index, s.config.Generator.MemberCount)), true
		}
	}
	owner, isKnown = s.owners.byAccount[id]
	return owner, isKnown
}

// queryRecipients returns the owner of each of accounts, or the gateway's own member for one that does not exist.
func (s *Sealer) queryRecipients(ctx context.Context, accounts []string) ([]protocol.MemberID, error) {
	response, err := s.config.Ledger.QueryAgreedAnswer(ctx, payment.AppendQueryOwners(nil, accounts))
	if err != nil {
		return nil, fmt.Errorf("read the owners of %d creditors: %w", len(accounts), err)
	}
	listing, err := payment.DecodeOwnerListing(response)
	if err != nil || len(listing.Owners) != len(accounts) {
		return nil, fmt.Errorf("the ledger has listed %d owners, expected %d", len(listing.Owners), len(accounts))
	}
	s.adoptLatestEpoch()
	if listing.Revision != s.owners.revision || len(s.owners.byAccount) >= maxCachedAccounts {
		s.owners = newOwnerCache(listing.Revision)
	}
	recipients := make([]protocol.MemberID, len(accounts))
	for index, owner := range listing.Owners {
		recipients[index] = protocol.MemberID(owner.Member)
		switch {
		case owner.Member < 0 || int(owner.Member) >= s.committee.MemberCount() || !s.committee.IsActive(recipients[index]):
			recipients[index] = s.config.Member
		case owner.OwnsBankCode:
			s.owners.byBankCode[payment.GetBankCode(accounts[index])] = recipients[index]
		default:
			s.owners.byAccount[accounts[index]] = recipients[index]
		}
	}
	return recipients, nil
}

// InvalidateOwners follows a result of payment.ReasonWrongEnvelopeKey in the block at sequence. Later envelopes go to the
// owners as of that block or a later one.
func (s *Sealer) InvalidateOwners(sequence protocol.Sequence) {
	s.config.Ledger.RaiseMinimumSequence(sequence)
	s.clearUnlessRevision(0)
}

func (s *Sealer) clearUnlessRevision(revision uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.owners.revision != revision {
		s.owners = newOwnerCache(0)
	}
}

func (s *Sealer) hasBankCodes() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.owners.byBankCode) > 0
}

// WatchOwners clears the known owners after a vote has changed one, until ctx ends. The ledger would refuse an envelope for
// the previous owner, but that member could read it.
func (s *Sealer) WatchOwners(ctx context.Context) {
	for wait.Sleep(ctx, pollInterval) == nil {
		if !s.hasBankCodes() {
			continue
		}
		pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
		response, _, _ := s.config.Ledger.QueryApplication(pollContext, payment.AppendQueryOwners(nil, nil)) // A missing response does not decode.
		cancel()
		if listing, err := payment.DecodeOwnerListing(response); err == nil {
			s.clearUnlessRevision(listing.Revision)
		}
	}
}
