package ledger

import (
	"testing"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// newCustomerReturn returns all that member 0 has paid to customerIBAN in the latest block.
func (h *harness) newCustomerReturn() payment.Transfer {
	original := payment.Original{Sequence: h.block.Sequence, Index: 5, ID: "p", Amount: 10}
	return payment.Transfer{Purpose: payment.PurposeReturn, Debtor: customerIBAN, Creditor: getGeneratedID(0), HasCreditorMember: true, Original: original}
}

func TestReturnFollowsAMoveOfVersion5(t *testing.T) {
	// getBalanceAfterReturn returns the balance of the account that received a payment before the move.
	getBalanceAfterReturn := func(movesInVersion6 bool) int64 {
		h, payer, bank := newMappingHarness(t)
		bank.requireReason(encodeMapping(germanBankCode, "first"), payment.ReasonNone)
		payer.requireReason(encodeHiddenTransfer(payment.Transfer{Creditor: customerIBAN}, 0, 1), payment.ReasonNone)
		returned := h.newCustomerReturn()
		if movesInVersion6 {
			h.beginVersion6()
		}
		bank.requireReason(encodeMapping(germanBankCode, getGeneratedID(1)), payment.ReasonNone)
		h.beginVersion6()
		bank.requireReason(encodeHiddenTransfer(returned, 1, 0), payment.ReasonNone)
		return bank.getBalance("first")
	}
	require.Equal(t, getBalanceAfterReturn(true), 0)
	balance := getBalanceAfterReturn(false)
	knownbug.ExpectFailure(t, "W3013", func(t testing.TB) { require.Equal(t, balance, 0) })
}

func TestEveryCodeThatVersion5MappedIsListed(t *testing.T) {
	const codeCount = payment.MaxListedBankCodes + 1
	h := newHarness(t, Rules{IsTrial: true}).beginVersion2().beginVersion5()
	countListedCodes := func() int {
		return len(requireValue(payment.DecodeBankCodeListing(h.queryAs(1, payment.AppendQueryBankCodes(nil, 0)))).Codes)
	}
	require.Equal(t, h.mapBankCodes(0, codeCount-1, codeCount-1), codeCount-1)
	require.Equal(t, countListedCodes(), codeCount-1)
	h.openSession(0, 1).requireReason(encodeMapping(formatBankCode(codeCount-1), getGeneratedID(0)), payment.ReasonNone)
	h.beginVersion6()
	listedCount := countListedCodes()
	knownbug.ExpectFailure(t, "W3013", func(t testing.TB) { require.Equal(t, listedCount, codeCount) })
}
