package localcluster

import (
	"fmt"
	"path/filepath"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
)

// LoadCluster reads the cluster file of directory, and appends an entry for each further replica directory. The
// result gives names and addresses; it is the genesis committee only if there is no such directory.
func LoadCluster(directory string) (*config.Cluster, error) {
	cluster, err := config.LoadClusterIn(directory)
	for err == nil && config.IsReplicaDirectory(config.GetReplicaPath(directory, len(cluster.Replicas))) {
		joiner := config.Replica{ID: len(cluster.Replicas)}
		joiner.Member, err = config.LoadDescriptor(filepath.Join(config.GetReplicaPath(directory, joiner.ID), config.DescriptorFileName))
		cluster.Replicas = append(cluster.Replicas, joiner)
	}
	return cluster, err
}

// PrepareJoiners writes the next joinerCount replica directories of the cluster that options initialized, on the
// next ports. Their numbers are right if the members admit them in order.
func PrepareJoiners(directory string, options config.InitOptions, joinerCount int) error {
	cluster, err := config.LoadClusterIn(directory)
	for id := options.ReplicaCount; err == nil && id < options.ReplicaCount+joinerCount; id++ {
		path, addresses := config.GetReplicaPath(directory, id), config.NewAddresses(config.LoopbackHost, options.BasePort+config.PortsPerReplica*id)
		if err = config.CreateMember(path, fmt.Sprint("member-", id), addresses); err == nil {
			err = config.JoinRunningCluster(path, cluster, options.GenesisFile)
		}
	}
	return err
}

// ListStoredRoles returns the replicas that are voters and observers in the latest epoch that any directory knows.
func (c *Cluster) ListStoredRoles() (voters, observers []int, _ error) {
	var latest *protocol.Committee
	for _, id := range c.ListIDs() {
		known, err := config.LoadClusterIn(config.GetReplicaPath(c.Directory, id))
		if err != nil {
			return nil, nil, err
		}
		if committee := known.GetEpochs().Latest(); latest == nil || committee.Epoch > latest.Epoch {
			latest = committee
		}
	}
	for _, id := range c.ListIDs() {
		if member := protocol.MemberID(id); latest.IsVoter(member) {
			voters = append(voters, id)
		} else if latest.IsActive(member) {
			observers = append(observers, id)
		}
	}
	return voters, observers, nil
}
