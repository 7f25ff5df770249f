package main

import (
	"archive/zip"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/retention"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
)

// forgeArchive replaces every payment of one block in the only archive file of the replica at path.
func forgeArchive(t *testing.T, path string, formatVersion int, forgedSequence protocol.Sequence) {
	replica, err := retention.NewReplica(loadTestDirectory(t, path))
	require.NoError(t, err)
	reader, err := archive.OpenUnverified(t.Context(), replica.Archive, replica.Genesis.ClusterID)
	require.NoError(t, err)
	invented, err := payment.AppendTransfer(nil, payment.Transfer{ID: "never-submitted", Debtor: "a", Creditor: "b", Amount: 1})
	require.NoError(t, err)
	chain := &chaintest.Chain{Genesis: replica.Genesis, Epochs: protocol.NewEpochs(replica.Genesis)}
	for sequence := range reader.Ranges.Max() {
		block, err := reader.ReadBlock(t.Context(), sequence+1)
		require.NoError(t, err)
		chain.Steps = append(chain.Steps, chaintest.Step{Block: &block.FullBlock, Results: &block.Results})
	}
	forger := &protocol.Identity{Committee: replica.Genesis, Signer: signing.NewPrivateKey([32]byte{})}
	forged := chain.GetStep(int(forgedSequence)).Block
	for index, batch := range forged.Batches {
		var requests []*protocol.Request
		for _, request := range batch.Requests {
			request.Payload = slices.Repeat(protocol.AppendItem(nil, invented), int(request.InstructionCount))
			request.Sign(replica.Genesis, forger.Signer)
			requests = append(requests, &request)
		}
		forged.Batches[index] = forger.NewBatch(batch.Position, requests)
		forged.Block.Batches[index] = forged.Batches[index].BatchRef
	}
	forged.Block.Seal()
	chain.PutFile(t, replica.Archive, formatVersion, chain.Steps)
}

// pruneEveryLog lets payer submit payments until every replica has archived and pruned the block at sequence.
func pruneEveryLog(t *testing.T, cluster *localcluster.Cluster, payer int, sequence protocol.Sequence) {
	for _, id := range cluster.ListIDs() {
		directory, round := loadTestDirectory(t, config.GetReplicaPath(cluster.Directory, id)), 0
		require.WaitUntil(t, testTimeout, "a snapshot allows pruning the first payment", func() bool {
			round++
			requireSuccess(t, "submit", "--dir", config.GetReplicaPath(cluster.Directory, payer), newPaymentFile(t, fmt.Sprintf("%d-%d-", id, round), 1000, longestReference).path)
			store, _, err := storage.OpenReadOnly(storage.NewDirectory(directory.GetStorePath()),
				storage.Identity{ClusterID: cluster.Config.ToProtocol().ClusterID, Replica: protocol.MemberID(id)})
			return err == nil && store.PruneLimit() > sequence
		})
		requireSuccess(t, "archive", "--dir", directory.Path)
		requireSuccess(t, "prune", "--dir", directory.Path, "--keep-gib", "0")
	}
}

// The member's own replica and one other, which are f+1, hold the forged file. At first, no genuine file is online.
func TestCopiedArchiveCannotMakeAPaymentSettleTwice(t *testing.T) {
	cluster := startCluster(t, 4)
	path, file := config.GetReplicaPath(cluster.Directory, 0), newPaymentFile(t, "first-", 1, "").path
	outcome := parseRows(t, requireSuccess(t, "submit", "--dir", path, file), outcomeHeader)[0]
	sequence, err := strconv.ParseUint(outcome[3], 10, 64)
	require.NoError(t, err)
	pruneEveryLog(t, cluster, 0, protocol.Sequence(sequence))
	_, err = cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	observerPath := config.GetReplicaPath(cluster.Directory, 1)
	expectedPayments := requireSuccess(t, "export", "payments", "--dir", observerPath)

	renameGenuineArchives := func(oldName, newName string) {
		for _, id := range []int{1, 2} {
			directory := config.GetReplicaPath(cluster.Directory, id)
			require.NoError(t, os.RemoveAll(filepath.Join(directory, newName)))
			require.NoError(t, os.Rename(filepath.Join(directory, oldName), filepath.Join(directory, newName)))
		}
	}
	for _, formatVersion := range []int{2, 1} {
		require.NoError(t, cluster.Stop(cluster.ListIDs()...))
		renameGenuineArchives("archive", "offline")
		require.NoError(t, os.RemoveAll(loadTestDirectory(t, path).GetGatewayPath()))
		forgeArchive(t, path, formatVersion, protocol.Sequence(sequence))
		forgeArchive(t, config.GetReplicaPath(cluster.Directory, 3), formatVersion, protocol.Sequence(sequence))
		require.NoError(t, cluster.Start(cluster.ListIDs()...))
		_, err = cluster.WaitForAgreement(newTestContext(t))
		require.NoError(t, err)
		requireFailure(t, "running the command again", "submit", "--timeout", "3s", "--dir", path, file)

		renameGenuineArchives("offline", "archive")
		repeated := parseRows(t, requireSuccess(t, "submit", "--dir", path, file), outcomeHeader)[0]
		require.Equal(t, [5]string(repeated), [5]string(outcome))
		document := writeTemporaryFile(t, requireSuccess(t, "receipt", "get", "--dir", path, outcome[0]))
		requireContains(t, requireSuccess(t, "receipt", "verify", "--cluster", filepath.Join(path, config.ClusterFileName), document),
			`payment "first-0"`, "settled at sequence "+outcome[3], "Time: ", "Epoch: 0")
	}
	require.Equal(t, requireSuccess(t, "export", "payments", "--dir", observerPath) == expectedPayments, true)
}

func TestHistoryThatFormatVersion1PrunedIsAttested(t *testing.T) {
	fixture, err := zip.OpenReader(fixturePath)
	require.NoError(t, err)
	defer fixture.Close()
	path := t.TempDir()
	require.NoError(t, os.CopyFS(path, fixture))
	requireContains(t, requireSuccess(t, "prune", "--dir", path), "keeps block 5 ")
	replica, err := retention.NewReplica(loadTestDirectory(t, path))
	require.NoError(t, err)
	verified := archive.New(archive.Config{
		Objects: replica.Archive, Catalog: replica.Catalog, GetEpochs: func() *protocol.Epochs { return protocol.NewEpochs(replica.Genesis) },
	})
	require.NoError(t, verified.LoadCatalog(t.Context()))
	var entries []query.Entry
	for sequence := range verified.ListRanges().Max() {
		block, err := verified.ReadExecutedBlock(t.Context(), sequence+1)
		require.NoError(t, err)
		entries, err = query.AppendBlockEntries(entries, &block.FullBlock, block.Results)
		require.NoError(t, err)
	}
	require.Equal(t, len(entries), fixturePaymentCount)
}
