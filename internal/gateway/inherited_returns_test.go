package gateway

import (
	"context"
	"net/http"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// Member 2 stands for the new owner. It knows the IBANs of the original, and has no key of the return's envelope.
func TestReturnOfAFormerMemberCountsAlthoughItsEnvelopeIsSealed(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, former := cluster.startMappedBanks()
	position := selectPosition(payer.requireSettled(newCustomerPayment("p")))
	returned := former.requireSettled(newReturn("r", "0.60", position))
	require.Equal(t, callEndpoint[api.OrderedPayment](former, http.MethodGet, "/v1/payments/r", nil, http.StatusOK).Creditor, germanIBAN)

	owner := cluster.startGateway(2)
	owner.waitUntilReady()
	indexConfig := owner.gateway.incoming.Config
	indexConfig.Directory = filepath.Join(t.TempDir(), "incoming")
	predecessors := incomingindex.NewPredecessors(indexConfig)
	require.NoError(t, predecessors.AddResult(payment.AppendResult(nil, payment.Result{CreditorMember: 1, LastSequence: uint64(returned.Sequence)})))
	index := predecessors.ListIndexes()[0]
	runUntilStopped(t, func(ctx context.Context) { index.Run(ctx, func(error) {}) })

	original := &payment.SettledPayment{
		Sequence: uint64(position.Sequence), Index: *position.Index, CreditorMember: 1,
		Transfer: payment.Transfer{Debtor: germanIBAN, Creditor: britishIBAN, Amount: 100},
	}
	ctx, cancel := context.WithTimeout(t.Context(), maxTimeout)
	defer cancel()
	require.NoError(t, index.SubtractReturns(ctx, []*payment.SettledPayment{original}))
	require.Equal(t, original.Transfer.Amount, 40)
}
