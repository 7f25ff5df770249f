package simulation

import (
	"bytes"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// plainKey signs by concatenating the digest and its public key. Anyone could forge that, but liars
// sign only through their own Signer, and a check costs nanoseconds instead of 40 µs.
type plainKey signing.PublicKey

const (
	replicaKeyTag = 1
	clientKeyTag  = 2
)

func newPlainKey(tag byte, index int) plainKey { return plainKey{tag, byte(index >> 8), byte(index)} }

// Sign implements signing.Signer.
func (k plainKey) Sign(digest signing.Digest) (signature signing.Signature) {
	copy(signature[copy(signature[:], digest[:]):], k[:])
	return signature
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
	committee := &protocol.Committee{
		ClusterID: protocol.Hash{1}, Verifier: plainVerifier{},
		CheckpointBytes: config.CheckpointBytes, CheckpointBlocks: config.CheckpointBlocks,
	}
	for index := range config.Size {
		committee.ReplicaKeys = append(committee.ReplicaKeys, signing.PublicKey(newPlainKey(replicaKeyTag, index)))
	}
	for index := range config.ClientCount {
		committee.ClientKeys = append(committee.ClientKeys, protocol.ClientKey{
			Member: protocol.MemberID(index % config.Size), PublicKey: signing.PublicKey(newPlainKey(clientKeyTag, index)),
		})
	}
	return committee
}
