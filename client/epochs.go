package client

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/bootstrap"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	history "mirova.example/viewsync/internal/query"
)

// credentials is the key with which a client connects and signs.
type credentials struct {
	id         protocol.KeyID
	privateKey ed25519.PrivateKey
	signer     signing.Signer
}

func newCredentials(id protocol.KeyID, key ed25519.PrivateKey) *credentials {
	return &credentials{id, key, signing.NewPrivateKey([ed25519.SeedSize]byte(key.Seed()))}
}

// getRequestKey returns protocol.Request.PublicKey.
func (c *credentials) getRequestKey() *signing.PublicKey {
	if !c.id.IsParticipant() {
		return nil
	}
	return new(signing.PublicKey(config.GetPublicKey(c.privateKey)))
}

// findCredentials looks for key in the epochs of cluster, and then in those of its replicas.
func findCredentials(cluster *Cluster, key ed25519.PrivateKey) (*credentials, *protocol.Epochs, error) {
	publicKey, index := signing.PublicKey(key.Public().(ed25519.PublicKey)), -1
	hasKey := func(epochs *protocol.Epochs) bool {
		index = slices.IndexFunc(epochs.Latest().ClientKeys, func(listed protocol.ClientKey) bool { return listed.PublicKey == publicKey })
		return index >= 0
	}
	epochs, suffix := cluster.GetEpochs(), ""
	if !hasKey(epochs) {
		var err error
		if epochs, err = bootstrap.FetchEpochs(context.Background(), cluster, "", hasKey); err != nil {
			suffix = "; " + err.Error()
		}
	}
	if index < 0 {
		return nil, nil, fmt.Errorf("public key %x is not a client key or gateway key of cluster %s%s", publicKey, cluster.Fingerprint, suffix)
	}
	return newCredentials(protocol.KeyID(index), key), epochs, nil
}

// GetEpochs returns the committees that the client has verified from the genesis cluster file. A replica
// sends newer proofs when it next hears from the client.
func (c *Client) GetEpochs() *protocol.Epochs { return c.epochs.Load() }

// GetReader returns the reader behind the client's queries, for other packages of this module.
func (c *Client) GetReader() *history.Reader { return c.reader }

// GetPrivateKey returns the key that the client uses now. See WithKeySource.
func (c *Client) GetPrivateKey() ed25519.PrivateKey { return c.credentials.Load().privateKey }

// CheckKey returns an error that wraps ErrKeyRetired once the client knows that its key is retired.
func (c *Client) CheckKey() error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.checkKeyLocked()
}

func (c *Client) checkKeyLocked() error {
	if c.lacksParticipantKey.Load() || c.isParticipantRemoved() {
		return fmt.Errorf("%w: %w", ErrKeyRetired, ErrKeyRefused)
	}
	if id, committee := c.credentials.Load().id, c.GetEpochs().Latest(); committee.IsKeyRetired(id) {
		return fmt.Errorf("%w: key %d of member %d does not count in epoch %d", ErrKeyRetired, id, c.member, committee.Epoch)
	}
	return nil
}

// adoptEpochs moves the connections and sessions to verified epochs.
func (c *Client) adoptEpochs(epochs *protocol.Epochs) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	committee := epochs.Latest()
	if committee.Epoch <= c.GetEpochs().Latest().Epoch {
		return
	}
	c.epochs.Store(epochs)
	c.reader.AdoptEpochs(epochs)
	c.updateReplicas()
	c.followRotation()
	for _, s := range c.sessions {
		s.setCommittee(committee)
	}
}

func (c *Client) listReplicas() []*replica { return *c.replicas.Load() }

// updateReplicas connects to new members, and reconnects to those that have changed. The
// caller holds the mutex.
func (c *Client) updateReplicas() {
	committee, replicas := c.GetEpochs().Latest(), slices.Clone(c.listReplicas())
	knownCount := len(replicas)
	for index, member := range committee.Members {
		id, next := protocol.MemberID(index), destination{}
		if index == len(replicas) {
			replicas = append(replicas, c.newReplica(id))
		}
		if committee.IsActive(id) {
			next = destination{c.cluster.GetMember(committee, id).ClientAddress, member.ReplicaKey}
		}
		// A replica may announce an address before it moves there.
		r := replicas[id]
		if r.destination.key != next.key || r.destination != next && r.connection == nil {
			r.reconnect()
		}
		r.destination = next
	}
	c.replicas.Store(&replicas)
	for _, r := range replicas[knownCount:] {
		c.goroutines.Go(func() { r.run(c.ctx) })
	}
}

// followRotation moves to the key that has replaced the client's, if the key source holds it. The caller
// holds the mutex.
func (c *Client) followRotation() {
	if c.findKey == nil || c.checkKeyLocked() == nil {
		return
	}
	id := findReplacementKey(c.GetEpochs(), c.credentials.Load().id)
	successor, addedAfter := c.GetEpochs().FindLatestKey(c.credentials.Load().id)
	listed := c.GetEpochs().Latest().ClientKeys[id]
	if listed.IsRetired {
		return
	}
	key := c.findKey(listed.PublicKey)
	if key == nil || c.endpoint.SetKey(key) != nil {
		return
	}
	next := newCredentials(id, key)
	c.credentials.Store(next)
	c.logger.Info("moved to the member's new key", "key", id)
	for _, r := range c.listReplicas() {
		r.reconnect()
	}
	// Sessions pass to the successor of a rotation, and end with a suspension.
	if id == successor {
		for _, s := range c.sessions {
			s.setCredentials(next, addedAfter)
		}
	}
}

// findReplacementKey is Epochs.FindLatestKey that also crosses suspensions. The keys that a suspended member gains
// replace those that it last had, in order.
func findReplacementKey(epochs *protocol.Epochs, key protocol.KeyID) protocol.KeyID {
	key, _ = epochs.FindLatestKey(key)
	latest := epochs.Latest()
	member := latest.ClientKeys[key].Member
	current := latest.ListClientKeys(member)
	for epoch := latest.Epoch; epoch > 0 && latest.ClientKeys[key].IsRetired; epoch-- {
		committee := epochs.GetCommittee(epoch - 1)
		if index := slices.Index(committee.ListClientKeys(member), key); index >= 0 {
			if index < len(current) && int(current[index]) >= len(committee.ClientKeys) {
				return current[index]
			}
			break
		}
	}
	return key
}
