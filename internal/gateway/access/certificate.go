package access

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/textfile"
)

// hashPublicKey is the same for a renewed certificate that keeps its key.
func hashPublicKey(certificate *x509.Certificate) config.Hex32 {
	return sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
}

// ReadCertificateKey returns Restrictions.CertificateKey for the first certificate in the PEM file at path.
func ReadCertificateKey(path string) (config.Hex32, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return config.Hex32{}, err
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return config.Hex32{}, fmt.Errorf("%s: %w", path, err)
		}
		return hashPublicKey(certificate), nil
	}
	return config.Hex32{}, fmt.Errorf("%s holds no PEM certificate", path)
}

// BindCertificate returns an error unless the connection with state, which is nil without TLS, may use the token.
// Unless authorities is nil, a token that is bound to no certificate needs a verified one too. After a successful call,
// CheckToken fails once the certificate has expired or its authority is removed. See journal/client-certificates.md.
func (c *Caller) BindCertificate(state *tls.ConnectionState, authorities *ClientAuthorities) error {
	expectedKey := c.definition.CertificateKey
	switch {
	case expectedKey == nil && authorities == nil:
		return nil
	case authorities == nil:
		return fmt.Errorf("token %s is bound to a client certificate, but this gateway has no gateway.client_ca", c.TokenName)
	case state == nil || len(state.VerifiedChains) == 0:
		return fmt.Errorf("token %s needs a client certificate from an authority in gateway.client_ca", c.TokenName)
	}
	chain := state.VerifiedChains[0]
	if expectedKey != nil && hashPublicKey(chain[0]) != *expectedKey {
		return fmt.Errorf("token %s is bound to another client certificate", c.TokenName)
	}
	expiry := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	c.certificate = &boundCertificate{chains: state.VerifiedChains, expiry: expiry, authorities: authorities}
	return c.certificate.checkValidity()
}

// boundCertificate is the result of a handshake, which its connection may outlast.
type boundCertificate struct {
	chains      [][]*x509.Certificate
	expiry      time.Time
	authorities *ClientAuthorities
}

// checkValidity returns nil for a nil *boundCertificate.
func (c *boundCertificate) checkValidity() error {
	if c == nil {
		return nil
	}
	if time.Now().After(c.expiry) {
		return fmt.Errorf("the client certificate, or that of its authority, expired at %s", c.expiry.UTC().Format(time.RFC3339))
	}
	return c.authorities.checkChains(c.chains)
}
