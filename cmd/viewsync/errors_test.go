package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

func TestEveryCommandHasAnExample(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		if command.Short == "" || !strings.Contains(command.Example, command.CommandPath()) {
			t.Errorf("%q has summary %q and example %q, expected a summary and an example of it", command.CommandPath(), command.Short, command.Example)
		}
		for _, child := range command.Commands() {
			checkCommand(child)
		}
	}
	checkCommand(newRootCommand())
}

func TestBadArgumentsGetOneLine(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	directory, accountsPath := filepath.Join(root, "cluster"), filepath.Join(root, "accounts.csv")
	require.NoError(t, os.WriteFile(accountsPath, []byte("account,member,balance\nA,0,1\nB,4,1\n"), 0o600))
	for expected, arguments := range map[string][]string{
		`unknown command "stat"`:          {"stat"},
		`unknown command "key"`:           {"setup", "key"},
		"unknown flag: --replica":         {"init", "--dir", directory, "--replica", "4"},
		"usage: viewsync submit FILE":     {"submit", "--dir", root},
		`"dir" not set`:                   {"status"},
		`invalid argument "" for "--dir"`: {"init", "--dir", ""},
		"replica count is 3":              {"demo", "--replicas", "3"},
		"replica count is -1":             {"local", "--dir", directory, "--replicas", "-1"},
		"base port is 70000":              {"init", "--dir", directory, "--base-port", "70000"},
		"accounts.csv: line 3":            {"init", "--dir", directory, "--accounts", accountsPath},
		"is not empty":                    {"init", "--dir", root},
		"is not a replica directory":      {"replica", "--dir", root},
		"cluster.toml: no such file":      {"status", "--dir", root},
	} {
		requireFailure(t, expected, arguments...)
	}
	if _, err := os.Stat(directory); err == nil {
		t.Errorf("a failed command created %s", directory)
	}
}

// The test is not parallel, because a process that another test forks keeps a closed listener open until its exec.
func TestReplicaRefusesABadDirectory(t *testing.T) {
	cluster, otherCluster := createCluster(t, 4), createCluster(t, 4)
	getPath := func(id int, name string) string {
		return filepath.Join(config.GetReplicaPath(cluster.Directory, id), name)
	}

	require.NoError(t, os.Chmod(getPath(0, config.ReplicaKeyFileName), 0o644))
	result := runViewsync(t, "replica", "--dir", getPath(0, ""))
	requireContains(t, result.stderr, "replica.key has mode 0644")
	require.Equal(t, result.exitCode, exitCodePermanent)

	require.NoError(t, os.Rename(filepath.Join(otherCluster.Directory, config.ClusterFileName), getPath(1, config.ClusterFileName)))
	requireWaitingReplica(t, cluster, 1, "mismatched cluster file")

	require.NoError(t, os.RemoveAll(getPath(2, config.DataDirectoryName)))
	require.NoError(t, os.Rename(getPath(1, config.DataDirectoryName), getPath(2, config.DataDirectoryName)))
	requireFailure(t, "replica 1", "replica", "--dir", getPath(2, ""))

	addresses := cluster.Config.Replicas[3].Addresses
	for _, address := range []string{addresses.PeerAddress, addresses.ClientAddress, addresses.AdminAddress, addresses.GatewayAddress} {
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		requireFailure(t, address+": bind: address already in use", "replica", "--dir", getPath(3, ""))
		require.NoError(t, listener.Close())
	}
}

func TestInvalidFileStopsTheSupervisor(t *testing.T) {
	t.Parallel()
	directory := config.GetReplicaPath(initializeFromFile(t), 0)
	const listen = "[listen]\npeer='127.0.0.1:%d'\nclient='127.0.0.1:%d'\nadmin='127.0.0.1:%d'\ngateway='127.0.0.1:%d'\n"
	port := reserveBasePort(t, 1)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "settings.toml"), fmt.Appendf(nil, listen, port, port+1, port+2, port+3), 0o600))
	for name, command := range map[string]string{
		"replica.key": "replica", "gateway.key": "replica", "genesis.bin": "replica", "cluster.toml": "replica",
		"settings.toml": "replica", "descriptor.toml": "gateway", "gateway.token": "gateway",
	} {
		// A replica with a snapshot does not read genesis.bin.
		require.NoError(t, os.RemoveAll(filepath.Join(directory, config.DataDirectoryName)))
		path := filepath.Join(directory, name)
		require.NoError(t, os.Rename(path, path+".saved"))
		require.NoError(t, os.WriteFile(path, make([]byte, 100), 0o600))
		if result := runViewsync(t, command, "--dir", directory); result.exitCode != exitCodePermanent || !strings.Contains(result.stderr, name) {
			t.Errorf("%s with a zeroed %s gave %+v, expected exit code %d and the file name", command, name, result, exitCodePermanent)
		}
		require.NoError(t, os.Rename(path+".saved", path))
	}
}

func TestSecondProcessOnADirectoryIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	requireFailure(t, "another process", "replica", "--dir", config.GetReplicaPath(cluster.Directory, 0))
}
