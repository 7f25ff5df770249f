package gateway

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// overwriteFiles copies as "cp -a SOURCE/. TARGET" does: an existing file keeps its inode.
func overwriteFiles(t *testing.T, targetDirectory, sourceDirectory string) {
	require.NoError(t, fs.WalkDir(os.DirFS(sourceDirectory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, os.MkdirAll(filepath.Join(targetDirectory, name), 0o700))
		}
		content, err := os.ReadFile(filepath.Join(sourceDirectory, name))
		return errors.Join(err, os.WriteFile(filepath.Join(targetDirectory, name), content, 0o600))
	}))
}

// removeRecords replaces the store in storePath by one with the same counts and digests, and no record.
func removeRecords(t *testing.T, storePath string) {
	options := recordstore.NewOptions(func([]byte) ([]string, error) { return nil, nil }, 1000)
	genuine, err := recordstore.Open(t.Context(), storePath, options)
	require.NoError(t, err)
	state := genuine.GetState()
	require.NoError(t, errors.Join(genuine.Close(), os.RemoveAll(storePath)))
	altered, err := recordstore.Open(t.Context(), storePath, options)
	require.NoError(t, err)
	require.NoError(t, errors.Join(altered.Append(nil, state), altered.Close()))
}

func TestCopyIsVerifiedHoweverItIsRestored(t *testing.T) {
	for name, restoreBackup := range map[string]func(t *testing.T, gatewayPath, backupPath string){
		"control, into a new directory": func(t *testing.T, gatewayPath, backupPath string) {
			require.NoError(t, errors.Join(os.Rename(gatewayPath, gatewayPath+".old"), os.CopyFS(gatewayPath, os.DirFS(backupPath))))
		},
		"over the existing files": overwriteFiles,
		"only the index directory": func(t *testing.T, gatewayPath, backupPath string) {
			storePath := filepath.Join(gatewayPath, "index")
			require.NoError(t, errors.Join(os.RemoveAll(storePath), os.CopyFS(storePath, os.DirFS(filepath.Join(backupPath, "index")))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			cluster.payAndStop(newPayment("first", "1"))
			gatewayPath, backupPath := cluster.directories[0].GetGatewayPath(), t.TempDir()
			require.NoError(t, os.CopyFS(backupPath, os.DirFS(gatewayPath)))
			removeRecords(t, filepath.Join(backupPath, "index"))
			restoreBackup(t, gatewayPath, backupPath)
			outcome := cluster.startPayer().submitBatch(newPayment("first", "1"))[0]
			t.Logf("the outcome of the repeated payment is %s", classifyOutcome(&outcome))
			cluster.requireTotalPaid(100)
		})
	}
}

type format1TestRecord outgoingindex.Record

func (r *format1TestRecord) Code(c *protocol.Codec) {
	protocol.Uint64(c, &r.Sequence)
	protocol.Uint32(c, &r.Index)
	c.Bytes(&r.Instruction, 1<<20)
	c.Bytes(&r.Result, 1<<20)
}

type format1TestProgress outgoingindex.Progress

func (p *format1TestProgress) Code(c *protocol.Codec) {
	protocol.Uint64(c, &p.Cursor)
	protocol.List(c, &p.Gaps, 1<<20)
}

// writeFormat1Outbox gives member 0 an outbox that reaches block cursor, and has only the payment with paymentID.
func (c *scriptedCluster) writeFormat1Outbox(paymentID string, cursor protocol.Sequence) {
	t, directory := c.t, c.directories[0]
	instruction, err := payment.AppendVersion1Transfer(nil, newTransfer(paymentID))
	require.NoError(t, err)
	clusterID := directory.Cluster.ToProtocol().ClusterID
	database, err := pebble.Open(filepath.Join(directory.GetGatewayPath(), "outbox"), &pebble.Options{})
	require.NoError(t, err)
	record := &format1TestRecord{Sequence: 1, Instruction: instruction, Result: payment.AppendVersion1Result(nil, payment.Result{CreditorMember: 1})}
	require.NoError(t, errors.Join(
		database.Set([]byte("i"), binary.BigEndian.AppendUint16(append([]byte{1}, clusterID[:]...), uint16(directory.Self.GetGatewayKeyID())), pebble.Sync),
		database.Set(binary.BigEndian.AppendUint64([]byte("p"), 1), protocol.Encode(&format1TestProgress{Cursor: cursor}), pebble.Sync),
		database.Set(fmt.Append(nil, "r", paymentID), protocol.Encode(record), pebble.Sync),
		database.Close()))
}

// The cluster began after protocol version 1, so the ledger reports Version1Sequence 0 for every key.
func TestCopyOfFormat1CannotReportAPaymentThatNeverExecuted(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.writeFormat1Outbox("unpaid", 0)
	outcome := cluster.startPayer().submitBatch(newPayment("unpaid", "1"))[0]
	t.Logf("the payment has status %q and is %s", outcome.Status, classifyOutcome(&outcome))
	cluster.requireTotalPaid(100)
}

func TestCopyOfFormat1CannotHideOrAddAPaymentOfVersion1(t *testing.T) {
	t.Parallel()
	cluster := startScriptedCluster(t, func(c *scriptedCluster) {
		c.writeFormat1Outbox("unpaid", c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), newTransfer("paid")).Sequence)
	})
	cluster.startPayer().requireOutcomes("repeated settled", newPayment("paid", "1"), newPayment("unpaid", "1"))
	cluster.requireTotalPaid(200)
	_, err := os.Stat(filepath.Join(cluster.directories[0].GetGatewayPath(), "outbox"))
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestFormat1OutboxReplacesOfflineHistoryOnlyIfTheOperatorTrustsIt(t *testing.T) {
	t.Parallel()
	cluster := startScriptedCluster(t, func(c *scriptedCluster) {
		c.writeFormat1Outbox("paid", c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), newTransfer("paid")).Sequence)
	})
	cluster.pruneHistory()
	gateway := cluster.startGateway(0)
	gateway.requireUnknownOutcome(newPayment("paid", "1"))
	gateway.stop()
	cluster.directories[0].Settings.Gateway.TrustFormat1Outbox = true
	cluster.startPayer().requireOutcomes("repeated settled", newPayment("paid", "1"), newPayment("new", "1"))
	cluster.requireTotalPaid(200)
}

// The records and their digests are genuine and all checksums valid, but the index has other keys.
func TestCopyWithAFalseIndexHidesNoPayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.payAndStop(newPayment("first", "1"))
	storePath := filepath.Join(cluster.directories[0].GetGatewayPath(), "index")
	require.NoError(t, os.RemoveAll(filepath.Join(storePath, "runs")))
	altered, err := recordstore.Open(t.Context(), storePath, recordstore.NewOptions(func([]byte) ([]string, error) { return []string{"other"}, nil }, 1000))
	require.NoError(t, err)
	require.NoError(t, altered.Close())
	cluster.startPayer().requireOutcomes("repeated", newPayment("first", "1"))
	cluster.requireTotalPaid(100)
}
