package config

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

const (
	rot13Command = `["tr", "A-Za-z", "N-ZA-Mn-za-m"]`
	keyTimeout   = 10 * time.Second
)

func writeKeyCommands(t *testing.T, directory, storeCommand, loadCommand string, otherLines ...string) {
	content := "[keys]\nstore_command = " + storeCommand + "\nload_command = " + loadCommand + "\n" + strings.Join(otherLines, "\n")
	require.NoError(t, os.WriteFile(filepath.Join(directory, SettingsFileName), []byte(content), secretFileMode))
}

// evictKey makes this process load the key at path as a new process would.
func evictKey(t *testing.T, path string) {
	file, err := readKeyFile(path)
	require.NoError(t, err)
	keyCache.mutex.Lock()
	defer keyCache.mutex.Unlock()
	delete(keyCache.secrets, file.digest)
	delete(keyCache.loads, keyLoadID{KeyStore{filepath.Dir(path)}, file.id})
}

func createProtectedMember(t *testing.T, storeCommand, loadCommand string) (_ *Directory, keyPath string, _ ed25519.PrivateKey) {
	path := t.TempDir()
	writeKeyCommands(t, path, storeCommand, loadCommand)
	require.NoError(t, CreateMember(path, "bank", NewAddresses(LoopbackHost, DefaultBasePort)))
	keyPath = filepath.Join(path, ReplicaKeyFileName)
	evictKey(t, keyPath)
	key, err := ReadPrivateKey(keyPath)
	require.NoError(t, err)
	return &Directory{Path: path}, keyPath, key
}

func TestFailingKeyCommandChangesNoFile(t *testing.T) {
	vaultEntry := filepath.Join(t.TempDir(), "entry")
	for expected, commands := range map[string][2]string{
		"exit status 3; standard error: \"sealed\"": {`["sh", "-c", "echo sealed >&2; exit 3"]`, rot13Command},
		"standard error is omitted":                 {`["sh", "-c", "sed -n 2p >&2; exit 1"]`, rot13Command},
		"printed the key in plain form":             {`["cat"]`, `["cat"]`},
		"differ from the stored key":                {`["true"]`, rot13Command},
		"replaces an earlier key":                   {`["sh", "-c", "cat > $0", "` + vaultEntry + `"]`, `["cat", "` + vaultEntry + `"]`},
		"no such file":                              {rot13Command, `["./absent"]`},
		"did not exit within":                       {rot13Command, `["sh", "-c", "sleep 60; true"]`},
		"keys.store_command: ":                      {`["yes"]`, rot13Command},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			path, addresses := t.TempDir(), NewAddresses(LoopbackHost, DefaultBasePort)
			writeKeyCommands(t, path, commands[0], commands[1], `command_timeout = "1s"`)
			err := CreateMember(path, "bank", addresses)
			requireOneLineError(t, err, expected)
			require.Equal(t, errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrInvalidFile), false)

			require.NoError(t, os.Remove(filepath.Join(path, SettingsFileName)))
			require.NoError(t, CreateMember(path, "bank", addresses))
			keyPath := filepath.Join(path, GatewayKeyFileName)
			before, err := os.ReadFile(keyPath)
			require.NoError(t, err)
			writeKeyCommands(t, path, commands[0], commands[1], `command_timeout = "1s"`)
			require.ErrorIs(t, KeyStore{path}.ProtectFile(keyPath), ErrKeyCommand)
			after, err := os.ReadFile(keyPath)
			require.NoError(t, err)
			require.Equal(t, string(after), string(before))
		})
	}
}

func TestMisspelledKeySettingsWriteNoPlainKey(t *testing.T) {
	for content, expected := range map[string]string{
		"[key]\nstore_command = ['a']":   `unknown key "key"`,
		"[keys]\nload_command = ['a']":   "must be set together",
		"[keys]\ncommand_timeout = '0s'": "expected more than 0",
	} {
		path := t.TempDir()
		writeFile(t, filepath.Join(path, SettingsFileName), content)
		requireOneLineError(t, CreateMember(path, "bank", NewAddresses(LoopbackHost, DefaultBasePort)), expected)
		entries, err := os.ReadDir(path)
		require.NoError(t, err)
		require.Equal(t, len(entries), 1)
	}
}

func TestVaultCommandsNeedOnlyTheKeyID(t *testing.T) {
	directory, _, key := createProtectedMember(t, `["sh", "-c", "cat > vault-$VIEWSYNC_KEY_ID"]`, `["sh", "-c", "printf %s \"$(cat vault-$VIEWSYNC_KEY_ID)\""]`)
	member, err := LoadDescriptor(filepath.Join(directory.Path, DescriptorFileName))
	require.NoError(t, err)
	require.Equal(t, GetPublicKey(key), member.ReplicaKey)
}

