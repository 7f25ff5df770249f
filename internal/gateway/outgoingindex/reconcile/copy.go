package reconcile

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// signatureOptions keep the signatures of this package apart from those of requests.
var signatureOptions = &ed25519.Options{Context: "viewsync outbox, version 1"}

var errUpgrading = errors.New("release v0.4.0 has written the outbox, so it reads all records once")

func (r *Reconciler) signStatement(statement []byte) ([]byte, error) {
	return r.GetKey().Sign(nil, statement, signatureOptions)
}

func (r *Reconciler) isCurrentKey(key protocol.ClientKey) bool {
	return ed25519.PublicKey(key.PublicKey[:]).Equal(r.GetKey().Public())
}

// isSignedByMember accepts the gateway key and those that rotations link to it, so none from before a suspension.
func (r *Reconciler) isSignedByMember(statement, signature []byte) bool {
	epochs := r.Reader.GetEpochs()
	keys := epochs.Latest().ClientKeys
	// The ledger has answered a request of the current key, so keys has it.
	expected, _ := epochs.FindLatestKey(protocol.KeyID(max(slices.IndexFunc(keys, r.isCurrentKey), 0)))
	for id, key := range keys {
		if key.Member == r.Identity.Member && ed25519.VerifyWithOptions(key.PublicKey[:], statement, signature, signatureOptions) == nil {
			latest, _ := epochs.FindLatestKey(protocol.KeyID(id))
			return latest == expected && !keys[latest].IsRetired
		}
	}
	return false
}

// canProveCheckpoint is false if the proof of an unsigned checkpoint could rest on the signature of a retired key.
func (r *Reconciler) canProveCheckpoint(state *State) bool {
	return !state.hasVersion1History() || r.isCurrentKey(r.Reader.GetEpochs().Latest().ClientKeys[r.Identity.LegacyKey])
}

// verifyUnsignedOutbox reads in full an outbox that the current key has not signed, and checks that the digests
// which Reconcile compares with the ledger's are those of the records. The ledger has no digest of version 1, so
// the gateway that collected those records must have signed theirs.
func (r *Reconciler) verifyUnsignedOutbox(ctx context.Context, state *State) error {
	if r.Outbox.IsTrusted() || r.isVerified {
		return nil
	}
	r.Logger.Info("gateway is verifying an outbox that its key has not signed", "bytes", r.Outbox.GetStatistics().RecordSize)
	r.ReportDelay(errors.New("its key has not signed the outbox, so it reads all records once"))
	if err := r.recordOrigin(state); err != nil {
		return err
	}
	digest, err := r.Outbox.Verify(ctx)
	if err != nil {
		return err
	}
	isProved := digest == sha256.Sum256(nil)
	if state.hasVersion1History() {
		isProved = r.isSignedByMember(r.formatVersion1Statement(digest), r.Outbox.GetProgress().Version1Signature)
	}
	if !isProved {
		return r.Outbox.MarkDamaged(errors.New("no gateway of this member has signed its payments of protocol version 1 as complete"))
	}
	r.restoreKey, err = r.verifyRestoredVersion1(ctx, state, digest)
	if r.isVerified = err == nil; r.isVerified {
		r.Outbox.ClearOpenedSignature()
	}
	return err
}

// recordOrigin keeps what the manifest's signature says about the payments of version 1, since Verify replaces it.
func (r *Reconciler) recordOrigin(state *State) error {
	switch {
	case !state.hasVersion1History():
		return nil
	case r.isFromRelease7ebecb2() || r.Outbox.HasUnknownOrigin():
		// A restore by that release left no marker.
		return r.Outbox.WriteRestoreMarker()
	}
	return r.Outbox.WriteOriginMarker()
}

// upgradeOutbox completes an outbox that release v0.4.0 has signed, or that comes from its checkpoint. That release
// signed restored payments of version 1 without a proof if their history was offline, so they are verified first.
func (r *Reconciler) upgradeOutbox(ctx context.Context, state *State) error {
	if !r.Outbox.LacksSubjectKeys() {
		return nil
	}
	r.Logger.Info("gateway is upgrading an outbox of release v0.4.0", "bytes", r.Outbox.GetStatistics().RecordSize)
	r.ReportDelay(errUpgrading)
	if state.hasVersion1History() && r.Outbox.NeedsVersion1Proof() {
		digest, err := r.Outbox.CheckRecords(ctx)
		if err != nil {
			return err
		}
		// The signature of v0.4.0 already ends the trust at the next rotation.
		if _, err := r.verifyRestoredVersion1(ctx, state, digest); err != nil {
			return err
		}
		r.ReportDelay(errUpgrading)
	}
	return r.Outbox.AddSubjectKeys(ctx)
}

func (r *Reconciler) isFromRelease7ebecb2() bool {
	return slices.ContainsFunc(r.Reader.GetEpochs().Latest().ClientKeys, func(key protocol.ClientKey) bool {
		return key.Member == r.Identity.Member && r.Outbox.IsFromRelease7ebecb2(key.PublicKey[:])
	})
}

// verifyRestoredVersion1 keeps a leaked key from proving a checkpoint after its rotation. It returns the current key if
// the payments of version 1 are trusted only until its rotation.
func (r *Reconciler) verifyRestoredVersion1(ctx context.Context, state *State, digest protocol.Hash) (restoreKey ed25519.PrivateKey, _ error) {
	if state.hasVersion1History() && r.Outbox.NeedsVersion1Proof() {
		key := r.GetKey()
		if ed25519.VerifyWithOptions(key.Public().(ed25519.PublicKey), r.formatVersion1Statement(digest), r.Outbox.GetProgress().Version1Signature, signatureOptions) == nil {
			return key, nil
		}
		err := r.compareVersion1Payments(ctx, state, !r.Outbox.AcceptsUnprovedVersion1())
		if err != nil && !errors.Is(err, errVersion1Offline) {
			return nil, err
		}
	}
	return nil, r.Outbox.RemoveRestoreMarker()
}

func (r *Reconciler) formatVersion1Statement(digest protocol.Hash) []byte {
	return fmt.Appendf(nil, "version 1 payments %x %x", r.Identity.Cluster[:], digest[:])
}
