package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/gateway/httpserver"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
)

// newCheckpointCluster returns a cluster whose member 0 publishes checkpoints.
func newCheckpointCluster(t *testing.T) *scriptedCluster {
	cluster := newScriptedCluster(t)
	cluster.enableCheckpoints(0)
	return cluster
}

func (c *scriptedCluster) enableCheckpoints(member int) {
	settings := &c.directories[member].Settings.Gateway
	settings.CheckpointDirectory, settings.CheckpointInterval = c.t.TempDir(), config.Duration{Duration: 50 * time.Millisecond}
}

func (c *scriptedCluster) listCheckpointObjects(member int, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.directories[member].Settings.Gateway.CheckpointDirectory, "checkpoints-*", pattern))
	require.NoError(c.t, err)
	return paths
}

// waitForCheckpoint returns once part of the committed checkpoint has keyCount keys.
func (c *caller) waitForCheckpoint(part checkpoint.Part, keyCount int) {
	c.t.Helper()
	require.WaitUntil(c.t, time.Minute, "a checkpoint has all keys", func() (hasAll bool) {
		c.gateway.checkpoints.FindSnapshot(c.t.Context(), part, func(snapshot *recordstore.Snapshot) bool {
			hasAll = snapshot.GetStatistics().KeyCount >= uint64(keyCount)
			return false
		})
		return hasAll
	})
}

func (c *caller) requireAll(expected string, payments []api.Payment) {
	c.t.Helper()
	outcomes, err := c.client.SubmitBatch(c.t.Context(), payments)
	require.NoError(c.t, err)
	for _, outcome := range outcomes {
		require.Equal(c.t, classifyOutcome(&outcome), expected)
	}
}

func (c *scriptedCluster) payAndPublish(payments []api.Payment) {
	gateway := c.startGateway(0)
	defer gateway.stop()
	gateway.requireAll("settled", payments)
	gateway.waitForCheckpoint(checkpoint.PartOutbox, len(payments))
}

func TestLostOutboxNeedsOnlyTheHistoryAfterItsCheckpoint(t *testing.T) {
	for _, paymentCount := range []int{500, 5000} {
		t.Run(fmt.Sprint(paymentCount), func(t *testing.T) {
			cluster, payments := newCheckpointCluster(t), newPayments("p", paymentCount)
			cluster.payAndPublish(payments)
			cluster.pruneHistory()
			// The checkpoint becomes stale.
			unpublished := *cluster.directories[0]
			unpublished.Settings.Gateway.CheckpointDirectory = ""
			gateway := startGateway(t, &unpublished)
			gateway.requireSettled(newPayment("later", "1"))
			gateway.stop()
			cluster.removeOutbox()

			gateway = cluster.startPayer()
			gateway.requireOutcomes("repeated settled", newPayment("later", "1"), newPayment("new", "1"))
			gateway.requireAll("repeated", payments)
			cluster.requireTotalPaid(int64(paymentCount) + 200)
		})
	}
}

func TestNewStandbyTakesOverPaymentsAndCheckpointsWithoutHistory(t *testing.T) {
	cluster, payments := newCheckpointCluster(t), newPayments("p", 1000)
	paying := cluster.startGateway(0)
	paying.requireAll("settled", payments)
	paying.waitForCheckpoint(checkpoint.PartOutbox, len(payments))
	cluster.pruneHistory()
	standby := cluster.startStandby(1)
	standby.waitUntilReconciled(paying.requireSettled(newPayment("before", "1")))
	paying.stop()
	standby.requireOutcomes("repeated settled", newPayment("before", "1"), newPayment("after", "1"))
	standby.waitForCheckpoint(checkpoint.PartOutbox, len(payments)+2)
	standby.stop()
	cluster.pruneHistory()
	// The first gateway has an intact outbox, but the history that it lacks is gone.
	cluster.startPayer().requireAll("repeated", append(payments, newPayment("after", "1")))
	cluster.requireTotalPaid(1200)
}

