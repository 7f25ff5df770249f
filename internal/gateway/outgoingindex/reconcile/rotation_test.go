package reconcile

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage/recordstore/recordstoretest"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// newKeyHistoryTransport serves entries as the only page of every key.
func newKeyHistoryTransport(entries []query.Entry, isOffline bool) query.Transport {
	return func(ctx context.Context, _ int, encoded []byte) ([]byte, error) {
		if isOffline {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		var request query.Request
		err := protocol.Decode(encoded, &request)
		answer := protocol.Encode(&query.KeyHistory{Entries: entries})
		if digest := sha256.Sum256(answer); request.Kind == query.KindKeyHistoryDigest {
			answer = digest[:]
		}
		return protocol.Encode(&query.Response{Answer: answer}), err
	}
}

func TestRotationEndsTheTrustInRestoredPaymentsOfVersion1(t *testing.T) {
	var entries []query.Entry
	for index, paymentID := range []string{"first", "second", "invented"} {
		instruction, err := payment.AppendVersion1Transfer(nil, payment.Transfer{ID: paymentID, Debtor: "a", Creditor: "b", Amount: 1})
		require.NoError(t, err)
		entries = append(entries, query.Entry{Sequence: 1, Index: uint32(index), Instruction: instruction, Result: payment.AppendResult(nil, payment.Result{})})
	}
	history, state := entries[:2], &State{Sequence: 2, keys: map[protocol.KeyID]payment.Result{0: {Version1Sequence: 1}}}
	for name, test := range map[string]struct {
		published                                   []query.Entry
		isUnsigned, isOffline, isOwn, trustsFormat1 bool
		expected                                    error
	}{
		"all hidden":                  {expected: outgoingindex.ErrUnusable},
		"one hidden":                  {published: entries[:1], expected: outgoingindex.ErrUnusable},
		"one hidden, unsigned":        {published: entries[:1], isUnsigned: true, expected: outgoingindex.ErrUnusable},
		"one hidden, trusted":         {published: entries[:1], trustsFormat1: true, expected: outgoingindex.ErrUnusable},
		"one replaced":                {published: entries[1:], expected: outgoingindex.ErrUnusable},
		"one added":                   {published: entries, expected: outgoingindex.ErrUnusable},
		"genuine":                     {published: history},
		"genuine, unsigned":           {published: history, isUnsigned: true},
		"history offline":             {published: history, isOffline: true, expected: context.DeadlineExceeded},
		"history offline, trusted":    {published: history, isOffline: true, trustsFormat1: true},
		"history offline, own outbox": {published: history, isOffline: true, isOwn: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				oldKey, nextKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
				var key atomic.Pointer[ed25519.PrivateKey]
				key.Store(&oldKey)
				committee, source := fixture.NewCommittee(4), &extentSource{extents: map[protocol.Hash][]byte{}}
				committee.ClientKeys = []protocol.ClientKey{{PublicKey: [ed25519.PublicKeySize]byte(oldKey.Public().(ed25519.PublicKey))}}
				reader := query.NewReader(committee, newKeyHistoryTransport(history, test.isOffline), 0)
				openReconciler := func(directory string, trustsFormat1 bool) *Reconciler {
					r := &Reconciler{Directory: directory, GetKey: func() ed25519.PrivateKey { return *key.Load() }, ReportDelay: func(error) {}, Logger: slog.New(slog.DiscardHandler), Reader: reader}
					var err error
					r.Outbox, err = outgoingindex.Open(t.Context(), directory, outgoingindex.Identity{}, 100, r.Logger, outgoingindex.WithKey(r.GetKey), outgoingindex.WithSource(source), outgoingindex.WithFormat1Import(trustsFormat1))
					require.NoError(t, err)
					t.Cleanup(func() { _ = r.Outbox.Close() })
					return r
				}
				publisher := openReconciler(t.TempDir(), false)
				require.NoError(t, publisher.Outbox.Commit(convertEntries(test.published), outgoingindex.Progress{}))
				digest, err := publisher.Outbox.CheckRecords(t.Context())
				signature, signErr := publisher.signStatement(publisher.formatVersion1Statement(digest))
				require.NoError(t, errors.Join(err, signErr, publisher.Outbox.Commit(nil, outgoingindex.Progress{Version1Signature: signature}), publisher.Outbox.Close()))
				publisher = openReconciler(publisher.Directory, false)
				snapshot, err := publisher.Outbox.TakeSnapshot()
				require.NoError(t, err)
				defer snapshot.Release()
				for _, extent := range snapshot.ListExtents() {
					var exported bytes.Buffer
					require.NoError(t, snapshot.ExportExtent(extent, &exported))
					source.extents[extent.Hash] = exported.Bytes()
				}
				snapshot.IsUnsigned = test.isUnsigned
				restorer := openReconciler(t.TempDir(), false)
				require.ErrorIs(t, restorer.restoreSnapshot(t.Context(), snapshot), ErrRestored)
				require.NoError(t, errors.Join(restorer.Reconcile(t.Context(), state), publisher.Outbox.Close()))

				change := &protocol.EpochChange{Next: committee.NewSuccessor()}
				change.Next.ClientKeys = []protocol.ClientKey{
					{PublicKey: committee.ClientKeys[0].PublicKey, IsRetired: true}, {PublicKey: [ed25519.PublicKeySize]byte(nextKey.Public().(ed25519.PublicKey))},
				}
				reader.AdoptEpochs(reader.GetEpochs().Append(&protocol.EpochProof{Last: &protocol.Block{Change: change}}))
				key.Store(&nextKey)
				require.Equal(t, restorer.Outbox.IsTrusted(), false)
				_ = restorer.Outbox.Close() // It may report the rotation.
				directory := restorer.Directory
				if test.isOwn {
					directory = publisher.Directory
				}
				// The second start follows a proof that has replaced the signed manifest.
				for range 2 {
					r := openReconciler(directory, test.trustsFormat1)
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					require.ErrorIs(t, r.verifyUnsignedOutbox(ctx, state), test.expected)
					cancel()
					require.Equal(t, r.Outbox.GetFailure() != nil, errors.Is(test.expected, outgoingindex.ErrUnusable))
					_ = r.Outbox.Close() // It repeats the failure.
				}
			})
		})
	}
}

