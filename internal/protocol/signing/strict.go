package signing

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// VerifyStrictly reports whether a signature is valid under every common variant of Ed25519: its points are
// canonical and not of small order, and it satisfies the equation without the cofactor, which implies the one
// with it. A faulty signer can make a signature that ZIP-215 accepts and a third party's library rejects.
func VerifyStrictly(check Check) bool {
	options := &ed25519.Options{Verify: &ed25519.VerifyOptions{CofactorlessVerify: true}}
	return ed25519.VerifyWithOptions(check.Key[:], check.Digest[:], check.Signature[:], options)
}
