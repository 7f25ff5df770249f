package main

import (
	"os"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

func TestWritingCommandsRefuseRootInAnotherUsersDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a directory to another user")
	}
	root := createCluster(t, 4).Directory
	path := config.GetReplicaPath(root, 0)
	require.NoError(t, os.Chown(loadTestDirectory(t, path).GetStorePath(), 65532, 65532))
	for _, arguments := range []string{
		"prune", "archive", "replica", "gateway", "keys rotate", "members announce 127.0.0.1:1 127.0.0.1:2", "members list --save-epochs", "setup join",
		"tokens create --scopes pay treasury", "tokens rotate gateway.token", "verify --restore-results",
	} {
		requireFailure(t, "belongs to user 65532", append(strings.Fields(arguments), "--dir", path)...)
	}
	requireFailure(t, "belongs to user 65532", "local", "--dir", root)
	requireSuccess(t, "verify", "--dir", path)
	requireSuccess(t, "tokens", "list", "--dir", path)
}
