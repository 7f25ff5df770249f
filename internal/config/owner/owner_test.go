package owner

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOnlyAPossibleServiceUserMayWrite(t *testing.T) {
	path, ownerID := t.TempDir(), cmp.Or(os.Geteuid(), 1000)
	require.NoError(t, CheckWriter(path, rootUserID))
	keyPath := filepath.Join(path, config.GatewayKeyFileName)
	require.NoError(t, os.WriteFile(keyPath, nil, 0o600))
	require.NoError(t, os.Chown(keyPath, ownerID, -1))
	require.NoError(t, CheckWriter(path, ownerID))
	require.ErrorContains(t, CheckWriter(path, rootUserID), keyPath)
	require.ErrorContains(t, CheckWriter(path, ownerID+1), keyPath)

	require.NoError(t, os.Chmod(keyPath, 0o440))
	require.NoError(t, CheckWriter(path, ownerID+1))
	require.ErrorContains(t, CheckWriter(path, rootUserID), keyPath)
}
