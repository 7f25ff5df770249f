package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
)

func TestGatewaySignsNothingWhileHistoryIsMissing(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startGateway(0)
	oldest := gateway.requireSettled(newPayment("oldest", "1"))
	// These fill more than a page, so the rebuild below stops partway.
	for page := range 2 {
		_, err := gateway.client.SubmitBatch(t.Context(), newPayments(fmt.Sprint(page, "-"), api.MaxBatchPayments))
		require.NoError(t, err)
	}
	gateway.stop()
	cluster.removeOutbox()
	for id := range replicaCount {
		cluster.firstStored[id].Store(uint64(oldest.Sequence) + 1)
	}
	gateway = cluster.startGateway(0)
	gateway.requireUnknownOutcome(newPayment("oldest", "1"))
	gateway.requireError(http.MethodGet, "/v1/payments/absent?timeout_ms=4000", nil, http.StatusServiceUnavailable, api.CodeUnavailable, "reconciling")
	gateway.stop()
	cluster.requireTotalPaid(20_100)

	// One replica restores its archive.
	cluster.firstStored[2].Store(0)
	gateway = cluster.startGateway(0)
	gateway.waitUntilReady()
	if actual := gateway.requireSettled(newPayment("oldest", "1")); actual != oldest {
		t.Errorf("the oldest payment is at %v, expected %v", actual, oldest)
	}
	gateway.requireSettled(newPayment("1-9999", "0.01"))
	cluster.requireTotalPaid(20_100)
}

func TestDamagedOutboxIsRebuiltWhileRunning(t *testing.T) {
	cluster := newScriptedCluster(t)
	payments := newPayments("p", 2000)
	for range 2 {
		gateway := cluster.startGateway(0)
		_, err := gateway.client.SubmitBatch(t.Context(), payments)
		require.NoError(t, err)
		gateway.stop()
	}
	logs, err := filepath.Glob(filepath.Join(cluster.directories[0].GetGatewayPath(), "index", "records", "*"))
	require.NoError(t, err)
	content, err := os.ReadFile(logs[0])
	require.NoError(t, err)
	file, err := os.OpenFile(logs[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()

	// The damage follows the start, or the background verification could repair it before queryCount is read.
	gateway := cluster.startPayer()
	queryCount := cluster.queryCount.Load()
	offset := len(content) / 2
	_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
	require.NoError(t, err)
	for _, submitted := range payments {
		var found api.OrderedPayment
		require.NoError(t, gateway.client.Call(t.Context(), http.MethodGet, api.GetPaymentPath(submitted.ID), nil, &found))
	}
	if cluster.queryCount.Load() == queryCount {
		t.Error("the gateway read no history, so the damage had no effect")
	}
	_, err = gateway.client.SubmitBatch(t.Context(), payments)
	require.NoError(t, err)
	cluster.requireTotalPaid(2000)
}

func TestOutboxOfAnotherHistoryIsRefused(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startGateway(0)
	gateway.requireSettled(newPayment("p", "1"))
	gateway.stop()
	cluster.editOutbox(func(opened *outgoingindex.Outbox) error {
		return opened.Commit(nil, outgoingindex.Progress{Cursor: 1000})
	})
	cluster.startGateway(0).requireError(http.MethodGet, "/readyz?timeout_ms=3000", nil,
		http.StatusServiceUnavailable, api.CodeUnavailable, "another history")
}

// The gateway is killed before its outbox is durable, or loses the outbox. It restarts and gets no call.
func TestRestartedGatewayReconcilesBeforeHistoryIsPruned(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		t.Run(fmt.Sprint("outbox lost: ", isLost), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			cluster.payAndStop(newPayment("durable", "1"))
			restoreOutbox := cluster.copyOutbox()
			position := cluster.payAndStop(newPayment("last", "1"))
			if restoreOutbox(); isLost {
				cluster.removeOutbox()
			}
			gateway := cluster.startGateway(0)
			gateway.waitUntilReconciled(position)
			cluster.pruneHistory()
			gateway.requireSettled(newPayment("next", "1"))
			require.Equal(t, gateway.requireSettled(newPayment("last", "1")), position)
			cluster.requireTotalPaid(300)
		})
	}
}

