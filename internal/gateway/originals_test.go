package gateway

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/gateway/returns"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestExpiredOriginalsNeedNoQueryForEachBlock(t *testing.T) {
	const blockCount = 200
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	var rows []api.Payment
	for _, original := range newPayments("expired", blockCount) {
		rows = append(rows, newReturn(original.ID, "0.01", selectPosition(payer.requireSettled(original))))
	}
	cluster.advanceDays(1)
	rows = append(rows, newReturn("last", "1", selectPosition(payer.requireSettled(newPayment("unexpired", "1")))))
	cluster.advanceDays(windowDays)
	cluster.directories[1].Settings.Gateway.DeferIncomingIndex = true
	payee := cluster.startGateway(1)
	payee.waitUntilReady()
	before := cluster.dayQueryCount.Load()
	require.Equal(t, formatReasons(payee.submitPlainBatch(rows...)), strings.Repeat("expired_date ", blockCount)+"settled")
	if actual := cluster.dayQueryCount.Load() - before; actual >= blockCount {
		t.Errorf("the replicas got %d queries for the day of a block, expected fewer than %d", actual, blockCount)
	}
}

func TestInheritedOriginalNeedsNoBlockRead(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	original := selectPosition(payer.requireSettled(newPayment("inherited", "1")))
	cluster.directories[2].Settings.Gateway.DeferIncomingIndex = true
	gateway := cluster.startGateway(2)
	gateway.waitUntilReady()
	owner := gateway.gateway

	// The scripted cluster has one epoch, so only the reader in indexConfig knows of the removal of member 1.
	genesis, indexConfig := owner.reader.GetEpochs().Latest(), owner.incoming.Config
	next := genesis.Configuration
	next.Epoch, next.Members = 1, slices.Clone(next.Members)
	next.Members[1].Role = protocol.RoleRetired
	indexConfig.Directory, indexConfig.Reader = filepath.Join(t.TempDir(), "incoming"), query.NewReader(genesis, nil, 0)
	removal := &protocol.Block{}
	removal.Sequence, removal.Change = original.Sequence, &protocol.EpochChange{Next: next}
	indexConfig.Reader.AdoptEpochs(protocol.NewEpochs(genesis).Append(&protocol.EpochProof{Last: removal}))
	resolverConfig := owner.returns.Config
	resolverConfig.Predecessors = incomingindex.NewPredecessors(indexConfig)
	resolver := returns.NewResolver(resolverConfig)

	ctx, cancel := context.WithTimeout(t.Context(), maxTimeout)
	defer cancel()
	requireState := func(returnID string, expected dispatch.State) {
		t.Helper()
		request := &payment.Return{ID: returnID, Amount: 1, Debtor: getAccountID(2), Original: payment.Selector{Sequence: uint64(original.Sequence), Index: *original.Index}}
		outcomes, err := resolver.Execute(ctx, owner.elector.GetRoute().Term, &returns.Batch{
			Payments: make([]api.Payment, 1), Returns: []*payment.Return{request}, Rows: []dispatch.Row{dispatch.NewUnresolvedReturn(request, payment.ReasonNone)},
		}, &dispatch.Attempt{})
		require.NoError(t, err)
		require.Equal(t, outcomes[0].State, expected)
	}
	// This read caches the position, which must not hide the payment after the reassignment.
	requireState("before-reassignment", dispatch.StateRefused)
	require.NoError(t, resolver.Predecessors.AddResult(payment.AppendResult(nil, payment.Result{CreditorMember: 1})))
	index := resolver.Predecessors.ListIndexes()[0]
	index.Reader = owner.reader
	// An incomplete index does not delay the return of a payment that the member has received itself.
	inherited := original
	original = selectPosition(payer.requireSettled(api.Payment{ID: "own", Debtor: getAccountID(0), Creditor: getAccountID(2), Amount: "1"}))
	requireState("with-incomplete-index", dispatch.StateExecuted)
	original = inherited
	runUntilStopped(t, func(ctx context.Context) { index.Run(ctx, func(error) {}) })
	require.NoError(t, index.WaitUntilCovered(ctx, original.Sequence))
	cluster.pruneHistory()
	requireState("without-history", dispatch.StateExecuted)
}

func TestRetryDoesNotReadTheBlockOfAnUnknownOriginalAgain(t *testing.T) {
	cluster := newScriptedCluster(t)
	foreign := selectPosition(cluster.startPayer().requireSettled(newPayment("foreign", "1")))
	member, row := cluster.startGateway(2), newReturn("r", "1", foreign)
	member.waitUntilReady()
	// The return by ID makes the index cover the block.
	require.Equal(t, formatReasons(member.submitPlainBatch(row, newReturn("by-id", "1", api.Original{ID: "foreign"}))), "unknown_original unknown_original")
	cluster.missingSequence.Store(uint64(foreign.Sequence))
	response := member.sendRequest(http.MethodPost, "/v1/payment-batches?timeout_ms=1000", api.Batch{Payments: []api.Payment{row}})
	require.NoError(t, response.Body.Close())
	require.Equal(t, response.StatusCode, http.StatusOK)
	require.Equal(t, formatReasons(member.submitPlainBatch(row)), "unknown_original")
	cluster.missingSequence.Store(0)
	cluster.advanceDays(windowDays + 1)
	require.Equal(t, formatReasons(member.submitPlainBatch(row)), "expired_date")
}

func TestFailedBlockReadIsNotCached(t *testing.T) {
	cluster := newScriptedCluster(t)
	original := selectPosition(cluster.startPayer().requireSettled(newPayment("own", "1")))
	cluster.directories[1].Settings.Gateway.DeferIncomingIndex = true
	payee, row := cluster.startGateway(1), newReturn("first", "0.50", original)
	payee.waitUntilReady()
	cluster.missingSequence.Store(uint64(original.Sequence))
	response := payee.sendRequest(http.MethodPost, "/v1/payment-batches?timeout_ms=1000", api.Batch{Payments: []api.Payment{row}})
	require.NoError(t, response.Body.Close())
	require.Equal(t, response.StatusCode, http.StatusServiceUnavailable)
	cluster.missingSequence.Store(0)
	require.Equal(t, formatReasons(payee.submitPlainBatch(row)), "settled")
	require.Equal(t, formatReasons(payee.submitPlainBatch(newReturn("second", "0.50", original))), "settled")
}
