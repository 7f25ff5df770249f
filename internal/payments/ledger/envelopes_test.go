package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestEnvelopeMustBeForAKeyOfTheCreditorsOwner(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2().beginVersion5()
	for index, key := range []payment.KeyNumber{0, 4, 1000} {
		s := h.openSession(0, uint64(index+1)).claimFence()
		result := s.requireReason(encodeWithEnvelope(payment.Transfer{}, key), payment.ReasonWrongEnvelopeKey)
		require.Equal(t, result.IsRecorded(), false)
	}
	// The sender's key 0 belongs to member 0.
	fromOtherMember := encodeWithEnvelope(payment.Transfer{Debtor: getGeneratedID(2)}, 3)
	h.openSession(4, 1).claimFence().requireReason(fromOtherMember, payment.ReasonWrongEnvelopeKey)
	s := h.openSession(0, 9).claimFence()
	require.Equal(t, s.execute(payment.AppendReadPartition(nil, 0)).PaymentCount, 0)
	s.requireReason(encodeWithEnvelope(payment.Transfer{Creditor: "unknown"}, 0), payment.ReasonUnknownAccount)
	s.requireReason(encodeWithEnvelope(payment.Transfer{}, 3), payment.ReasonNone)
	require.Equal(t, s.execute(encodeRead(getGeneratedID(0))).Balance, payment.GeneratedBalance-10)
}

func TestNoTransferOvertakesOneWithAWrongEnvelopeKey(t *testing.T) {
	h := newHarness(t, Rules{IsTrial: true}).beginVersion2().beginVersion5()
	s := h.openSession(0, 1).claimFence()
	s.requireReason(encodeWithEnvelope(payment.Transfer{}, 4), payment.ReasonWrongEnvelopeKey)
	s.requireReason(plainPayment, payment.ReasonNotPayingSession)
	// The renewal of the claim may be in flight too.
	s.requireReason(payment.AppendClaim(nil, 1, nil), payment.ReasonNotPayingSession)
	require.Equal(t, s.execute(payment.AppendReadPayer(nil)).IsPayingSession, false)
	h.openSession(0, 2).claimFence().requireReason(plainPayment, payment.ReasonNone)
}

func (h *harness) queryAs(member int, query []byte) []byte {
	return requireValue(h.ledger.Query(application.Context{Member: member}, query))
}

func TestHandoverIsStoredOnceForItsOwnMember(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2().beginVersion4()
	handover := payment.KeyHandover{Key: 0, RecipientKey: 1, Secret: [48]byte{7}}
	s := h.openSession(1, 1)
	s.requireReason(payment.AppendHandOverKey(nil, handover), payment.ReasonMalformed)
	h.beginVersion5()
	for _, test := range []struct {
		handover payment.KeyHandover
		expected payment.Reason
	}{
		{handover, payment.ReasonNone},
		{handover, payment.ReasonNone},
		{payment.KeyHandover{Key: 0, RecipientKey: 1}, payment.ReasonDuplicateID},
		{payment.KeyHandover{Key: 2, RecipientKey: 1}, payment.ReasonNotAuthorized},
		{payment.KeyHandover{Key: 1, RecipientKey: 0}, payment.ReasonNotAuthorized},
		{payment.KeyHandover{Key: 99, RecipientKey: 1}, payment.ReasonNotAuthorized},
		{payment.KeyHandover{Key: 0, RecipientKey: 1 + 1<<16}, payment.ReasonNotAuthorized},
	} {
		s.requireReason(payment.AppendHandOverKey(nil, test.handover), test.expected)
	}
	for member, expected := range map[int][]payment.KeyHandover{0: {handover}, 1: nil} {
		require.Equal(t, bytes.Equal(h.queryAs(member, payment.AppendQueryHandovers(nil)), payment.EncodeHandovers(expected)), true)
	}

	for count := 2; count <= payment.MaxHandoversPerKey+1; count++ {
		h.epoch.Keys = append(h.epoch.Keys, application.Key{Member: 0})
		h.ledger.BeginEpoch(h.epoch)
		result := s.execute(payment.AppendHandOverKey(nil, payment.KeyHandover{Key: payment.KeyNumber(len(h.epoch.Keys) - 1), RecipientKey: 1}))
		require.Equal(t, result.Reason == payment.ReasonAccountLimit, count > payment.MaxHandoversPerKey)
	}
}

