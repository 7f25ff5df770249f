package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func findHolders(outbox *outgoingindex.Outbox, paymentIDs ...string) (holders []*outgoingindex.Record, _ error) {
	var subjects []payment.Subject
	for _, paymentID := range paymentIDs {
		subjects = append(subjects, payment.Subject{Kind: payment.SubjectPaymentID, Text: paymentID})
	}
	matches, err := outbox.Find(subjects, 0)
	for _, match := range matches {
		holders = append(holders, match.Holder)
	}
	return holders, err
}

// newUpgradedCluster returns a cluster whose member 0 paid "first" and "second" under protocol version 1,
// and "third" through a gateway that has stopped.
func newUpgradedCluster(t *testing.T) *scriptedCluster {
	t.Parallel()
	cluster := startScriptedCluster(t, func(c *scriptedCluster) {
		c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), newTransfer("first"))
		c.payInVersion1(c.directories[0].Self.GetClientKeyID(), newTransfer("second"))
	})
	cluster.payAndStop(newPayment("third", "1"))
	return cluster
}

func TestCopyThatLacksAPaymentOfVersion1IsDiscarded(t *testing.T) {
	for _, keptIDs := range [][]string{{"second", "third"}, {"first", "third"}, {"third"}} {
		t.Run(fmt.Sprint(keptIDs), func(t *testing.T) {
			cluster := newUpgradedCluster(t)
			var records []*outgoingindex.Record
			var progress outgoingindex.Progress
			cluster.editOutbox(func(genuine *outgoingindex.Outbox) (err error) {
				records, err = findHolders(genuine, keptIDs...)
				progress = genuine.GetProgress()
				return err
			})
			cluster.removeOutbox()
			cluster.editOutbox(func(incomplete *outgoingindex.Outbox) error { return incomplete.Commit(records, progress) })
			cluster.startPayer().requireOutcomes("repeated repeated repeated", newPayment("first", "1"), newPayment("second", "1"), newPayment("third", "1"))
			cluster.requireTotalPaid(300)
		})
	}
}

func TestCompleteCopyReplacesTheHistoryOfVersion1(t *testing.T) {
	cluster := newUpgradedCluster(t)
	cluster.pruneHistory()
	replacement := cluster.newStandbyDirectory(1)
	require.NoError(t, os.CopyFS(replacement.GetGatewayPath(), os.DirFS(cluster.directories[0].GetGatewayPath())))
	startGateway(t, replacement).requireOutcomes("repeated repeated settled", newPayment("first", "1"), newPayment("second", "1"), newPayment("new", "1"))
	cluster.requireTotalPaid(400)
}

func TestInterruptedRebuildKeepsItsDownload(t *testing.T) {
	for _, isAltered := range []bool{false, true} {
		t.Run(fmt.Sprint("file altered: ", isAltered), func(t *testing.T) {
			const batchCount, batchSize = 25, 2000
			cluster := newScriptedCluster(t)
			gateway := cluster.startGateway(0)
			var positions []api.Position
			for batch := range batchCount {
				outcomes, err := gateway.client.SubmitBatch(t.Context(), newPayments(fmt.Sprint("batch", batch, "-"), batchSize))
				require.NoError(t, err)
				positions = append(positions, *outcomes[0].Position)
			}
			gateway.stop()
			cluster.removeOutbox()
			cluster.missingSequence.Store(uint64(positions[0].Sequence))
			gateway = cluster.startGateway(0)
			var paths []string
			require.WaitUntil(t, time.Minute, "two chunks are downloaded", func() bool {
				paths, _ = filepath.Glob(filepath.Join(cluster.directories[0].GetGatewayPath(), "download", "*"))
				return len(paths) >= 2
			})
			gateway.stop()

			// Batch 12 is in the second chunk.
			cluster.missingSequence.Store(uint64(positions[12].Sequence))
			if isAltered {
				cluster.missingSequence.Store(0)
				for _, path := range paths {
					content, err := os.ReadFile(path)
					require.NoError(t, errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(content, []byte("batch12-"), []byte("other12-")), 0o600)))
				}
			}
			cluster.startPayer().requireOutcomes("repeated repeated repeated",
				newPayment("batch0-0", "0.01"), newPayment("batch12-0", "0.01"), newPayment("batch24-0", "0.01"))
			cluster.requireTotalPaid(batchCount * batchSize)
			_, err := os.Stat(filepath.Dir(paths[0]))
			require.ErrorIs(t, err, os.ErrNotExist)
		})
	}
}

func TestRebuildStopsWaitingForABlockThatLeavesTheWindow(t *testing.T) {
	cluster := newScriptedCluster(t)
	expiring := cluster.newDatedPayment("expiring", 0)
	position := cluster.payAndStop(expiring)
	cluster.advanceDays(windowDays)
	live := cluster.newDatedPayment("live", 0)
	cluster.payAndStop(live)
	cluster.removeOutbox()
	cluster.missingSequence.Store(uint64(position.Sequence))
	queryCount, gateway := cluster.queryCount.Load(), cluster.startGateway(0)
	require.WaitUntil(t, time.Minute, "the download has begun", func() bool { return cluster.queryCount.Load() > queryCount })
	cluster.advanceDays(1)
	cluster.startGateway(2).requireSettled(api.Payment{ID: "other", Debtor: getAccountID(2), Creditor: getAccountID(3), Amount: "1"})
	gateway.waitUntilReady()
	gateway.requireOutcomes("expired_date repeated", expiring, live)
	cluster.requireTotalPaid(200)
}
