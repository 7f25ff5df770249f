package gateway

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/payments/gateway/checkpoint"
	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/payments/gateway/outbox/recordstore"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/require"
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
		Ledger:  checkpoint.NewLedger(connection), Identity: outbox.Identity{Cluster: directory.Cluster.ToProtocol().ClusterID}, GetKey: connection.GetPrivateKey,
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
	path := filepath.Join(c.directories[0].GetGatewayPath(), storeName, "manifest")
	key, keyErr := c.directories[0].ReadGatewayKey()
	data, err := os.ReadFile(path)
	require.NoError(c.t, errors.Join(keyErr, err))
	const headerSize = 12
	data = data[:len(data)/2]
	end := headerSize + binary.LittleEndian.Uint32(data[8:])
	digest := sha256.Sum256(data[headerSize:end])
	signature, err := key.Sign(nil, digest[:], &ed25519.Options{Context: "viewsync record store, format 3: " + purpose})
	copy(data[end:], signature)
	binary.LittleEndian.PutUint32(data, crc32.Checksum(data[4:], crc32.MakeTable(crc32.Castagnoli)))
	require.NoError(c.t, errors.Join(err, os.WriteFile(path, append(data, data...), 0o600)))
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
	cluster, payments, contents := newCheckpointCluster(t), newPayments("p", 10), map[string][]byte{}
	cluster.payAndPublish(payments)
	cluster.removeOutbox()
	cluster.pruneHistory()
	for _, path := range cluster.listCheckpointObjects(0, "*.extent") {
		content, err := os.ReadFile(path)
		require.NoError(t, errors.Join(err, os.Truncate(path, 0)))
		contents[path] = content
	}
	// The restore must find the damage before a round reads the objects back.
	cluster.directories[0].Settings.Gateway.CheckpointInterval.Duration = time.Hour
	gateway := cluster.startGateway(0)
	gateway.waitUntilHistoryIsNeeded(payments[0])
	for path, content := range contents {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	// Readiness proves nothing here: a restore that overlaps the repair becomes ready, and then fails.
	require.WaitUntil(t, time.Minute, "the gateway answers", func() bool {
		_, err := gateway.client.SubmitBatch(t.Context(), payments)
		return err == nil
	})
	gateway.requireAll("repeated", payments)
	cluster.requireTotalPaid(int64(len(payments)))
}

// waitUntilHistoryIsNeeded requires that resent gets no outcome meanwhile.
func (c *caller) waitUntilHistoryIsNeeded(resent api.Payment) {
	c.t.Helper()
	require.WaitUntil(c.t, time.Minute, "a problem names a missing block", func() bool {
		c.requireUnknownOutcome(resent)
		return strings.Contains(fmt.Sprint(c.gateway.server.health.ListProblems()), "it needs block")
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
	cluster.editOutbox(func(forged *outbox.Outbox) error {
		return forged.Commit(nil, outbox.Progress{Version1Signature: signature})
	})
	cluster.startPayer().requireOutcomes("repeated settled", newPayment("first", "1"), newPayment("new", "1"))
}
