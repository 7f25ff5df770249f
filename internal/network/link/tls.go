// Package link provides the framed TLS connection that peers and clients both use.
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

// maxCertificatesSize is ten times the size of the certificate of NewTLSConfig. A parsed certificate can take 50 times its
// size, and is held while the remote end has not yet proved its key.
const maxCertificatesSize = 2 << 10

// NewTLSConfig returns a TLS 1.3 configuration for either end. The remote end must offer one of the ALPN
// names protocolNames, of which earlier ones are preferred, and prove that it holds some Ed25519 key.
// The caller must compare Connection.RemoteKey with the keys that it trusts.
//
// The certificate has no name and no validity period, so a wrong clock cannot break a connection.
func NewTLSConfig(key ed25519.PrivateKey, protocolNames []string) (*tls.Config, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // Keys are pinned, so there is no certificate chain.
		NextProtos:                  protocolNames,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol == "" || getRemoteKey(state) == nil {
				return errors.New("remote end offered no ALPN name or no Ed25519 key")
			}
			return checkCertificatesSize(state.PeerCertificates)
		},
	}, nil
}

func checkCertificatesSize(certificates []*x509.Certificate) error {
	size := 0
	for _, certificate := range certificates {
		size += len(certificate.Raw)
	}
	if size > maxCertificatesSize {
		return fmt.Errorf("the certificates of the remote end have %d bytes, expected at most %d", size, maxCertificatesSize)
	}
	return nil
}

// getRemoteKey returns nil unless the remote end presented an Ed25519 certificate.
func getRemoteKey(state tls.ConnectionState) ed25519.PublicKey {
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key
}
