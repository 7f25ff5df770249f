package election

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
)

// PeerServerName is the TLS server name with which a gateway asks another for a certificate of their
// shared gateway key, in place of the certificate that callers see.
const PeerServerName = "gateway-peer.invalid"

// peerSecrets are derived from the gateway key, so a member's gateways trust each other without configuration.
// They change with it, so a retired key gives no access to a later term.
type peerSecrets struct {
	getKey    func() ed25519.PrivateKey
	tlsConfig *tls.Config
}

func (p *peerSecrets) deriveKeys() (_ cipher.AEAD, authenticationKey []byte) {
	// These calls fail only for other sizes.
	const keySize = 32
	derived, _ := hkdf.Key(sha256.New, p.getKey().Seed(), nil, "viewsync gateway peers, version 1", 2*keySize)
	block, _ := aes.NewCipher(derived[:keySize])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead, derived[keySize:]
}

func newPeerSecrets(getKey func() ed25519.PrivateKey) *peerSecrets {
	return &peerSecrets{getKey: getKey, tlsConfig: &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: PeerServerName,
		InsecureSkipVerify: true, // VerifyConnection checks the key in place of a chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !getKey().Public().(ed25519.PublicKey).Equal(state.PeerCertificates[0].PublicKey) {
				return errors.New("the server does not hold this member's gateway key")
			}
			return nil
		},
	}}
}

// authenticate returns a code of message that only a holder of the gateway key can compute. That of an
// announcement is the credential of its term.
func (p *peerSecrets) authenticate(message []byte) string {
	_, key := p.deriveKeys()
	return computeCode(key, message)
}

func computeCode(key, message []byte) string {
	code := hmac.New(sha256.New, key)
	code.Write(message)
	return hex.EncodeToString(code.Sum(nil))
}
