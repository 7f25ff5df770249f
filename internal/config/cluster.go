// Package config reads, validates and creates the files that describe a cluster: the public cluster
// file that all members share, and each member's replica directory with its private keys.
package config

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/durablefile"
)

const (
	// FormatVersion is the version of new cluster files. A cluster of format n starts at protocol version n.
	FormatVersion = 6
	// MaxAccountCount bounds the number of generated accounts.
	MaxAccountCount = 100_000_000

	minCheckpointBytes = 4096
)

var currencyPattern = regexp.MustCompile(`^([A-Z]{3})?$`)

// Cluster is the content of cluster.toml. It holds no secret.
type Cluster struct {
	FormatVersion int `toml:"format_version"`
	// Fingerprint is the cluster ID, which every signature covers.
	Fingerprint Hex32  `toml:"fingerprint" comment:"SHA-256 of everything below except addresses and member names. Only those may be edited."`
	Name        string `toml:"name"`
	// Currency is empty in a cluster whose application has none.
	Currency   string     `toml:"currency,omitempty"`
	Genesis    Genesis    `toml:"genesis"`
	Checkpoint Checkpoint `toml:"checkpoint"`
	Protocol   Protocol   `toml:"protocol,omitempty"`
	// Application holds the application's parameters. Format 1 has neither it nor Protocol.
	Application map[string]string `toml:"application,omitempty"`
	Replicas    []Replica         `toml:"replicas"`
	// Participants are the first members without a replica. Their numbers follow those of Replicas.
	Participants []Replica `toml:"participants,omitempty"`

	// proofs lead from the file's committee to the latest known one. They are verified.
	proofs []*protocol.EpochProof
	// applicants is Participants as every committee shares it.
	applicants []protocol.Applicant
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

// LoadCluster reads and validates the cluster file at path, and any epoch proofs beside it.
func LoadCluster(path string) (*Cluster, error) {
	content, err := readSmallFile(path)
	if err != nil {
		return nil, err
	}
	cluster, err := decodeCluster(path, content)
	if err != nil {
		return nil, err
	}
	if err := cluster.validate(); err != nil {
		return nil, newInvalidFileError("%s: %w", path, err)
	}
	if actual := cluster.computeFingerprint(); actual != cluster.Fingerprint {
		return nil, newInvalidFileError("%s: content has fingerprint %s, expected %s; only addresses and member names may be edited",
			path, actual, cluster.Fingerprint)
	}
	if err := cluster.loadEpochs(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return cluster, nil
}

// LoadClusterIn reads the cluster file of a cluster directory or of a replica directory.
func LoadClusterIn(directory string) (*Cluster, error) {
	return LoadCluster(filepath.Join(directory, ClusterFileName))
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
	if err := writeTOMLFile(path, c); err != nil {
		return err
	}
	return durablefile.Sync(filepath.Dir(path))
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
	switch {
	case !currencyPattern.MatchString(c.Currency):
		return fmt.Errorf("currency %q is not an ISO 4217 code such as EUR", c.Currency)
	case c.FormatVersion == 1 && (c.Protocol != Protocol{} || len(c.Application) > 0):
		return errors.New("format_version 1 has no [protocol] or [application] table; only addresses and member names may be edited")
	case c.Genesis.HasFile() && c.Genesis.AccountCount != 0:
		return fmt.Errorf("genesis has both file_sha256 and account_count %d, expected one of them", c.Genesis.AccountCount)
	case c.Genesis.AccountCount > MaxAccountCount:
		return fmt.Errorf("account count is %d, expected at most %d", c.Genesis.AccountCount, MaxAccountCount)
	case c.Checkpoint.IntervalBytes < minCheckpointBytes:
		return fmt.Errorf("checkpoint interval is %d bytes, expected at least %d", c.Checkpoint.IntervalBytes, minCheckpointBytes)
	case c.Checkpoint.IntervalBlocks == 0:
		return fmt.Errorf("checkpoint interval is %d blocks, expected at least 1", c.Checkpoint.IntervalBlocks)
	}
	parameters := c.GetParameters()
	return cmp.Or(parameters.Validate(), c.validateReplicas(), c.validateParticipants())
}

func (c *Cluster) validateReplicas() error {
	// Admin and gateway addresses are local to each host, so members may share them.
	ownerByValue := make(map[string]int)
	for index, replica := range c.Replicas {
		if replica.ID != index {
			return fmt.Errorf("[[replicas]] table at index %d has id %d, expected %d", index, replica.ID, index)
		}
		if err := cmp.Or(replica.RequireReplica(), replica.validate()); err != nil {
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
	if c.FormatVersion > 1 {
		appendNumber(uint64(c.Protocol.BaseTimeout.Duration))
		appendNumber(uint64(c.Protocol.StatusInterval.Duration))
		appendNumber(uint64(c.Protocol.LaneWeight))
		for _, key := range slices.Sorted(maps.Keys(c.Application)) {
			appendBytes([]byte(key))
			appendBytes([]byte(c.Application[key]))
		}
	}
	// A participant's name is replicated state, unlike that of a replica.
	for index := range c.applicants {
		appendBytes(protocol.Encode(&c.applicants[index]))
	}
	return sha256.Sum256(content)
}
