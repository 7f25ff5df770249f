package httpserver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/textfile"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	certificateReloadInterval = 2 * time.Second
	certificateWarningPeriod  = 14 * 24 * time.Hour
)

// certificateSource holds the gateway's TLS certificate, follows its files and reports its validity.
// An invalid certificate is a problem, not a startup error, because the process may also be a replica.
type certificateSource struct {
	settings         config.GatewaySettings
	invalid, renewal *health.Condition
	current          atomic.Pointer[tls.Certificate]
	// clientAuthorities is nil without gateway.client_ca.
	clientAuthorities atomic.Pointer[x509.CertPool]
	// getGatewayKey returns the key that the member's other gateways expect.
	getGatewayKey func() ed25519.PrivateKey
}

func newCertificateSource(settings config.GatewaySettings, getGatewayKey func() ed25519.PrivateKey, registry *health.Registry) (*certificateSource, error) {
	source := &certificateSource{
		settings: settings, getGatewayKey: getGatewayKey,
		invalid: registry.Register("gateway_certificate_invalid", health.Critical, 0),
		// The two files of a renewal are not replaced at the same instant.
		renewal: registry.Register("gateway_certificate_renewal", health.Warning, 2*certificateReloadInterval),
	}
	if err := source.loadFiles(); err != nil {
		return nil, err
	}
	source.reportValidity(nil)
	return source, nil
}

func (c *certificateSource) loadFiles() error {
	chain, chainError := textfile.Read(c.settings.TLSCertificate)
	key, keyError := c.settings.ReadTLSKey()
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		err = fmt.Errorf("%w: %w", config.ErrInvalidFile, err)
	}
	if err := cmp.Or(chainError, keyError, err); err != nil {
		return fmt.Errorf("load gateway.tls_certificate and gateway.tls_key: %w", err)
	}
	c.current.Store(&certificate)
	return c.loadClientAuthorities()
}

func (c *certificateSource) loadClientAuthorities() error {
	if c.settings.ClientCA == "" {
		return nil
	}
	content, err := textfile.Read(c.settings.ClientCA)
	if err != nil {
		return fmt.Errorf("load gateway.client_ca: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return fmt.Errorf("%w: gateway.client_ca %s holds no PEM certificate", config.ErrInvalidFile, c.settings.ClientCA)
	}
	c.clientAuthorities.Store(authorities)
	return nil
}

// newTLSConfig admits a connection without a client certificate, because a standby authenticates with the gateway key.
// authorizeCall refuses every token on such a connection.
func (c *certificateSource) newTLSConfig() *tls.Config {
	base := &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: c.getCertificate, NextProtos: applicationProtocols}
	if c.settings.ClientCA == "" {
		return base
	}
	base.ClientAuth = tls.VerifyClientCertIfGiven
	// Each new connection is verified against the current authorities.
	base.SessionTicketsDisabled = true
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		current := base.Clone()
		current.ClientCAs = c.clientAuthorities.Load()
		return current, nil
	}}
}

func (c *certificateSource) getCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if hello.ServerName == election.PeerServerName {
		peerConfig, err := link.NewTLSConfig(c.getGatewayKey(), nil)
		if err != nil {
			return nil, err
		}
		return &peerConfig.Certificates[0], nil
	}
	return c.current.Load(), nil
}

func (c *certificateSource) reportValidity(loadError error) {
	invalid, renewal := checkChainValidity(c.current.Load(), time.Now())
	c.invalid.Report(invalid)
	c.renewal.Report(cmp.Or(loadError, renewal))
}

// checkChainValidity returns invalid if the leaf or its issuer is invalid at now, and renewal if any certificate expires
// soon. A later certificate may be a cross-signature that no caller needs, so it never makes the gateway unready.
func checkChainValidity(chain *tls.Certificate, now time.Time) (invalid, renewal error) {
	const requiredCount = 2
	for index, encoded := range chain.Certificate {
		failure, warning := checkCertificateValidity(encoded, index == 0, now)
		if index < requiredCount {
			invalid = cmp.Or(invalid, failure)
			renewal = cmp.Or(renewal, warning)
		} else {
			renewal = cmp.Or(renewal, failure, warning)
		}
	}
	return invalid, renewal
}

func checkCertificateValidity(encoded []byte, isLeaf bool, now time.Time) (failure, warning error) {
	name := "gateway.tls_certificate"
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, fmt.Errorf("an intermediate certificate in %s cannot be checked: %w", name, err)
	}
	if !isLeaf {
		if bytes.Equal(certificate.RawSubject, certificate.RawIssuer) {
			return nil, nil // A caller uses its own copy of a root.
		}
		name = fmt.Sprintf("the intermediate certificate %q in %s", certificate.Subject, name)
	}
	validity := fmt.Sprintf("%s is valid from %s to %s", name, certificate.NotBefore.Format(time.RFC3339), certificate.NotAfter.Format(time.RFC3339))
	warningPeriod := min(certificateWarningPeriod, certificate.NotAfter.Sub(certificate.NotBefore)/4)
	switch {
	case now.After(certificate.NotAfter):
		return fmt.Errorf("%s, so it has expired", validity), nil
	case now.Before(certificate.NotBefore):
		return fmt.Errorf("%s, so it is not yet valid", validity), nil
	case certificate.NotAfter.Sub(now) < warningPeriod:
		return nil, fmt.Errorf("%s, so it expires soon", validity)
	}
	return nil, nil
}

// followFiles reloads the certificate until ctx ends. It keeps the last one that loaded.
func (c *certificateSource) followFiles(ctx context.Context) {
	for wait.Sleep(ctx, certificateReloadInterval) == nil {
		c.reportValidity(c.loadFiles())
	}
}
