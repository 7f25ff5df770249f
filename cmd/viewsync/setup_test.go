package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// formCluster follows docs/operating/deployment.md. Only descriptors leave the firms' directories, and only public
// files enter them. It returns those directories and the assembler's.
func formCluster(t *testing.T, firmCount int, accounts string) (firmDirectories []string, assemblerDirectory string) {
	basePort := reserveBasePort(t, firmCount)
	assemblerDirectory = t.TempDir()
	accountsPath, clusterPath := filepath.Join(assemblerDirectory, "accounts.csv"), filepath.Join(assemblerDirectory, config.ClusterFileName)
	require.NoError(t, os.WriteFile(accountsPath, []byte(accounts), 0o600))

	assembleArguments := []string{"setup", "assemble", "--accounts", accountsPath, "--output", clusterPath}
	for id := range firmCount {
		directory := filepath.Join(t.TempDir(), "replica")
		requireSuccess(t, "setup", "keys", "--dir", directory, "--name", fmt.Sprintf("Bank %d", id),
			"--host", config.LoopbackHost, "--base-port", strconv.Itoa(basePort+id*config.PortsPerReplica))
		descriptor, err := os.ReadFile(filepath.Join(directory, config.DescriptorFileName))
		require.NoError(t, err)
		descriptorPath := filepath.Join(assemblerDirectory, fmt.Sprintf("bank-%d.toml", id))
		require.NoError(t, os.WriteFile(descriptorPath, descriptor, 0o600))
		firmDirectories, assembleArguments = append(firmDirectories, directory), append(assembleArguments, descriptorPath)
	}
	requireSuccess(t, assembleArguments...)
	requireFailure(t, "never overwritten", assembleArguments...)

	fingerprint := regexp.MustCompile(`Fingerprint: +(\w{64})`).FindStringSubmatch(requireSuccess(t, "setup", "fingerprint", clusterPath))[1]
	for _, directory := range firmDirectories {
		requireFailure(t, "viewsync setup join", "replica", "--dir", directory)
		joinArguments := []string{"setup", "join", "--dir", directory, "--cluster", clusterPath, "--accounts", accountsPath, "--fingerprint"}
		requireFailure(t, "has fingerprint "+fingerprint, append(joinArguments, strings.Repeat("0", len(fingerprint)))...)
		requireSuccess(t, append(joinArguments, fingerprint)...)
		requireFailure(t, "already initialized", append(joinArguments, fingerprint)...)
	}
	return firmDirectories, assemblerDirectory
}

func TestSeparateFirmsPayThroughARollingRestart(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	directories, assemblerDirectory := formCluster(t, 4, "account,member,balance\nA0,0,1000\nA1,1,1000\nA2,2,1000\nA3,3,1000\n")
	runReplica, err := getOwnReplicaCommand()
	require.NoError(t, err)
	cluster, err := localcluster.Open(assemblerDirectory, localcluster.Options{
		Command: func(id int, _ string) []string { return runReplica(id, directories[id]) },
	})
	require.NoError(t, err)
	defer cluster.Close()
	defer checkReplicaExits(t, cluster)
	require.NoError(t, cluster.Start(cluster.ListIDs()...))

	for id, directory := range directories {
		waitForRestartAnswer(t, directory, 0)
		require.NoError(t, cluster.Stop(id))
		// While a firm is down, the next firm pays it id+1 euros.
		payer := (id + 1) % len(directories)
		paymentsPath := filepath.Join(t.TempDir(), "payments.csv")
		payments := fmt.Sprintf("id,debtor,creditor,amount,reference\npayment-%d,A%d,A%d,%d.00,invoice\n", id, payer, id, id+1)
		require.NoError(t, os.WriteFile(paymentsPath, []byte(payments), 0o600))
		requireContains(t, requireSuccess(t, "submit", "--dir", directories[payer], paymentsPath), fmt.Sprintf("payment-%d,settled,", id))
		require.NoError(t, checkRejoin(ctx, t, cluster, func() error { return cluster.Start(id) }, id))
	}

	_, err = cluster.WaitForAgreement(ctx)
	require.NoError(t, err)
	const expected = "account,member,balance,member_name,status\nA0,0,700,Bank 0,open\nA1,1,1100,Bank 1,open\nA2,2,1100,Bank 2,open\nA3,3,1100,Bank 3,open\n"
	for id, directory := range directories {
		if actual := strings.ReplaceAll(requireSuccess(t, "export", "accounts", "--dir", directory), "\r", ""); actual != expected {
			t.Errorf("replica %d has accounts %q, expected %q", id, actual, expected)
		}
	}
}
