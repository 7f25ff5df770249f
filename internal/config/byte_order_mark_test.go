package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/testing/require"
)

func TestFilesWithAByteOrderMarkReadAsCleanOnes(t *testing.T) {
	for name, fileEncoding := range map[string]encoding.Encoding{"UTF-8": unicode.UTF8BOM, "UTF-16": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			cluster, err := config.Initialize(root, config.NewInitOptions(4), func(*config.Directory) error { return nil })
			require.NoError(t, err)
			clean := &config.Directory{Path: config.GetReplicaPath(root, 0)}
			expectedSecret, err := clean.ReadGatewayToken()
			require.NoError(t, err)
			tokens := access.Store{Directory: clean}
			_, err = tokens.CreateToken("treasury", []access.Scope{access.ScopePay})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(clean.Path, "settings.toml"), []byte("[history]\nkeep_gib = 2\n"), 0o600))
			for _, fileName := range []string{"settings.toml", "cluster.toml", "gateway.token", "replica.key", "tokens/treasury.toml"} {
				path := filepath.Join(clean.Path, fileName)
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				encoded, err := fileEncoding.NewEncoder().String(strings.ReplaceAll(string(content), "\n", "\r\n"))
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, []byte(encoded), 0o600))
			}

			directory, err := config.LoadDirectory(clean.Path)
			require.NoError(t, err)
			require.Equal(t, directory.Cluster.Fingerprint, cluster.Fingerprint)
			require.Equal(t, directory.Settings.History.GetKeepBytes(), 2<<30)
			_, err = directory.ReadReplicaKey()
			require.NoError(t, err)
			secret, err := directory.ReadGatewayToken()
			require.NoError(t, err)
			require.Equal(t, secret, expectedSecret)
			_, err = tokens.ReadToken("treasury")
			require.NoError(t, err)
		})
	}
}
