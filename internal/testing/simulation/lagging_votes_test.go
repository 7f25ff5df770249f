package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/protocol"
)

func TestLaggingFollowerReceivesCertificatesInPlaceOfBroadcastVotes(t *testing.T) {
	const follower = 3
	runSchedule(t, Config{Size: 4, Network: fixedDelayNetwork}, func(s *Simulation) {
		requireVotes := func(isExpected bool) {
			s.RunFor(baseTimeout)
			size, certified := s.GetReceivedBytes(follower, protocol.KindVote), s.GetStatus(follower).LastCertified
			s.RunFor(baseTimeout)
			requireEqual(s, "whether the follower receives votes", s.GetReceivedBytes(follower, protocol.KindVote) > size, isExpected)
			requireEqual(s, "whether the follower learns of new commits", s.GetStatus(follower).LastCertified > certified, true)
		}
		s.StartLoad(Load{Interval: Latency{5 * time.Millisecond, 10 * time.Millisecond}, Window: 32})
		s.RunFor(2 * baseTimeout)
		requireVotes(true)

		data := s.Drop(MatchKinds(protocol.KindBatch, protocol.KindBatchResponse, protocol.KindLaneResponse, protocol.KindManifestResponse).SentTo(follower))
		s.WaitUntil("the follower lags", ConvergenceTimeout, func() bool {
			return s.GetStatus(0).LastCommitted > s.GetStatus(follower).LastCommitted+2*uint64(chain.Window)
		})
		requireVotes(false)

		data.Remove()
		s.WaitForRejoin(ConvergenceTimeout, follower)
		requireVotes(true)
	})
}
