package ledger

import (
	"slices"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestCreditorQuerySaysWhetherAPaymentMustNameTheOwner(t *testing.T) {
	h := newHarness(t, Rules{})
	h.openSession(2, 1).requireReason(encodeOpen("opening"), payment.ReasonNone)
	h.beginVersion2().beginVersion5().beginVersion6()
	h.openSession(2, 2).requireReason(encodeOpen("opened"), payment.ReasonNone)
	accounts := []string{"opening", "opened", "unknown"}
	creditors := requireValue(payment.DecodeCreditors(h.queryAs(0, payment.AppendQueryCreditors(nil, accounts))))
	require.Equal(t, slices.Equal(creditors, []payment.Creditor{{Owner: 1}, {Owner: 1, RequiresMember: true}, {Owner: payment.NoMember}}), true)
	payer := h.openSession(0, 1).claimFence()
	for index, account := range accounts {
		result := payer.execute(encodePayment(payment.Transfer{Creditor: account}))
		require.Equal(t, result.Reason == payment.ReasonCreditorMemberRequired, creditors[index].RequiresMember)
	}
}
