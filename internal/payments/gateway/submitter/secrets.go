package submitter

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
type peerSecrets struct {
	cipher            cipher.AEAD
	authenticationKey []byte
	tlsConfig         *tls.Config
}

func newPeerSecrets(key ed25519.PrivateKey) (*peerSecrets, error) {
	const keySize = 32
	derived, err := hkdf.Key(sha256.New, key.Seed(), nil, "viewsync gateway peers, version 1", 2*keySize)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(derived[:keySize])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &peerSecrets{cipher: aead, authenticationKey: derived[keySize:], tlsConfig: &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: PeerServerName,
		InsecureSkipVerify: true, // VerifyConnection checks the key in place of a chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !key.Public().(ed25519.PublicKey).Equal(state.PeerCertificates[0].PublicKey) {
				return errors.New("the server does not hold this member's gateway key")
			}
			return nil
		},
	}}, err
}

// sealAnnouncement encrypts url, because all members can read a claim. No two announcements are equal.
func (p *peerSecrets) sealAnnouncement(url string) []byte {
	return p.cipher.Seal(nil, nil, []byte(url), nil)
}

func (p *peerSecrets) openAnnouncement(announcement []byte) (url string, err error) {
	opened, err := p.cipher.Open(nil, nil, announcement, nil)
	return string(opened), err
}

// authenticate returns a code of message that only a holder of the gateway key can compute. That of an
// announcement is the credential of its term.
func (p *peerSecrets) authenticate(message []byte) string {
	code := hmac.New(sha256.New, p.authenticationKey)
	code.Write(message)
	return hex.EncodeToString(code.Sum(nil))
}
