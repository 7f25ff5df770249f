// Package config reads, validates and creates the files that describe a cluster: the public cluster
// file that all members share, and each member's replica directory with its private keys.
package config

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path/filepath"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const (
	// FormatVersion is the version of the cluster file and of descriptors.
	FormatVersion = 1
	// MaxAccountCount bounds the number of generated accounts.
	MaxAccountCount = 100_000_000

	minCheckpointBytes = 4096
)

// Cluster is the content of cluster.toml. It holds no secret.
type Cluster struct {
	FormatVersion int `toml:"format_version"`
	// Fingerprint is the cluster ID, which every signature covers.
	Fingerprint Hex32      `toml:"fingerprint" comment:"SHA-256 of everything below except addresses and member names. Only those may be edited."`
	Name        string     `toml:"name"`
	Currency    string     `toml:"currency"`
	Genesis     Genesis    `toml:"genesis"`
	Checkpoint  Checkpoint `toml:"checkpoint"`
	Replicas    []Replica  `toml:"replicas"`
}

// Genesis selects the opening accounts: those of genesis.bin if FileSHA256 is set, otherwise
// AccountCount generated ones.
type Genesis struct {
	AccountCount uint64 `toml:"account_count,omitempty"`
	FileSHA256   *Hex32 `toml:"file_sha256,omitempty"`
}

// HasFile reports whether the opening accounts come from genesis.bin.
func (g Genesis) HasFile() bool {
	return g.FileSHA256 != nil
}

// Checkpoint holds the intervals at which replicas take snapshots.
type Checkpoint struct {
	IntervalBytes  uint64 `toml:"interval_bytes"`
	IntervalBlocks uint64 `toml:"interval_blocks"`
}

// Replica is one [[replicas]] table. Member i runs replica i.
type Replica struct {
	ID int `toml:"id"`
	Member
}

// LoadCluster reads and validates the cluster file at path.
func LoadCluster(path string) (*Cluster, error) {
	var cluster Cluster
	if err := readVersionedFile(path, &cluster); err != nil {
		return nil, err
	}
	if err := cluster.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if actual := cluster.computeFingerprint(); actual != cluster.Fingerprint {
		return nil, fmt.Errorf("%s: content has fingerprint %s, expected %s; only addresses and member names may be edited",
			path, actual, cluster.Fingerprint)
	}
	return &cluster, nil
}

// LoadClusterIn reads the cluster file of a cluster directory or of a replica directory.
func LoadClusterIn(directory string) (*Cluster, error) {
	return LoadCluster(filepath.Join(directory, ClusterFileName))
}

// GetCurrency returns the cluster's currency.
func (c *Cluster) GetCurrency() payment.Currency {
	currency, _ := payment.LookupCurrency(c.Currency) // validate accepted it.
	return currency
}

// ListIDs returns the IDs of all replicas.
func (c *Cluster) ListIDs() []int {
	ids := make([]int, len(c.Replicas))
	for id := range ids {
		ids[id] = id
	}
	return ids
}

// Write creates the cluster file at path. It fails if the file exists.
func (c *Cluster) Write(path string) error {
	return writeTOMLFile(path, c)
}

func validateReplicaCount(replicaCount int) error {
	if replicaCount < protocol.MinReplicas || replicaCount > protocol.MaxReplicas {
		return fmt.Errorf("replica count is %d, expected %d to %d", replicaCount, protocol.MinReplicas, protocol.MaxReplicas)
	}
	return nil
}

func (c *Cluster) validate() error {
	if err := validateReplicaCount(len(c.Replicas)); err != nil {
		return err
	}
	if err := validateName(c.Name); err != nil {
		return fmt.Errorf("cluster %w", err)
	}
	currency, err := payment.LookupCurrency(c.Currency)
	switch {
	case err != nil:
		return err
	case currency.Code != c.Currency:
		return fmt.Errorf("currency is %q, expected %q", c.Currency, currency.Code)
	case c.Genesis.HasFile() && c.Genesis.AccountCount != 0:
		return fmt.Errorf("genesis has both file_sha256 and account_count %d, expected one of them", c.Genesis.AccountCount)
	case c.Genesis.AccountCount > MaxAccountCount:
		return fmt.Errorf("account count is %d, expected at most %d", c.Genesis.AccountCount, MaxAccountCount)
	case c.Checkpoint.IntervalBytes < minCheckpointBytes:
		return fmt.Errorf("checkpoint interval is %d bytes, expected at least %d", c.Checkpoint.IntervalBytes, minCheckpointBytes)
	case c.Checkpoint.IntervalBlocks == 0:
		return fmt.Errorf("checkpoint interval is %d blocks, expected at least 1", c.Checkpoint.IntervalBlocks)
	}
	return c.validateReplicas()
}

func (c *Cluster) validateReplicas() error {
	// Admin and gateway addresses are local to each host, so members may share them.
	ownerByValue := make(map[string]int)
	for index, replica := range c.Replicas {
		if replica.ID != index {
			return fmt.Errorf("[[replicas]] table at index %d has id %d, expected %d", index, replica.ID, index)
		}
		if err := replica.validate(); err != nil {
			return fmt.Errorf("replica %d: %w", index, err)
		}
		for _, value := range []string{
			"key " + replica.ReplicaKey.String(), "key " + replica.ClientKey.String(), "key " + replica.GatewayKey.String(),
			"name " + replica.Name, "address " + replica.PeerAddress, "address " + replica.ClientAddress,
		} {
			if owner, exists := ownerByValue[value]; exists {
				return fmt.Errorf("replica %d: %s is already used by replica %d", index, value, owner)
			}
			ownerByValue[value] = index
		}
	}
	return nil
}

// computeFingerprint hashes the content that replicas must agree on. Variable-length fields carry
// their length, so two different clusters have different encodings.
func (c *Cluster) computeFingerprint() Hex32 {
	var content []byte
	appendNumber := func(number uint64) { content = binary.BigEndian.AppendUint64(content, number) }
	appendBytes := func(field []byte) {
		appendNumber(uint64(len(field)))
		content = append(content, field...)
	}
	appendBytes([]byte("viewsync cluster"))
	appendNumber(uint64(c.FormatVersion))
	appendBytes([]byte(c.Name))
	appendBytes([]byte(c.Currency))
	appendNumber(c.Genesis.AccountCount)
	if c.Genesis.HasFile() {
		appendBytes(c.Genesis.FileSHA256[:])
	} else {
		appendBytes(nil)
	}
	appendNumber(c.Checkpoint.IntervalBytes)
	appendNumber(c.Checkpoint.IntervalBlocks)
	appendNumber(uint64(len(c.Replicas)))
	for _, replica := range c.Replicas {
		appendBytes(replica.ReplicaKey[:])
		appendBytes(replica.ClientKey[:])
		appendBytes(replica.GatewayKey[:])
	}
	return sha256.Sum256(content)
}
