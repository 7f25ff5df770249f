package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// newNearByzantineConfig returns a cluster of seven in which scripts send false messages for replicas 3 and 4.
func newNearByzantineConfig() Config {
	return Config{Size: 7, ClientCount: 7, Byzantine: listScriptedByzantine(3, 4), CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 40}
}

// startNearByzantineReplicas makes every certificate need replica 6, which is distant, while a near quorum answers statuses.
// Later filters see no message.
func startNearByzantineReplicas(s *Simulation) {
	startAt := s.Now() + 5*baseTimeout
	withheld := MatchKinds(protocol.KindVote, protocol.KindCertificate).SentBy(3, 4)
	withheld.Predicate = func(Envelope) bool { return s.Now() > startAt }
	s.Drop(withheld)
	applySiteDelays(s, []replicas{{0, 1, 2, 3, 4, 5}, {6}}, [][]time.Duration{{10, 140}, {140, 0}})
	// A restart discards the base round trips from before the placement.
	s.Kill(s.ListReplicas()...)
	s.Start(s.ListReplicas()...)
	s.RunFor(startAt - s.Now())
}

func TestInvalidVoteDoesNotMakeVotersFetchTheBatchesOfItsSigner(t *testing.T) {
	config := newNearByzantineConfig()
	config.Byzantine, config.Network = listByzantine([]string{"false-votes"}, 3, 4), fixedDelayNetwork
	runSchedule(t, config, func(s *Simulation) {
		runSkewedLoad(s, time.Second)
		if countMarks(s, "peer_quarantined") == 0 {
			s.Failf("no peer was quarantined, expected replicas 3 and 4")
		}
		requireEqual(s, "the number of fetches", countMarks(s, "batches_fetched"), 0)
	})
}

// submitForFiveSeconds returns the longest latency of 50 requests a second through every replica.
func submitForFiveSeconds(s *Simulation) (longest time.Duration) {
	var submissions []*Submission
	for step := range 250 {
		submissions = append(submissions, s.Submit(protocol.KeyID(step%7), protocol.MemberID(step%7)))
		s.RunFor(20 * time.Millisecond)
	}
	for _, submission := range submissions {
		if longest = max(longest, submission.SavedAt-submission.SubmittedAt); !submission.IsSaved() {
			longest = max(longest, s.Now()-submission.SubmittedAt)
		}
	}
	return longest
}

func TestLeaderIsNotSuspectedForTheDistanceOfAVoterThatEveryQuorumNeeds(t *testing.T) {
	runSchedule(t, newNearByzantineConfig(), func(s *Simulation) {
		// The votes are as late as after a fetch of each block's batches.
		s.Delay(MatchKinds(protocol.KindVote).SentBy(6), 240*time.Millisecond)
		suspects := s.Record(MatchKinds(protocol.KindSuspect))
		startNearByzantineReplicas(s)
		suspects.Matched = nil
		submitForFiveSeconds(s)
		requireEqual(s, "the number of SUSPECTs", len(suspects.Matched), 0)
	})
}

// No estimate at the quorum rank shows this delay, so leaders are replaced until a view is extended.
// Two doublings take six views, and the next extended one at most two more, of up to 5 s each.
func TestViewBecomesStableBesideByzantineReplicasAndASlowVoter(t *testing.T) {
	runSchedule(t, newNearByzantineConfig(), func(s *Simulation) {
		s.Delay(MatchKinds(protocol.KindVote).SentBy(6), 240*time.Millisecond)
		suspects := s.Record(MatchKinds(protocol.KindSuspect))
		startNearByzantineReplicas(s)
		for round := range 10 {
			if suspects.Matched = nil; submitForFiveSeconds(s) > 4*baseTimeout || round >= 8 && len(suspects.Matched) > 0 {
				s.Failf("a request waited for over 2 s, or there were %d SUSPECTs after 40 s", len(suspects.Matched))
			}
		}
	})
}

func TestRelayThatMissedOneVoterIsUsedLast(t *testing.T) {
	const faultyRelay, origin = 4, 15
	config := newSkewedConfig(16, false)
	config.Byzantine = listScriptedByzantine(faultyRelay)
	runSchedule(t, config, func(s *Simulation) {
		// Every remaining voter is needed, so it prepares the block that it had to complete.
		s.Drop(MatchKinds(protocol.KindVote).SentBy(0, 2, 3, faultyRelay, 14))
		// The relay omits another voter from each batch.
		var positions []protocol.Position
		s.Drop(Match{From: replicas{faultyRelay}, Predicate: func(envelope Envelope) bool {
			batch, isBatch := envelope.Message.(*protocol.Batch)
			if !isBatch || batch.Origin != origin {
				return false
			}
			if !slices.Contains(positions, batch.Position) {
				positions = append(positions, batch.Position)
			}
			return int(envelope.To) == faultyRelay+len(positions)
		}})
		hasMissed := func(Envelope) bool { return countMarks(s, "relay_missed_a_voter") > 0 }
		match := MatchKinds(protocol.KindRelayRequest).SentBy(origin).SentTo(faultyRelay)
		match.Predicate = hasMissed
		laterRequests := s.Record(match)
		runSkewedLoad(s, 2*time.Second)
		requireEqual(s, "whether a batch was missed", hasMissed(Envelope{}), true)
		requireEqual(s, "the number of later batches for the relay", len(laterRequests.Matched), 0)
	})
}

