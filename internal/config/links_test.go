package config_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

// linkToVolume moves the files in path that match pattern to a subdirectory, which it returns, and leaves links to them.
func linkToVolume(t *testing.T, path, pattern string) (volumePath string) {
	volumePath = filepath.Join(path, "volume")
	require.NoError(t, os.Mkdir(volumePath, 0o700))
	names, err := fs.Glob(os.DirFS(path), pattern)
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, os.Rename(filepath.Join(path, name), filepath.Join(volumePath, name)))
		require.NoError(t, os.Symlink(filepath.Join("volume", name), filepath.Join(path, name)))
	}
	return volumePath
}

func countRegularFiles(t *testing.T, path, pattern string) (fileCount int) {
	paths, err := filepath.Glob(filepath.Join(path, pattern))
	require.NoError(t, err)
	for _, path := range paths {
		info, err := os.Lstat(path)
		require.NoError(t, err)
		if info.Mode().IsRegular() {
			fileCount++
		}
	}
	return fileCount
}

func TestLinkedKeysNeverLeaveTheirVolume(t *testing.T) {
	directory := &config.Directory{Path: t.TempDir()}
	require.NoError(t, createMemberDirectory(directory.Path))
	volumePath := linkToVolume(t, directory.Path, "*.key")
	requireKeyCount := func(expected int) {
		t.Helper()
		require.Equal(t, countRegularFiles(t, directory.Path, "*.key*"), 0)
		require.Equal(t, countRegularFiles(t, volumePath, "*"), expected)
	}
	_, err := directory.PrepareNextKeys()
	require.NoError(t, err)
	requireKeyCount(6)
	require.NoError(t, directory.RemoveNextKeys())
	requireKeyCount(3)

	keys, err := directory.PrepareNextKeys()
	require.NoError(t, err)
	next := config.Member{ReplicaKey: config.GetPublicKey(keys[0]), ClientKey: config.GetPublicKey(keys[1]), GatewayKey: config.GetPublicKey(keys[2])}
	requirePrivateKeys(t, directory.Path, next)
	installedCount, err := directory.InstallKeys(next)
	require.NoError(t, err)
	require.Equal(t, installedCount, 3)
	requirePrivateKeys(t, directory.Path, next)
	requireKeyCount(3)

	// The volume is unmounted.
	require.NoError(t, errors.Join(os.RemoveAll(volumePath), os.Mkdir(volumePath, 0o700)))
	_, err = directory.PrepareNextKeys()
	require.ErrorContains(t, err, "is a link")
	requireKeyCount(0)
}

func TestSavedEpochsFollowALink(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(path, config.EpochsFileName), nil, 0o600))
	volumePath := linkToVolume(t, path, config.EpochsFileName)
	chain := chaintest.NewStandard(t, 1)
	chain.RotateKeys()
	require.NoError(t, config.SaveEpochs(path, chain.Epochs))
	require.Equal(t, countRegularFiles(t, path, "*"), 0)
	content, err := os.ReadFile(filepath.Join(volumePath, config.EpochsFileName))
	require.NoError(t, err)
	require.Equal(t, len(content) > 0, true)
}
