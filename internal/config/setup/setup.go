// Package setup creates replica directories together with their genesis logs.
package setup

import (
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// Initialize writes the cluster file and every replica directory; see config.Initialize.
func Initialize(directory string, options config.InitOptions) (*config.Cluster, error) {
	return config.Initialize(directory, options, func(replica *config.Directory) error { return formatStore(replica) })
}

// CreateMember is config.CreateMember, and adds the join token.
func CreateMember(path, name string, addresses config.Addresses) error {
	if err := config.CreateMember(path, name, addresses); err != nil {
		return err
	}
	return writeJoinToken(path)
}

// JoinCluster completes one member's directory; see config.JoinCluster. Without a valid join token, the keys may have
// voted before, so the genesis log is marked as unverified.
func JoinCluster(path string, cluster *config.Cluster, genesisFile []byte) (*config.Directory, error) {
	return config.JoinCluster(path, cluster, genesisFile, func(staged *config.Directory) error {
		isFirstJoin, err := hasValidJoinToken(path)
		if err != nil {
			return err
		}
		if !isFirstJoin {
			return formatStore(staged, groupcommit.RegisterUnverifiedGenesis)
		}
		if err := formatStore(staged); err != nil {
			return err
		}
		return removeJoinToken(path)
	})
}

func formatStore(directory *config.Directory, flagRegisters ...storage.Register) error {
	identity := storage.Identity{ClusterID: protocol.Hash(directory.Cluster.Fingerprint), Replica: protocol.MemberID(directory.Self.ID)}
	return storage.Format(storage.NewDirectory(directory.GetStorePath()), identity, flagRegisters...)
}
