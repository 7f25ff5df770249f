package governance

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// Replicas may have signed a candidate before its proposal expired.
func TestRotationWithOtherClientKeysIsNotCompleted(t *testing.T) {
	f := newFixture(t)
	first, second := f.newChange(KindRotate, 0), f.newChange(KindRotate, 0)
	second.Entry.ReplicaKey = first.Entry.ReplicaKey
	f.proposeChange(first, 0)
	signed := f.state.candidates
	f.advanceTime(30 * time.Minute)
	id := f.proposeChange(second, 0)
	f.advanceTime(30 * time.Minute)
	f.state.candidates = signed
	f.enactCandidate(0)
	require.Equal(t, slices.ContainsFunc(f.context.Committee.ClientKeys, func(key protocol.ClientKey) bool { return key.PublicKey == second.ClientKeys[0] }), false)
	f.requireStage(id, StageFailed)
}

func TestJointCandidateCompletesAnAnnouncementOfTheCurrentAddress(t *testing.T) {
	f := newFixture(t)
	f.proposeChange(f.newChange(KindAnnounce, 1), 1)
	f.enactCandidate(0)
	announcement, rotation := f.proposeChange(f.newChange(KindAnnounce, 1), 1), f.proposeChange(f.newChange(KindRotate, 0), 0)
	f.enactCandidate(0)
	f.requireStage(rotation, StageDone)
	f.requireStage(announcement, StageDone)
}