func (c *scriptedCluster) payAndStop(submitted api.Payment) api.Position {
	gateway := c.startGateway(0)
	defer gateway.stop()
	return gateway.requireSettled(submitted)
}

func TestRebuildReadsNoBlockOfOtherMembers(t *testing.T) {
	for _, hasOneArchive := range []bool{false, true} {
		t.Run(fmt.Sprint("one archive: ", hasOneArchive), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			cluster.directories[0].Settings.Gateway.DeferIncomingIndex = true // Only the rebuild reads history.
			position, other := cluster.payAndStop(newPayment("own", "1")), cluster.startGateway(2)
			var foreign api.Position
			for index := range 20 {
				foreign = other.requireSettled(api.Payment{ID: fmt.Sprint(index), Debtor: getAccountID(2), Creditor: getAccountID(3), Amount: "1"})
			}
			other.stop()
			cluster.removeOutbox()
			if hasOneArchive {
				cluster.pruneHistory()
				cluster.firstStored[3].Store(0)
			}
			cluster.lastMemberOnlyBlock.Store(uint64(foreign.Sequence))
			require.Equal(t, cluster.startGateway(0).requireSettled(newPayment("own", "1")), position)
		})
	}
}

func TestRebuildOfDatedPaymentsNeedsOnlyTheWindow(t *testing.T) {
	cluster := newScriptedCluster(t)
	expired := cluster.newDatedPayment("expired", 0)
	cluster.payAndStop(expired)
	cluster.pruneHistory()
	cluster.advanceDays(2)
	live := cluster.newDatedPayment("live", 0)
	cluster.payAndStop(live)
	cluster.advanceDays(windowDays)
	cluster.removeOutbox()
	cluster.startGateway(0).requireOutcomes("expired_date repeated settled", expired, live, cluster.newDatedPayment("new", 0))
	cluster.requireTotalPaid(300)
}

func TestCopyOfAnotherGatewaysOutboxReplacesHistory(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.payAndStop(newPayment("p", "1"))
	cluster.pruneHistory()
	cluster.payAndStop(newPayment("q", "1"))
	replacement := cluster.newStandbyDirectory(1)
	require.NoError(t, os.CopyFS(replacement.GetGatewayPath(), os.DirFS(cluster.directories[0].GetGatewayPath())))
	cluster.payAndStop(newPayment("after the copy", "1"))
	startGateway(t, replacement).requireOutcomes("repeated repeated settled", newPayment("p", "1"), newPayment("after the copy", "1"), newPayment("new", "1"))
	cluster.requireTotalPaid(400)
}

func (c *scriptedCluster) editOutbox(edit func(*outgoingindex.Outbox) error) {
	directory := c.directories[0]
	opened, err := outgoingindex.Open(c.t.Context(), directory.GetGatewayPath(), outgoingindex.Identity{Cluster: directory.Cluster.ToProtocol().ClusterID}, 1000, testLogger)
	require.NoError(c.t, err)
	require.NoError(c.t, errors.Join(edit(opened), opened.Close()))
}

func TestCopyThatClaimsToBeCompleteIsCheckedAgainstTheLedger(t *testing.T) {
	for name, forgeRecords := range map[string]func([]*outgoingindex.Record) []*outgoingindex.Record{
		"record removed": func(records []*outgoingindex.Record) []*outgoingindex.Record { return records[1:] },
		"ID replaced": func(records []*outgoingindex.Record) []*outgoingindex.Record {
			records[0].Instruction = bytes.Replace(records[0].Instruction, []byte("first"), []byte("other"), 1)
			return records
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			cluster.payAndStop(newPayment("first", "1"))
			cluster.payAndStop(newPayment("second", "1"))
			var records []*outgoingindex.Record
			var progress outgoingindex.Progress
			cluster.editOutbox(func(genuine *outgoingindex.Outbox) (err error) {
				records, err = findHolders(genuine, "first", "second")
				progress = genuine.GetProgress()
				return err
			})
			cluster.removeOutbox()
			cluster.editOutbox(func(forged *outgoingindex.Outbox) error { return forged.Commit(forgeRecords(records), progress) })
			// Until the cluster answers, the copy is unproved and gives no outcome.
			cluster.setScript(func(*protocol.Request) delivery { return withhold })
			gateway := cluster.startGateway(0)
			cluster.waitForWithheldRequest()
			gateway.requireUnknownOutcome(newPayment("second", "1"))
			cluster.setScript(nil)
			gateway.requireOutcomes("settled repeated", newPayment("other", "1"), newPayment("first", "1"))
			cluster.requireTotalPaid(300)
		})
	}
}

