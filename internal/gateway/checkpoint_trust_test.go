package gateway

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/storage/recordstore/recordstoretest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/paymentclient"
)

// publishForgedOutbox commits, with client.key, a checkpoint with the digests of member 0's outbox and no record.
func (c *scriptedCluster) publishForgedOutbox() {
	t, directory := c.t, c.directories[0]
	connection, err := client.Open(directory.Path)
	require.NoError(t, err)
	defer connection.Close()
	storePath := t.TempDir()
	require.NoError(t, os.CopyFS(storePath, os.DirFS(filepath.Join(directory.GetGatewayPath(), "index"))))
	removeRecords(t, storePath)
	store, err := recordstore.Open(t.Context(), storePath, recordstore.NewOptions(nil, 1000))
	require.NoError(t, err)
	defer store.Close()
	store.MarkTrusted()
	snapshot, err := store.TakeSnapshot()
	require.NoError(t, err)
	defer snapshot.Release()
	publisher := &checkpoint.Publisher{Interval: time.Hour, Service: checkpoint.New(checkpoint.Config{
		Objects: archive.NewMutableDirectory(storage.NewDirectory(filepath.Dir(c.listCheckpointObjects(0, "*")[0])), "forged"),
		Ledger:  checkpoint.NewLedger(connection), Identity: outgoingindex.Identity{Cluster: directory.Cluster.ToProtocol().ClusterID}, GetKey: connection.GetPrivateKey,
	})}
	c.replaceCheckpointHash(0, [32]byte{})
	require.WaitUntil(t, time.Minute, "the forged checkpoint is committed", func() bool {
		published, _ := publisher.PublishRound(t.Context(), [2]*checkpoint.Snapshot{{Snapshot: snapshot, Cursor: 1}}, true)
		return published != nil && published.Cursor == 1
	})
}

func TestCheckpointThatAClientKeyCommittedHidesNoPayment(t *testing.T) {
	cluster, payments := newCheckpointCluster(t), newPayments("p", 10)
	cluster.payAndPublish(payments)
	cluster.publishForgedOutbox()
	cluster.requireRebuildFromHistory(payments)
}

// signAsRelease7ebecb2 replaces the signature of a store of member 0 by the one that that release gave it.
func (c *scriptedCluster) signAsRelease7ebecb2(storeName, purpose string) {
	key, err := c.directories[0].ReadGatewayKey()
	require.NoError(c.t, err)
	recordstoretest.SignAsRelease7ebecb2(c.t, filepath.Join(c.directories[0].GetGatewayPath(), storeName), purpose, key)
}

func TestForgedCheckpointDoesNotReplaceAnIntactUnsignedOutbox(t *testing.T) {
	cluster, payments := newCheckpointCluster(t), newPayments("p", 10)
	cluster.payAndPublish(payments)
	cluster.publishForgedOutbox()
	cluster.signAsRelease7ebecb2("index", "another purpose")
	cluster.pruneHistory()
	cluster.startPayer().requireAll("repeated", payments)
}

func TestUnsignedCheckpointIsProvedWithoutHistory(t *testing.T) {
	cluster, payments := newCheckpointCluster(t), newPayments("p", 1000)
	cluster.payAndPublish(payments)
	for _, path := range cluster.listCheckpointObjects(0, "*.signature") {
		require.NoError(t, os.Remove(path))
	}
	cluster.removeOutbox()
	cluster.pruneHistory()
	cluster.startPayer().requireAll("repeated", payments)
}

func TestOutboxThatRelease7ebecb2SignedIsProvedOrRebuilt(t *testing.T) {
	for _, isAltered := range []bool{false, true} {
		t.Run(fmt.Sprint("altered ", isAltered), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			if cluster.payAndStop(newPayment("first", "1")); isAltered {
				removeRecords(t, filepath.Join(cluster.directories[0].GetGatewayPath(), "index"))
			} else {
				cluster.pruneHistory()
			}
			cluster.signAsRelease7ebecb2("index", "outbox")
			cluster.startPayer().requireOutcomes("repeated settled", newPayment("first", "1"), newPayment("second", "1"))
		})
	}
}

func TestIncomingIndexThatRelease7ebecb2SignedIsRebuilt(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee := cluster.startGateway(0)
	cluster.startGateway(1).requireSettled(newIncomingPayment("invoice", 1))
	payee.requireSettled(newReturn("a", "1", api.Original{ID: "invoice"}))
	payee.stop()
	removeRecords(t, filepath.Join(cluster.directories[0].GetGatewayPath(), "incoming"))
	cluster.signAsRelease7ebecb2("incoming", "incoming")
	cluster.startPayer().requireSettled(newReturn("b", "1", api.Original{ID: "invoice"}))
}