func TestNoPaymentSettlesTwiceWithADamagedCheckpoint(t *testing.T) {
	for name, damage := range map[string]func(path string, content []byte) error{
		"missing":   func(path string, _ []byte) error { return os.Remove(path) },
		"truncated": func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
		"cleared":   func(path string, content []byte) error { return os.WriteFile(path, make([]byte, len(content)), 0o600) },
		"altered": func(path string, content []byte) error {
			content[0] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
	} {
		for _, pattern := range []string{"*.manifest", "*.extent"} {
			t.Run(name+" "+pattern[2:], func(t *testing.T) {
				cluster, payments := newCheckpointCluster(t), newPayments("p", 1000)
				cluster.payAndPublish(payments)
				for _, path := range cluster.listCheckpointObjects(0, pattern) {
					content, err := os.ReadFile(path)
					require.NoError(t, errors.Join(err, damage(path, content)))
				}
				cluster.requireRebuildFromHistory(payments)
			})
		}
	}
}

// requireRebuildFromHistory requires that a gateway without an outbox pays nothing until history is available.
func (c *scriptedCluster) requireRebuildFromHistory(paid []api.Payment) {
	c.removeOutbox()
	c.pruneHistory()
	gateway := c.startGateway(0)
	gateway.waitUntilHistoryIsNeeded(paid[0])
	for id := range replicaCount {
		c.firstStored[id].Store(0)
	}
	gateway.waitUntilReady()
	gateway.requireAll("repeated", paid)
	c.requireTotalPaid(int64(len(paid)))
}

// replaceCheckpointHash commits next as the hash of member, and returns the previous one.
func (c *scriptedCluster) replaceCheckpointHash(member int, next protocol.Hash) protocol.Hash {
	connection, err := client.Open(c.directories[member].Path)
	require.NoError(c.t, err)
	defer connection.Close()
	previous, queryErr := checkpoint.NewLedger(connection).QueryHash(c.t.Context())
	isSwapped, swapErr := checkpoint.NewLedger(connection).SwapHash(c.t.Context(), previous, next)
	require.NoError(c.t, errors.Join(queryErr, swapErr))
	require.Equal(c.t, isSwapped, true)
	return previous
}

// A suspension clears the hash in the same way.
func TestIntactCheckpointIsUnusedOnceTheLedgerHasDroppedItsHash(t *testing.T) {
	cluster, payments := newCheckpointCluster(t), newPayments("p", 10)
	cluster.payAndPublish(payments)
	cluster.replaceCheckpointHash(0, protocol.Hash{})
	cluster.requireRebuildFromHistory(payments)
}

func TestCheckpointOfAnotherMemberOrClusterIsUnusedEvenIfItsHashIsCommitted(t *testing.T) {
	for name, member := range map[string]int{"cluster": 0, "member": 2} {
		t.Run(name, func(t *testing.T) {
			cluster, payments := newCheckpointCluster(t), newPayments("p", 10)
			cluster.payAndPublish(payments)
			foreign := cluster
			if member == 0 {
				foreign = startScriptedCluster(t, nil)
			}
			foreign.enableCheckpoints(member)
			publisher := foreign.startGateway(member)
			publisher.requireSettled(api.Payment{ID: "foreign", Debtor: getAccountID(member), Creditor: getAccountID(3), Amount: "1"})
			publisher.waitForCheckpoint(checkpoint.PartOutbox, 1)
			publisher.stop()
			require.NoError(t, os.CopyFS(filepath.Dir(cluster.listCheckpointObjects(0, "*")[0]), os.DirFS(filepath.Dir(foreign.listCheckpointObjects(member, "*")[0]))))
			cluster.replaceCheckpointHash(0, foreign.replaceCheckpointHash(member, protocol.Hash{}))
			cluster.requireRebuildFromHistory(payments)
		})
	}
}

func TestDamagedOutboxIsRepairedFromItsCheckpoint(t *testing.T) {
	for _, pattern := range []string{"records/*", "runs/*", "manifest"} {
		t.Run(filepath.Dir(pattern), func(t *testing.T) {
			cluster, payments := newCheckpointCluster(t), newPayments("p", 1000)
			cluster.payAndPublish(payments)
			cluster.pruneHistory()
			paths, err := filepath.Glob(filepath.Join(cluster.directories[0].GetGatewayPath(), "index", pattern))
			require.NoError(t, errors.Join(err, os.Truncate(paths[0], 100)))
			cluster.startPayer().requireAll("repeated", payments)
		})
	}
}

func TestCopyIsUsedWithoutReadingItsRecords(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.payAndStop(cluster.newDatedPayment("old", 0))
	cluster.advanceDays(1)
	cluster.payAndStop(cluster.newDatedPayment("recent", 0))
	cluster.pruneHistory()
	replacement := cluster.newStandbyDirectory(1)
	require.NoError(t, os.CopyFS(replacement.GetGatewayPath(), os.DirFS(cluster.directories[0].GetGatewayPath())))
	// Every read of the first day's records fails with ELOOP.
	paths, err := filepath.Glob(filepath.Join(replacement.GetGatewayPath(), "index", "records", "*"))
	require.NoError(t, errors.Join(err, os.Remove(paths[0]), os.Symlink(paths[0], paths[0])))
	startGateway(t, replacement).requireOutcomes("repeated settled", cluster.newDatedPayment("recent", 0), cluster.newDatedPayment("new", 0))
}

func TestReturnByIDNeedsNoHistoryAtAnyGateway(t *testing.T) {
	for _, origin := range []string{"running", "copy", "checkpoint"} {
		t.Run(origin, func(t *testing.T) {
			cluster, received := newScriptedCluster(t), newIncomingPayment("invoice", 1)
			if received.UETR = getUETR(1); origin == "checkpoint" {
				cluster.enableCheckpoints(0)
			}
			payee := cluster.startGateway(0)
			position := cluster.startGateway(1).requireSettled(received)
			require.WaitUntil(t, time.Minute, "the index has the payment", func() bool { return payee.gateway.incoming.GetCursor() >= position.Sequence })
			if origin == "checkpoint" {
				payee.waitForCheckpoint(checkpoint.PartIncoming, 3)
			}
			cluster.missingSequence.Store(uint64(position.Sequence))
			if replacement := cluster.newStandbyDirectory(2); origin != "running" {
				if payee.stop(); origin == "copy" {
					require.NoError(t, os.CopyFS(replacement.GetGatewayPath(), os.DirFS(cluster.directories[0].GetGatewayPath())))
				}
				payee = startGateway(t, replacement)
			}
			payee.requireOutcomes("settled settled", newReturn("a", "1", api.Original{ID: received.ID}), newReturn("b", "1", api.Original{UETR: received.UETR}))
		})
	}
}

func TestStatusSaysWhetherALostDiskWouldStopPayments(t *testing.T) {
	cluster := newCheckpointCluster(t)
	paying := cluster.startGateway(0)
	paying.requireSettled(newPayment("p", "1"))
	paying.waitForCheckpoint(checkpoint.PartOutbox, 1)
	waitForStatus := func(stopsPayments bool) {
		t.Helper()
		// The checkpoints are on the file system of the outbox, so they do not count.
		expected := checkpoint.DiskLoss{StopsPayments: stopsPayments, RecoverySeconds: 1, RecoverySource: checkpoint.SourceHistory}
		require.WaitUntil(t, time.Minute, "the status changes", func() bool {
			return callEndpoint[httpserver.Status](paying, http.MethodGet, "/v1/status", nil, http.StatusOK).DiskLoss == expected
		})
	}
	waitForStatus(true)
	standby := cluster.startStandby(1)
	waitForStatus(false)
	standby.stop()
	waitForStatus(true)
}

func TestUnwritableCheckpointStoreIsAWarningAndStopsNoPayment(t *testing.T) {
	cluster := newCheckpointCluster(t)
	path := cluster.directories[0].Settings.Gateway.CheckpointDirectory
	require.NoError(t, errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600)))
	gateway := cluster.startGateway(0)
	require.WaitUntil(t, time.Minute, "the problem appears", func() bool {
		return slices.ContainsFunc(callEndpoint[httpserver.Status](gateway, http.MethodGet, "/v1/status", nil, http.StatusOK).Problems, func(problem health.Problem) bool { return problem.Name == "gateway_checkpoint_failing" })
	})
	gateway.requireSettled(newPayment("p", "1"))
	callEndpoint[any](gateway, http.MethodGet, "/readyz", nil, http.StatusNoContent)
}

func TestIncomingBacklogWaitsForTheOwnReplicaUnlessAReturnNeedsIt(t *testing.T) {
	cluster := newScriptedCluster(t)
	position := cluster.startGateway(1).requireSettled(newIncomingPayment("invoice", 1))
	cluster.firstStored[0].Store(uint64(position.Sequence) + 1)
	payee := cluster.startGateway(0)
	// The index takes a step every second.
	time.Sleep(3 * time.Second)
	require.Equal(t, payee.gateway.incoming.GetCursor(), 0)
	payee.requireSettled(newReturn("a", "1", api.Original{ID: "invoice"}))
}
