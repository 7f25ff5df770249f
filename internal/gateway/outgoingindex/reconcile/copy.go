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
	// A restore by that release left no marker, and Verify may replace its signature.
	if state.hasVersion1History() && (r.isFromRelease7ebecb2() || r.Outbox.HasUnknownOrigin()) {
		if err := r.Outbox.WriteRestoreMarker(r.GetKey().Public().(ed25519.PublicKey)); err != nil {
			return err
		}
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

func (r *Reconciler) isFromRelease7ebecb2() bool {
	return slices.ContainsFunc(r.Reader.GetEpochs().Latest().ClientKeys, func(key protocol.ClientKey) bool {
		return key.Member == r.Identity.Member && r.Outbox.IsFromRelease7ebecb2(key.PublicKey[:])
	})
}

// verifyRestoredVersion1 keeps a leaked key from proving a checkpoint after its rotation. It returns the current key if
// the payments of version 1 are trusted only until its rotation. An upgrade does not wait for history, which the next rotation does.
func (r *Reconciler) verifyRestoredVersion1(ctx context.Context, state *State, digest protocol.Hash) (restoreKey ed25519.PrivateKey, _ error) {
	if state.hasVersion1History() && r.Outbox.NeedsVersion1Proof() {
		key := r.GetKey()
		if ed25519.VerifyWithOptions(key.Public().(ed25519.PublicKey), r.formatVersion1Statement(digest), r.Outbox.GetProgress().Version1Signature, signatureOptions) == nil {
			return key, nil
		}
		isAccepted, isUpgrade := r.Outbox.AcceptsUnprovedVersion1(), r.Outbox.IsUpgradeKey(key.Public().(ed25519.PublicKey))
		switch err := r.compareVersion1Payments(ctx, state, !isAccepted && !isUpgrade); {
		case err != nil && !errors.Is(err, errVersion1Offline):
			return nil, err
		case err != nil && !isAccepted:
			r.Logger.Warn("gateway cannot compare its payments of protocol version 1 with history; if an earlier gateway key leaked, bring that history online and rotate the keys again")
			return key, nil
		}
	}
	return nil, r.Outbox.RemoveRestoreMarker()
}

func (r *Reconciler) formatVersion1Statement(digest protocol.Hash) []byte {
	return fmt.Appendf(nil, "version 1 payments %x %x", r.Identity.Cluster[:], digest[:])
}
