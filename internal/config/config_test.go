package config

import (
	"crypto/ed25519"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tuning"
)

const genesisContent = "opening accounts"

func requireOneLineError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "\n") {
		t.Fatalf("error is %v, expected one line containing %q", err, expected)
	}
}

func writeFile(t testing.TB, path, content string) string {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte(content), secretFileMode))
	return path
}

func replaceInFile(t *testing.T, path, oldText, newText string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	if !strings.Contains(string(content), oldText) {
		t.Fatalf("%s does not contain %q", path, oldText)
	}
	writeFile(t, path, strings.Replace(string(content), oldText, newText, 1))
}

// createReplicaDirectory initializes a cluster of 4 on hosts and returns the directory of replica 1.
func createReplicaDirectory(t testing.TB, hosts ...string) string {
	t.Helper()
	directory := t.TempDir()
	options := NewInitOptions(4)
	if len(hosts) > 0 {
		options.Hosts = hosts
	}
	_, err := Initialize(directory, options, createDataDirectory)
	require.NoError(t, err)
	return GetReplicaPath(directory, 1)
}

func TestKeysMatchTheProtocolCluster(t *testing.T) {
	directory, err := LoadDirectory(createReplicaDirectory(t))
	require.NoError(t, err)
	committee := directory.Cluster.ToProtocol()
	clientKey, gatewayKey := committee.ClientKeys[directory.Self.GetClientKeyID()], committee.ClientKeys[directory.Self.GetGatewayKeyID()]
	if directory.Self.ID != 1 || clientKey.Member != 1 || gatewayKey.Member != 1 {
		t.Errorf("replica %d has keys of members %d and %d, expected 1 for all", directory.Self.ID, clientKey.Member, gatewayKey.Member)
	}
	for expected, readKey := range map[signing.PublicKey]func() (ed25519.PrivateKey, error){
		committee.Members[1].ReplicaKey: directory.ReadReplicaKey,
		clientKey.PublicKey:             directory.ReadClientKey,
		gatewayKey.PublicKey:            directory.ReadGatewayKey,
	} {
		key, err := readKey()
		require.NoError(t, err)
		if actual := signing.NewPrivateKey([32]byte(key.Seed())).PublicKey(); actual != expected {
			t.Errorf("public key is %x, expected %x", actual, expected)
		}
	}
}

func TestListenAddresses(t *testing.T) {
	for host, expectedPeer := range map[string]string{
		"host1": ":7104", "10.0.0.1": "10.0.0.1:7104", "::1": "[::1]:7104", "localhost": "localhost:7104",
	} {
		directory, err := LoadDirectory(createReplicaDirectory(t, "host0", host))
		require.NoError(t, err)
		expected := ListenAddresses{expectedPeer, strings.Replace(expectedPeer, "7104", "7105", 1), "127.0.0.1:7106", "127.0.0.1:7107"}
		if actual := directory.Settings.Listen; actual != expected {
			t.Errorf("host %s: listen addresses are %v, expected %v", host, actual, expected)
		}
	}
}

func TestSettingsOverrideOnlyPresentKeys(t *testing.T) {
	path := createReplicaDirectory(t)
	writeFile(t, filepath.Join(path, SettingsFileName), `
[listen]
peer = "0.0.0.0:9000"
[gateway]
tls_certificate = "gateway.crt"
tls_key = "/etc/tls.key"
[tuning]
batch_interval = "2ms"
pipeline_depth = 4
verify_all_batches = true
`)
	directory, err := LoadDirectory(path)
	require.NoError(t, err)
	expected := Settings{
		Listen: ListenAddresses{"0.0.0.0:9000", "127.0.0.1:7105", "127.0.0.1:7106", "127.0.0.1:7107"},
		Gateway: GatewaySettings{
			TLSCertificate: filepath.Join(path, "gateway.crt"), TLSKey: "/etc/tls.key", keyStore: KeyStore{path},
			AccessLogFiles: defaultAccessLogFiles, AuditLogSync: true, CheckpointInterval: Duration{defaultCheckpointInterval},
		},
		Tuning: tuning.NewDefaultTuning(4),
	}
	expected.Tuning.BatchInterval, expected.Tuning.PipelineDepth, expected.Tuning.VerifyAllBatches = 2*time.Millisecond, 4, true
	if directory.Settings != expected {
		t.Errorf("settings are %+v, expected %+v", directory.Settings, expected)
	}
}

