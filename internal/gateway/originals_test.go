package gateway

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/gateway/incomingindex"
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
	original := selectPosition(cluster.startPayer().requireSettled(newPayment("inherited", "1")))
	positions := []api.Position{{Sequence: original.Sequence, Index: *original.Index}}
	owner := cluster.startGateway(2).gateway.server

	// The scripted cluster has one epoch, so only the reader in indexConfig knows of the removal of member 1.
	genesis, indexConfig := owner.reader.GetEpochs().Latest(), owner.incoming.Config
	next := genesis.Configuration
	next.Epoch, next.Members = 1, slices.Clone(next.Members)
	next.Members[1].Role = protocol.RoleRetired
	indexConfig.Directory, indexConfig.Reader = filepath.Join(t.TempDir(), "incoming"), query.NewReader(genesis, nil, 0)
	removal := &protocol.Block{}
	removal.Sequence, removal.Change = positions[0].Sequence, &protocol.EpochChange{Next: next}
	indexConfig.Reader.AdoptEpochs(protocol.NewEpochs(genesis).Append(&protocol.EpochProof{Last: removal}))
	call := &returnCall{server: &server{reader: owner.reader, incoming: owner.incoming, returnLimits: owner.returnLimits, predecessors: incomingindex.NewPredecessors(indexConfig)}}
	require.NoError(t, call.predecessors.AddResult(payment.AppendResult(nil, payment.Result{CreditorMember: 1})))
	index := call.predecessors.ListIndexes()[0]
	index.Reader = owner.reader

	ctx, cancel := context.WithTimeout(t.Context(), maxTimeout)
	defer cancel()
	requireOriginal := func() {
		t.Helper()
		originals, err := call.readOriginals(ctx, positions, 0)
		require.NoError(t, err)
		require.Equal(t, originals[0].Payment.Transfer.ID, "inherited")
	}
	requireOriginal() // An incomplete index does not delay the call.
	runUntilStopped(t, func(ctx context.Context) { index.Run(ctx, func(error) {}) })
	require.NoError(t, index.WaitUntilCovered(ctx, positions[0].Sequence))
	cluster.pruneHistory()
	requireOriginal()

	// The first read has cached the position, which must not hide the payment after the reassignment.
	selectors := []*payment.Selector{{Sequence: uint64(original.Sequence), Index: *original.Index}}
	for _, predecessors := range [][]*incomingindex.Index{nil, {index}} {
		originals, err := call.findOriginals(ctx, selectors, &ledgerView{sequence: original.Sequence, predecessors: predecessors})
		require.NoError(t, err)
		require.Equal(t, originals[0].Payment != nil, predecessors != nil)
	}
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

func TestPositionCacheIsBounded(t *testing.T) {
	var cache positionCache
	for index := range uint32(maxCachedPositions + 1) {
		cache.addSummary(api.Position{Index: index}, positionSummary{})
	}
	_, isCached := cache.findSummary(api.Position{Index: maxCachedPositions})
	require.Equal(t, isCached, true)
	require.Equal(t, len(cache.summaries), maxCachedPositions)
}
