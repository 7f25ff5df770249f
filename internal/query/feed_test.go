package query

import (
	"crypto/sha256"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

// Of the 7 voters of these tests, 3 confirm a page. Replica 0 is the reader's own.
func newTestTally() *feedTally { return newFeedTally(fixture.NewCommittee(7), 0) }

func encodeTestPage(sequence int) ([]byte, protocol.Hash) {
	page := protocol.Encode(&FeedPage{First: protocol.Sequence(sequence), Last: protocol.Sequence(sequence)})
	return page, sha256.Sum256(page)
}

func TestFeedPageNeedsTheDigestsOfAWeakQuorumOfDistinctVoters(t *testing.T) {
	const nonVoter = 7
	tally := newTestTally()
	page, digest := encodeTestPage(1)
	require.Equal(t, len(tally.addDigest(0, digest, page)), 0)
	for _, replica := range []protocol.MemberID{0, 1, 1, nonVoter} {
		require.Equal(t, len(tally.addDigest(replica, digest, nil)), 0)
	}
	_, otherDigest := encodeTestPage(2)
	require.Equal(t, len(tally.addDigest(2, otherDigest, nil)), 0)
	require.DeepEqual(t, tally.addDigest(3, digest, nil), page)
	require.Equal(t, len(tally.addDigest(4, digest, page)), 0)
}

func TestFloodOfFaultyVotersIsBoundedAndDisplacesNoOtherDigest(t *testing.T) {
	tally := newTestTally()
	page, digest := encodeTestPage(0)
	tally.addDigest(0, digest, page)
	tally.addDigest(3, digest, nil)
	largePage := make([]byte, MaxFeedPageSize)
	for sequence := 1; sequence < 10*maxFeedVotes; sequence++ {
		_, forged := encodeTestPage(sequence)
		require.Equal(t, len(tally.addDigest(1, forged, largePage))+len(tally.addDigest(2, forged, nil)), 0)
	}
	require.Equal(t, len(tally.candidates), maxFeedVotes+1)
	require.Equal(t, tally.senders[1].pageBytes, maxUnconfirmedFeedSize)
	require.DeepEqual(t, tally.addDigest(4, digest, nil), page)
}

func TestPageSourcePassesReplicasThatWithholdAndReturnsToTheOwn(t *testing.T) {
	tally, sequence := newTestTally(), 0
	// Replicas 1 and 2 send digests first and never a page.
	runBlock := func(isOwnRunning bool) (isDelivered bool) {
		sequence++
		page, digest := encodeTestPage(sequence)
		for _, replica := range []protocol.MemberID{0, 1, 2, 3, 4} {
			switch {
			case replica == 0 && isOwnRunning, replica > 2 && replica == tally.pageSource:
				isDelivered = tally.addDigest(replica, digest, page) != nil || isDelivered
			case replica != 0:
				isDelivered = tally.addDigest(replica, digest, nil) != nil || isDelivered
			}
		}
		return isDelivered
	}
	for !runBlock(false) && sequence < 100 {
		continue
	}
	require.Equal(t, sequence, 3*maxMissingFeedPages+2*sourceGracePageCount+1)
	require.Equal(t, tally.pageSource, 3)
	for range ownRecoveryPageCount {
		require.Equal(t, runBlock(true), true)
	}
	require.Equal(t, tally.pageSource, 0)
}

func FuzzFeedPartsOfOneReplicaConfirmNothing(f *testing.F) {
	page, digest := encodeTestPage(1)
	f.Add(append([]byte{FeedPartFragment}, page[:3]...), append([]byte{FeedPartEnd}, page[3:]...))
	f.Add(append([]byte{FeedPartDigest}, digest[:]...), protocol.Encode(&Request{Kind: KindFeed}))
	committee := fixture.NewCommittee(4)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		follower := &feedFollower{Reader: NewReader(committee, nil, 0), tally: newFeedTally(committee, 0), pages: make(chan []byte, 1)}
		subscription := &feedSubscription{follower: follower, mode: FeedPages}
		for _, part := range [][]byte{first, second, first, second} {
			_ = subscription.handlePart(part) // Most parts are invalid.
			DecodeFeedRequest(part)
		}
		require.Equal(t, len(follower.pages), 0)
	})
}
