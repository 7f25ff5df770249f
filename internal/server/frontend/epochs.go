package frontend

import (
	"crypto/ed25519"
	"slices"

	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/protocol/signing"
)

// membership is what the frontend knows of the latest epoch. It is immutable.
type membership struct {
	epochs *protocol.Epochs
	// keyIDs holds the keys that are not retired.
	keyIDs  map[signing.PublicKey]protocol.KeyID
	members []*member
}

// EnterEpoch makes the frontend accept the client keys of the latest of epochs, and closes the
// connections of retired keys. Calls must not overlap.
func (f *Frontend) EnterEpoch(epochs *protocol.Epochs) {
	committee := epochs.Latest()
	next := &membership{epochs: epochs, keyIDs: map[signing.PublicKey]protocol.KeyID{}, members: slices.Clone(f.listMembers())}
	for id, key := range committee.ClientKeys {
		if !key.IsRetired {
			next.keyIDs[key.PublicKey] = protocol.KeyID(id)
		}
	}
	for len(next.members) < committee.MemberCount() {
		next.members = append(next.members, newMember(&f.Counters, f.admission))
	}
	connectionLimit := listener.GetLimits(epochs).ClientConnections / len(committee.ListActive())
	for _, m := range next.members {
		m.setConnectionLimit(connectionLimit)
	}
	f.membership.Store(next)
	// addConnection checks the key under the member's mutex, so each connection is either refused there or closed here.
	for _, m := range next.members {
		m.closeConnections(f.isKeyRetired)
	}
}

// SetKey replaces Config.ReplicaKey in later handshakes.
func (f *Frontend) SetKey(key ed25519.PrivateKey) error { return f.endpoint.SetKey(key) }

func (f *Frontend) listMembers() []*member { return f.membership.Load().members }

func (f *Frontend) getEpochs() *protocol.Epochs { return f.membership.Load().epochs }

// sendNewProofs sends the next proofs that the client lacks.
func (c *connection) sendNewProofs(epochs *protocol.Epochs) {
	if c.epoch < epochs.Latest().Epoch {
		page := epochs.GetProofMessage(c.epoch)
		c.epoch += protocol.Epoch(len(page.Proofs))
		c.send(clientapi.Encode(&clientapi.EpochProofs{EpochProofs: *page}))
	}
}
