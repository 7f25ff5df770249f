package httpserver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/textfile"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	certificateReloadInterval = 2 * time.Second
	certificateWarningPeriod  = 14 * 24 * time.Hour
	// maxUnusedCertificatesSize bounds what anybody can append to a copy of a valid chain. Parsed, it takes 50 times as much.
	maxUnusedCertificatesSize = 8 << 10
)

// certificateSource holds the gateway's TLS certificate, follows its files and reports its validity.
// An invalid certificate is a problem, not a startup error, because the process may also be a replica.
type certificateSource struct {
	settings         config.GatewaySettings
	invalid, renewal *health.Condition
	current          atomic.Pointer[tls.Certificate]
	// clientAuthorities is nil without gateway.client_ca.
	clientAuthorities *access.ClientAuthorities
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
	err := source.loadKeyPair()
	if err == nil && settings.ClientCA != "" {
		source.clientAuthorities, err = access.LoadClientAuthorities(settings.ClientCA)
	}
	if err != nil {
		return nil, err
	}
	source.reportValidity(nil, nil)
	return source, nil
}

func (c *certificateSource) loadKeyPair() error {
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
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		current := base.Clone()
		current.ClientCAs = c.clientAuthorities.GetPool()
		finishHandshake := listener.LimitHandshake(hello.Conn)
		current.VerifyConnection = func(state tls.ConnectionState) error {
			verifiedSize, unusedSize := measureCertificates(&state)
			if unusedSize > maxUnusedCertificatesSize {
				return fmt.Errorf("the client's certificates outside its chain have %d bytes, expected at most %d", unusedSize, maxUnusedCertificatesSize)
			}
			finishHandshake(verifiedSize)
			return nil
		}
		return current, nil
	}}
}

// measureCertificates returns the sizes of the client's certificates that are in a verified chain, and of its others.
func measureCertificates(state *tls.ConnectionState) (verifiedSize, unusedSize int) {
	verified := slices.Concat(state.VerifiedChains...)
	for _, certificate := range state.PeerCertificates {
		if slices.ContainsFunc(verified, certificate.Equal) {
			verifiedSize += len(certificate.Raw)
			verified = slices.DeleteFunc(verified, certificate.Equal)
		} else {
			unusedSize += len(certificate.Raw)
		}
	}
	return verifiedSize, unusedSize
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

// reportValidity takes the errors of the latest reload.
func (c *certificateSource) reportValidity(keyPairError, authoritiesError error) {
	now := time.Now()
	invalid, renewal := checkChainValidity(c.current.Load(), now)
	if c.clientAuthorities != nil {
		failure, warning := checkAuthoritiesValidity(c.clientAuthorities.ListCertificates(), now)
		if failure != nil {
			invalid = errors.Join(invalid, cmp.Or(authoritiesError, failure))
		}
		renewal = errors.Join(renewal, warning)
	}
	c.invalid.Report(invalid)
	c.renewal.Report(errors.Join(keyPairError, authoritiesError, renewal))
}

// checkAuthoritiesValidity returns invalid if no client can connect at now, and renewal for the first authority that is
// invalid or expires soon and has no lasting renewal in authorities.
func checkAuthoritiesValidity(authorities []*x509.Certificate, now time.Time) (invalid, renewal error) {
	hasValid := false
	lastingSubjects := map[string]bool{}
	problems := make([]error, len(authorities))
	for index, authority := range authorities {
		failure, warning := checkValidityPeriod(authority, fmt.Sprintf("the authority %q in gateway.client_ca", authority.Subject), now)
		hasValid = hasValid || failure == nil
		problems[index] = cmp.Or(failure, warning)
		if problems[index] == nil {
			lastingSubjects[string(authority.RawSubject)] = true
		}
	}
	if !hasValid {
		return cmp.Or(cmp.Or(problems...), errors.New("gateway.client_ca has no authority")), nil
	}
	for index, authority := range authorities {
		if !lastingSubjects[string(authority.RawSubject)] {
			return nil, problems[index]
		}
	}
	return nil, nil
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
	return checkValidityPeriod(certificate, name, now)
}

func checkValidityPeriod(certificate *x509.Certificate, name string, now time.Time) (failure, warning error) {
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

// followFiles reloads the files until ctx ends. It keeps the last key pair that loaded.
func (c *certificateSource) followFiles(ctx context.Context) {
	for wait.Sleep(ctx, certificateReloadInterval) == nil {
		var authoritiesError error
		if c.clientAuthorities != nil {
			authoritiesError = c.clientAuthorities.Reload()
		}
		c.reportValidity(c.loadKeyPair(), authoritiesError)
	}
}
