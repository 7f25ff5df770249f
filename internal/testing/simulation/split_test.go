package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// splitTarget is the time from a heal to one view and a commit.
const splitTarget = 1500 * time.Millisecond

// split is a cluster in three groups, none of them a quorum. The middle group holds the first leaders.
type split struct {
	first, middle, last replicas
}

func newSplit(firstSize, middleSize, lastSize int) split {
	all := listRange(0, firstSize+middleSize+lastSize)
	return split{first: all[middleSize+1:][:firstSize], middle: all[1:][:middleSize], last: append(all[middleSize+1+firstSize:], 0)}
}

// runSplitScript runs prepare, which leaves the groups partitioned, for both splits, idle and under
// load. It then freezes the view timers and heals, so that only message exchange can converge.
func runSplitScript(t *testing.T, prepare func(*Simulation, split)) {
	t.Parallel()
	for _, sizes := range [][3]int{{2, 3, 2}, {9, 12, 10}} {
		for _, hasLoad := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d-%d-%d_load_%t", sizes[0], sizes[1], sizes[2], hasLoad), func(t *testing.T) {
				config := Config{
					Size: sizes[0] + sizes[1] + sizes[2], CheckpointBlocks: 4,
					Network: Conditions{Delay: Latency{time.Millisecond, 5 * time.Millisecond}, MaxRedialDelay: 250 * time.Millisecond},
				}
				runScript(t, config, func(s *Simulation) {
					if hasLoad {
						s.StartLoad(lightLoad)
						s.RunFor(baseTimeout)
					}
					groups := newSplit(sizes[0], sizes[1], sizes[2])
					prepare(s, groups)
					requireNoProgress(s)
					s.FreezeViewTimers(true)
					s.RemoveFilters()
					s.Heal()
					requireCommitInOneView(s)
					s.RequireRecovery(slices.Concat(groups.first, groups.last)...)
				})
			})
		}
	}
}

// requireNoProgress requires that no group commits or enters a view, once messages in flight are done.
func requireNoProgress(s *Simulation) {
	getHighestEnteredView := func() (view uint64) {
		for _, replica := range s.ListCorrectReplicas() {
			view = max(view, s.GetStatus(replica).EnteredView)
		}
		return view
	}
	s.RunFor(baseTimeout / 2)
	view, last := getHighestEnteredView(), s.GetLastExecuted()
	s.RunFor(4 * baseTimeout)
	requireEqual(s, "the highest entered view without a quorum", getHighestEnteredView(), view)
	requireEqual(s, "the last sequence without a quorum", s.GetLastExecuted(), last)
}

func requireCommitInOneView(s *Simulation) {
	deadline := s.Now() + splitTarget
	s.WaitForConvergence(splitTarget)
	s.RunFor(s.Committee.StatusInterval)
	origin := s.GetLeader()
	if c := s.clients[0]; len(c.pending) > 0 {
		// Through another origin, the request could overtake those in flight and have no effect.
		origin = c.origin
	}
	s.SaveRequest(origin, deadline-s.Now())
	s.WaitForConvergence(deadline - s.Now())
}

func TestSplitInOneViewConverges(t *testing.T) {
	runSplitScript(t, func(s *Simulation, groups split) { s.Partition(groups.first, groups.last) })
}

func TestSplitWithARestartedGroupConverges(t *testing.T) {
	runSplitScript(t, func(s *Simulation, groups split) {
		s.Partition(groups.first, groups.last)
		s.Crash(groups.middle...)
		s.Start(groups.middle...)
	})
}

// splitAcrossLeaderChanges leaves the first group in view 1, while the others change their leader twice.
func splitAcrossLeaderChanges(s *Simulation, groups split) {
	s.Partition(groups.first)
	changeLeader(s, slices.Concat(groups.middle, groups.last)...)
	// The last group is needed for the next quorum, but is cut off before it gets the NEW-VIEW.
	s.Drop(MatchKinds(protocol.KindNewView).SentTo(groups.last...))
	changeLeader(s, groups.middle...)
	s.Partition(groups.first, groups.last)
	requireView(s, 1, groups.first...)
}

// A view can time out during the set-up, so the views of the middle and the last group vary with the seed.
func TestSplitAcrossLeaderChangesWithRunningTimersConverges(t *testing.T) {
	runSplitScript(t, splitAcrossLeaderChanges)
}

func TestSplitInThreeViewsConverges(t *testing.T) {
	runSplitScript(t, func(s *Simulation, groups split) {
		// The quorum needs each restarted leader, whose redial may outlast the next view's timeout.
		s.FreezeViewTimers(true)
		defer s.FreezeViewTimers(false)
		splitAcrossLeaderChanges(s, groups)
		requireView(s, 3, groups.middle...)
		for _, replica := range groups.last {
			requireEqual(s, "the installed view in the last group", s.GetStatus(replica).View, 2)
		}
	})
}

func TestSplitDuringAViewChangeConverges(t *testing.T) {
	t.Parallel()
	// The cut falls directly after the first message of each stage is sent.
	for _, kind := range []protocol.Kind{protocol.KindSuspect, protocol.KindViewChange, protocol.KindNewView, protocol.KindVote, protocol.KindCertificate} {
		t.Run(kind.String(), func(t *testing.T) {
			runSplitScript(t, func(s *Simulation, groups split) {
				s.Kill(1)
				s.Start(1)
				if kind == protocol.KindVote || kind == protocol.KindCertificate {
					waitForMessage[*protocol.NewView](s, ConvergenceTimeout, s.Record(MatchKinds(protocol.KindNewView)))
				}
				waitForMessage[protocol.Message](s, ConvergenceTimeout, s.Record(MatchKinds(kind)))
				s.Partition(groups.first, groups.last)
			})
		})
	}
}