func TestRotationEndsTheTrustInAnOutboxThatRelease7ebecb2Restored(t *testing.T) {
	instruction, err := payment.AppendVersion1Transfer(nil, payment.Transfer{ID: "first", Debtor: "a", Creditor: "b", Amount: 1})
	require.NoError(t, err)
	history := []query.Entry{{Sequence: 1, Instruction: instruction, Result: payment.AppendResult(nil, payment.Result{})}}
	state := &State{Sequence: 2, keys: map[protocol.KeyID]payment.Result{0: {Version1Sequence: 1}}}
	for name, test := range map[string]struct {
		// Key 0 has signed the payments of version 1, and key manifestKey the manifest. Key upgradeKey is current at the upgrade.
		manifestKey, upgradeKey         int
		isForged, isOffline, keepsTrust bool
		isInterrupted, isUnsigned       bool
		// isFromRelease4 means that release v0.4.0 has trusted the outbox since, and published it as a checkpoint.
		isFromRelease4, trustsFormat1            bool
		expectedAtUpgrade, expectedAfterRotation error
	}{
		"forged":                          {isForged: true, expectedAfterRotation: outgoingindex.ErrUnusable},
		"forged, rotated before":          {isForged: true, manifestKey: 1, upgradeKey: 1, expectedAtUpgrade: outgoingindex.ErrUnusable},
		"forged, rotated while stopped":   {isForged: true, upgradeKey: 1, expectedAtUpgrade: outgoingindex.ErrUnusable},
		"forged, offline, rotated before": {isForged: true, isOffline: true, manifestKey: 1, upgradeKey: 1, expectedAtUpgrade: context.DeadlineExceeded},
		"genuine":                         {},
		"genuine, rotated before":         {manifestKey: 1, upgradeKey: 1, keepsTrust: true},
		"offline":                         {isOffline: true, expectedAfterRotation: context.DeadlineExceeded},
		"offline, rotated before":         {isOffline: true, manifestKey: 1, upgradeKey: 1, expectedAtUpgrade: context.DeadlineExceeded},
		"offline, rotated while stopped":  {isOffline: true, upgradeKey: 1, expectedAtUpgrade: context.DeadlineExceeded},
		"unsigned, forged":                {isUnsigned: true, isForged: true, expectedAfterRotation: outgoingindex.ErrUnusable},
		"unsigned, forged, rotated":       {isUnsigned: true, isForged: true, upgradeKey: 1, expectedAtUpgrade: outgoingindex.ErrUnusable},
		"unsigned, genuine":               {isUnsigned: true},
		"unsigned, genuine, rotated":      {isUnsigned: true, upgradeKey: 1, keepsTrust: true},
		"unsigned, offline, rotated":      {isUnsigned: true, isOffline: true, upgradeKey: 1, expectedAtUpgrade: context.DeadlineExceeded},
		"offline, accepted":               {isOffline: true, trustsFormat1: true, upgradeKey: 1, keepsTrust: true},
		"v0.4.0, forged":                  {isFromRelease4: true, isForged: true, upgradeKey: 1, expectedAtUpgrade: outgoingindex.ErrUnusable},
		"v0.4.0, forged, offline":         {isFromRelease4: true, isForged: true, isOffline: true, upgradeKey: 1, expectedAtUpgrade: context.DeadlineExceeded},
		"v0.4.0, genuine":                 {isFromRelease4: true, upgradeKey: 1},
		"v0.4.0, offline, never rotated":  {isFromRelease4: true, isOffline: true, expectedAfterRotation: context.DeadlineExceeded},
		"offline, interrupted":            {isOffline: true, isInterrupted: true, upgradeKey: 1, expectedAtUpgrade: context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var key atomic.Pointer[ed25519.PrivateKey]
				var keys []ed25519.PrivateKey
				addKey := func() (clientKeys []protocol.ClientKey) {
					keys = append(keys, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(len(keys))}, ed25519.SeedSize)))
					key.Store(&keys[len(keys)-1])
					for index, privateKey := range keys {
						publicKey := [ed25519.PublicKeySize]byte(privateKey.Public().(ed25519.PublicKey))
						clientKeys = append(clientKeys, protocol.ClientKey{PublicKey: publicKey, IsRetired: index < len(keys)-1})
					}
					return clientKeys
				}
				committee := fixture.NewCommittee(4)
				committee.ClientKeys = addKey()
				reader := query.NewReader(committee, newKeyHistoryTransport(history, test.isOffline), 0)
				rotateKey := func() {
					change := &protocol.EpochChange{Next: reader.GetEpochs().Latest().NewSuccessor()}
					change.Next.ClientKeys = addKey()
					reader.AdoptEpochs(reader.GetEpochs().Append(&protocol.EpochProof{Last: &protocol.Block{Change: change}}))
				}
				r := &Reconciler{
					Directory: t.TempDir(), GetKey: func() ed25519.PrivateKey { return *key.Load() }, ReportDelay: func(error) {},
					Logger: slog.New(slog.DiscardHandler), Reader: reader,
				}
				openOutbox := func() {
					var err error
					r.Outbox, err = outgoingindex.Open(t.Context(), r.Directory, outgoingindex.Identity{}, 100, r.Logger, outgoingindex.WithKey(r.GetKey), outgoingindex.WithFormat1Import(test.trustsFormat1))
					require.NoError(t, err)
				}
				openOutbox()
				if !test.isForged {
					require.NoError(t, r.Outbox.Commit(convertEntries(history), outgoingindex.Progress{}))
				}
				digest, err := r.Outbox.CheckRecords(t.Context())
				signature, signErr := r.signStatement(r.formatVersion1Statement(digest))
				require.NoError(t, errors.Join(err, signErr, r.Outbox.Commit(nil, outgoingindex.Progress{Version1Signature: signature}), r.Outbox.Close()))
				openOutbox()
				snapshot, err := r.Outbox.TakeSnapshot()
				require.NoError(t, err)
				snapshot.Release()
				require.NoError(t, r.Outbox.Close())
				for range test.upgradeKey {
					rotateKey()
				}
				manifestKey := keys[test.manifestKey]
				if test.isUnsigned {
					manifestKey = nil
				}
				recordstoretest.SignAsRelease7ebecb2(t, filepath.Join(r.Directory, "index"), "outbox", manifestKey)
				openOutbox()
				defer func() { _ = r.Outbox.Close() }()
				if test.isFromRelease4 {
					snapshot.HasAddedKeys = false
					require.NoError(t, r.Outbox.Restore(t.Context(), snapshot))
				}
				reconcileWithin := func(timeout time.Duration) error {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					return r.Reconcile(ctx, state)
				}
				if test.isInterrupted {
					require.ErrorIs(t, reconcileWithin(pageRetryDelay/2), context.DeadlineExceeded)
					require.NoError(t, r.Outbox.Close())
					openOutbox()
				}
				if require.ErrorIs(t, reconcileWithin(time.Minute), test.expectedAtUpgrade); test.expectedAtUpgrade != nil {
					_, err := r.Outbox.Find([]payment.Subject{{Text: "first"}}, 0)
					require.Equal(t, r.Outbox.IsTrusted() && err == nil, false)
					return
				}
				require.Equal(t, r.Outbox.IsTrusted(), true)
				rotateKey()
				require.Equal(t, r.Outbox.IsTrusted(), test.keepsTrust)
				require.ErrorIs(t, reconcileWithin(time.Minute), test.expectedAfterRotation)
			})
		})
	}
}
