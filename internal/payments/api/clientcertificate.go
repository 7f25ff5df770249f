package api

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"sync"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/textfile"
)

// clientCertificate is the setting gateway.client_certificate, whose file may be renewed. It is safe for concurrent use.
type clientCertificate struct {
	settings config.GatewaySettings

	mutex sync.Mutex
	// chain is the content of the file from which loaded was read.
	chain  []byte
	loaded *tls.Certificate
}

// loadCertificate returns the latest certificate that could be loaded, and the error if the file has another. It reads the
// key, which may run a command, only after a change of the file.
func (c *clientCertificate) loadCertificate() (*tls.Certificate, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chain, chainError := textfile.Read(c.settings.ClientCertificate)
	if c.loaded != nil && bytes.Equal(chain, c.chain) {
		return c.loaded, nil
	}
	key, keyError := c.settings.ReadClientKey()
	certificate, err := tls.X509KeyPair(chain, key)
	if err := cmp.Or(chainError, keyError, err); err != nil {
		return c.loaded, fmt.Errorf("load the client certificate %s: %w", c.settings.ClientCertificate, err)
	}
	c.chain = chain
	c.loaded = &certificate
	return c.loaded, nil
}

// selectCertificate is tls.Config.GetClientCertificate. It needs a successful call of loadCertificate.
func (c *clientCertificate) selectCertificate(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
	certificate, _ := c.loadCertificate() // A renewal may have written only a part of the files.
	if request.SupportsCertificate(certificate) == nil {
		return certificate, nil
	}
	// Without a certificate, the gateway names the cause in a response.
	return &tls.Certificate{}, nil
}