func TestFalseHistoryOfOneReplicaNeverEntersTheOutbox(t *testing.T) {
	cluster := newScriptedCluster(t)
	position := cluster.payAndStop(newPayment("p", "1"))
	cluster.removeOutbox()
	cluster.pruneHistory()
	cluster.firstStored[0].Store(0)
	cluster.firstStored[2].Store(0)
	cluster.hasFalseHistory.Store(true)
	require.Equal(t, cluster.startPayer().requireSettled(newPayment("p", "1")), position)
	cluster.requireTotalPaid(100)
}

// A download of this size comes from the member's own replica alone.
func TestLargeRebuildSurvivesFalseHistoryOfTheOwnReplica(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startGateway(0)
	position := gateway.requireSettled(newPayment("p", "1"))
	for batch := range slices.Chunk(newPayments("p", 100_000), 2000) {
		_, err := gateway.client.SubmitBatch(t.Context(), batch)
		require.NoError(t, err)
	}
	gateway.stop()
	cluster.removeOutbox()
	cluster.hasFalseHistory.Store(true)
	require.Equal(t, cluster.startPayer().requireSettled(newPayment("p", "1")), position)
	cluster.requireTotalPaid(100_100)
}

func (c *scriptedCluster) waitForWithheldRequest() {
	require.WaitUntil(c.t, time.Minute, "a request is withheld", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return len(c.withheld) > 0
	})
}

func TestRestartedGatewayReportsKnownOutcomesWithoutAQuorum(t *testing.T) {
	cluster := newScriptedCluster(t)
	position := cluster.payAndStop(newPayment("p", "1"))
	cluster.setScript(func(*protocol.Request) delivery { return withhold })
	gateway := cluster.startGateway(0)
	gateway.requireFound("p", position)
	require.Equal(t, gateway.requireSettled(newPayment("p", "1")), position)
}

// The second page is held until an older one is requested, so a rebuild that reads pages in turn never ends.
func TestRebuildReadsPagesConcurrently(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway, payments := cluster.startGateway(0), newPayments("p", 4*query.MaxKeyPageBlocks)
	var positions []api.Position
	for index, submitted := range payments {
		outcome, err := gateway.client.SubmitPayment(t.Context(), submitted)
		require.NoError(t, err)
		positions = append(positions, *outcome.Position)
		// Ranges then begin at blocks without the member, and one covers an idle period.
		for range index%3 + map[int]int{20: 1500}[index] {
			cluster.chain.AppendBlock()
		}
	}
	gateway.stop()
	cluster.removeOutbox()
	olderRead, signalOlderRead := context.WithCancel(t.Context())
	defer signalOlderRead()
	cluster.onMemberBlockRead.Store(new(func(sequence protocol.Sequence) {
		// The claim, which precedes every payment, is read to find the paying gateway.
		if held := positions[5*query.MaxKeyPageBlocks/2].Sequence; sequence < held && sequence >= positions[0].Sequence {
			signalOlderRead()
		} else if sequence == held {
			<-olderRead.Done()
		}
	}))
	outcomes, err := cluster.startPayer().client.SubmitBatch(t.Context(), payments)
	require.NoError(t, err)
	for index, outcome := range outcomes {
		require.Equal(t, *outcome.Position, positions[index])
	}
}
