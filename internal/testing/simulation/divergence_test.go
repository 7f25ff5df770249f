package simulation

import (
	"testing"

	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
)

func TestOnlyMoreThanFOtherResultChainsHaltAReplica(t *testing.T) {
	runScript(t, Config{Size: 7}, func(s *Simulation) {
		const target = 0
		falsifyStatuses := func(senders ...protocol.MemberID) {
			s.addFilter(MatchKinds(protocol.KindStatus).SentBy(senders...).SentTo(target), func(envelope Envelope, _ func()) bool {
				status := *envelope.Message.(*protocol.Status)
				status.ResultChain[0]++
				s.Inject(envelope.From, target, &status)
				return true
			})
		}
		s.StartLoad(lightLoad)
		falsifyStatuses(5, 6)
		s.RunFor(2 * baseTimeout)
		requireEqual(s, "the state", s.GetStatus(target).State, node.StateActive)
		falsifyStatuses(4)
		s.WaitUntil("the replica halts", baseTimeout, func() bool { return s.GetStatus(target).State == node.StateDiverged })
		s.RunFor(baseTimeout / 10)
		votes := s.Record(MatchKinds(protocol.KindVote).SentBy(target))
		saveRequests(s, 1, 3)
		requireEqual(s, "the number of votes after the halt", len(votes.Matched), 0)
	})
}
