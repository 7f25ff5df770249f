// Package authority issues TLS certificates for tests.
package authority

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

// Certificate is valid for 127.0.0.1, as a server and as a client.
type Certificate struct {
	tls.Certificate
	// Path and KeyPath are PEM files.
	Path, KeyPath string
}

// New returns a root certificate.
func New(t testing.TB) *Certificate { return issueCertificate(t, nil, time.Hour) }

// Issue returns a certificate of the authority c that expires after lifetime.
func (c *Certificate) Issue(t testing.TB, lifetime time.Duration) *Certificate {
	return issueCertificate(t, c, lifetime)
}

func issueCertificate(t testing.TB, issuer *Certificate, lifetime time.Duration) *Certificate {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: rand.Text()}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(lifetime), IsCA: issuer == nil, BasicConstraintsValid: true,
	}
	if issuer == nil {
		issuer = &Certificate{Certificate: tls.Certificate{Leaf: template, PrivateKey: key}}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	directory := t.TempDir()
	issued := &Certificate{Path: filepath.Join(directory, "certificate.pem"), KeyPath: filepath.Join(directory, "key.pem")}
	require.NoError(t, os.WriteFile(issued.Path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	require.NoError(t, os.WriteFile(issued.KeyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	issued.Certificate, err = tls.LoadX509KeyPair(issued.Path, issued.KeyPath)
	require.NoError(t, err)
	return issued
}

// NewClientConfig trusts the authority c, and presents client, whoever has issued it, unless that is nil.
func (c *Certificate) NewClientConfig(client *Certificate) *tls.Config {
	configuration := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	configuration.RootCAs.AddCert(c.Leaf)
	if client != nil {
		configuration.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &client.Certificate, nil }
	}
	return configuration
}
