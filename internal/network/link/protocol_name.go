package link

// ProtocolName returns the ALPN name that the TLS handshake negotiated.
func (c *Connection) ProtocolName() string { return c.tls.ConnectionState().NegotiatedProtocol }
