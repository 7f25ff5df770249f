package ledger

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"mirova.example/viewsync/payment"
)

// ownerListing caches the response to payment.AppendQueryBankCodes. Snapshots omit it.
type ownerListing struct {
	// directory and ownerChangeCount are those from which encoded was computed.
	directory        *directory
	ownerChangeCount int
	revision         uint64
	encoded          []byte
}

// accountDigestListing caches the response to payment.AppendQueryAccountDigests. Snapshots omit it.
type accountDigestListing struct {
	// mappedCount is that from which encoded was computed.
	mappedCount int
	encoded     []byte
}

func (ledger *Ledger) queryOwners(query []byte) []byte {
	accountIDs, _ := payment.DecodeQueryOwners(query) // Decode has validated it.
	owners := make([]int32, len(accountIDs))
	for index, creditor := range ledger.describeCreditors(accountIDs) {
		owners[index] = creditor.Owner
	}
	return payment.EncodeOwners(owners)
}

func (ledger *Ledger) describeCreditors(accountIDs []string) []payment.Creditor {
	creditors := make([]payment.Creditor, len(accountIDs))
	for index, id := range accountIDs {
		creditors[index].Owner = payment.NoMember
		if found, reason := ledger.findAccount(anyMember, []byte(id)); reason == payment.ReasonNone {
			creditors[index].Owner = int32(ledger.state.directory.getOwner(found.record))
			creditors[index].RequiresMember = ledger.state.directory.checkNamedMember(&payment.Instruction{}, []byte(id), &found) != payment.ReasonNone
		}
	}
	return creditors
}

func (ledger *Ledger) queryBankCodes(query []byte) []byte {
	s := ledger.state
	if s.ownerListing.directory != s.directory || s.ownerListing.ownerChangeCount != s.bankCodes.ownerChangeCount {
		listing := ledger.listBankCodes()
		listing.Revision = xxhash.Sum64(payment.EncodeBankCodeListing(listing)) | 1
		s.ownerListing = ownerListing{s.directory, s.bankCodes.ownerChangeCount, listing.Revision, payment.EncodeBankCodeListing(listing)}
	}
	if knownRevision, _ := payment.DecodeQueryBankCodes(query); knownRevision == s.ownerListing.revision {
		return query
	}
	return s.ownerListing.encoded
}

// listBankCodes lists the mapped codes first, because a gateway cannot learn those from payment.AppendQueryOwners.
func (ledger *Ledger) listBankCodes() *payment.BankCodeListing {
	s := ledger.state
	listing := &payment.BankCodeListing{HasOtherIDs: s.bankCodes.hasOtherIDs}
	for member, described := range s.directory.members {
		if described.IsRetired {
			listing.FormerMembers = append(listing.FormerMembers, payment.FormerMember{Member: uint16(member), Owner: described.Owner})
		}
	}
	var unmapped []payment.BankCodeOwner
	for _, use := range s.bankCodes.listUses() {
		if listed := ledger.describeBankCode(use); listed.IsMapped {
			listing.Codes = append(listing.Codes, listed)
		} else {
			unmapped = append(unmapped, listed)
		}
	}
	for code := range s.directory.bankCodeOwners {
		if use := s.bankCodes.getUse(padBankCode([]byte(code))); use.AccountCount == 0 && !use.IsMapped {
			unmapped = append(unmapped, ledger.describeBankCode(use))
		}
	}
	slices.SortFunc(unmapped, func(a, b payment.BankCodeOwner) int { return bytes.Compare(a.Code[:], b.Code[:]) })
	listing.Codes = append(listing.Codes, unmapped...)
	listing.Codes = listing.Codes[:min(len(listing.Codes), payment.MaxListedBankCodes)]
	return listing
}

// getFirstAccountID returns the normalized ID of use.FirstAccount.
func (ledger *Ledger) getFirstAccountID(use bankCodeUse) string {
	return ledger.table.getNormalizedID(use.FirstAccount)
}

// queryAccountDigests returns the response to payment.AppendQueryAccountDigests.
func (ledger *Ledger) queryAccountDigests() []byte {
	s := ledger.state
	// A mapping is never removed, and no account is opened under a mapped code.
	if s.accountDigests.encoded != nil && s.accountDigests.mappedCount == s.bankCodes.mappedCount {
		return s.accountDigests.encoded
	}
	var digests []payment.AccountDigest
	for _, use := range s.bankCodes.listUses() {
		if use.IsMapped && use.AccountCount > 0 && len(digests) < payment.MaxListedBankCodes {
			digests = append(digests, payment.NewAccountDigest(ledger.getFirstAccountID(use)))
		}
	}
	s.accountDigests = accountDigestListing{s.bankCodes.mappedCount, payment.EncodeAccountDigests(digests)}
	return s.accountDigests.encoded
}

func (ledger *Ledger) describeBankCode(use bankCodeUse) payment.BankCodeOwner {
	listed := payment.BankCodeOwner{Code: use.Code, IsMapped: use.IsMapped, HasSeveralAccounts: use.AccountCount == severalAccountsCount}
	if use.AccountCount > 0 {
		listed.FirstAccountHash = payment.HashAccountID(ledger.getFirstAccountID(use))
	}
	member, isAssigned := ledger.state.directory.bankCodeOwners[string(bytes.TrimRight(use.Code[:], "\x00"))]
	switch {
	case use.IsMapped:
		member = ledger.getAccountOwner(use.SettlementAccount)
	case !isAssigned, use.HasSeveralOwners, use.AccountCount > 0 && ledger.getAccountOwner(use.FirstAccount) != member:
		return listed
	}
	listed.HasOwner = true
	listed.Member = uint16(member)
	return listed
}
