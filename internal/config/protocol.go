package config

import (
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// ToProtocol returns the cluster as replicas and clients use it, with a new Ed25519 verifier.
func (c *Cluster) ToProtocol() *protocol.Committee {
	var replicaKeys []signing.PublicKey
	var clientKeys []protocol.ClientKey
	for _, replica := range c.Replicas {
		member := protocol.MemberID(replica.ID)
		replicaKeys = append(replicaKeys, signing.PublicKey(replica.ReplicaKey))
		clientKeys = append(clientKeys,
			protocol.ClientKey{Member: member, PublicKey: signing.PublicKey(replica.ClientKey)},
			protocol.ClientKey{Member: member, PublicKey: signing.PublicKey(replica.GatewayKey)})
	}
	configuration := protocol.NewGenesisConfiguration(replicaKeys, clientKeys)
	configuration.Version, configuration.Parameters = protocol.Version(c.FormatVersion), c.GetParameters()
	committee := protocol.NewCommittee(protocol.Hash(c.Fingerprint), configuration, signing.NewVerifier())
	committee.GenesisParticipants = c.applicants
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
