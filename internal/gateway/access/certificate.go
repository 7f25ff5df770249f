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
// isRequired demands a verified certificate also for a token that is bound to none. After a successful call,
// CheckToken fails once the certificate has expired. See journal/client-certificates.md.
func (c *Caller) BindCertificate(state *tls.ConnectionState, isRequired bool) error {
	expectedKey := c.definition.CertificateKey
	switch {
	case expectedKey == nil && !isRequired:
		return nil
	case !isRequired:
		return fmt.Errorf("token %s is bound to a client certificate, but this gateway has no gateway.client_ca", c.TokenName)
	case state == nil || len(state.VerifiedChains) == 0:
		return fmt.Errorf("token %s needs a client certificate from an authority in gateway.client_ca", c.TokenName)
	}
	chain := state.VerifiedChains[0]
	if expectedKey != nil && hashPublicKey(chain[0]) != *expectedKey {
		return fmt.Errorf("token %s is bound to another client certificate", c.TokenName)
	}
	c.certificateExpiry = slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	return c.checkCertificateExpiry()
}

// checkCertificateExpiry is needed because a connection may outlast the certificate of its handshake.
func (c *Caller) checkCertificateExpiry() error {
	if !c.certificateExpiry.IsZero() && time.Now().After(c.certificateExpiry) {
		return fmt.Errorf("the client certificate, or that of its authority, expired at %s", c.certificateExpiry.UTC().Format(time.RFC3339))
	}
	return nil
}