func TestDistantVoterFetchesAMissingBatchAsSoonAsANearOne(t *testing.T) {
	runSchedule(t, newNearByzantineConfig(), func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindBatch).SentBy(3).SentTo(6))
		requests := s.Record(MatchKinds(protocol.KindBatchRequest).SentBy(6))
		startNearByzantineReplicas(s)
		s.RunFor(2 * baseTimeout)
		s.SaveRequest(0, 2*baseTimeout)
		s.Submit(0, 3)
		s.WaitUntil("replica 6 requests the batch", 150*time.Millisecond, func() bool { return len(requests.Matched) > 0 })
	})
}

func TestBatchesWithheldFromANeededDistantVoterDelayNoRequestByTwoTimeouts(t *testing.T) {
	runSchedule(t, newNearByzantineConfig(), func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindBatch).SentBy(3).SentTo(6))
		startNearByzantineReplicas(s)
		if longest := submitForFiveSeconds(s); longest > 2*baseTimeout {
			s.Failf("a request waited for %v, expected at most %v", longest, 2*baseTimeout)
		}
	})
}

func TestPeerThatSentInvalidInputIsNotChosenAsARelay(t *testing.T) {
	const faultyRelay, origin = 4, 15
	config := newSkewedConfig(16, false)
	config.Byzantine = listScriptedByzantine(faultyRelay)
	runSchedule(t, config, func(s *Simulation) {
		s.GetNode(origin).HandleUndecodableMessage(faultyRelay, protocol.ErrInvalidSignature)
		s.RunFor(12 * baseTimeout)
		requireEqual(s, "the number of quarantines", countMarks(s, "peer_quarantined"), 1)
		requests := s.Record(MatchKinds(protocol.KindRelayRequest).SentBy(origin).SentTo(faultyRelay))
		runSkewedLoad(s, time.Second)
		requireEqual(s, "the number of batches for the faulty relay", len(requests.Matched), 0)
	})
}

func TestOriginsLearnOfAFailedRelayFromEachOther(t *testing.T) {
	const faultyRelay = 3
	config := newNearByzantineConfig()
	config.AdjustTuning = func(tuning *environment.Tuning) { tuning.DirectBytesPerSecond = 0 }
	runSchedule(t, config, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindBatch).SentBy(faultyRelay))
		for _, origin := range (replicas{0, 2}) {
			requests := s.Record(MatchKinds(protocol.KindRelayRequest).SentBy(origin).SentTo(faultyRelay))
			for range 10 {
				s.RunFor(s.Committee.StatusInterval)
				s.SaveRequest(origin, baseTimeout)
			}
			requireEqual(s, "whether the origin used the faulty relay", len(requests.Matched) > 0, origin == 0)
		}
	})
}

func TestRelayOfAResentBatchIsUsedLast(t *testing.T) {
	const faultyRelay, origin = 4, 15
	config := newSkewedConfig(16, false)
	config.Byzantine = listScriptedByzantine(faultyRelay)
	runSchedule(t, config, func(s *Simulation) {
		// The leader ignores that batch and the following ones, so no voter fetches it or reports it as missed.
		isStalled, laterCount := false, 0
		s.Drop(Match{From: replicas{origin}, Predicate: func(envelope Envelope) bool {
			request, isRequest := envelope.Message.(*protocol.RelayRequest)
			wasResent := countMarks(s, "lane_requested") > 0
			if isRequest && request.Relay == faultyRelay {
				if isStalled = true; wasResent {
					laterCount++
				}
			}
			kind := envelope.Message.Kind()
			return isStalled && !wasResent && (isRequest || kind == protocol.KindBatch || kind == protocol.KindLaneResponse)
		}})
		runSkewedLoad(s, 2*time.Second)
		requireEqual(s, "whether a batch was resent", countMarks(s, "lane_requested") > 0, true)
		requireEqual(s, "the number of later requests that name the relay", laterCount, 0)
	})
}
