package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func copyReplicaState(t *testing.T, source, destination string) {
	for _, name := range []string{"data", "archive"} {
		require.NoError(t, os.RemoveAll(filepath.Join(destination, name)))
		runProgram(t, "cp", "--archive", "--sparse=always", filepath.Join(source, name), destination)
	}
}

func TestReplicaRejoinsAndPaysWithADamagedBlockInAnyFile(t *testing.T) {
	t.Parallel()
	const diskBlockSize = 4096
	cluster := startCluster(t, 4)
	directory, backup, paymentCount := config.GetReplicaPath(cluster.Directory, 3), t.TempDir(), 0
	submitPayment := func(t *testing.T) {
		paymentCount++
		path := filepath.Join(t.TempDir(), "payment.csv")
		content := fmt.Appendf(nil, "id,debtor,creditor,amount\np%d,%s,%s,0.01\n", paymentCount, payment.AppendGeneratedID(nil, 3), payment.AppendGeneratedID(nil, 0))
		require.NoError(t, os.WriteFile(path, content, 0o600))
		requireContains(t, requireSuccess(t, "submit", "--dir", directory, path), ",settled,")
	}
	submitPayment(t)
	requireSuccess(t, "bench", "--dir", cluster.Directory, "--rate", "10000", "--duration", "2s")
	require.NoError(t, cluster.Stop(3))
	requireSuccess(t, "archive", "--dir", directory)
	requireSuccess(t, "prune", "--dir", directory, "--keep-gib", "0")
	require.NoError(t, cluster.Start(3))
	waitForReadiness(t, cluster, 3, http.StatusOK, "")
	submitPayment(t)
	require.NoError(t, cluster.Stop(3))
	copyReplicaState(t, directory, backup)

	require.NoError(t, fs.WalkDir(os.DirFS(backup), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(backup, name))
		usedSize := len(bytes.TrimRight(content, "\x00"))
		if usedSize == 0 {
			return err
		}
		for _, offset := range slices.Compact([]int{0, (usedSize - 1) / diskBlockSize * diskBlockSize}) {
			t.Run(fmt.Sprint(name, "@", offset), func(t *testing.T) {
				copyReplicaState(t, backup, directory)
				damaged := slices.Clone(content)
				copy(damaged[offset:], bytes.Repeat([]byte{0x5A}, diskBlockSize))
				writeSparseFile(t, filepath.Join(directory, name), damaged)
				require.NoError(t, cluster.Start(3))
				defer cluster.Kill(3)
				_, err := cluster.WaitForAgreement(newTestContext(t))
				require.NoError(t, err)
				submitPayment(t)
				waitForReadiness(t, cluster, 3, http.StatusOK, "")
			})
		}
		return nil
	}))
}
