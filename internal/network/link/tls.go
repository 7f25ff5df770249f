// Package link provides the framed, key-pinned TLS connection that peers and clients both use.
//
// A frame is a 4-byte big-endian payload length followed by the payload.
package link

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
)

// ErrUnexpectedKey reports that the remote end presented a key other than the pinned one.
var ErrUnexpectedKey = errors.New("remote key is not the one in the cluster file")

// NewCertificate wraps key in a self-signed certificate. Only its public key is ever checked, so it
// has no name and no validity period, and a wrong clock cannot break a connection.
func NewCertificate(key ed25519.PrivateKey) (*tls.Certificate, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

// NewServerConfig returns a TLS 1.3 configuration that requires the ALPN name protocolName and a
// client key that isAuthorized accepts.
func NewServerConfig(certificate *tls.Certificate, protocolName string, isAuthorized func(ed25519.PublicKey) bool) *tls.Config {
	config := newConfig(certificate, protocolName, isAuthorized)
	config.ClientAuth = tls.RequireAnyClientCert
	return config
}

// NewClientConfig returns a TLS 1.3 configuration that requires the ALPN name protocolName and the
// server key serverKey.
func NewClientConfig(certificate *tls.Certificate, protocolName string, serverKey ed25519.PublicKey) *tls.Config {
	config := newConfig(certificate, protocolName, func(key ed25519.PublicKey) bool { return key.Equal(serverKey) })
	config.InsecureSkipVerify = true // VerifyConnection pins the key in place of a certificate chain.
	return config
}

func newConfig(certificate *tls.Certificate, protocolName string, isAuthorized func(ed25519.PublicKey) bool) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{*certificate},
		NextProtos:                  []string{protocolName},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol != protocolName {
				return fmt.Errorf("remote end negotiated protocol %q, expected %q", state.NegotiatedProtocol, protocolName)
			}
			if key := getRemoteKey(state); key == nil || !isAuthorized(key) {
				return ErrUnexpectedKey
			}
			return nil
		},
	}
}

// getRemoteKey returns nil unless the remote end presented an Ed25519 certificate.
func getRemoteKey(state tls.ConnectionState) ed25519.PublicKey {
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key
}
