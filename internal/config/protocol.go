package config

import (
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// ToProtocol returns the cluster as replicas and clients use it, with a new Ed25519 verifier.
func (c *Cluster) ToProtocol() *protocol.Committee {
	committee := &protocol.Committee{
		ClusterID:        protocol.Hash(c.Fingerprint),
		CheckpointBytes:  c.Checkpoint.IntervalBytes,
		CheckpointBlocks: c.Checkpoint.IntervalBlocks,
		Verifier:         signing.NewVerifier(),
	}
	for _, replica := range c.Replicas {
		member := protocol.MemberID(replica.ID)
		committee.ReplicaKeys = append(committee.ReplicaKeys, signing.PublicKey(replica.ReplicaKey))
		committee.ClientKeys = append(committee.ClientKeys,
			protocol.ClientKey{Member: member, PublicKey: signing.PublicKey(replica.ClientKey)},
			protocol.ClientKey{Member: member, PublicKey: signing.PublicKey(replica.GatewayKey)})
	}
	return committee
}

// GetClientKeyID returns the index of ClientKey in protocol.Committee.ClientKeys.
func (r Replica) GetClientKeyID() protocol.KeyID {
	return protocol.KeyID(2 * r.ID)
}

// GetGatewayKeyID returns the index of GatewayKey in protocol.Committee.ClientKeys.
func (r Replica) GetGatewayKeyID() protocol.KeyID {
	return r.GetClientKeyID() + 1
}
