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

// addedKeysSignatureOptions replace signatureOptions if the outbox has recordstore.Snapshot.HasAddedKeys. Release
// v0.4.0 cannot use such an index, and rebuilds it because the checkpoint appears to be unsigned.
var addedKeysSignatureOptions = &ed25519.Options{Context: "viewsync checkpoint manifest, all added keys"}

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
	options := signatureOptions
	if outbox := m.parts[PartOutbox]; outbox != nil && outbox.HasAddedKeys {
		options = addedKeysSignatureOptions
	}
	signature, err := key.Sign(nil, hash[:], options)
	if err != nil {
		return err
	}
	return s.Objects.Replace(ctx, formatSignatureName(hash), signature)
}

// verifySignature sets the fields of m that the signature of hash states. It accepts no retired key, since a leak may
// have been the reason for its rotation.
func (s *Service) verifySignature(ctx context.Context, hash protocol.Hash, key ed25519.PrivateKey, m *manifest) error {
	signature := make([]byte, ed25519.SignatureSize)
	if err := s.Objects.ReadAt(ctx, formatSignatureName(hash), signature, 0); isLost(err) {
		return nil
	} else if err != nil {
		return err
	}
	publicKey := key.Public().(ed25519.PublicKey)
	hasAddedKeys := ed25519.VerifyWithOptions(publicKey, hash[:], signature, addedKeysSignatureOptions) == nil
	m.isSigned = hasAddedKeys || ed25519.VerifyWithOptions(publicKey, hash[:], signature, signatureOptions) == nil
	if outbox := m.parts[PartOutbox]; outbox != nil {
		outbox.HasAddedKeys = hasAddedKeys
	}
	return nil
}
