package client

import (
	"crypto/ed25519"
	"log/slog"
)

// Option changes a default of New or Open.
type Option func(*Client)

// WithLogger logs lasting connection failures, at most once a minute for each replica. By default
// nothing is logged, and only errors name their cause.
func WithLogger(logger *slog.Logger) Option { return func(c *Client) { c.logger = logger } }

// WithLazyConnections connects to a replica only once a query names it, and to all once a session opens.
// Without a session, a connection is closed 10 seconds after its last query.
func WithLazyConnections() Option { return func(c *Client) { c.isLazy = true } }

// WithKeySource lets the client and its sessions continue when the member's keys are replaced. findKey returns
// the private half of a public key, or nil. Open looks in the replica directory by default.
func WithKeySource(findKey func(publicKey [ed25519.PublicKeySize]byte) ed25519.PrivateKey) Option {
	return func(c *Client) { c.findKey = findKey }
}

// WithOwnReplicaAddress makes the client dial its member's replica at address as well as at the published one, which
// the replica's own machine may not reach behind NAT. Either must prove the replica's key.
func WithOwnReplicaAddress(address string) Option {
	return func(c *Client) { c.ownReplicaAddress = address }
}
