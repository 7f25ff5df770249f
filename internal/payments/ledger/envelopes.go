package ledger

import (
	"cmp"
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// getKeyHolder returns the member whose key has number, or payment.NoMember.
func (s *state) getKeyHolder(number payment.KeyNumber) int {
	key := s.getKey(number.GetKeyID())
	if key == nil || number.GetGeneration() > s.getGeneration(int(key.Member)) {
		return payment.NoMember
	}
	return int(key.Member)
}

// indexLatestKeys sets payer.latestKey from s.keys.
func (s *state) indexLatestKeys() {
	for number, key := range s.keys {
		s.payers[key.Member].latestKey = payment.KeyNumber(number)
	}
}

// isSupersededKey reports whether payee has a later key than number. It may have lost the earlier one, or that may have leaked.
func (s *state) isSupersededKey(number payment.KeyNumber, payee int) bool {
	if s.isParticipant(payee) {
		return number.GetGeneration() < s.getGeneration(payee)
	}
	return s.version >= versionLatestKeys && number < s.payers[payee].latestKey
}

// hasWrongEnvelopeKey reports whether a transfer has an envelope that is not from a key of payer to the latest one of payee.
func (s *state) hasWrongEnvelopeKey(envelope *payment.Envelope, payer, payee int) bool {
	if envelope.State == payment.EnvelopeAbsent {
		return false
	}
	hasKeysOfBoth := s.getKeyHolder(envelope.SenderKey) == payer && s.getKeyHolder(envelope.RecipientKey) == payee
	return !hasKeysOfBoth || s.isSupersededKey(envelope.RecipientKey, payee)
}

// mayHoldKey reports whether key belongs to member, or to a former member whose accounts it owns.
func (s *state) mayHoldKey(member int, key payment.KeyNumber) bool {
	holder := s.getKeyHolder(key)
	return holder != payment.NoMember && int(s.directory.members[holder].Owner) == member
}

// handOverKey never replaces a handover, so the holder of a leaked key cannot make earlier envelopes unreadable.
func (s *state) handOverKey(caller *application.Context, data []byte) payment.Reason {
	added, _ := payment.DecodeHandOverKey(data) // Decode has validated it.
	isSignedByRecipient := s.getKeyHolder(added.RecipientKey) == caller.Member && added.RecipientKey == payment.NewKeyNumber(caller.Key, s.getGeneration(caller.Member))
	if !isSignedByRecipient || !s.mayHoldKey(caller.Member, added.Key) {
		return payment.ReasonNotAuthorized
	}
	first, _ := slices.BinarySearchFunc(s.handovers, added.RecipientKey, func(stored payment.KeyHandover, key payment.KeyNumber) int {
		return cmp.Compare(stored.RecipientKey, key)
	})
	end := first
	for ; end < len(s.handovers) && s.handovers[end].RecipientKey == added.RecipientKey; end++ {
		if s.handovers[end] == added {
			return payment.ReasonNone
		}
		if s.handovers[end].Key == added.Key {
			return payment.ReasonDuplicateID
		}
	}
	if end-first == payment.MaxHandoversPerKey {
		return payment.ReasonAccountLimit
	}
	s.handovers = slices.Insert(s.handovers, end, added)
	return payment.ReasonNone
}

func (s *state) queryHandovers(member int) []byte {
	var selected []payment.KeyHandover
	for _, stored := range s.handovers {
		if s.mayHoldKey(member, stored.RecipientKey) {
			selected = append(selected, stored)
		}
	}
	return payment.EncodeHandovers(selected)
}

// queryEnvelopes returns the response to a query that serves envelopes, or nil for any other.
func (ledger *Ledger) queryEnvelopes(member int, kind payment.Kind, query []byte) []byte {
	switch {
	case ledger.state.version < versionEnvelopes:
		return nil
	case kind == payment.KindQueryHandovers:
		return ledger.state.queryHandovers(member)
	case kind == payment.KindQueryOwners:
		return ledger.queryOwners(query)
	case kind == payment.KindQueryBankCodes:
		return ledger.queryBankCodes(query)
	case ledger.state.version >= versionAccountDigests && payment.IsQueryAccountDigests(query):
		return ledger.queryAccountDigests()
	}
	if accountIDs, isValid := payment.DecodeQueryCreditors(query); isValid && ledger.state.version >= payment.CreditorQueryVersion {
		return payment.EncodeCreditors(ledger.describeCreditors(accountIDs))
	}
	return nil
}