func TestInvalidSettings(t *testing.T) {
	path := createReplicaDirectory(t)
	for content, expected := range map[string]string{
		"[tuning]\nbatch_interval = 500":     `expected a value such as "500ms"`,
		"[tuning]\nbatch_interval = '1s'":    "tuning.batch_interval is 1s",
		"[tuning]\npipeline_depth = 0":       "tuning.pipeline_depth is 0",
		"[tuning]\nbase_timout = '1s'":       `settings.toml:2: unknown key "tuning.base_timout"`,
		"[listen]\nadmin = '7000'":           `listen.admin is "7000", expected host:port`,
		"[gateway]\ntls_key = 'gateway.pem'": "must be set together",
		"\n[listen":                          "settings.toml:2: ",
	} {
		writeFile(t, filepath.Join(path, SettingsFileName), content)
		_, err := LoadDirectory(path)
		requireOneLineError(t, err, expected)
	}
}

func TestEditedClusterFile(t *testing.T) {
	for _, test := range []struct{ oldText, newText, expected string }{
		{"'EUR'", "'USD'", "only addresses and member names may be edited"},
		{"name = 'viewsync'", "name = 'other'", "only addresses and member names may be edited"},
		{"account_count = 1", "account_count = 2", "only addresses and member names may be edited"},
		{"interval_blocks = ", "interval_blocks = 1", "only addresses and member names may be edited"},
		{"interval_bytes = ", "interval_bytes = 1", "only addresses and member names may be edited"},
		{"'EUR'", "'EURO'", "not an ISO 4217 code"},
		{"format_version = 6", "format_version = 7\nnew_key = 1", "format_version is 7, expected at least 1 and at most 6"},
		{"format_version = 6", "format_version = 1", "has no [protocol] or [application] table"},
		{"base_timeout = '", "base_timeout = '1", "only addresses and member names may be edited"},
		{"status_interval = '10", "status_interval = '11", "only addresses and member names may be edited"},
		{"lane_weight = ", "lane_weight = 1", "only addresses and member names may be edited"},
		{"[[replicas]]", "[application]\ntrial = 'true'\n[[replicas]]", "only addresses and member names may be edited"},
		{"id = 2", "id = 3", "has id 3, expected 2"},
		{"127.0.0.1:7104", "127.0.0.1:7100", "replica 1: address 127.0.0.1:7100 is already used by replica 0"},
		{"127.0.0.1:7104", "127.0.0.1:70000", `peer_address has port "70000"`},
		{"replica_key = '", "replica_key = 'x", "expected 64 hexadecimal digits"},
		{"'member-2'", `"member\u001b[2J"`, "replica 2: name is"},
	} {
		path := createReplicaDirectory(t)
		replaceInFile(t, filepath.Join(path, ClusterFileName), test.oldText, test.newText)
		_, err := LoadDirectory(path)
		requireOneLineError(t, err, test.expected)
	}
}

func TestAddressesAndNamesAreOutsideTheFingerprint(t *testing.T) {
	path := createReplicaDirectory(t)
	replaceInFile(t, filepath.Join(path, ClusterFileName), "127.0.0.1:7100", "bank.example:443")
	replaceInFile(t, filepath.Join(path, ClusterFileName), "'member-0'", "'Société Générale'")
	_, err := LoadDirectory(path)
	require.NoError(t, err)
}

func TestFilesOfAnotherCluster(t *testing.T) {
	path, otherPath := createReplicaDirectory(t), createReplicaDirectory(t)
	directory, err := LoadDirectory(path)
	require.NoError(t, err)
	require.NoError(t, os.Rename(filepath.Join(otherPath, ReplicaKeyFileName), filepath.Join(path, ReplicaKeyFileName)))
	_, err = directory.ReadReplicaKey()
	requireOneLineError(t, err, "but the cluster file lists")

	require.NoError(t, os.Rename(filepath.Join(otherPath, ClusterFileName), filepath.Join(path, ClusterFileName)))
	_, err = LoadDirectory(path)
	requireOneLineError(t, err, "mismatched cluster file")
}

