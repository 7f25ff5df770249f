package envelope

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
	"golang.org/x/crypto/chacha20poly1305"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// deriveSecret returns the X25519 form of a gateway key.
func deriveSecret(key ed25519.PrivateKey) *ecdh.PrivateKey {
	secret, _ := ecdh.X25519().NewPrivateKey(x25519.EdPrivateKeyToX25519([]byte(key))) // It fails only for another size.
	return secret
}

// derivePublicKey returns the X25519 form of key, or an error if that is no point of the curve.
func derivePublicKey(key *ListedKey) (*ecdh.PublicKey, error) {
	converted, _ := x25519.EdPublicKeyToX25519(key.PublicKey[:]) // After a failure, converted is empty.
	return ecdh.X25519().NewPublicKey(converted)
}

// derivePairKey needs the secret of sender or of recipient. peer is the other one.
func derivePairKey(clusterID protocol.Hash, sender, recipient, peer *ListedKey, secret *ecdh.PrivateKey) *pairKey {
	var shared []byte
	publicKey, err := derivePublicKey(peer)
	if err == nil {
		shared, err = secret.ECDH(publicKey)
	}
	if err != nil {
		// A faulty member has listed a key of small order. It is still paid, and only the payer can open the envelope.
		shared = secret.Bytes()
	}
	material := slices.Concat([]byte("viewsync envelope 1"), shared, sender.PublicKey[:], recipient.PublicKey[:])
	pseudorandomKey, _ := hkdf.Extract(sha256.New, material, clusterID[:]) // It fails only for short material.
	return newPairKey(pseudorandomKey)
}

// deriveHandoverKey returns the key that encrypts the secret of key, and nothing else, for recipient.
func deriveHandoverKey(clusterID protocol.Hash, key payment.KeyNumber, recipient *ecdh.PrivateKey) *[chacha20poly1305.KeySize]byte {
	label := fmt.Sprint("viewsync handover 1, key ", key)
	derived, _ := hkdf.Key(sha256.New, recipient.Bytes(), clusterID[:], label, chacha20poly1305.KeySize) // The sizes are valid.
	return (*[chacha20poly1305.KeySize]byte)(derived)
}

// NumberedKey is the private half of the gateway key with Number.
type NumberedKey struct {
	Number payment.KeyNumber
	Key    ed25519.PrivateKey
}

// NewHandover discloses the X25519 form of earlier to the holder of current.
func NewHandover(clusterID protocol.Hash, earlier, current NumberedKey) payment.KeyHandover {
	handover := payment.KeyHandover{Key: earlier.Number, RecipientKey: current.Number}
	aead := newAEAD(deriveHandoverKey(clusterID, earlier.Number, deriveSecret(current.Key)))
	aead.Seal(handover.Secret[:0], zeroNonce[:], deriveSecret(earlier.Key).Bytes(), nil)
	return handover
}

// openHandover returns the secret of key, or nil if handover holds anything else.
func openHandover(clusterID protocol.Hash, handover *payment.KeyHandover, key *ListedKey, recipient *ecdh.PrivateKey) *ecdh.PrivateKey {
	aead := newAEAD(deriveHandoverKey(clusterID, handover.Key, recipient))
	plaintext, err := aead.Open(nil, zeroNonce[:], handover.Secret[:], nil)
	if err != nil {
		return nil
	}
	secret, _ := ecdh.X25519().NewPrivateKey(plaintext) // It fails only for another size.
	expected, err := derivePublicKey(key)
	if err != nil || !expected.Equal(secret.PublicKey()) {
		return nil
	}
	return secret
}