func TestIncomingIndexOfRelease7ebecb2SuppliesTheBlocksThatAreOffline(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startGateway(0), cluster.startGateway(1)
	position := payer.requireSettled(newIncomingPayment("invoice", 1))
	payee.requireSettled(newReturn("a", "1", api.Original{ID: "invoice"}))
	payee.stop()
	later := payer.requireSettled(newIncomingPayment("later", 1))
	cluster.signAsRelease7ebecb2("incoming", "incoming")
	require.NoError(t, os.RemoveAll(filepath.Join(cluster.directories[0].GetDataPath(), "statement-index.v3")))
	cluster.missingSequence.Store(uint64(position.Sequence))
	payee = cluster.startPayer()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, payee.gateway.incoming.WaitUntilCovered(ctx, later.Sequence))
	payee.requireOutcomes("settled settled", newReturn("b", "1", api.Original{ID: "invoice"}), newReturn("c", "1", api.Original{ID: "later"}))
	require.WaitUntil(t, time.Minute, "the unproved index is deleted", func() bool {
		_, err := os.Stat(filepath.Join(cluster.directories[0].GetGatewayPath(), "incoming.unproved"))
		return errors.Is(err, os.ErrNotExist)
	})
}

func TestStalledCheckpointStoreDoesNotDelayTheProofOfAnIntactOutbox(t *testing.T) {
	cluster, payments := newCheckpointCluster(t), newPayments("p", 10)
	cluster.payAndPublish(payments)
	cluster.signAsRelease7ebecb2("index", "another purpose")
	// Opening a FIFO blocks until it has a writer.
	for _, path := range cluster.listCheckpointObjects(0, "*.manifest") {
		require.NoError(t, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)))
		t.Cleanup(func() {
			writer, err := os.OpenFile(path, os.O_RDWR, 0)
			require.NoError(t, errors.Join(err, writer.Close()))
		})
	}
	// The call's default timeout is shorter than that of a stalled store.
	cluster.startGateway(0).requireSettled(newPayment("new", "1"))
}

func TestCheckpointIsRestoredAgainOnceItsStoreIsRepaired(t *testing.T) {
	// With the long interval only the restore finds the damage. With the short one, rounds also read the objects back.
	for _, checkpointInterval := range []time.Duration{50 * time.Millisecond, time.Hour} {
		t.Run(checkpointInterval.String(), func(t *testing.T) { testRestoreAfterRepair(t, checkpointInterval) })
	}
}

func testRestoreAfterRepair(t *testing.T, checkpointInterval time.Duration) {
	cluster, payments, contents := newCheckpointCluster(t), newPayments("p", 10), map[string][]byte{}
	cluster.payAndPublish(payments)
	cluster.removeOutbox()
	cluster.pruneHistory()
	for _, path := range cluster.listCheckpointObjects(0, "*.extent") {
		content, err := os.ReadFile(path)
		require.NoError(t, errors.Join(err, os.Truncate(path, 0)))
		contents[path] = content
	}
	cluster.directories[0].Settings.Gateway.CheckpointInterval.Duration = checkpointInterval
	gateway := cluster.startGateway(0)
	gateway.waitUntilHistoryIsNeeded(payments[0])
	for path, content := range contents {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	// Readiness proves nothing here: a restore that overlaps the repair becomes ready, and then fails.
	require.WaitUntil(t, time.Minute, "the gateway answers", func() bool {
		outcomes, err := gateway.client.SubmitBatch(t.Context(), payments)
		if err != nil {
			require.ErrorIs(t, err, paymentclient.ErrOutcomeUnknown)
			return false
		}
		for index := range payments {
			require.Equal(t, classifyOutcome(&outcomes[index]), "repeated")
		}
		return true
	})
	gateway.requireAll("repeated", payments)
	cluster.requireTotalPaid(int64(len(payments)))
}

// waitUntilHistoryIsNeeded requires that resent gets no outcome meanwhile.
func (c *caller) waitUntilHistoryIsNeeded(resent api.Payment) {
	c.t.Helper()
	require.WaitUntil(c.t, time.Minute, "a problem names a missing block", func() bool {
		c.requireUnknownOutcome(resent)
		return strings.Contains(fmt.Sprint(c.gateway.health.ListProblems()), "it needs block")
	})
}

func TestClientKeyCannotProveThePaymentsOfVersion1(t *testing.T) {
	cluster := newUpgradedCluster(t)
	connection, err := client.Open(cluster.directories[0].Path)
	require.NoError(t, err)
	defer connection.Close()
	clusterID := cluster.directories[0].Cluster.ToProtocol().ClusterID
	signature, err := connection.GetPrivateKey().Sign(nil, fmt.Appendf(nil, "version 1 payments %x %x", clusterID[:], sha256.Sum256(nil)),
		&ed25519.Options{Context: "viewsync outbox, version 1"})
	require.NoError(t, err)
	cluster.removeOutbox()
	cluster.editOutbox(func(forged *outgoingindex.Outbox) error {
		return forged.Commit(nil, outgoingindex.Progress{Version1Signature: signature})
	})
	cluster.startPayer().requireOutcomes("repeated settled", newPayment("first", "1"), newPayment("new", "1"))
}
