package ledger

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// hasWrongEnvelopeKey reports whether transfer has an envelope that owner, which owns its creditor, cannot open. A retired
// key of owner is accepted, because a rotation hands it over to the next one.
func (s *state) hasWrongEnvelopeKey(transfer *payment.Instruction, owner int) bool {
	if transfer.Envelope.State == payment.EnvelopeAbsent {
		return false
	}
	key := int(transfer.Envelope.RecipientKey)
	return key >= len(s.keys) || int(s.keys[key].Member) != owner
}

// mayHoldKey reports whether key belongs to member, or to a former member whose accounts it owns.
func (s *state) mayHoldKey(member int, key uint16) bool {
	if int(key) >= len(s.keys) {
		return false
	}
	holder := int(s.keys[key].Member)
	return holder == member || int(s.directory.members[holder].Owner) == member
}

// handOverKey never replaces a handover, so the holder of a leaked key cannot make earlier envelopes unreadable.
func (s *state) handOverKey(caller *application.Context, key uint16, secret payment.SealedSecret) payment.Result {
	if !s.mayHoldKey(caller.Member, key) {
		return payment.Result{Reason: payment.ReasonNotAuthorized}
	}
	added := payment.KeyHandover{Key: key, RecipientKey: uint16(caller.Key), Secret: secret}
	index := slices.IndexFunc(s.handovers, func(stored payment.KeyHandover) bool {
		return stored.Key == added.Key && stored.RecipientKey == added.RecipientKey
	})
	if index < 0 {
		s.handovers = append(s.handovers, added)
	} else if s.handovers[index] != added {
		return payment.Result{Reason: payment.ReasonDuplicateID}
	}
	return payment.Result{}
}

func (s *state) queryHandovers(member int) []byte {
	return payment.EncodeHandovers(slices.DeleteFunc(slices.Clone(s.handovers), func(stored payment.KeyHandover) bool {
		return !s.mayHoldKey(member, stored.RecipientKey)
	}))
}

func (ledger *Ledger) queryOwners(query []byte) []byte {
	listing := payment.OwnerListing{Revision: xxhash.Sum64(ledger.state.directory.encoded)}
	for _, id := range payment.ListQueriedAccounts(query) {
		listing.Owners = append(listing.Owners, ledger.findOwner(id))
	}
	return payment.EncodeOwnerListing(listing)
}

func (ledger *Ledger) findOwner(id string) payment.AccountOwner {
	directory, code := ledger.state.directory, payment.GetBankCode(id)
	codeOwner, isAssigned := directory.bankCodeOwners[code]
	_, isShared := slices.BinarySearch(directory.sharedBankCodes, code)
	if isAssigned && !isShared && payment.IsValidIBAN(id) {
		return payment.AccountOwner{Member: int16(codeOwner), OwnsBankCode: true}
	}
	found, reason := ledger.findAccount(anyMember, []byte(id))
	if reason != payment.ReasonNone {
		return payment.AccountOwner{Member: payment.NoMember}
	}
	return payment.AccountOwner{Member: int16(directory.getOwner(found.record))}
}

// findSharedBankCodes sets sharedBankCodes when versionEnvelopes activates, since earlier snapshots omit them.
func (d *directorySource) findSharedBankCodes(t *table) {
	scan := t.scanAccounts(d.bankCodeOwners)
	for code := range scan.bankCodeOwners {
		if _, isAssigned := d.bankCodeOwners[code]; !isAssigned {
			scan.sharedBankCodes = append(scan.sharedBankCodes, code)
		}
	}
	slices.Sort(scan.sharedBankCodes)
	d.sharedBankCodes = slices.Compact(scan.sharedBankCodes)
}

// releaseBankCode removes the assignment of code. Its accounts keep their owner, and in a trial cluster anyone may have
// opened some while it was unassigned.
func (d *directorySource) releaseBankCode(code string, isTrial bool) {
	_, isAssigned := d.bankCodeOwners[code]
	index, isShared := slices.BinarySearch(d.sharedBankCodes, code)
	if !isShared && (isAssigned || isTrial) {
		d.sharedBankCodes = slices.Insert(slices.Clone(d.sharedBankCodes), index, code)
	}
	delete(d.bankCodeOwners, code)
}

func (s *state) appendEnvelopeState(buffer []byte) []byte {
	return appendList(appendList(buffer, s.handovers), []byte(strings.Join(s.directory.sharedBankCodes, " ")))
}

func (d *stateDecoder) decodeEnvelopeState(s *state, scan *accountScan) {
	s.handovers = decodeList[payment.KeyHandover](d)
	scan.sharedBankCodes = strings.Fields(string(decodeList[byte](d)))
}
