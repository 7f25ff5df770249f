package api

import (
	"crypto/tls"
	"net/url"
)

// Endpoint holds what another HTTP client needs to call a gateway.
type Endpoint struct {
	URL *url.URL
	// Authorization is the value of that header.
	Authorization string
	// TLSConfig may be nil.
	TLSConfig *tls.Config
}

// GetEndpoint describes the gateway of c.
func (c *Client) GetEndpoint() Endpoint {
	parsed, _ := url.Parse(c.baseURL) // NewClientWithToken has validated it.
	return Endpoint{URL: parsed, Authorization: c.authorization, TLSConfig: c.tlsConfig}
}
