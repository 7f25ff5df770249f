package main

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// payUntilSnapshot submits payments until a snapshot of replica 0 follows every earlier payment.
func payUntilSnapshot(t *testing.T, c governedCluster) {
	storePath, round := loadTestDirectory(t, c.getPath(0)).GetStorePath(), 0
	status, err := c.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	require.WaitUntil(t, testTimeout, "a snapshot follows the payments", func() bool {
		round++
		c.runCommand(0, "submit "+newPaymentFile(t, fmt.Sprint(round, "-"), 1000, longestReference).path)
		store, _, err := storage.OpenReadOnly(storage.NewDirectory(storePath), storage.Identity{ClusterID: c.Config.ToProtocol().ClusterID})
		return err == nil && uint64(store.PruneLimit()) > status.LastExecuted
	})
}

// createHistoryGap stops the cluster. Replica 0 keeps its newest snapshot, and the blocks after gapEnd, which is
// the lower of maxGapEnd and the snapshot's sequence.
func createHistoryGap(t *testing.T, c governedCluster, maxGapEnd protocol.Sequence) (gapEnd protocol.Sequence) {
	require.NoError(t, c.Stop(c.ListIDs()...))
	storePath, identity := loadTestDirectory(t, c.getPath(0)).GetStorePath(), storage.Identity{ClusterID: c.Config.ToProtocol().ClusterID}
	require.NoError(t, os.Rename(storePath, storePath+".complete"))
	source, recovery, err := storage.OpenReadOnly(storage.NewDirectory(storePath+".complete"), identity)
	require.NoError(t, err)
	target, _, err := storage.Open(storage.NewDirectory(storePath), identity, storage.Options{})
	require.NoError(t, err)
	epochs, err := source.ReadEpochs(c.Config.ToProtocol())
	require.NoError(t, err)
	target.SaveEpochProofs(epochs.ListProofs(0))
	manifest := source.Snapshots().ListManifests()[0]
	for _, chunk := range manifest.Chunks {
		data, err := source.Snapshots().ReadChunk(chunk.Hash)
		require.NoError(t, err)
		require.NoError(t, target.Snapshots().WriteChunk(chunk, data))
	}
	require.NoError(t, target.Snapshots().SaveManifest(manifest))
	gapEnd = min(maxGapEnd, manifest.Block.Sequence)
	for sequence := gapEnd + 1; sequence <= recovery.LastCommitted; sequence++ {
		block, err := source.ReadBlock(sequence)
		require.NoError(t, err)
		certificate, _ := source.ReadCertificate(sequence) // A later certificate may prove the block.
		target.Commit(block, certificate)
		if results, err := source.ReadResults(sequence); err == nil { // The stop may precede the last execution.
			target.AppendResults(sequence, results)
		}
	}
	require.NoError(t, target.Sync())
	require.NoError(t, target.Close())
	return gapEnd
}

func TestOfflineExportAfterAGapIsCompleteOrFails(t *testing.T) {
	c := startGovernedCluster(t, 0)
	date := parseRows(t, c.runCommand(0, "statement --date current"), statementHeader)[0][1]
	payUntilSnapshot(t, c)
	c.submitPayment(0, "last", 0, 1)
	expectedAccounts := c.runCommand(0, "export accounts")
	// No other member can read the references.
	allPayments := parseRows(t, c.runCommand(0, "export payments"), paymentHeader)
	_, err := c.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	gapEnd := createHistoryGap(t, c, math.MaxInt64)

	require.Equal(t, c.runCommand(0, "export accounts --offline"), expectedAccounts)
	rangeLine := fmt.Sprint("export payments --offline --from-sequence ", gapEnd+1)
	expectedPayments := slices.DeleteFunc(allPayments, func(row []string) bool {
		sequence, err := strconv.ParseUint(row[0], 10, 64)
		require.NoError(t, err)
		return protocol.Sequence(sequence) <= gapEnd
	})
	require.Equal(t, fmt.Sprintf("%q", parseRows(t, c.runCommand(0, rangeLine), paymentHeader)), fmt.Sprintf("%q", expectedPayments))
	for _, line := range []string{"export payments", fmt.Sprint("export payments --from-sequence ", gapEnd), "export payments --date " + date, "statement --date " + date} {
		requireFailure(t, fmt.Sprintf("to %d cannot be read", gapEnd), c.getArguments(0, line+" --offline")...)
	}
	requireFailure(t, "history_complete", c.getArguments(0, "verify")...)
}

func TestDayBetweenAGapAndTheSnapshotIsReadOffline(t *testing.T) {
	c := startGovernedCluster(t, 0)
	// Each motion moves the close into the past, so the next day begins at once.
	zone := fmt.Sprintf("XXX%+d", time.Now().UTC().Hour()-25)
	c.submitPayment(0, "earlier", 0, 1)
	c.decideProposal("motion close-time 24:00 "+zone, 0, 1, 2)
	c.submitPayment(0, "selected", 0, 1)
	c.decideProposal("motion close-time 00:01 "+zone, 0, 1, 2)
	payUntilSnapshot(t, c)
	today, err := payment.ParseDate(parseRows(t, c.runCommand(0, "statement --date current"), statementHeader)[0][1])
	require.NoError(t, err)
	statementLine, exportLine := "statement --date "+(today-1).String(), "export payments --date "+(today-1).String()
	expectedStatement := c.runCommand(0, statementLine)
	createHistoryGap(t, c, 1)

	require.Equal(t, c.runCommand(0, statementLine+" --offline"), expectedStatement)
	require.Equal(t, listColumn(parseRows(t, c.runCommand(0, exportLine+" --offline"), paymentHeader), 3), "selected")
}
