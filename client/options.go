package client

import "log/slog"

// Option changes a default of New or Open.
type Option func(*Client)

// WithLogger logs lasting connection failures, at most once a minute for each replica. By default
// nothing is logged, and only errors name their cause.
func WithLogger(logger *slog.Logger) Option { return func(c *Client) { c.logger = logger } }

// WithLazyConnections connects to a replica only once a query names it, and to all once a session opens.
func WithLazyConnections() Option { return func(c *Client) { c.isLazy = true } }
