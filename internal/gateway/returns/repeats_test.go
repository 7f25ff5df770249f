package returns

import (
	"testing"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestReturnOfASealedOriginalIsRepeatedAfterAHandover(t *testing.T) {
	newOriginal := func(creditorBBAN string) *payment.SettledPayment {
		return &payment.SettledPayment{Sequence: 5, Transfer: payment.Transfer{
			ID: "p", Debtor: "debtor", Creditor: payment.NewIBAN("DE", creditorBBAN), Amount: 100,
		}}
	}
	byID := &payment.Return{ID: "r", Amount: 10, Original: payment.Selector{ID: "p"}}
	byPosition := &submission{Return: &payment.Return{ID: "r", Amount: 10, Original: payment.Selector{Sequence: 5}}}
	for recordedBBAN, expected := range map[string]bool{"370400440000000000": true, "370400440000000001": false, "370400450000000000": false} {
		instruction, err := payment.AppendTransfer(nil, byID.NewTransfer(newOriginal(recordedBBAN)))
		require.NoError(t, err)
		require.Equal(t, byPosition.isRepeat(&outgoingindex.Record{Instruction: instruction}, newOriginal("370400440532013000")), expected)
	}
}
