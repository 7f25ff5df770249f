package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

const slowSyncDuration = 20 * time.Millisecond

// startWithNeededSlowVoter broadcasts votes in a cluster of four, of which one voter sends none and another has slow syncs.
func startWithNeededSlowVoter(t *testing.T, silentVoter, slowVoter protocol.MemberID, script func(*Simulation)) {
	config := Config{Size: 4, Byzantine: listScriptedByzantine(silentVoter), AdjustTuning: func(tuning *environment.Tuning) { tuning.BroadcastVotes = true }}
	runScript(t, config, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindVote).SentBy(silentVoter))
		s.SetQueueLatency(slowVoter, environment.QueueLog, Latency{slowSyncDuration, slowSyncDuration})
		script(s)
	})
}

func TestCommitOfANeededVoterJoinsTheSyncAfterItsPrepare(t *testing.T) {
	const silentVoter, slowVoter = 0, 3
	startWithNeededSlowVoter(t, silentVoter, slowVoter, func(s *Simulation) {
		preparedAt, commitCount := map[protocol.BlockID]time.Duration{}, 0
		s.Record(Match{Kinds: []protocol.Kind{protocol.KindVote}, Predicate: func(envelope Envelope) bool {
			vote := envelope.Message.(*protocol.Vote)
			switch at, isPrepared := preparedAt[vote.Block]; {
			case envelope.From != slowVoter || envelope.To != s.GetLeader():
			case vote.Phase == protocol.PhasePrepare && !isPrepared:
				preparedAt[vote.Block] = s.Now()
			case vote.Phase == protocol.PhaseCommit:
				if commitCount++; s.Now()-at >= 2*slowSyncDuration {
					s.Failf("COMMIT for block %d follows its PREPARE by %v, expected one sync of %v", vote.Block.Sequence, s.Now()-at, slowSyncDuration)
				}
			}
			return false
		}})
		// One block in each sync keeps the log busy.
		for range 10 {
			s.SubmitToPreferredOrigin(1, 1, 0)
			s.RunFor(slowSyncDuration)
		}
		s.WaitForSavedRequests(baseTimeout)
		if commitCount < 5 {
			s.Failf("replica %d sent %d COMMITs, expected at least 5", slowVoter, commitCount)
		}
	})
}

func TestInvalidPrepareDoesNotCompleteAQuorumWithTheOwnOne(t *testing.T) {
	const forger, slowVoter = 0, 3
	startWithNeededSlowVoter(t, forger, slowVoter, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindVote).SentBy(2).SentTo(slowVoter))
		s.Drop(MatchKinds(protocol.KindCertificate).SentTo(slowVoter))
		commits := s.Record(MatchPhase(protocol.PhaseCommit, protocol.KindVote).SentBy(slowVoter))
		prepares := s.Record(MatchPhase(protocol.PhasePrepare, protocol.KindVote).SentBy(s.GetLeader()))
		s.SubmitToPreferredOrigin(1, 1, 0)
		forged := s.GetIdentity(forger).NewVote(protocol.PhasePrepare, waitForMessage[*protocol.Vote](s, baseTimeout, prepares).Block)
		forged.Signature[0]++
		s.Inject(forger, slowVoter, forged)
		s.RunFor(4 * slowSyncDuration)
		requireEqual(s, "the quarantine of the forger", s.GetNode(slowVoter).IsQuarantined(forger), true)
		requireEqual(s, "the number of COMMITs", len(commits.Matched), 0)
	})
}
