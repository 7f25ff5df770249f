package simulation

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// maxRejoinLag is the age of the newest blocks that a rejoined replica need not have executed.
const maxRejoinLag = 250 * time.Millisecond

// getExecutedBy returns the highest sequence that a correct replica had executed at a simulated time.
func (s *Simulation) getExecutedBy(at time.Duration) uint64 {
	return uint64(sort.Search(len(s.history.blocks), func(index int) bool { return s.history.blocks[index].executedAt > at }))
}

// checkRejoined returns an error unless replica votes in view and lags by at most maxRejoinLag.
func (s *Simulation) checkRejoined(replica protocol.MemberID, view protocol.View) error {
	status, expectedSequence := s.GetStatus(replica), s.getExecutedBy(s.Now()-maxRejoinLag)
	if !s.isInLatestEpoch(replica) || !status.Voting || status.View != uint64(view) || status.LastExecuted < expectedSequence {
		return fmt.Errorf("replica %d is in view %d at sequence %d with voting %t, expected it to vote in view %d at sequence %d or later",
			replica, status.View, status.LastExecuted, status.Voting, view, expectedSequence)
	}
	return nil
}

// ListStaleReplicas returns those of replicas that do not meet the conditions of WaitForRejoin now.
func (s *Simulation) ListStaleReplicas(replicas []protocol.MemberID) []protocol.MemberID {
	view := s.GetView()
	return slices.DeleteFunc(slices.Clone(replicas), func(replica protocol.MemberID) bool { return s.checkRejoined(replica, view) == nil })
}

// WaitForRejoin waits until each of replicas has once been voting in the current view, having executed
// everything that was executed 250 ms earlier. It returns the time that the slowest took.
func (s *Simulation) WaitForRejoin(timeout time.Duration, replicas ...protocol.MemberID) time.Duration {
	start, remaining := s.Now(), replicas
	s.pollUntil(timeout, pollInterval, func() error {
		if remaining = s.ListStaleReplicas(remaining); len(remaining) == 0 {
			return nil
		}
		return s.checkRejoined(remaining[0], s.GetView())
	})
	return s.Now() - start
}
