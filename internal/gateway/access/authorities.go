package access

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/textfile"
)

// ClientAuthorities follows the file gateway.client_ca. It is safe for concurrent use, but calls of Reload must not overlap.
type ClientAuthorities struct {
	path    string
	current atomic.Pointer[authoritySet]
}

// authoritySet is immutable. It is empty while the file is unusable.
type authoritySet struct {
	certificates []*x509.Certificate
	pool         *x509.CertPool
	// publicKeys has the RawSubjectPublicKeyInfo of each of certificates as its keys.
	publicKeys map[string]bool
	// file describes the file just before it was read.
	file fs.FileInfo
}

// LoadClientAuthorities reads the PEM file at path.
func LoadClientAuthorities(path string) (*ClientAuthorities, error) {
	loaded := &ClientAuthorities{path: path}
	loaded.current.Store(newAuthoritySet(nil))
	return loaded, loaded.Reload()
}

func newAuthoritySet(file fs.FileInfo) *authoritySet {
	return &authoritySet{pool: x509.NewCertPool(), publicKeys: map[string]bool{}, file: file}
}

// Reload reads the file again. After an error no authority is trusted, unless the file is unchanged.
func (a *ClientAuthorities) Reload() error {
	file, err := os.Stat(a.path)
	if err != nil {
		a.current.Store(newAuthoritySet(nil))
		return fmt.Errorf("load gateway.client_ca: %w", err)
	}
	content, err := textfile.Read(a.path)
	if err != nil {
		if !isSameVersion(file, a.current.Load().file) {
			a.current.Store(newAuthoritySet(nil))
		}
		return fmt.Errorf("load gateway.client_ca: %w", err)
	}
	loaded := newAuthoritySet(file)
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if block.Type == "CERTIFICATE" && err == nil {
			loaded.certificates = append(loaded.certificates, certificate)
			loaded.pool.AddCert(certificate)
			loaded.publicKeys[string(certificate.RawSubjectPublicKeyInfo)] = true
		}
	}
	a.current.Store(loaded)
	if loaded.certificates == nil {
		return fmt.Errorf("%w: gateway.client_ca %s holds no PEM certificate", config.ErrInvalidFile, a.path)
	}
	return nil
}

// GetPool returns the roots against which a handshake verifies its client. It is never nil, which would mean those of the system.
func (a *ClientAuthorities) GetPool() *x509.CertPool { return a.current.Load().pool }

// ListCertificates returns the current authorities. The caller must not change the result.
func (a *ClientAuthorities) ListCertificates() []*x509.Certificate {
	return a.current.Load().certificates
}

// checkChains returns an error unless one of the chains of an earlier handshake has the key of a current authority.
func (a *ClientAuthorities) checkChains(chains [][]*x509.Certificate) error {
	current := a.current.Load()
	if current.certificates == nil {
		return authoritiesUnusableError{}
	}
	isAuthority := func(certificate *x509.Certificate) bool {
		return current.publicKeys[string(certificate.RawSubjectPublicKeyInfo)]
	}
	for _, chain := range chains {
		if slices.ContainsFunc(chain, isAuthority) {
			return nil
		}
	}
	return errors.New("the authority of the client certificate has been removed from gateway.client_ca")
}

// authoritiesUnusableError matches ErrTokensUnread, because the caller may be valid once the file is complete.
type authoritiesUnusableError struct{}

func (authoritiesUnusableError) Error() string { return "the gateway cannot load gateway.client_ca" }

func (authoritiesUnusableError) Is(target error) bool { return target == ErrTokensUnread }
