package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// nextKeyTimeout bounds the wait for the replicas to say whether the key of an unfinished rotation is in force.
	nextKeyTimeout       = 3 * time.Second
	refusalCheckInterval = 25 * time.Millisecond
)

// ErrKeyRefused means that the replicas do not accept a participant's key: it has not been admitted, has been replaced or
// suspended, or its member has left. No epoch proves that, so it is only the word of the replicas.
var ErrKeyRefused = errors.New("the replicas refuse the participant's key")

// OpenParticipant returns a client for the key in the file with fileName, config.ClientKeyFileName or GatewayKeyFileName,
// of a participant's directory. It serves other packages of this module; programs use Open.
func OpenParticipant(directory *config.Directory, fileName string, options ...Option) (*Client, error) {
	keys, err := directory.ListKeyCandidates(fileName)
	if err != nil {
		return nil, err
	}
	key, slot := keys[0], 0
	if fileName == config.GatewayKeyFileName {
		slot = protocol.GatewayKeySlot
	}
	if len(keys) > 1 {
		ctx, cancel := context.WithTimeout(context.Background(), nextKeyTimeout)
		defer cancel()
		if _, err := FindParticipant(ctx, directory.Cluster, keys[1]); err == nil {
			key = keys[1]
		}
	}
	return NewParticipant(directory, slot, key, options...)
}

// NewParticipant is OpenParticipant for key, which is at slot of protocol.ParticipantKeys.Clients.
func NewParticipant(directory *config.Directory, slot int, key ed25519.PrivateKey, options ...Option) (*Client, error) {
	epochs := directory.Cluster.GetEpochs()
	index := epochs.Latest().GetParticipantIndex(protocol.MemberID(directory.Self.ID))
	return newClient(directory.Cluster, newCredentials(protocol.GetParticipantKey(index, slot), key), epochs, options)
}

// FindParticipant returns the member for which f+1 replicas accept key, a participant's client key or gateway key. It
// returns ErrKeyRefused once a quorum refuses it.
func FindParticipant(ctx context.Context, cluster *Cluster, key ed25519.PrivateKey) (member int, _ error) {
	// The number of the key matters only to a session.
	c, err := newClient(cluster, newCredentials(protocol.FirstParticipantKey, key), cluster.GetEpochs(), nil)
	if err != nil {
		return 0, err
	}
	defer c.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for wait.Sleep(ctx, refusalCheckInterval) == nil {
			if c.IsKeyRefusedByQuorum() {
				cancel(ErrKeyRefused)
			}
		}
	}()
	page, err := c.reader.ReadParticipants(ctx, 0, 0)
	switch {
	case errors.Is(err, ErrKeyRefused):
		return 0, ErrKeyRefused
	case err != nil:
		return 0, err
	case !page.CallerKey.IsParticipant():
		return 0, fmt.Errorf("the key is client key %d of a member with a replica, expected that of a participant", page.CallerKey)
	}
	return int(c.GetEpochs().Latest().GetKeyOwner(page.CallerKey)), nil
}

// IsKeyRefused reports whether f+1 voters refused the key of a participant when it last connected to them.
func (c *Client) IsKeyRefused() bool {
	return c.reader.IsParticipant() && c.countKeyRefusals() >= c.GetEpochs().Latest().WeakQuorum()
}

// IsKeyRefusedByQuorum is IsKeyRefused for a quorum, which a few stale voters cannot cause.
func (c *Client) IsKeyRefusedByQuorum() bool {
	return c.reader.IsParticipant() && c.countKeyRefusals() >= c.GetEpochs().Latest().Quorum()
}

func (c *Client) countKeyRefusals() int {
	return c.countVoters(func(r *replica) bool { return r.refusesKey.Load() })
}

func (c *Client) countVoters(isCounted func(*replica) bool) (count int) {
	replicas := c.listReplicas()
	for _, voter := range c.GetEpochs().Latest().ListVoters() {
		if int(voter) < len(replicas) && isCounted(replicas[voter]) {
			count++
		}
	}
	return count
}

// GetMaxRequestSize returns MaxRequestSize or, for a participant, its lower limit.
func (c *Client) GetMaxRequestSize() int { return c.credentials.Load().id.GetMaxRequestSize() }

// GetMaxRequestSize is that of the session's client.
func (s *Session) GetMaxRequestSize() int { return s.client.GetMaxRequestSize() }

// getDefaultOrigin returns the member's replica. Participants spread over the voters.
func (c *Client) getDefaultOrigin() int {
	if !c.reader.IsParticipant() {
		return c.Member()
	}
	voters := c.GetEpochs().Latest().ListVoters()
	return int(voters[c.Member()%len(voters)])
}
