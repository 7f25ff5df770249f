package simulation

import (
	"bytes"
	"cmp"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// plainKey signs by concatenating the digest and its public key. Anyone could forge that, but Byzantine replicas
// sign only through their own Signer, and a check costs nanoseconds instead of 40 µs.
type plainKey signing.PublicKey

const (
	replicaKeyTag  = 1
	clientKeyTag   = 2
	operatorKeyTag = 3
	// keyGenerationIndex is the byte of a key that a rotation increments. Those before it name the owner.
	keyGenerationIndex = 3
)

func newPlainKey(tag byte, index int) plainKey { return plainKey{tag, byte(index >> 8), byte(index)} }

// Sign implements signing.Signer.
func (k plainKey) Sign(digest signing.Digest) (signature signing.Signature) {
	copy(signature[copy(signature[:], digest[:]):], k[:])
	return signature
}

// findSigner returns the signer of any replica key that the member has had or will have.
func (p *process) findSigner(key signing.PublicKey) signing.Signer {
	if own := newPlainKey(replicaKeyTag, int(p.replica)); !bytes.HasPrefix(key[:], own[:keyGenerationIndex]) {
		return nil
	}
	return plainKey(key)
}

type plainVerifier struct{}

// Verify implements signing.Verifier.
func (plainVerifier) Verify(checks ...signing.Check) bool {
	for index := range checks {
		check := &checks[index]
		if !bytes.Equal(check.Signature[:32], check.Digest[:]) || !bytes.Equal(check.Signature[32:], check.Key[:]) {
			return false
		}
	}
	return true
}

func newCluster(config *Config) *protocol.Committee {
	var replicaKeys []signing.PublicKey
	var clientKeys []protocol.ClientKey
	for index := range config.Size {
		replicaKeys = append(replicaKeys, signing.PublicKey(newPlainKey(replicaKeyTag, index)))
	}
	for index := range config.ClientCount {
		clientKeys = append(clientKeys, protocol.ClientKey{
			Member: protocol.MemberID(index % config.Size), PublicKey: signing.PublicKey(newPlainKey(clientKeyTag, index)),
		})
	}
	for index := 0; config.HasOperators && index < config.Size; index++ {
		clientKeys = append(clientKeys, protocol.ClientKey{Member: protocol.MemberID(index), PublicKey: signing.PublicKey(newPlainKey(operatorKeyTag, index))})
	}
	configuration := protocol.NewGenesisConfiguration(replicaKeys, clientKeys)
	configuration.CheckpointBytes, configuration.CheckpointBlocks = config.CheckpointBytes, config.CheckpointBlocks
	configuration.Version = cmp.Or(config.Version, configuration.Version)
	configuration.LaneWeight = cmp.Or(uint32(config.LaneWeight), configuration.LaneWeight)
	return protocol.NewCommittee(protocol.Hash{1}, configuration, plainVerifier{})
}
