package localcluster

import (
	"os"
	"path/filepath"

	"mirova.example/viewsync/internal/config"
)

// RewriteAddresses applies change to each replica in the cluster file of a member's directory, so that only that
// member dials the new addresses.
func RewriteAddresses(memberDirectory string, change func(replica *config.Replica)) error {
	path := filepath.Join(memberDirectory, config.ClusterFileName)
	cluster, err := config.LoadCluster(path)
	if err != nil {
		return err
	}
	for id := range cluster.Replicas {
		change(&cluster.Replicas[id])
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return cluster.Write(path)
}
