package config

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/durablefile"
)

// ClusterOptions are the parameters of a new cluster that all members must agree on.
type ClusterOptions struct {
	Name     string
	Currency string
	// GenesisFile is the content of genesis.bin. If it is nil, the cluster
	// has AccountCount generated accounts.
	GenesisFile  []byte
	AccountCount uint64
	// Checkpoint.IntervalBytes is chosen from the number of accounts if it is 0.
	Checkpoint Checkpoint
	// A zero in Protocol selects the default for the number of replicas.
	Protocol    Protocol
	Application map[string]string
}

// NewClusterOptions returns the defaults.
func NewClusterOptions() ClusterOptions {
	return ClusterOptions{
		Name:         "viewsync",
		Currency:     "EUR",
		AccountCount: 100_000,
		Checkpoint:   Checkpoint{IntervalBlocks: 8192},
	}
}

// CreateMember generates one member's keys, gateway token and descriptor in directory, which must be
// absent or hold at most settings.toml, whose [keys] commands then store the keys.
func CreateMember(directory, name string, addresses Addresses) error {
	secrets, err := generateSecrets(name, addresses)
	if err != nil {
		return err
	}
	if err := createEmptyDirectory(directory, replicaDirectoryMode, SettingsFileName); err != nil {
		return err
	}
	if err := secrets.write(directory); err != nil {
		return err
	}
	return durablefile.Sync(directory)
}

// getDefaultCheckpointBytes makes the interval at least as large as the balances, which a checkpoint writes.
func getDefaultCheckpointBytes(options ClusterOptions) uint64 {
	const minimum, bytesPerAccount, genesisBytesPerAccount = 32 << 20, 8, 45
	accountCount := options.AccountCount
	if options.GenesisFile != nil {
		accountCount = uint64(len(options.GenesisFile)) / genesisBytesPerAccount
	}
	return max(minimum, accountCount*bytesPerAccount)
}

// AssembleCluster builds a cluster in which members[i] runs replica i, and participants follow them. Equal arguments
// give an equal fingerprint.
func AssembleCluster(members []Member, options ClusterOptions, participants ...Member) (*Cluster, error) {
	cluster := &Cluster{
		FormatVersion: FormatVersion,
		Name:          options.Name,
		Currency:      options.Currency,
		Genesis:       Genesis{AccountCount: options.AccountCount},
		Checkpoint:    options.Checkpoint,
		Protocol:      options.Protocol.applyDefaults(len(members)),
		Application:   options.Application,
	}
	if cluster.Checkpoint.IntervalBytes == 0 {
		cluster.Checkpoint.IntervalBytes = getDefaultCheckpointBytes(options)
	}
	if options.GenesisFile != nil {
		hash := Hex32(sha256.Sum256(options.GenesisFile))
		cluster.Genesis = Genesis{FileSHA256: &hash}
	}
	for id, member := range members {
		cluster.Replicas = append(cluster.Replicas, Replica{ID: id, Member: member})
	}
	for index, member := range participants {
		cluster.Participants = append(cluster.Participants, Replica{ID: len(members) + index, Member: member})
	}
	if err := cluster.validate(); err != nil {
		return nil, err
	}
	cluster.Fingerprint = cluster.computeFingerprint()
	return cluster, nil
}

// StoreFormatter writes the genesis log of a directory. Package setup supplies it, so that clients
// link no storage code.
type StoreFormatter func(*Directory) error

// JoinCluster completes a directory that CreateMember wrote: it adds the genesis file, the cluster
// file and the genesis log. It refuses a directory that has been completed, because a second
// genesis log would make the replica forget its votes without noticing.
func JoinCluster(path string, cluster *Cluster, genesisFile []byte, formatStore StoreFormatter) (*Directory, error) {
	if err := cluster.Genesis.checkFile(genesisFile); err != nil {
		return nil, err
	}
	if err := checkJoinMarker(path, cluster); err != nil {
		return nil, err
	}
	directory, err := completeDirectory(path, cluster, genesisFile, formatStore)
	if err != nil {
		return nil, err
	}
	// The marker comes last, so that it never refuses the repeat of an interrupted join.
	if err := writeJoinMarker(path, cluster); err != nil {
		return nil, fmt.Errorf("%s is initialized and its replica can start, but %s may not record the join: %w", path, DescriptorFileName, err)
	}
	return directory, nil
}

// completeDirectory is JoinCluster for a genesisFile that is known to match cluster.
func completeDirectory(path string, cluster *Cluster, genesisFile []byte, formatStore StoreFormatter) (*Directory, error) {
	if err := checkGenesisKeys(path, cluster); err != nil {
		return nil, err
	}
	directory, err := LoadDirectoryForCluster(path, cluster.WithEpochs(protocol.NewEpochs(cluster.ToProtocol())))
	if err != nil {
		return nil, err
	}
	if _, err := directory.ReadReplicaKey(); err != nil {
		return nil, err
	}
	if directory.Self.Member != directory.descriptor {
		return nil, fmt.Errorf("the cluster file lists replica %d as %q with addresses %v, but %s has %q with %v",
			directory.Self.ID, directory.Self.Name, directory.Self.Addresses,
			DescriptorFileName, directory.descriptor.Name, directory.descriptor.Addresses)
	}
	return directory, installClusterFiles(path, cluster, genesisFile, func(stagingPath string) error {
		staged := *directory
		staged.Path = stagingPath
		return formatStore(&staged)
	})
}

// checkGenesisKeys refuses an entry of the cluster file that has some keys of the descriptor in path, but not exactly
// those. Such a directory is not that of a later member.
func checkGenesisKeys(path string, cluster *Cluster) error {
	descriptor, err := LoadDescriptor(filepath.Join(path, DescriptorFileName))
	if err != nil {
		return err
	}
	expected := descriptor.ListKeys()
	for _, replica := range cluster.Replicas {
		if listed := replica.ListKeys(); listed != expected && slices.ContainsFunc(listed[:], func(key Hex32) bool { return slices.Contains(expected[:], key) }) {
			return fmt.Errorf("the cluster file lists replica %d with the replica, client and gateway keys %v, but %s has %v", replica.ID, listed, DescriptorFileName, expected)
		}
	}
	return nil
}

// JoinRunningCluster is JoinCluster for keys that are not those of genesis. It writes the known epochs and no
// log, so the replica starts as after a lost disk.
func JoinRunningCluster(path string, cluster *Cluster, genesisFile []byte) error {
	if err := cluster.Genesis.checkFile(genesisFile); err != nil {
		return err
	}
	return installClusterFiles(path, cluster, genesisFile, func(stagingPath string) error { return SaveEpochs(stagingPath, cluster.GetEpochs()) })
}

func (g Genesis) checkFile(content []byte) error {
	switch {
	case !g.HasFile() && content == nil:
		return nil
	case !g.HasFile():
		return fmt.Errorf("the cluster has %d generated accounts and takes no accounts file", g.AccountCount)
	case content == nil:
		return errors.New("the cluster needs the accounts file that it was assembled from; pass it with --accounts")
	}
	return g.checkHash("the accounts file", sha256.Sum256(content))
}