// A wrong entry would send envelopes to a third member, and stop every session of a gateway that trusts it.
func TestListedOwnerOwnsEveryAccountUnderItsCode(t *testing.T) {
	listedCount := 0
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		h := newHarness(t, Rules{IsTrial: true}).beginVersion2()
		var accounts []string
		for step := range 60 {
			if step == 10 {
				h.beginVersion5()
			}
			code := fmt.Sprint("DE3704004", random.IntN(4))
			var results resultList
			switch random.IntN(8) {
			case 0, 1:
				h.applyMotion("bank-code " + code + " " + pickRandom(random, "0", "1", "2", "none"))
			case 2:
				h.applyMotion("trial " + pickRandom(random, "on", "off"))
			default:
				accounts = append(accounts, payment.NewIBAN("DE", fmt.Sprintf("%s%010d", code[2:], step)))
				// Without a snapshot, a stale cache of the listing would show.
				h.block.Sequence++
				h.block.Member = random.IntN(3)
				h.ledger.Execute(&application.Request{Context: h.block, Instructions: [][]byte{encodeOpen(accounts[len(accounts)-1])}}, &results)
			}
			if step >= 10 {
				listedCount += h.requireListedOwners(accounts)
			}
		}
	}
	require.Equal(t, listedCount > 100, true)
}

// requireListedOwners also compares the listing with that of a restored ledger, and returns the number of its codes.
func (h *harness) requireListedOwners(accounts []string) (codeCount int) {
	encoded := h.queryAs(0, payment.AppendQueryBankCodes(nil, 0))
	restored := &harness{T: h.T, ledger: New(h.ledger.config)}
	require.NoError(h, restored.ledger.Restore(saveSnapshot(h.ledger.Capture())))
	require.Equal(h, bytes.Equal(restored.queryAs(1, payment.AppendQueryBankCodes(nil, 0)), encoded), true)
	listing := requireValue(payment.DecodeBankCodeListing(encoded))
	poll := payment.AppendQueryBankCodes(nil, listing.Revision)
	require.Equal(h, bytes.Equal(h.queryAs(0, poll), poll), true)
	owners := requireValue(payment.DecodeOwners(h.queryAs(0, payment.AppendQueryOwners(nil, accounts))))
	listing.Codes = slices.DeleteFunc(listing.Codes, func(listed payment.BankCodeOwner) bool { return !listed.HasOwner })
	for _, listed := range listing.Codes {
		for index, account := range accounts {
			if padBankCodeOf(account) == listed.Code && owners[index] != payment.NoMember {
				require.Equal(h, owners[index], int32(listed.Member))
			}
		}
	}
	return len(listing.Codes)
}

func TestListingSaysWhetherOtherIDsCanBePaidWithoutAMember(t *testing.T) {
	for _, isOpenedInVersion1 := range []bool{false, true} {
		h := newHarness(t, Rules{})
		if !isOpenedInVersion1 {
			h.beginVersion2()
		}
		h.openSession(2, 1).requireReason(encodeOpen("alice"), payment.ReasonNone)
		h.beginVersion2().beginVersion5().openSession(0, 1).claimFence()
		listing := requireValue(payment.DecodeBankCodeListing(h.queryAs(0, payment.AppendQueryBankCodes(nil, 0))))
		require.Equal(t, listing.HasOtherIDs, isOpenedInVersion1)
		result := h.openSession(0, 1).execute(encodePayment(payment.Transfer{Creditor: "alice"}))
		require.Equal(t, result.Reason == payment.ReasonNone, isOpenedInVersion1)
	}
}
