package ledger

import (
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func (h *harness) beginRecoveryVersion() {
	h.epoch.Version, h.block.Version = versionRecovery, versionRecovery
	h.ledger.BeginEpoch(h.epoch)
}

// replaceKeys retires the keys of member 0, and gives it addedCount new ones.
func (h *harness) replaceKeys(addedCount int) testSession {
	for index, key := range h.epoch.Keys {
		h.epoch.Keys[index].IsRetired = key.Member == 0
	}
	h.epoch.Keys = append(h.epoch.Keys, make([]application.Key, addedCount)...)
	h.ledger.BeginEpoch(h.epoch)
	return h.openSession(len(h.epoch.Keys)-1, 1)
}

func TestCheckpointSurvivesARotationButNotASuspension(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2()
	own, other, read := h.openSession(0, 1), h.openSession(2, 1), payment.AppendReadCheckpoint(nil)
	none, first, second := [32]byte{}, [32]byte{1}, [32]byte{2}
	own.requireReason(read, payment.ReasonMalformed)
	own.requireReason(payment.AppendCommitCheckpoint(nil, none, first), payment.ReasonMalformed)
	h.beginRecoveryVersion()
	require.Equal(t, own.requireReason(payment.AppendCommitCheckpoint(nil, none, first), payment.ReasonNone).Digest, none)
	require.Equal(t, own.execute(payment.AppendCommitCheckpoint(nil, none, second)).Digest, first)
	require.Equal(t, other.execute(payment.AppendCommitCheckpoint(nil, none, second)).Digest, none)
	_, err := h.ledger.Query(application.Context{Version: versionRecovery}, payment.AppendCommitCheckpoint(nil, first, second))
	require.NoError(t, err)
	require.Equal(t, h.replaceKeys(2).execute(read).Digest, first)
	h.replaceKeys(0)
	require.Equal(t, h.replaceKeys(2).execute(read).Digest, none)
	require.Equal(t, other.execute(read).Digest, second)
}

func TestUndatedTransfersAreLinkedFromVersion3(t *testing.T) {
	s := newHarness(t, Rules{}).beginVersion2().openSession(0, 1).claimFence()
	dated, read := encodePayment(payment.Transfer{Date: firstDay}), payment.AppendReadPartition(nil, 0)
	for _, instruction := range [][]byte{plainPayment, plainPayment, read, dated} {
		require.Equal(t, s.requireReason(instruction, payment.ReasonNone).LastSequence, 0)
	}
	s.beginRecoveryVersion()
	expected := s.block.Sequence
	for range 3 {
		require.Equal(t, s.requireReason(dated, payment.ReasonNone).LastSequence, 0)
		require.Equal(t, s.execute(read).LastSequence, expected)
		require.Equal(t, s.execute(plainPayment).LastSequence, expected)
		expected = s.block.Sequence
		s.block.Sequence--
		require.Equal(t, s.execute(plainPayment).LastSequence, 0)
	}
}
