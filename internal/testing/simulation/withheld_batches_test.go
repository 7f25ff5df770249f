package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// The Byzantine voters send the leader neither their own batches nor relayed ones. Links are unlimited, with round
// trips of 40 ms, and the correct origins admit 2.4 MB/s.
func measureViewBesideWithheldBatches(t *testing.T, seed uint64) (view protocol.View) {
	const leader, origin, accomplice = 1, 5, 6
	_, err := Run(Config{Seed: seed, Size: 7, ClientCount: 7, Byzantine: listScriptedByzantine(origin, accomplice)}, func(s *Simulation) {
		s.EnterFirstView()
		s.SetRoute(Route{ExtraDelay: 10 * time.Millisecond}, s.ListReplicas()...)
		var number uint64
		submitRequest := func(member protocol.MemberID, kilobytes int) {
			number++
			// A refusal only lowers the load.
			_, _ = s.submitOnce(member, []*protocol.Request{newUnregisteredRequest(s, protocol.KeyID(member), number, kilobytes)})
		}
		repeatEvery(s, 20*time.Millisecond, func() {
			for _, member := range s.ListReplicas(leader, origin, accomplice) {
				submitRequest(member, 12)
			}
		})
		s.RunFor(3 * time.Second)
		requireEqual(s, "the view before any batch is withheld", s.GetView(), 1)

		s.Drop(MatchKinds(protocol.KindLaneResponse).SentBy(origin, accomplice))
		s.Drop(MatchKinds(protocol.KindBatch).SentBy(origin, accomplice).SentTo(leader))
		repeatEvery(s, baseTimeout, func() { submitRequest(origin, 1) })
		s.RunFor(8 * time.Second)
		view = s.GetView()
	})
	require.NoError(t, err)
	return view
}

// If the leader waits for withheld batches as long as a follower does, some of the seeds fail.
func TestCorrectLeaderKeepsItsViewUnderLoadBesideVotersThatWithholdBatches(t *testing.T) {
	const seedCount = 16
	t.Parallel()
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			require.Equal(t, measureViewBesideWithheldBatches(t, seed), 1)
		})
	}
}

// sendBatchesToFollowers makes origin send batchCount batches to all but the leader in each interval. It acknowledges the
// latest ones at once, so the leader asks it first.
func sendBatchesToFollowers(s *Simulation, origin protocol.MemberID, batchCount, kilobytes int, interval time.Duration) {
	const minAcknowledgedCount = 8
	var batches []*protocol.Batch
	followers := s.ListReplicas(s.GetLeader(), origin)
	s.Drop(MatchKinds(protocol.KindInventory).SentBy(origin))
	repeatEvery(s, interval, func() {
		for range batchCount {
			position := protocol.Position{Incarnation: 1, Number: uint64(len(batches) + 1)}
			request := newUnregisteredRequest(s, protocol.KeyID(origin), position.Number, kilobytes)
			batch := s.GetIdentity(origin).NewBatch(position, []*protocol.Request{request})
			batches = append(batches, batch)
			for _, follower := range followers {
				s.Inject(origin, follower, batch)
			}
		}
	})
	repeatEvery(s, s.Committee.TickInterval(), func() {
		if len(batches) == 0 {
			return
		}
		latest := batches[max(0, len(batches)-max(batchCount, minAcknowledgedCount)):]
		inventory := newInventory(latest[0])
		for _, batch := range latest[1:] {
			inventory.Runs[0].DigestPrefixes = append(inventory.Runs[0].DigestPrefixes, batch.GetDigestPrefix())
		}
		injectToAll(s, origin, inventory)
	})
}

