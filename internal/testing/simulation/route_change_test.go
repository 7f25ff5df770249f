package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// routeChangeCases maps a subtest name to whether the longer route exists from the start.
var routeChangeCases = map[string]bool{"control": true, "after_start": false}

// The round trips of one replica become 60 ms longer, without queueing or loss. The control has that route from the start.
func TestReplicaAcceptsRequestsAfterItsRouteBecomesLonger(t *testing.T) {
	const distantReplica, extraDelay = 3, 30 * time.Millisecond
	for name, isLongFromStart := range routeChangeCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := Run(Config{Size: 7}, func(s *Simulation) {
				lengthenRoute := func() {
					s.Delay(Match{}.SentBy(distantReplica), extraDelay)
					s.Delay(Match{}.SentTo(distantReplica), extraDelay)
				}
				if isLongFromStart {
					lengthenRoute()
				}
				s.EnterFirstView()
				s.RunFor(3 * time.Second)
				if !isLongFromStart {
					lengthenRoute()
				}
				changeTime := s.Now()
				for _, elapsed := range []time.Duration{time.Minute, 10 * time.Minute} {
					s.RunFor(changeTime + elapsed - s.Now())
					if _, err := s.GetNode(distantReplica).SubmitRequests(nil); err != nil {
						status := s.GetStatus(distantReplica)
						t.Errorf("replica %d (state %s, voting %v) refuses requests %v after its round trips grew by %v, expected no error: %v",
							distantReplica, status.State, status.Voting, elapsed, 2*extraDelay, err)
					}
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

// Every round trip grows from 2 ms to 12 ms, and the leader then delays the batches of one origin by 9/10 of baseTimeout.
// The control has round trips of 12 ms from the start.
func TestLeaderThatDelaysOneLaneIsReplacedAfterRoutesBecomeLonger(t *testing.T) {
	const leader, delayedOrigin, otherOrigin = 1, 3, 4
	const batchDelay, submitInterval, replacementTimeout = baseTimeout * 9 / 10, 50 * time.Millisecond, time.Minute
	shortRoutes := Conditions{Delay: Latency{time.Millisecond, time.Millisecond}}
	longRoutes := Conditions{Delay: Latency{6 * time.Millisecond, 6 * time.Millisecond}}
	for name, isLongFromStart := range routeChangeCases {
		t.Run(name, func(t *testing.T) {
			config := Config{Size: 7, Byzantine: listScriptedByzantine(leader), RetryTimeout: time.Minute, Network: shortRoutes}
			if isLongFromStart {
				config.Network = longRoutes
			}
			runSchedule(t, config, func(s *Simulation) {
				s.RunFor(2 * time.Second)
				s.SetConditions(longRoutes)
				s.RunFor(2 * time.Second)
				if actual := s.GetLeader(); actual != leader {
					s.Failf("replica %d leads before the delay starts, expected replica %d", actual, leader)
				}
				s.Drop(MatchKinds(protocol.KindInventory).SentTo(leader))
				s.Delay(MatchKinds(protocol.KindBatch).SentBy(delayedOrigin).SentTo(leader), batchDelay)
				startTime := s.Now()
				for s.GetLeader() == leader && s.Now()-startTime < replacementTimeout {
					s.Submit(0, delayedOrigin)
					s.Submit(1, otherOrigin)
					s.RunFor(submitInterval)
				}
				t.Logf("view %d after %v", s.GetView(), s.Now()-startTime)
				if s.GetLeader() == leader {
					t.Errorf("replica %d still leads after delaying the batches of origin %d by %v for %v, expected a view change",
						leader, delayedOrigin, batchDelay, replacementTimeout)
				}
			})
		})
	}
}
