package config_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/testing/syscallfault"
)

func createMemberDirectory(path string) error {
	return config.CreateMember(path, "first", config.NewAddresses(config.LoopbackHost, config.DefaultBasePort))
}

func requirePrivateKeys(t *testing.T, path string, member config.Member) {
	t.Helper()
	for _, key := range member.ListKeys() {
		require.Equal(t, (&config.Directory{Path: path}).FindKey(key) != nil, true)
	}
}

func requireDescriptorKeys(t *testing.T, path string) {
	t.Helper()
	member, err := config.LoadDescriptor(filepath.Join(path, config.DescriptorFileName))
	require.NoError(t, err)
	requirePrivateKeys(t, path, member)
}

func TestNoFailedCallOfSetupLeavesADescriptorWithoutItsKeys(t *testing.T) {
	syscallfault.SweepCalls(t, syscallfault.Case{
		Prepare: func(string) {},
		Run:     createMemberDirectory,
		Check: func(path string, hasSucceeded bool) {
			if _, err := config.LoadDescriptor(filepath.Join(path, config.DescriptorFileName)); err == nil || hasSucceeded {
				requireDescriptorKeys(t, path)
			}
		},
	})
}

func TestNoFailedCallOfAKeyPreparationBlocksTheNext(t *testing.T) {
	prepareKeys := func(path string) error {
		_, err := (&config.Directory{Path: path}).PrepareNextKeys()
		return err
	}
	syscallfault.SweepCalls(t, syscallfault.Case{
		Prepare: func(path string) { require.NoError(t, createMemberDirectory(path)) },
		Run:     prepareKeys,
		Check: func(path string, _ bool) {
			require.NoError(t, prepareKeys(path))
			requireDescriptorKeys(t, path)
		},
	})
}

func TestNoFailedCallOfAKeyInstallationLosesAKeyOrIsIgnored(t *testing.T) {
	sweepKeyInstallation(t, func(string) {})
}

func TestNoFailedCallOfAKeyInstallationLosesALinkedKey(t *testing.T) {
	sweepKeyInstallation(t, func(path string) { linkToVolume(t, path, config.ReplicaKeyFileName) })
}

func sweepKeyInstallation(t *testing.T, changeDirectory func(path string)) {
	const publicKeysName = "public-keys"
	var next config.Member
	syscallfault.SweepCalls(t, syscallfault.Case{
		Prepare: func(path string) {
			require.NoError(t, createMemberDirectory(path))
			changeDirectory(path)
			keys, err := (&config.Directory{Path: path}).PrepareNextKeys()
			require.NoError(t, err)
			next = config.Member{ReplicaKey: config.GetPublicKey(keys[0]), ClientKey: config.GetPublicKey(keys[1]), GatewayKey: config.GetPublicKey(keys[2])}
			require.NoError(t, os.WriteFile(filepath.Join(path, publicKeysName), slices.Concat(next.ReplicaKey[:], next.ClientKey[:], next.GatewayKey[:]), 0o600))
		},
		Run: func(path string) error {
			keys, err := os.ReadFile(filepath.Join(path, publicKeysName))
			if err == nil {
				_, err = (&config.Directory{Path: path}).InstallKeys(config.Member{ReplicaKey: config.Hex32(keys), ClientKey: config.Hex32(keys[32:]), GatewayKey: config.Hex32(keys[64:])})
			}
			return err
		},
		Check: func(path string, hasSucceeded bool) {
			requirePrivateKeys(t, path, next)
			if remaining, _ := filepath.Glob(filepath.Join(path, "*"+config.NextKeySuffix)); hasSucceeded && len(remaining) > 0 {
				t.Fatalf("InstallKeys succeeded and left %q", remaining)
			}
		},
	})
}

func TestSettingsBehindABrokenLinkAreNotTheDefaults(t *testing.T) {
	root := t.TempDir()
	_, err := config.Initialize(root, config.NewInitOptions(4), func(*config.Directory) error { return nil })
	require.NoError(t, err)
	path := config.GetReplicaPath(root, 0)
	require.NoError(t, os.Symlink("unmounted/settings.toml", filepath.Join(path, config.SettingsFileName)))
	_, err = config.LoadDirectory(path)
	require.ErrorContains(t, err, config.SettingsFileName)
}
