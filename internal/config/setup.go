package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"mirova.example/viewsync/payment"
)

// ClusterOptions are the parameters of a new cluster that all members must agree on.
type ClusterOptions struct {
	Name     string
	Currency string
	// AccountsPath names a CSV file of opening accounts, whose content the caller has validated.
	// If it is empty, the cluster has AccountCount generated accounts.
	AccountsPath string
	AccountCount uint64
	Checkpoint   Checkpoint
}

// NewClusterOptions returns the defaults.
func NewClusterOptions() ClusterOptions {
	return ClusterOptions{
		Name:         "viewsync",
		Currency:     payment.DefaultCurrencyCode,
		AccountCount: 100_000,
		Checkpoint:   Checkpoint{IntervalBytes: 32 << 20, IntervalBlocks: 4096},
	}
}

// CreateMember generates one member's keys, gateway token and descriptor in directory, which must be
// absent or empty.
func CreateMember(directory, name string, addresses Addresses) error {
	secrets, err := generateSecrets(name, addresses)
	if err != nil {
		return err
	}
	if err := createEmptyDirectory(directory, replicaDirectoryMode); err != nil {
		return err
	}
	if err := secrets.write(directory); err != nil {
		return err
	}
	return syncDirectory(directory)
}

// AssembleCluster builds a cluster in which members[i] runs replica i. Equal arguments give an equal
// fingerprint.
func AssembleCluster(members []Member, options ClusterOptions) (*Cluster, error) {
	cluster := &Cluster{
		FormatVersion: FormatVersion,
		Name:          options.Name,
		Currency:      options.Currency,
		Genesis:       Genesis{AccountCount: options.AccountCount},
		Checkpoint:    options.Checkpoint,
	}
	if options.AccountsPath != "" {
		hash, err := hashFile(options.AccountsPath)
		if err != nil {
			return nil, err
		}
		cluster.Genesis = Genesis{FileSHA256: &hash}
	}
	for id, member := range members {
		cluster.Replicas = append(cluster.Replicas, Replica{ID: id, Member: member})
	}
	if err := cluster.validate(); err != nil {
		return nil, err
	}
	cluster.Fingerprint = cluster.computeFingerprint()
	return cluster, nil
}

// JoinCluster completes a directory that CreateMember wrote: it adds the genesis file, the cluster
// file and the genesis log. It refuses a directory that already has any of them, because a second
// genesis log would make the replica forget its votes without noticing.
func JoinCluster(path string, cluster *Cluster, accountsPath string) (*Directory, error) {
	directory, err := loadDirectoryForCluster(path, cluster)
	if err != nil {
		return nil, err
	}
	if _, err := directory.ReadReplicaKey(); err != nil {
		return nil, err
	}
	for _, name := range []string{ClusterFileName, DataDirectoryName} {
		if _, err := os.Lstat(filepath.Join(path, name)); !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%s is already initialized: it has %s, which is never overwritten", path, name)
		}
	}
	if err := directory.copyGenesisFile(accountsPath); err != nil {
		return nil, err
	}
	if err := cluster.Write(filepath.Join(path, ClusterFileName)); err != nil {
		return nil, err
	}
	if err := directory.formatStore(); err != nil {
		return nil, err
	}
	return directory, syncDirectory(path)
}

func (d *Directory) copyGenesisFile(accountsPath string) error {
	switch genesis := d.Cluster.Genesis; {
	case !genesis.HasFile() && accountsPath == "":
		return nil
	case !genesis.HasFile():
		return fmt.Errorf("the cluster file has %d generated accounts and does not use %s", genesis.AccountCount, accountsPath)
	case accountsPath == "":
		return fmt.Errorf("the cluster file needs the accounts file with SHA-256 %s", genesis.FileSHA256)
	}
	source, err := d.Cluster.Genesis.openFile(accountsPath)
	if err != nil {
		return err
	}
	defer source.Close()
	return copyToNewFile(filepath.Join(d.Path, GenesisFileName), source, secretFileMode)
}

func (d *Directory) formatStore() error {
	return os.MkdirAll(d.GetStorePath(), replicaDirectoryMode)
}