func TestLeaderFetchesAWithheldLaneWithinItsDeadline(t *testing.T) {
	jitter, constantDelay := Latency{time.Millisecond, 30 * time.Millisecond}, Latency{10 * time.Millisecond, 10 * time.Millisecond}
	for name, testCase := range map[string]struct {
		size, batchCount, kilobytes int
		delay                       Latency
		interval, duration          time.Duration
	}{
		"single batches with jitter": {size: 13, batchCount: 1, kilobytes: 1, delay: jitter, interval: 400 * time.Millisecond, duration: 15 * time.Second},
		"a stream with jitter":       {size: 4, batchCount: 1, kilobytes: 10, delay: jitter, interval: 25 * time.Millisecond, duration: 8 * time.Second},
		"one lane weight at once":    {size: 4, batchCount: 28, kilobytes: 100, delay: constantDelay, interval: 3 * time.Second, duration: 8 * time.Second},
		"two lane weights at once":   {size: 7, batchCount: 55, kilobytes: 100, delay: constantDelay, interval: 3 * time.Second, duration: 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			maxFaulty := (testCase.size - 1) / 3
			byzantineReplicas := listRange(protocol.MemberID(testCase.size-maxFaulty), maxFaulty)
			config := Config{Size: testCase.size, ClientCount: testCase.size, Byzantine: listScriptedByzantine(byzantineReplicas...)}
			config.Network = Conditions{Delay: testCase.delay}
			runSchedule(t, config, func(s *Simulation) {
				s.RunFor(time.Second)
				s.Drop(MatchKinds(protocol.KindLaneResponse).SentBy(byzantineReplicas...))
				sendBatchesToFollowers(s, byzantineReplicas[0], testCase.batchCount, testCase.kilobytes, testCase.interval)
				s.RequireStableLeaders(testCase.duration)
				requireEqual(s, "whether a lane was fetched", countMarks(s, "lane_requested") > 0, true)
			})
		})
	}
}

// runAfterCongestion congests the three correct origins without a view change, lets recoveryTime pass, and then has the Byzantine
// origin withhold one lane weight at a time from the leader. It returns the number of SUSPECTs from then on.
func runAfterCongestion(t *testing.T, recoveryTime time.Duration, congest func(*Simulation)) (suspectCount int) {
	const byzantineOrigin, batchCount, kilobytes, interval = 3, 28, 100, 2 * time.Second
	config := Config{Size: 4, ClientCount: 4, Byzantine: listScriptedByzantine(byzantineOrigin), RetryTimeout: time.Hour}
	config.Network = Conditions{Delay: Latency{10 * time.Millisecond, 10 * time.Millisecond}}
	_, err := Run(config, func(s *Simulation) {
		s.EnterFirstView()
		s.RunFor(time.Second)
		s.FreezeViewTimers(true)
		// The first batches are due after one interval.
		s.After(congestionTime+recoveryTime-interval, func() { sendBatchesToFollowers(s, byzantineOrigin, batchCount, kilobytes, interval) })
		congest(s)
		s.RunFor(recoveryTime)
		s.FreezeViewTimers(false)
		s.Drop(MatchKinds(protocol.KindLaneResponse).SentBy(byzantineOrigin))
		suspects := s.Record(MatchKinds(protocol.KindSuspect).SentBy(s.ListCorrectReplicas()...))
		s.RunFor(4 * interval)
		suspectCount = len(suspects.Matched)
	})
	require.NoError(t, err)
	return suspectCount
}

const congestionTime = 2 * time.Second

func stallAllBatches(s *Simulation) {
	stalled := s.Hold(MatchKinds(protocol.KindBatch, protocol.KindLaneResponse, protocol.KindBatchResponse))
	for _, origin := range s.ListCorrectReplicas() {
		s.Submit(protocol.KeyID(origin), origin)
	}
	s.RunFor(congestionTime)
	stalled.Remove()
}

// fillAllLinks sends each correct replica about as much as its link carries in congestionTime.
func fillAllLinks(s *Simulation) {
	const kilobytes = 250
	s.SetResources(Resources{DownlinkRate: 2 * Megabit}, s.ListCorrectReplicas()...)
	for _, origin := range s.ListCorrectReplicas() {
		_, err := s.submitOnce(origin, []*protocol.Request{newUnregisteredRequest(s, protocol.KeyID(origin), 1, kilobytes)})
		requireEqual(s, "the error of the submission", err, nil)
	}
	s.RunFor(congestionTime)
	s.SetResources(Resources{}, s.ListCorrectReplicas()...)
}

// An origin stays congested for 10 s, although no link has a queue any more.
func TestLeaderFetchesAWithheldLaneWithinItsDeadlineAfterACongestion(t *testing.T) {
	t.Run("stalled batches", func(t *testing.T) { require.Equal(t, runAfterCongestion(t, baseTimeout, stallAllBatches), 0) })
	t.Run("2 s after full links", func(t *testing.T) { require.Equal(t, runAfterCongestion(t, 4*baseTimeout, fillAllLinks), 0) })
	t.Run("0.5 s after full links", func(t *testing.T) {
		suspectCount := runAfterCongestion(t, baseTimeout, fillAllLinks)
		knownbug.ExpectFailure(t, "R1204", func(t testing.TB) { require.Equal(t, suspectCount, 0) })
	})
}
