package simulation

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// runLongSplit reports whether the backlog of splitDuration drains within drainTimeout on links of three times the load.
func runLongSplit(t *testing.T, seed uint64, splitDuration, drainTimeout time.Duration) (isDrained bool, viewChangeCount int) {
	config := newSkewedConfig(7, false)
	config.Seed, config.RetryTimeout, config.Resources = seed, NoRetryTimeout, Resources{DownlinkRate: 10 * Megabit, TimeSlice: time.Millisecond}
	result, err := Run(config, func(s *Simulation) {
		s.EnterFirstView()
		startLargeRequests(s, 3*Megabit)
		s.RunFor(4 * time.Second)
		s.Partition(replicas{0, 1}, replicas{5, 6})
		s.RunFor(splitDuration)
		s.Heal()
		for end := s.Now() + drainTimeout; s.Now() < end && !isDrained; isDrained = s.CountUnsavedRequests() < config.ClientCount {
			s.RunFor(pollInterval)
		}
	})
	require.NoError(t, err)
	return isDrained, result.ViewChangeCount
}

// If origins keep the requests of sessions that have left them, about every second seed fails.
func TestBacklogOfALongSplitDrainsOnLinksOfThreeTimesTheLoad(t *testing.T) {
	const seedCount, drainTimeout = 24, 80 * time.Second
	t.Parallel()
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			if isDrained, _ := runLongSplit(t, seed, 40*time.Second, drainTimeout); !isDrained {
				t.Errorf("the backlog has not drained after %v", drainTimeout)
			}
		})
	}
}

// If an origin sends its batches again after each snapshot, about every fourth seed fails. If deadlines do not allow for
// full links, the mean is about 12 view changes.
func TestBacklogOfATwoMinuteSplitDrainsWithinTwoMinutes(t *testing.T) {
	const seedCount, duration, maxMeanViewChangeCount = 32, 2 * time.Minute, 6
	t.Parallel()
	var totalViewChangeCount atomic.Int64
	t.Cleanup(func() {
		if total := totalViewChangeCount.Load(); total > seedCount*maxMeanViewChangeCount {
			t.Errorf("%d seeds had %d view changes, expected a mean of at most %d", seedCount, total, maxMeanViewChangeCount)
		}
	})
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			isDrained, viewChangeCount := runLongSplit(t, seed, duration, duration)
			if totalViewChangeCount.Add(int64(viewChangeCount)); !isDrained {
				t.Errorf("the backlog has not drained after %v", duration)
			}
		})
	}
}

func TestOriginSendsNoRequestAgainAfterASnapshot(t *testing.T) {
	const origin = 3
	runScript(t, Config{Size: 4, CheckpointBlocks: 4, RetryTimeout: time.Hour}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		batches := s.Record(MatchKinds(protocol.KindBatch).SentBy(origin).SentTo(0))
		gap := s.Drop(MatchKinds(protocol.KindProposal, protocol.KindCertificate, protocol.KindCheckpointVote, protocol.KindCheckpointCertificate).SentTo(origin))
		saveRequests(s, origin, 5)
		saveRequests(s, 0, 15)
		lostBatches := s.Drop(MatchKinds(protocol.KindBatch, protocol.KindLaneResponse).SentBy(origin))
		unordered := s.Submit(1, origin)
		s.RunFor(baseTimeout / 5)
		sentCount := len(batches.Matched)
		gap.Remove()
		restoreFromSnapshot(s, origin, baseTimeout)
		requireEqual(s, "whether the origin keeps its unordered request", s.GetStatus(origin).HasOwnRequests, true)
		requireEqual(s, "the number of batches sent since the gap", len(batches.Matched)-sentCount, 0)
		lostBatches.Remove()
		s.WaitUntil("the unordered request is saved", 2*baseTimeout, unordered.IsSaved)
		s.WaitForConvergence(baseTimeout)
		requireEqual(s, "whether the origin has unordered requests", s.GetStatus(origin).HasOwnRequests, false)
	})
}
