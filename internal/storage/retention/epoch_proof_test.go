package retention_test

import (
	"testing"

	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

func TestDamagedEpochProofIsNoDefectOfAnArchiveFile(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	chain.RotateKeys()
	chain.AppendBlock(chain.NewRequest(0, 1))
	replica := chain.StartReplica(t, chain.Steps)
	require.NoError(t, replica.Disk.Truncate("epochs/0.proof", 10))
	_, err := replica.Export(t, 100)
	require.ErrorContains(t, err, "the proof of epoch 1 in epochs/ is missing or damaged")

	replica.EpochProofs = chain.Epochs.ListProofs(0)
	files := replica.ExportAll(t)
	require.Equal(t, int(files[len(files)-1].Last), len(chain.Steps))
	_, err = replica.PruneLog(t.Context(), 0)
	require.NoError(t, err)
}
