package link

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestLargeCertificatesAreRefused(t *testing.T) {
	config, err := NewTLSConfig(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), nil)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(config.Certificates[0].Certificate[0])
	require.NoError(t, err)
	state := tls.ConnectionState{NegotiatedProtocol: "test", PeerCertificates: []*x509.Certificate{certificate}}
	require.NoError(t, config.VerifyConnection(state))
	state.PeerCertificates = slices.Repeat(state.PeerCertificates, 100)
	require.ErrorContains(t, config.VerifyConnection(state), "expected at most 2048")
}
