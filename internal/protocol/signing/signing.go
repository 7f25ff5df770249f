// Package signing defines the signature scheme: Ed25519 with the ZIP-215 validity rule, under which
// single and batch verification always agree.
package signing

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// PublicKey is a compressed Ed25519 public key.
type PublicKey [32]byte

// IsEqualKey is *a == *b for loops over every key of a configuration. The operator calls a function for 32 bytes, but not for 16.
func IsEqualKey(a, b *PublicKey) bool {
	return *(*[16]byte)(a[:16]) == *(*[16]byte)(b[:16]) && *(*[16]byte)(a[16:]) == *(*[16]byte)(b[16:])
}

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
	// IsKeyUnlisted is set for a key that comes from input instead of a configuration, so that nothing is cached for it.
	IsKeyUnlisted bool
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
