package main

import (
	"errors"
	"go/build"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

const examplesPath = "../../examples"

func runProgram(t testing.TB, program string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(newTestContext(t), program, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v failed with %v: %s", program, arguments, err, output)
	}
	return string(output)
}

// buildExample also checks that a program outside this module could have the example's imports.
func buildExample(t *testing.T, name string) (binary string) {
	source, err := build.ImportDir(filepath.Join(examplesPath, name), 0)
	require.NoError(t, err)
	for _, path := range source.Imports {
		if strings.Contains(path, "/internal/") {
			t.Errorf("example %s imports %s", name, path)
		}
	}
	binary = filepath.Join(t.TempDir(), name)
	runProgram(t, "go", "build", "-o", binary, source.Dir)
	return binary
}

func TestPaymentExamples(t *testing.T) {
	goClient := buildExample(t, "goclient")
	cluster := startCluster(t, 4)
	directory := config.GetReplicaPath(cluster.Directory, 0)
	for range 2 {
		requireContains(t, runProgram(t, filepath.Join(examplesPath, "curl/payment.sh"), directory, "http://"+cluster.Config.Replicas[0].GatewayAddress),
			`{"id":"curl-1","status":"settled"`, `{"id":"curl-3","status":"rejected","reason":"insufficient_funds"`,
			`{"id":"curl-4","status":"rejected","reason":"cancelled"`,
			`"signatures":[{"replica":`, `"account":"SAVINGS-1","balance":"2.50"`, `{"type":"payment"`, `{"type":"end"`, "provisional_closing_balance")
		requireContains(t, requireSuccess(t, "submit", "--dir", directory, filepath.Join(examplesPath, "payments.csv")),
			"file-1,settled", "file-2,settled", "file-3,rejected,insufficient_funds")
		requireContains(t, requireSuccess(t, "submit", "--dir", directory, filepath.Join(examplesPath, "pacs008.xml")), "iso-1,settled")
	}
	// 2.50 by curl, 269.99 and 75.25 by file and 12.50 by this program have left the account.
	requireContains(t, runProgram(t, goClient, directory), "settled at sequence", "holds 999963976 minor units")
}

func TestRegistryExample(t *testing.T) {
	binary := buildExample(t, "registry")
	options := config.NewInitOptions(4)
	options.Checkpoint.IntervalBlocks = 4
	cluster, err := localcluster.CreateTemporary(options, localcluster.Options{Command: localcluster.NewReplicaCommand(binary)})
	require.NoError(t, err)
	t.Cleanup(func() {
		checkReplicaExits(t, cluster.Cluster)
		require.NoError(t, cluster.Remove())
	})
	claimName := func(member int, name string) string {
		return runProgram(t, binary, "claim", "--dir", config.GetReplicaPath(cluster.Directory, member), name)
	}
	require.NoError(t, cluster.Start(cluster.ListIDs()...))
	requireContains(t, claimName(2, "alpha"), "alpha belongs to member 2")
	for _, name := range []string{"beta", "gamma", "delta"} {
		requireContains(t, claimName(1, name), name+" belongs to member 1")
	}
	// The replicas restart from their snapshots.
	require.NoError(t, cluster.Stop(cluster.ListIDs()...))
	require.NoError(t, cluster.Start(cluster.ListIDs()...))
	requireContains(t, claimName(3, "alpha"), "alpha belongs to member 2")
}

// The test binary stands in for the one that the README builds, and the ports are moved to free ones.
func TestReadmePaymentWalkthrough(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)## Make a payment.*?\n(bin/viewsync local [^#\n]*).*?```sh\n(.*?)```").FindStringSubmatch(string(readme))
	if blocks == nil {
		t.Fatal(`the README has no section "Make a payment" that starts a cluster and then uses it`)
	}
	executable, executableError := os.Executable()
	examples, examplesError := filepath.Abs(examplesPath)
	require.NoError(t, errors.Join(executableError, examplesError))
	t.Chdir(t.TempDir())
	require.NoError(t, errors.Join(os.Mkdir("bin", 0o700), os.Symlink(executable, "bin/viewsync"), os.Symlink(examples, "examples")))

	basePort := reserveBasePort(t, 4)
	local := newViewsyncCommand(t, append(strings.Fields(blocks[1])[1:], "--base-port", strconv.Itoa(basePort))...)
	stopCluster := startLocalCommand(t, local)
	defer stopCluster()
	commands := moveGatewayPorts(blocks[2], basePort)
	requireContains(t, runProgram(t, "bash", "-e", "-c", commands), `{"id":"invoice-1","status":"settled"`, "Valid: 2 replicas", "file-1,settled")
}
