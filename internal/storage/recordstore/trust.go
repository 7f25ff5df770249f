package recordstore

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
)

var errKeyRotated = fmt.Errorf("%w: it rests on the signature of a key that has been replaced, and must be proved", ErrUnusable)

// provenance is what the signature of a manifest states about the content. It is a part of the signature's context.
type provenance string

const (
	// provenanceProved is content that a gateway has written or proved itself.
	provenanceProved provenance = ", proved content"
	// provenanceRestored is content of which a part rests only on the signature of a checkpoint by the same key.
	provenanceRestored provenance = ", restored content"
	// provenanceUnproved is that of release 7ebecb2, which signed bytes that it had read back from the disk.
	provenanceUnproved provenance = ""
)

// keySet is what the signature of a manifest states about the keys in the index. It is a part of the signature's
// context, so a release that knows only keySetInitial distrusts any other index and rebuilds it. That release would
// otherwise treat each entry of an added key as damage. See Options.ListAddedKeys.
type keySet string

const (
	keySetInitial keySet = ""
	// keySetPartial is an index in which any record may lack its added keys.
	keySetPartial  keySet = ", some added keys"
	keySetComplete keySet = ", all added keys"
)

// signer is the zero value for an unsigned manifest.
type signer struct {
	key        ed25519.PrivateKey
	provenance provenance
	keySet     keySet
}

func (s signer) getSignatureOptions(purpose string) *ed25519.Options {
	return &ed25519.Options{Context: "viewsync record store, format 3" + string(s.provenance) + string(s.keySet) + ": " + purpose}
}

func (o *Options) getKey() ed25519.PrivateKey {
	if o.GetKey == nil {
		return nil
	}
	return o.GetKey()
}

// findSigner returns the zero signer unless the current key has made signature.
func (o *Options) findSigner(digest, signature []byte) signer {
	key := o.getKey()
	if key == nil {
		return signer{}
	}
	for _, keys := range []keySet{keySetComplete, keySetInitial, keySetPartial} {
		for _, origin := range []provenance{provenanceProved, provenanceRestored, provenanceUnproved} {
			candidate := signer{key, origin, keys}
			if ed25519.VerifyWithOptions(key.Public().(ed25519.PublicKey), digest, signature, candidate.getSignatureOptions(o.Purpose)) == nil {
				return candidate
			}
		}
	}
	return signer{}
}

// ManifestSignature is the signature of a stored manifest, by any key. It is the zero value for a new store.
type ManifestSignature struct {
	purpose           string
	digest, signature []byte
}

// IsUnproved reports whether release 7ebecb2 made the signature with key.
func (m ManifestSignature) IsUnproved(key ed25519.PublicKey) bool {
	return ed25519.VerifyWithOptions(key, m.digest, m.signature, signer{provenance: provenanceUnproved}.getSignatureOptions(m.purpose)) == nil
}

// IsUnsigned reports whether a manifest of format 3 was written without a key, as it is until a proof ends.
func (m ManifestSignature) IsUnsigned() bool {
	return bytes.Equal(m.signature, make([]byte, ed25519.SignatureSize))
}

// GetInitialSignature returns the signature that the manifest had when the store was opened.
func (s *Store) GetInitialSignature() ManifestSignature { return s.initialSignature }

// IsTrusted reports whether the store began empty, has passed MarkTrusted, or was signed by the current key as proved or restored.
// Otherwise its records, index and state are only consistent with a manifest that anyone can have written.
func (s *Store) IsTrusted() bool { return s.isTrusted.Load() && !s.isRestoreKeyRotated() }

// MarkTrusted makes the store sign its manifests. The caller has proved its records and rebuilt its index.
// It has no effect on a store that was trusted when it was opened.
func (s *Store) MarkTrusted() { s.isTrusted.Store(true) }

// MarkTrustedUntilRotation is MarkTrusted for the content of a checkpoint whose proof depends on a signature by key.
func (s *Store) MarkTrustedUntilRotation(key ed25519.PrivateKey) {
	if !s.isTrusted.Load() {
		s.restoreSigner.Store(&signer{key: key, provenance: provenanceRestored})
		s.MarkTrusted()
	}
}

// HasUnprovedSignature reports whether release 7ebecb2 had signed the store, with the current key, when it was opened.
func (s *Store) HasUnprovedSignature() bool {
	return s.initialSigner.key != nil && s.initialSigner.provenance == provenanceUnproved
}

// getTrustedSigner returns the signer on whose signature the content depends, or the zero value if there is none.
func (s *Store) getTrustedSigner() signer {
	if marked := s.restoreSigner.Load(); marked != nil {
		return *marked
	}
	origin := s.initialSigner.provenance
	if origin == provenanceRestored || origin == provenanceProved && s.options.ProvesAfterKeyChange {
		return s.initialSigner
	}
	return signer{}
}

func (s *Store) isRestoreKeyRotated() bool {
	key := s.getTrustedSigner().key
	return key != nil && !key.Equal(s.options.getKey())
}

// checkUsable returns nil or ErrUnusable. A leak may be the reason for a rotation, so that ends the use of a restored store.
func (s *Store) checkUsable() error {
	if s.isRestoreKeyRotated() {
		_ = s.failures.keepIfPermanent(errKeyRotated)
	}
	return s.failures.getPermanent()
}

// getSigner gives a new key only content that this gateway has written or proved.
func (s *Store) getSigner() signer {
	if !s.isTrusted.Load() {
		return s.initialSigner
	}
	if trusted := s.getTrustedSigner(); trusted.key != nil {
		return signer{trusted.key, trusted.provenance, s.getKeySet()}
	}
	return signer{s.options.getKey(), provenanceProved, s.getKeySet()}
}
