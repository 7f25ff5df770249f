package envelope

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// deriveSecret returns the X25519 form of a gateway key.
func deriveSecret(key ed25519.PrivateKey) *ecdh.PrivateKey {
	secret, _ := ecdh.X25519().NewPrivateKey(x25519.EdPrivateKeyToX25519([]byte(key))) // It fails only for another size.
	return secret
}

// derivePublicKey returns the X25519 form of a client key of committee, or an error if that is no point of the curve.
func derivePublicKey(committee *protocol.Committee, key uint16) (*ecdh.PublicKey, error) {
	converted, _ := x25519.EdPublicKeyToX25519(committee.ClientKeys[key].PublicKey[:])
	return ecdh.X25519().NewPublicKey(converted)
}

// keyPair holds the numbers of two client keys.
type keyPair struct{ sender, recipient uint16 }

// derivePairKey needs the secret of one key of pair. peerKey is the other.
func derivePairKey(committee *protocol.Committee, pair keyPair, secret *ecdh.PrivateKey, peerKey uint16) *pairKey {
	var shared []byte
	publicKey, err := derivePublicKey(committee, peerKey)
	if err == nil {
		shared, err = secret.ECDH(publicKey)
	}
	if err != nil {
		// A faulty member has listed a key of small order. It is still paid, and only the payer can open the envelope.
		shared = secret.Bytes()
	}
	keys := committee.ClientKeys
	material := slices.Concat([]byte("viewsync envelope 1"), shared, keys[pair.sender].PublicKey[:], keys[pair.recipient].PublicKey[:])
	pseudorandomKey, _ := hkdf.Extract(sha256.New, material, committee.ClusterID[:]) // It fails only for short material.
	return newPairKey(pseudorandomKey)
}

// deriveHandoverKey returns the key that encrypts the secret of key, and nothing else, for recipient.
func deriveHandoverKey(clusterID protocol.Hash, key uint16, recipient *ecdh.PrivateKey) *[32]byte {
	derived, _ := hkdf.Key(sha256.New, recipient.Bytes(), clusterID[:], fmt.Sprint("viewsync handover 1, key ", key), 32) // The sizes are valid.
	return (*[32]byte)(derived)
}

// EncodeHandover returns the instruction that hands over earlier, the client key with the number key, to current. It
// discloses the X25519 form of earlier to the holder of current, which must sign it.
func EncodeHandover(clusterID protocol.Hash, key protocol.KeyID, earlier, current ed25519.PrivateKey) []byte {
	aead := newAEAD(deriveHandoverKey(clusterID, uint16(key), deriveSecret(current)))
	sealed := aead.Seal(nil, zeroNonce[:], deriveSecret(earlier).Bytes(), nil)
	return payment.AppendHandOverKey(nil, uint16(key), payment.SealedSecret(sealed))
}

// openHandover returns the secret of handover.Key, or nil if handover holds anything else.
func openHandover(committee *protocol.Committee, handover payment.KeyHandover, recipient *ecdh.PrivateKey) *ecdh.PrivateKey {
	aead := newAEAD(deriveHandoverKey(committee.ClusterID, handover.Key, recipient))
	plaintext, err := aead.Open(nil, zeroNonce[:], handover.Secret[:], nil)
	if err != nil || int(handover.Key) >= len(committee.ClientKeys) {
		return nil
	}
	secret, _ := ecdh.X25519().NewPrivateKey(plaintext) // It fails only for another size.
	expected, err := derivePublicKey(committee, handover.Key)
	if err != nil || !expected.Equal(secret.PublicKey()) {
		return nil
	}
	return secret
}
