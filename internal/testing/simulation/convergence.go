package simulation

import (
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// ConvergenceTimeout is the promised bound on rejoining once a quorum can communicate.
	ConvergenceTimeout = 10 * time.Second
	// progressTimeout bounds what the promise does not cover: recovery, saving requests and backfill.
	// Each may have to wait for a client's retries and for several faulty leaders in a row.
	progressTimeout = 60 * time.Second
	pollInterval    = 10 * time.Millisecond
)

// ListCorrectReplicas returns the running voters and observers that are neither Byzantine replicas nor twins.
func (s *Simulation) ListCorrectReplicas() []protocol.MemberID {
	return slices.DeleteFunc(slices.Clone(s.Committee.ListActive()), func(replica protocol.MemberID) bool {
		return s.processes[replica].isFaulty || !s.IsRunning(replica)
	})
}

// GetView returns the highest view of the latest epoch that a running correct replica has installed, or
// the epoch's first view.
func (s *Simulation) GetView() protocol.View {
	view := s.Committee.FirstView()
	for _, replica := range s.ListCorrectReplicas() {
		if s.isInLatestEpoch(replica) {
			view = max(view, s.GetNode(replica).GetInstalledView())
		}
	}
	return view
}

func (s *Simulation) isInLatestEpoch(replica protocol.MemberID) bool {
	return s.processes[replica].instance.getEpoch() == s.Committee.Epoch
}

// GetLeader returns the leader of GetView.
func (s *Simulation) GetLeader() protocol.MemberID { return s.Committee.Leader(s.GetView()) }

// pollUntil advances time in steps until check returns nil, and fails with its error after timeout.
func (s *Simulation) pollUntil(timeout, interval time.Duration, check func() error) {
	deadline := s.Now() + timeout
	for err := check(); err != nil; err = check() {
		if s.Now() >= deadline {
			s.Failf("liveness: after %v, %v\n%s", timeout, err, s.describeProcesses())
		}
		s.RunFor(min(interval, deadline-s.Now()))
	}
}

// WaitForConvergence waits until replicas, by default all running correct ones, share the latest epoch
// and one installed view, and have executed everything that any replica had executed at the call. It returns the time
// that this took.
func (s *Simulation) WaitForConvergence(timeout time.Duration, replicas ...protocol.MemberID) time.Duration {
	start, target := s.Now(), s.GetLastExecuted()
	replicas = s.applyDefaultReplicas(replicas)
	s.pollUntil(timeout, pollInterval, func() error {
		// A member may retire meanwhile.
		replicas = slices.DeleteFunc(slices.Clone(replicas), func(replica protocol.MemberID) bool { return !s.Committee.IsActive(replica) })
		view := s.GetStatus(replicas[0]).View
		for _, replica := range replicas {
			if !s.isInLatestEpoch(replica) {
				return fmt.Errorf("replica %d is not in epoch %d", replica, s.Committee.Epoch)
			}
			status := s.GetStatus(replica)
			s.messages.checkInstalledView(s.processes[replica], protocol.View(status.View))
			if status.View != view || status.LastExecuted < uint64(target) {
				return fmt.Errorf("replica %d is in view %d at sequence %d, expected view %d and at least sequence %d",
					replica, status.View, status.LastExecuted, view, target)
			}
		}
		return nil
	})
	return s.Now() - start
}

func (s *Simulation) applyDefaultReplicas(replicas []protocol.MemberID) []protocol.MemberID {
	if len(replicas) == 0 {
		return s.ListCorrectReplicas()
	}
	return replicas
}

// WaitForVoting waits until the voters among replicas, by default all running correct ones, vote.
func (s *Simulation) WaitForVoting(timeout time.Duration, replicas ...protocol.MemberID) {
	replicas = s.applyDefaultReplicas(replicas)
	s.pollUntil(timeout, pollInterval, func() error {
		for _, replica := range replicas {
			if s.Committee.IsVoter(replica) && (!s.isInLatestEpoch(replica) || !s.GetStatus(replica).Voting) {
				return fmt.Errorf("replica %d does not vote", replica)
			}
		}
		return nil
	})
}

// waitForContact waits until every running correct replica reaches a quorum and each of the others.
func (s *Simulation) waitForContact() {
	s.pollUntil(ConvergenceTimeout, pollInterval, func() error {
		replicas := s.ListCorrectReplicas()
		for _, replica := range replicas {
			status := s.GetStatus(replica)
			isUnreachable := func(peer node.PeerStatus) bool {
				return !peer.Reachable && slices.Contains(replicas, protocol.MemberID(peer.ID))
			}
			if !status.IsQuorumReachable || slices.ContainsFunc(status.Peers, isUnreachable) {
				return fmt.Errorf("replica %d does not reach every running correct replica", replica)
			}
		}
		return nil
	})
}