func TestPollKeyDoesNotWaitForTheCommandAndRetriesIt(t *testing.T) {
	directory, keyPath, key := createProtectedMember(t, rot13Command, rot13Command)
	evictKey(t, keyPath)
	writeKeyCommands(t, directory.Path, rot13Command, `["sh", "-c", "until test -e release; do sleep 0.01; done; exit 1"]`)
	polled, err := directory.PollKey(GetPublicKey(key))
	require.Equal(t, polled == nil && err == nil, true)
	absent, err := directory.LoadKey(Hex32{1})
	require.Equal(t, absent == nil && err == nil, true)

	writeFile(t, filepath.Join(directory.Path, "release"), "")
	_, err = directory.LoadKey(GetPublicKey(key))
	require.ErrorIs(t, err, ErrKeyCommand)
	writeKeyCommands(t, directory.Path, rot13Command, rot13Command)
	require.WaitUntil(t, keyTimeout, "PollKey returns the key", func() bool {
		polled, _ := directory.PollKey(GetPublicKey(key))
		return key.Equal(polled)
	})
}

func TestCommandsOfAnotherUserDoNotRun(t *testing.T) {
	directory, keyPath, _ := createProtectedMember(t, rot13Command, rot13Command)
	settingsPath := filepath.Join(directory.Path, SettingsFileName)
	requireRefusal := func(expected string) {
		evictKey(t, keyPath)
		_, err := ReadPrivateKey(keyPath)
		requireOneLineError(t, err, expected)
	}
	require.NoError(t, os.Chmod(settingsPath, 0o666))
	requireRefusal("lets every user change")
	if os.Geteuid() == 0 {
		require.NoError(t, errors.Join(os.Chmod(settingsPath, 0o644), os.Chown(settingsPath, 1, 1)))
		requireRefusal("belongs to user 1")
	}
}

func TestTLSKeyAndS3SecretAreProtectedAndRestored(t *testing.T) {
	const secret = "the secret of a store or of a certificate\n"
	directory, _, _ := createProtectedMember(t, rot13Command, rot13Command)
	writeKeyCommands(t, directory.Path, rot13Command, rot13Command, "[gateway]", "tls_certificate = 'tls.crt'", "tls_key = 'tls.key'",
		"[history.s3]", "endpoint = 'https://s3.example'", "bucket = 'b'", "access_key_id = 'i'", "secret_key_file = 's3.key'")
	for _, name := range []string{"tls.key", "s3.key"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory.Path, name), []byte(secret), secretFileMode))
	}
	paths, err := directory.GetKeyStore().ListKeyFiles()
	require.NoError(t, err)
	require.Equal(t, len(paths), 5)
	for _, path := range paths {
		require.NoError(t, directory.GetKeyStore().ProtectFile(path))
		evictKey(t, path)
	}
	parameters := Protocol{}.applyDefaults(4)
	cluster := Cluster{Protocol: parameters}
	settings, err := loadSettings(filepath.Join(directory.Path, SettingsFileName), Addresses{}, 4, cluster.GetParameters())
	require.NoError(t, err)
	tlsKey, tlsError := settings.Gateway.ReadTLSKey()
	s3Key, s3Error := settings.History.S3.ReadSecretKey()
	require.NoError(t, errors.Join(tlsError, s3Error))
	require.Equal(t, string(tlsKey)+s3Key+"\n", secret+secret)

	require.NoError(t, directory.GetKeyStore().UnprotectFile(paths[3]))
	restored, err := os.ReadFile(paths[3])
	require.NoError(t, err)
	require.Equal(t, string(restored), secret)
}

func FuzzParseKeyFile(f *testing.F) {
	f.Add("-----BEGIN " + protectedKeyPEMType + "-----\r\nKey-ID: " + strings.Repeat("A", 26) + "\r\nSHA-256: " + Hex32{}.String() +
		"\r\n\r\nAAAA\r\n-----END " + protectedKeyPEMType + "-----\r\n")
	f.Fuzz(func(t *testing.T, content string) {
		file, err := parseKeyFile("path", []byte(content))
		if err == nil && strings.Contains(content, protectedKeyPEMType) != keyIDPattern.MatchString(file.id) {
			t.Errorf("key ID is %q, expected a valid one exactly for a protected file", file.id)
		}
	})
}
