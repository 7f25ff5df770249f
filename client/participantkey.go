package client

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/wait"
)

const keyCheckInterval = 250 * time.Millisecond

// AdoptReplacementKey moves a participant's client to another key that the replicas accept, from the file of directory with
// fileName or from its successor, and closes the sessions of the earlier key. It serves other packages of this module.
func (c *Client) AdoptReplacementKey(ctx context.Context, directory *config.Directory, fileName string) (isReplaced bool, _ error) {
	key, err := c.findReplacementKey(ctx, directory, fileName)
	if key == nil {
		return false, err
	}
	c.replaceKeyAndCloseSessions(key)
	return key.Equal(c.GetPrivateKey()), nil
}

// findReplacementKey returns nil if there is no key for AdoptReplacementKey.
func (c *Client) findReplacementKey(ctx context.Context, directory *config.Directory, fileName string) (ed25519.PrivateKey, error) {
	keys, err := directory.ListKeyCandidates(fileName)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if key.Equal(c.GetPrivateKey()) {
			continue
		}
		lookupContext, cancel := context.WithTimeout(ctx, nextKeyTimeout)
		member, err := FindParticipant(lookupContext, directory.Cluster.WithEpochs(c.GetEpochs()), key)
		cancel()
		if err == nil && member == c.Member() {
			return key, nil
		}
	}
	return nil, nil
}

// followParticipantKey is followRotation for a participant, whose rotations begin no epoch. It returns when the client closes.
func (c *Client) followParticipantKey(directory *config.Directory) {
	for wait.Sleep(c.ctx, keyCheckInterval) == nil {
		if !c.IsKeyRefusedByQuorum() {
			c.lacksParticipantKey.Store(false)
			continue
		}
		key, _ := c.findReplacementKey(c.ctx, directory, config.ClientKeyFileName) // Calls report that there is no key.
		c.replaceKeyAndCloseSessions(key)
	}
}

func (c *Client) replaceKeyAndCloseSessions(key ed25519.PrivateKey) {
	for _, s := range c.replaceParticipantKey(key) {
		s.Close()
	}
}

// replaceParticipantKey takes nil if the directory has no key that is in force. It returns the sessions of the refused key,
// which the cluster has ended.
func (c *Client) replaceParticipantKey(key ed25519.PrivateKey) []*Session {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isReplaced := key != nil && c.endpoint.SetKey(key) == nil
	c.lacksParticipantKey.Store(!isReplaced)
	if isReplaced {
		c.credentials.Store(newCredentials(c.credentials.Load().id, key))
		c.logger.Info("moved to the participant's new key")
		for _, r := range c.listReplicas() {
			r.refusesKey.Store(false)
			r.reconnect()
		}
	}
	return slices.Collect(maps.Values(c.sessions))
}
