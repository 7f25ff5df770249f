package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestDescriptorProvesItsKeys(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "replica")
	require.NoError(t, CreateMember(directory, "Alpha", NewAddresses("alpha.example", DefaultBasePort)))
	path := filepath.Join(directory, DescriptorFileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	member, err := LoadDescriptor(path)
	require.NoError(t, err)
	loadEdited := func(original, replacement string) error {
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), original, replacement)), publicFileMode))
		edited, err := LoadDescriptor(path)
		require.NoError(t, err)
		_, err = LoadKeyProofs(path, edited)
		return err
	}
	require.NoError(t, loadEdited("\n", "\r\n"))
	require.NoError(t, loadEdited("alpha.example", "beta.example"))
	requireOneLineError(t, loadEdited(member.GatewayKey.String(), Hex32{1}.String()), "does not match the three keys")
	requireOneLineError(t, loadEdited(keyProofPrefix, "# "), "has 0 key_proof lines, expected 3")
}
