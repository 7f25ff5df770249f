package listener

import (
	"context"
	"net"
)

// GetTCPConnection returns the connection of a request's context, below any TLS, or nil for a context that
// AddToContext did not make.
func GetTCPConnection(ctx context.Context) *net.TCPConn {
	connection, isPooled := ctx.Value(connectionKey{}).(interface{ getTCP() *net.TCPConn })
	if !isPooled {
		return nil
	}
	return connection.getTCP()
}
