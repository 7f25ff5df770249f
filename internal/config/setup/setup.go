// Package setup creates replica directories together with their genesis logs.
package setup

import (
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// Initialize writes the cluster file and every replica directory; see config.Initialize.
func Initialize(directory string, options config.InitOptions) (*config.Cluster, error) {
	return config.Initialize(directory, options, formatStore)
}

// JoinCluster completes one member's directory; see config.JoinCluster.
func JoinCluster(path string, cluster *config.Cluster, genesisFile []byte) (*config.Directory, error) {
	return config.JoinCluster(path, cluster, genesisFile, formatStore)
}

func formatStore(directory *config.Directory) error {
	identity := storage.Identity{ClusterID: protocol.Hash(directory.Cluster.Fingerprint), Replica: protocol.MemberID(directory.Self.ID)}
	return storage.Format(storage.NewDirectory(directory.GetStorePath()), identity)
}
