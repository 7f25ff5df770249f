package config

import (
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// ToProtocol returns the cluster as replicas and clients use it, with a new Ed25519 verifier.
func (c *Cluster) ToProtocol() *protocol.Cluster {
	cluster := &protocol.Cluster{
		ID:               protocol.Hash(c.Fingerprint),
		CheckpointBytes:  c.Checkpoint.IntervalBytes,
		CheckpointBlocks: c.Checkpoint.IntervalBlocks,
		Verifier:         signing.NewVerifier(),
	}
	for _, replica := range c.Replicas {
		member := protocol.ReplicaID(replica.ID)
		cluster.ReplicaKeys = append(cluster.ReplicaKeys, signing.PublicKey(replica.ReplicaKey))
		cluster.ClientKeys = append(cluster.ClientKeys,
			protocol.ClientKey{Member: member, PublicKey: signing.PublicKey(replica.ClientKey)},
			protocol.ClientKey{Member: member, PublicKey: signing.PublicKey(replica.GatewayKey)})
	}
	return cluster
}

// GetClientKeyID returns the index of ClientKey in protocol.Cluster.ClientKeys.
func (r Replica) GetClientKeyID() protocol.KeyID {
	return protocol.KeyID(2 * r.ID)
}

// GetGatewayKeyID returns the index of GatewayKey in protocol.Cluster.ClientKeys.
func (r Replica) GetGatewayKeyID() protocol.KeyID {
	return r.GetClientKeyID() + 1
}