func TestInvalidSecretFiles(t *testing.T) {
	path := createReplicaDirectory(t)
	directory, err := LoadDirectory(path)
	require.NoError(t, err)

	require.NoError(t, os.Chmod(filepath.Join(path, ReplicaKeyFileName), 0o640))
	_, err = directory.ReadReplicaKey()
	requireOneLineError(t, err, "replica.key has mode 0640")
	requireOneLineError(t, err, "chmod 440 if that user reads it through its group")

	require.NoError(t, os.Chmod(filepath.Join(path, ReplicaKeyFileName), 0o660))
	_, err = directory.ReadReplicaKey()
	requireOneLineError(t, err, "replica.key has mode 0660")
	require.NoError(t, os.Chmod(path, os.ModeSetgid|0o770)) // As in a Kubernetes volume with an fsGroup.
	_, err = directory.ReadReplicaKey()
	require.NoError(t, err)

	writeFile(t, filepath.Join(path, ClientKeyFileName), "text")
	_, err = directory.ReadClientKey()
	requireOneLineError(t, err, "no PEM block")

	_, err = directory.ReadGatewayToken()
	require.NoError(t, err)
	writeFile(t, filepath.Join(path, GatewayTokenFileName), "\n")
	_, err = directory.ReadGatewayToken()
	requireOneLineError(t, err, "holds 0 characters")
}

func TestInitializeWritesNothingAfterInvalidOptions(t *testing.T) {
	for expected, change := range map[string]func(*InitOptions){
		"replica count is 3":   func(o *InitOptions) { o.ReplicaCount = 3 },
		"replica count is -1":  func(o *InitOptions) { o.ReplicaCount = -1 },
		"host count is 5":      func(o *InitOptions) { o.Hosts = []string{"a", "b", "c", "d", "e"} },
		`has host "host0:80"`:  func(o *InitOptions) { o.Hosts = []string{"host0:80"} },
		"base port is 65521":   func(o *InitOptions) { o.BasePort = 65521 },
		"interval is 0 blocks": func(o *InitOptions) { o.Checkpoint.IntervalBlocks = 0 },
	} {
		directory := filepath.Join(t.TempDir(), "cluster")
		options := NewInitOptions(4)
		change(&options)
		_, err := Initialize(directory, options, createDataDirectory)
		requireOneLineError(t, err, expected)
		if _, err := os.Stat(directory); err == nil {
			t.Errorf("%s: %s was created", expected, directory)
		}
	}
}

func TestInitializeNeverOverwrites(t *testing.T) {
	path := createReplicaDirectory(t)
	_, err := Initialize(filepath.Dir(path), NewInitOptions(4), createDataDirectory)
	requireOneLineError(t, err, "is not empty")
	requireOneLineError(t, CreateMember(path, "bank", NewAddresses("bank.example", DefaultBasePort)), "is not empty")
	directory, err := LoadDirectory(path)
	require.NoError(t, err)
	_, err = directory.ReadReplicaKey()
	require.NoError(t, err)
}

func TestSetupFromDescriptors(t *testing.T) {
	root := t.TempDir()
	var members []Member
	for _, name := range []string{"a", "b", "c", "d"} {
		require.NoError(t, CreateMember(filepath.Join(root, name), name, NewAddresses(name+".example", DefaultBasePort)))
		member, err := LoadDescriptor(filepath.Join(root, name, DescriptorFileName))
		require.NoError(t, err)
		members = append(members, member)
	}
	options := NewClusterOptions()
	options.GenesisFile = []byte(genesisContent)
	cluster, err := AssembleCluster(members, options)
	require.NoError(t, err)
	_, err = AssembleCluster(append(members, members[0]), options)
	requireOneLineError(t, err, "is already used by replica 0")

	path := filepath.Join(root, "c")
	_, err = JoinCluster(path, cluster, nil, createDataDirectory)
	requireOneLineError(t, err, "needs the accounts file")
	_, err = JoinCluster(path, cluster, []byte("other accounts"), createDataDirectory)
	requireOneLineError(t, err, "but the cluster file expects")
	cluster.Replicas[2].GatewayAddress = "0.0.0.0:80"
	_, err = JoinCluster(path, cluster, options.GenesisFile, createDataDirectory)
	requireOneLineError(t, err, "but descriptor.toml has")
	cluster.Replicas[2].Member = members[2]
	_, err = JoinCluster(path, cluster, options.GenesisFile, createDataDirectory)
	require.NoError(t, err)

	directory, err := LoadDirectory(path)
	require.NoError(t, err)
	genesis, err := directory.OpenGenesisFile()
	require.NoError(t, err)
	defer genesis.Close()
	content, err := io.ReadAll(genesis)
	require.NoError(t, err)
	if directory.Self.ID != 2 || string(content) != genesisContent {
		t.Errorf("replica %d has genesis %q, expected replica 2 with %q", directory.Self.ID, content, genesisContent)
	}

	// A lost disk must not get a second genesis log.
	require.NoError(t, os.RemoveAll(directory.GetDataPath()))
	_, err = JoinCluster(path, cluster, options.GenesisFile, createDataDirectory)
	requireOneLineError(t, err, "already initialized")
}

