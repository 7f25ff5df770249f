package config

import (
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestEmptyListOfUncleanLiquidityIDsIsADeclaration(t *testing.T) {
	path := createReplicaDirectory(t)
	writeFile(t, filepath.Join(path, SettingsFileName), "[gateway]\nunclean_liquidity_ids = []\n")
	directory, err := LoadDirectory(path)
	require.NoError(t, err)
	require.Equal(t, directory.Settings.Gateway.UncleanLiquidityIDs != nil, true)
}