// EnterFirstView waits until every replica of a new cluster votes in the first view, which replica 1 leads,
// and one request has been saved.
func (s *Simulation) EnterFirstView() {
	// A replica that enters view 1 before it may vote would hand that view over.
	genesisSuspects := s.Hold(MatchKinds(protocol.KindSuspect))
	s.WaitForVoting(time.Second)
	genesisSuspects.Remove()
	s.SaveRequest(0, ConvergenceTimeout)
	s.WaitForConvergence(time.Second)
}

// WaitForSavedRequests waits until no client has an unsaved request.
func (s *Simulation) WaitForSavedRequests(timeout time.Duration) {
	s.pollUntil(timeout, pollInterval, func() error {
		if count := s.CountUnsavedRequests(); count > 0 {
			return fmt.Errorf("%d requests are unsaved", count)
		}
		return nil
	})
}

// WaitForHistory waits until every running correct replica stores every block executed so far, with
// its results, and reports that its history is complete.
func (s *Simulation) WaitForHistory(timeout time.Duration) {
	target, remaining := s.GetLastExecuted(), s.ListCorrectReplicas()
	s.pollUntil(timeout, 5*pollInterval, func() error {
		for ; len(remaining) > 0; remaining = remaining[1:] {
			if status := s.GetStatus(remaining[0]); !status.HistoryComplete || status.LastExecuted < uint64(target) {
				return fmt.Errorf("the history of replica %d is incomplete", remaining[0])
			}
			if err := s.history.checkStored(s.processes[remaining[0]], target); err != nil {
				return err
			}
		}
		return nil
	})
}

// RequireStableLeaders runs for duration, in which no correct replica may begin to suspect a correct
// leader. Faulty leaders may be replaced, and SUSPECTs that were already sent may take effect.
func (s *Simulation) RequireStableLeaders(duration time.Duration) {
	s.tracef("require stable leaders")
	first := s.GetView()
	for _, replica := range s.ListCorrectReplicas() {
		first = max(first, s.messages.suspected[replica]+1)
	}
	s.messages.firstProtectedView = first
	s.RunFor(duration)
	s.messages.firstProtectedView = 0
}

// ProveVoting kills every faulty process, then other replicas, until exactly a quorum runs that
// includes as many of rejoiners as fit. That quorum must save a new request.
//
// A faulty origin can hold back a deciding approval for any time, so an epoch with other voters may begin meanwhile.
// The correct replicas then start again, and a quorum of that epoch must pass the same check.
func (s *Simulation) ProveVoting(rejoiners ...protocol.MemberID) {
	s.tracef("prove voting of %v", rejoiners)
	voters, running := s.Committee.ListVoters(), s.ListCorrectReplicas()
	others := slices.DeleteFunc(slices.Clone(running), func(replica protocol.MemberID) bool { return slices.Contains(rejoiners, replica) })
	quorum := s.selectQuorum(s.Committee, slices.Concat(rejoiners, shuffleCopy(s, others)))
	for _, p := range s.processes {
		if p.instance != nil && !slices.Contains(quorum, p.address) {
			p.stop(false)
		}
	}
	submission := s.Submit(0, quorum[0])
	haveVotersChanged := func() bool { return s.config.HasOperators && !slices.Equal(voters, s.Committee.ListVoters()) }
	s.WaitUntil("a new request is saved", progressTimeout, func() bool { return submission.IsSaved() || haveVotersChanged() })
	if haveVotersChanged() {
		s.Start(running...)
		s.waitForLateDecisions()
		s.ProveVoting(rejoiners...)
		return
	}
	s.WaitForConvergence(ConvergenceTimeout)
}

// selectQuorum returns the first of candidates that form a quorum of committee.
func (s *Simulation) selectQuorum(committee *protocol.Committee, candidates []protocol.MemberID) []protocol.MemberID {
	return slices.DeleteFunc(slices.Clone(candidates), func(replica protocol.MemberID) bool { return !committee.IsVoter(replica) })[:s.epochMessages[committee.Epoch].quorum]
}

func shuffleCopy[T any](s *Simulation, items []T) []T {
	items = slices.Clone(items)
	s.random.Shuffle(len(items), func(a, b int) { items[a], items[b] = items[b], items[a] })
	return items
}

// RequireRecovery is the end of a scenario, after its faults are over: WaitForRecovery, then
// ProveVoting with rejoiners.
func (s *Simulation) RequireRecovery(rejoiners ...protocol.MemberID) {
	s.WaitForRecovery()
	s.ProveVoting(rejoiners...)
}

// WaitForRecovery requires that the running correct replicas converge within ConvergenceTimeout. It
// then stops the load and waits until they vote, have saved every request, have converged again with
// no further traffic, and have backfilled.
func (s *Simulation) WaitForRecovery() {
	s.tracef("require convergence")
	start := s.Now()
	s.result.ConvergenceTime = s.WaitForConvergence(ConvergenceTimeout)
	s.WaitForChange(progressTimeout)
	s.WaitForVoting(progressTimeout)
	s.StopLoad()
	s.WaitForSavedRequests(progressTimeout)
	s.result.ProgressTime = s.Now() - start
	s.WaitForConvergence(ConvergenceTimeout)
	s.WaitForHistory(progressTimeout)
}
