// Package signing defines the signature scheme: Ed25519 with the ZIP-215 validity rule, under which
// single and batch verification always agree.
package signing

import (
	"crypto/rand"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// PublicKey is a compressed Ed25519 public key.
type PublicKey [32]byte

// Signature is an Ed25519 signature.
type Signature [64]byte

// Digest is the only kind of message that is signed.
type Digest = [32]byte

// Signer signs with one private key. It is safe for concurrent use.
type Signer interface {
	Sign(digest Digest) Signature
}

// Check is one signature to verify.
type Check struct {
	Key       PublicKey
	Digest    Digest
	Signature Signature
}

// Verifier checks signatures. It is safe for concurrent use.
type Verifier interface {
	// Verify reports whether every check is valid.
	Verify(checks ...Check) bool
}

// PrivateKey is an Ed25519 Signer.
type PrivateKey struct {
	key ed25519.PrivateKey
}

// NewPrivateKey derives a key from an RFC 8032 seed.
func NewPrivateKey(seed [32]byte) *PrivateKey {
	return &PrivateKey{key: ed25519.NewKeyFromSeed(seed[:])}
}

// PublicKey returns the key that verifies this key's signatures.
func (k *PrivateKey) PublicKey() PublicKey {
	return PublicKey(k.key[ed25519.SeedSize:])
}

// Sign implements Signer.
func (k *PrivateKey) Sign(digest Digest) Signature {
	return Signature(ed25519.Sign(k.key, digest[:]))
}

const cachedKeyCount = 2048

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

type ed25519Verifier struct {
	keys *cache.Verifier
}

// NewVerifier returns the Ed25519 Verifier.
func NewVerifier() Verifier {
	return &ed25519Verifier{keys: cache.NewVerifier(cache.NewLRUCache(cachedKeyCount))}
}

func (v *ed25519Verifier) Verify(checks ...Check) bool {
	switch len(checks) {
	case 0:
		return true
	case 1:
		return v.keys.VerifyWithOptions(checks[0].Key[:], checks[0].Digest[:], checks[0].Signature[:], zip215)
	}
	batch := ed25519.NewBatchVerifierWithCapacity(len(checks))
	for index := range checks {
		check := &checks[index]
		v.keys.AddWithOptions(batch, check.Key[:], check.Digest[:], check.Signature[:], zip215)
	}
	return batch.VerifyBatchOnly(rand.Reader)
}
