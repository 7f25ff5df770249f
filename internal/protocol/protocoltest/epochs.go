// Package protocoltest builds valid epoch proofs without consensus.
package protocoltest

import (
	"crypto/ed25519"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// GetPublicKey returns the public key of key.
func GetPublicKey(key ed25519.PrivateKey) signing.PublicKey {
	return signing.PublicKey(key.Public().(ed25519.PublicKey))
}

// AppendEpoch returns epochs with one more, whose configuration edit has changed. Every voter whose
// replica key is among keys signs the proof.
func AppendEpoch(epochs *protocol.Epochs, keys []ed25519.PrivateKey, edit func(*protocol.Configuration)) *protocol.Epochs {
	committee := epochs.Latest()
	last := &protocol.Block{
		Epoch: committee.Epoch, Version: protocol.Version2, View: 1, Sequence: committee.Base.Sequence + 1, Parent: committee.Base.Hash,
		Change: &protocol.EpochChange{Next: committee.NewSuccessor()},
	}
	edit(&last.Change.Next)
	last.Seal()
	certificate := &protocol.Certificate{Phase: protocol.PhaseCommit, Block: last.ID()}
	for _, voter := range committee.ListVoters() {
		for _, key := range keys {
			if GetPublicKey(key) == committee.Members[voter].ReplicaKey {
				identity := protocol.Identity{Committee: committee, Self: voter, Signer: signing.NewPrivateKey([ed25519.SeedSize]byte(key.Seed()))}
				certificate.Signatures = append(certificate.Signatures, identity.NewVote(protocol.PhaseCommit, last.ID()).ReplicaSignature)
			}
		}
	}
	return epochs.Append(&protocol.EpochProof{Last: last, Certificate: certificate})
}
