package checkpoint

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"

	"mirova.example/viewsync/internal/protocol"
)

// signatureOptions keep the signatures of manifests apart from all others of the gateway key.
var signatureOptions = &ed25519.Options{Context: "viewsync checkpoint manifest"}

// formatSignatureName names an object of its own, so that gateways of release 7ebecb2 can read the manifest.
func formatSignatureName(hash protocol.Hash) string {
	return hex.EncodeToString(hash[:]) + ".signature"
}

// uploadSignature states that every part of m, which has hash, has been proved.
func (s *Service) uploadSignature(ctx context.Context, hash protocol.Hash, m *manifest) error {
	key := s.GetKey()
	for _, snapshot := range m.parts {
		if snapshot != nil && !snapshot.IsTrustedUnder(key) {
			return errors.New("the gateway key was rotated during the upload of a checkpoint that depends on the previous key")
		}
	}
	signature, err := key.Sign(nil, hash[:], signatureOptions)
	if err != nil {
		return err
	}
	return s.Objects.Replace(ctx, formatSignatureName(hash), signature)
}

// verifySignature accepts no retired key, since a leak may have been the reason for its rotation.
func (s *Service) verifySignature(ctx context.Context, hash protocol.Hash, key ed25519.PrivateKey) (isSigned bool, _ error) {
	signature := make([]byte, ed25519.SignatureSize)
	if err := s.Objects.ReadAt(ctx, formatSignatureName(hash), signature, 0); isLost(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return ed25519.VerifyWithOptions(key.Public().(ed25519.PublicKey), hash[:], signature, signatureOptions) == nil, nil
}
