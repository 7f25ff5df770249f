package reconcile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"log/slog"
	"testing"

	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestRotationEndsTheTrustInRestoredPaymentsOfVersion1(t *testing.T) {
	key, nextKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	committee := fixture.NewCommittee(4)
	committee.ClientKeys = []protocol.ClientKey{{PublicKey: [ed25519.PublicKeySize]byte(key.Public().(ed25519.PublicKey))}}
	r := &Reconciler{GetKey: func() ed25519.PrivateKey { return key }, ReportDelay: func(error) {}, Logger: slog.New(slog.DiscardHandler), Reader: query.NewReader(committee, nil, 0)}
	openOutbox := func(directory string) *outbox.Outbox {
		opened, err := outbox.Open(t.Context(), directory, outbox.Identity{}, 100, r.Logger, outbox.WithKey(r.GetKey))
		require.NoError(t, err)
		t.Cleanup(func() { _ = opened.Close() })
		return opened
	}
	// The leaked key signs a checkpoint without the member's payments of version 1.
	signature, err := r.signStatement(r.formatVersion1Statement(sha256.Sum256(nil)))
	forgedDirectory, restoredDirectory := t.TempDir(), t.TempDir()
	forged, restored := openOutbox(forgedDirectory), openOutbox(restoredDirectory)
	require.NoError(t, errors.Join(err, forged.Commit(nil, outbox.Progress{Version1Signature: signature}), forged.Close()))
	forged = openOutbox(forgedDirectory)
	snapshot, err := forged.TakeSnapshot()
	require.NoError(t, err)
	defer snapshot.Release()
	require.NoError(t, errors.Join(restored.Restore(t.Context(), snapshot), restored.Close(), forged.Close()))

	change := &protocol.EpochChange{Next: committee.NewSuccessor()}
	change.Next.ClientKeys = []protocol.ClientKey{
		{PublicKey: committee.ClientKeys[0].PublicKey, IsRetired: true}, {PublicKey: [ed25519.PublicKeySize]byte(nextKey.Public().(ed25519.PublicKey))},
	}
	r.Reader.AdoptEpochs(r.Reader.GetEpochs().Append(&protocol.EpochProof{Last: &protocol.Block{Change: change}}))
	key = nextKey
	r.Outbox = openOutbox(restoredDirectory)
	require.Equal(t, r.Outbox.IsTrusted(), false)
	knownbug.ExpectFailure(t, "X102", func(t testing.TB) {
		require.ErrorIs(t, r.verifyUnsignedOutbox(t.Context(), &State{keys: map[protocol.KeyID]payment.Result{0: {Version1Sequence: 1}}}), outbox.ErrUnusable)
	})
}
