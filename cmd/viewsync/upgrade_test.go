package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

var upgradeSeedCount = flag.Uint64("upgrade-seeds", 1, "kill schedules for each cluster fixture")

func listClusterFixtures(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob("testdata/clusters/" + pattern)
	if err != nil || len(paths) == 0 {
		t.Fatalf("no cluster fixture matches %q: %v", pattern, err)
	}
	return paths
}

func TestStoredClusterOfEveryFormatResumes(t *testing.T) {
	for _, path := range listClusterFixtures(t, "*.zip") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			cluster := extractClusterFixture(t, path)
			require.NoError(t, cluster.Start(cluster.ListIDs()...))
			requireResumedCluster(t, cluster)
		})
	}
}

func TestKillsDuringTheUpgradeAreHarmless(t *testing.T) {
	for _, path := range listClusterFixtures(t, "*.zip") {
		for seed := range *upgradeSeedCount {
			t.Run(fmt.Sprintf("%s/seed-%d", filepath.Base(path), seed), func(t *testing.T) {
				cluster := extractClusterFixture(t, path)
				require.NoError(t, cluster.Start(cluster.ListIDs()...))
				random := rand.New(rand.NewPCG(seed, 0))
				// The delays grow, so that the kills reach each step from opening the files to the new epoch.
				for maxDelay := 20 * time.Millisecond; maxDelay < time.Second; maxDelay += maxDelay / 8 {
					time.Sleep(time.Duration(random.Int64N(int64(maxDelay))))
					ids := random.Perm(4)[:1+random.IntN(4)]
					require.NoError(t, cluster.CheckProcesses())
					cluster.Kill(ids...)
					require.NoError(t, cluster.Start(ids...))
				}
				requireResumedCluster(t, cluster)
			})
		}
	}
}

// requireStoredColumns checks that each row of actual begins with that row of the file at expectedPath.
func requireStoredColumns(t *testing.T, actual, expectedPath string) {
	t.Helper()
	expected, err := os.ReadFile(expectedPath)
	require.NoError(t, err)
	actualRows, expectedRows := strings.Split(actual, "\n"), strings.Split(string(expected), "\n")
	require.Equal(t, len(actualRows), len(expectedRows))
	for index, row := range expectedRows {
		// The column "repeated" is false only in the first outcome.
		if !strings.HasPrefix(actualRows[index]+",", strings.TrimSuffix(row, ",false")+",") {
			t.Fatalf("row %d is %q, expected %q from %s", index, actualRows[index], row, expectedPath)
		}
	}
}

// requireStoredStatements checks each MEMBER.DATE.statement of a fixture, up to its provisional closing balance.
func requireStoredStatements(t *testing.T, root string) {
	paths, err := filepath.Glob(filepath.Join(root, "files/*.statement"))
	require.NoError(t, err)
	for _, path := range paths {
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		words, expectedRows := strings.Split(filepath.Base(path), "."), strings.Split(string(stored), "\n")
		rows := strings.Split(requireSuccess(t, "statement", "--dir", filepath.Join(root, "replica-"+words[0]), "--date", words[1]), "\n")
		for index, row := range expectedRows[:len(expectedRows)-2] {
			requireContains(t, rows[index], row)
		}
	}
}

// requireResumedCluster checks the running cluster of a fixture against what its writer recorded, and stops it.
func requireResumedCluster(t *testing.T, cluster *localcluster.Cluster) {
	root := cluster.Directory
	_, err := cluster.WaitUntil(newTestContext(t), cluster.ListIDs(), func(samples []localcluster.Sample) error {
		for _, sample := range samples {
			if sample.Err != nil || !sample.IsActive() || sample.ProtocolVersion != int(protocol.MaxVersion) || !sample.HistoryComplete {
				return fmt.Errorf("%s, expected an active replica with protocol version %d and complete history", sample.String(), protocol.MaxVersion)
			}
		}
		return nil
	})
	require.NoError(t, err)
	clusterFile := filepath.Join(root, "cluster.toml")
	for _, file := range slices.Concat(filesBeforeOutage, filesDuringOutage) {
		outcomes := requireSuccess(t, file.getSubmitArguments(root)...)
		requireStoredColumns(t, outcomes, file.getPath(root)+".outcomes")
		require.Equal(t, strings.Count(outcomes, ",true\n"), len(parseRows(t, outcomes, outcomeHeader)))
		reissuedPath := writeTemporaryFile(t, requireSuccess(t, file.getReceiptArguments(root)...))
		for _, path := range []string{file.getPath(root) + ".receipt", reissuedPath} {
			requireContains(t, requireSuccess(t, "receipt", "verify", "--cluster", clusterFile, path),
				file.name+"-0", "settled at sequence "+parseRows(t, outcomes, outcomeHeader)[0][3])
		}
	}
	requireStoredStatements(t, root)
	for _, file := range filesInFlight {
		requireContains(t, requireSuccess(t, file.getSubmitArguments(root)...), file.name+"-0,settled,")
	}
	_, err = cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	for _, id := range cluster.ListIDs() {
		balances := requireSuccess(t, "export", "accounts", "--dir", config.GetReplicaPath(root, id))
		requireStoredColumns(t, balances, filepath.Join(root, "files/balances.csv"))
	}
	require.NoError(t, cluster.Stop(cluster.ListIDs()...))
	for _, id := range cluster.ListIDs() {
		verifyFromFirstBlock(t, config.GetReplicaPath(root, id))
	}
}
