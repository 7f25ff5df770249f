package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/durablefile"
)

// initializeConcurrency is the number of replica directories written at once; the time goes to fsync.
const initializeConcurrency = 16

// InitOptions describe a trial cluster, whose keys are all generated on one machine.
type InitOptions struct {
	ClusterOptions
	ReplicaCount int
	// ParticipantCount members have no replica. Their gateways have the ports after those of the replicas.
	ParticipantCount int
	// Hosts are assigned round-robin: replica i runs on Hosts[i % len(Hosts)].
	Hosts []string
	// BasePort is the first of the PortsPerReplica * ReplicaCount consecutive ports.
	BasePort int
}

// NewInitOptions returns the defaults for replicaCount replicas on loopback.
func NewInitOptions(replicaCount int) InitOptions {
	return InitOptions{
		ClusterOptions: NewClusterOptions(),
		ReplicaCount:   replicaCount,
		Hosts:          []string{LoopbackHost},
		BasePort:       DefaultBasePort,
	}
}

// Validate checks the replica count, the host count and the port range.
func (o InitOptions) Validate() error {
	if err := validateReplicaCount(o.ReplicaCount); err != nil {
		return err
	}
	if len(o.Hosts) == 0 || len(o.Hosts) > o.ReplicaCount {
		return fmt.Errorf("host count is %d, expected 1 to %d, the replica count", len(o.Hosts), o.ReplicaCount)
	}
	if o.ParticipantCount < 0 || o.ParticipantCount > protocol.MaxParticipants {
		return fmt.Errorf("participant count is %d, expected 0 to %d", o.ParticipantCount, protocol.MaxParticipants)
	}
	if highest := maxPort + 1 - PortsPerReplica*o.ReplicaCount - o.ParticipantCount; o.BasePort < 1 || o.BasePort > highest {
		return fmt.Errorf("base port is %d, expected 1 to %d for %d replicas", o.BasePort, highest, o.ReplicaCount)
	}
	return nil
}

func (o InitOptions) getAddresses(id int) Addresses {
	if id >= o.ReplicaCount {
		return NewParticipantAddresses(o.BasePort + PortsPerReplica*o.ReplicaCount + id - o.ReplicaCount)
	}
	return NewAddresses(o.Hosts[id%len(o.Hosts)], o.BasePort+PortsPerReplica*id)
}

// Initialize writes the cluster file and every member's directory into directory, which must be absent
// or empty. After an error it holds nothing that Initialize wrote.
func Initialize(directory string, options InitOptions, formatStore StoreFormatter) (*Cluster, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	secrets := make([]*memberSecrets, options.ReplicaCount+options.ParticipantCount)
	members := make([]Member, len(secrets))
	for id := range members {
		generated, err := generateSecrets("member-"+strconv.Itoa(id), options.getAddresses(id))
		if err != nil {
			return nil, err
		}
		secrets[id], members[id] = generated, generated.member
	}
	cluster, err := AssembleCluster(members[:options.ReplicaCount], options.ClusterOptions, members[options.ReplicaCount:]...)
	if err != nil {
		return nil, err
	}
	if err := createEmptyDirectory(directory, publicDirectoryMode); err != nil {
		return nil, err
	}
	// Creating the cluster file is exclusive, so of two concurrent calls only one writes or removes anything.
	clusterPath := filepath.Join(directory, ClusterFileName)
	if err := cluster.Write(clusterPath); err != nil {
		return nil, err
	}
	if err := writeMemberDirectories(directory, cluster, secrets, options.GenesisFile, formatStore); err != nil {
		for id := range members {
			err = errors.Join(err, os.RemoveAll(cluster.GetGenesisMemberPath(directory, id)))
		}
		return nil, errors.Join(err, os.Remove(clusterPath))
	}
	return cluster, durablefile.Sync(directory)
}

func writeMemberDirectories(directory string, cluster *Cluster, secrets []*memberSecrets, genesisFile []byte, formatStore StoreFormatter) error {
	var group errgroup.Group
	group.SetLimit(initializeConcurrency)
	for id := range secrets {
		group.Go(func() error {
			path := cluster.GetGenesisMemberPath(directory, id)
			if err := os.Mkdir(path, replicaDirectoryMode); err != nil {
				return err
			}
			if err := secrets[id].write(path); err != nil {
				return err
			}
			if id >= len(cluster.Replicas) {
				return completeGenesisParticipant(directory, cluster, id)
			}
			_, err := completeDirectory(path, cluster, genesisFile, formatStore)
			return err
		})
	}
	return group.Wait()
}
