package httpserver

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestValidityCoversIntermediateCertificates(t *testing.T) {
	const day = 24 * time.Hour
	startTime := time.Now()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	issueCertificate := func(subject, issuer string, lifetime time.Duration) []byte {
		template := &x509.Certificate{Subject: pkix.Name{CommonName: subject}, NotBefore: startTime, NotAfter: startTime.Add(lifetime)}
		encoded, err := x509.CreateCertificate(rand.Reader, template, &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}, key.Public(), key)
		require.NoError(t, err)
		return encoded
	}
	chain := &tls.Certificate{Certificate: [][]byte{
		issueCertificate("leaf", "issuing", 300*day), issueCertificate("issuing", "root", 100*day), issueCertificate("root", "root", day),
	}}
	require.NoError(t, errors.Join(checkChainValidity(chain, startTime.Add(50*day))))

	invalid, renewal := checkChainValidity(chain, startTime.Add(95*day))
	require.NoError(t, invalid)
	require.ErrorContains(t, renewal, `"CN=issuing"`)

	invalid, _ = checkChainValidity(chain, startTime.Add(101*day))
	require.ErrorContains(t, invalid, `"CN=issuing"`)

	chain.Certificate[2] = issueCertificate("root", "former root", day)
	invalid, renewal = checkChainValidity(chain, startTime.Add(50*day))
	require.NoError(t, invalid)
	require.ErrorContains(t, renewal, `"CN=root"`)
}

func TestValidityCoversClientAuthorities(t *testing.T) {
	const day = 24 * time.Hour
	startTime := time.Now()
	newAuthority := func(name string, lifetime time.Duration) *x509.Certificate {
		return &x509.Certificate{Subject: pkix.Name{CommonName: name}, RawSubject: []byte(name), NotBefore: startTime, NotAfter: startTime.Add(lifetime)}
	}
	authorities := []*x509.Certificate{newAuthority("first", 100*day)}
	require.NoError(t, errors.Join(checkAuthoritiesValidity(authorities, startTime.Add(50*day))))
	invalid, renewal := checkAuthoritiesValidity(authorities, startTime.Add(95*day))
	require.NoError(t, invalid)
	require.ErrorContains(t, renewal, "expires soon")
	invalid, _ = checkAuthoritiesValidity(authorities, startTime.Add(101*day))
	require.ErrorContains(t, invalid, `"CN=first" in gateway.client_ca`)

	authorities = append(authorities, newAuthority("second", 300*day))
	invalid, renewal = checkAuthoritiesValidity(authorities, startTime.Add(101*day))
	require.NoError(t, invalid)
	require.ErrorContains(t, renewal, "has expired")

	authorities = append(authorities, newAuthority("first", 300*day))
	require.NoError(t, errors.Join(checkAuthoritiesValidity(authorities, startTime.Add(101*day))))
}