func FuzzLoadFiles(f *testing.F) {
	path := createReplicaDirectory(f)
	for _, name := range []string{ClusterFileName, DescriptorFileName, ReplicaKeyFileName} {
		content, err := os.ReadFile(filepath.Join(path, name))
		require.NoError(f, err)
		f.Add(string(content))
	}
	f.Add("[tuning]\nbatch_interval = '1ms'\n[listen]\npeer = '0.0.0.0:1'\n")
	f.Fuzz(func(t *testing.T, content string) {
		inputPath := writeFile(t, filepath.Join(t.TempDir(), "input"), content)
		if cluster, err := LoadCluster(inputPath); err == nil && cluster.ToProtocol().MaxFaulty() < 1 {
			t.Errorf("accepted a cluster of %d replicas", len(cluster.Replicas))
		}
		if member, err := LoadDescriptor(inputPath); err == nil && member.Name == "" {
			t.Error("accepted a descriptor without a name")
		}
		if key, err := ReadPrivateKey(inputPath); err == nil && len(key) != ed25519.PrivateKeySize {
			t.Errorf("accepted a key of %d bytes", len(key))
		}
		if settings, err := loadSettings(inputPath, NewAddresses(LoopbackHost, DefaultBasePort), 4, protocol.NewDefaultParameters(4)); err == nil && settings.Tuning.BatchInterval < 0 {
			t.Errorf("accepted batch interval %s", settings.Tuning.BatchInterval)
		}
	})
}

func createDataDirectory(directory *Directory) error {
	return os.Mkdir(directory.GetDataPath(), replicaDirectoryMode)
}

func TestMountedSecretsMayBeReadableByTheirGroup(t *testing.T) {
	path := createReplicaDirectory(t)
	directory, err := LoadDirectory(path)
	require.NoError(t, err)
	for mode, isAccepted := range map[os.FileMode]bool{0o400: true, 0o440: true, 0o444: false, 0o460: false} {
		require.NoError(t, errors.Join(os.Chmod(filepath.Join(path, ReplicaKeyFileName), mode), os.Chmod(filepath.Join(path, GatewayTokenFileName), mode)))
		_, keyError := directory.ReadReplicaKey()
		_, tokenError := directory.ReadGatewayToken()
		if (keyError == nil) != isAccepted || (tokenError == nil) != isAccepted {
			t.Errorf("mode %04o: errors are %v and %v", mode, keyError, tokenError)
		}
	}
}

func TestRemovedTuningKeysGiveOneWarning(t *testing.T) {
	path := createReplicaDirectory(t)
	for content, expected := range map[string]string{
		"status_interval = '2s'\nbase_timeout = '10s'\nblock_interval = '1s'":                                "status_interval is shared by all replicas, in [protocol] of cluster.toml, and is 100ms",
		"lane_weight = 1048576\nbroadcast_votes = true\npropose_eagerly = false\nfreeze_view_timers = false": "broadcast_votes is replaced",
	} {
		writeFile(t, filepath.Join(path, SettingsFileName), "[tuning]\n"+content)
		directory, err := LoadDirectory(path)
		require.NoError(t, err)
		requireOneLineError(t, errors.New(directory.Settings.Warning), expected)
	}
}
