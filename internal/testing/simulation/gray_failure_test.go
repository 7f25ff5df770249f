package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
)

// applySiteDelays delays the messages between replicas by half the round trip between their sites.
func applySiteDelays(s *Simulation, sites []replicas, roundTrips [][]time.Duration) {
	for from, senders := range sites {
		for to, receivers := range sites {
			s.Delay(Match{From: senders, To: receivers}, roundTrips[from][to]*time.Millisecond/2)
		}
	}
}

func TestLeadMovesFromADistantSiteOnce(t *testing.T) {
	runSchedule(t, Config{Size: 10}, func(s *Simulation) {
		central := replicas{6, 7, 8, 9}
		applySiteDelays(s, []replicas{{1, 2}, {0, 3, 4, 5}, central}, [][]time.Duration{{0, 100, 80}, {100, 20, 12}, {80, 12, 0}})
		s.StartLoad(Load{Interval: Latency{0, 40 * time.Millisecond}, Window: 50})
		s.WaitUntil("a central replica leads", 20*time.Second, func() bool { return slices.Contains(central, s.GetLeader()) })
		s.RunFor(time.Second)
		s.RequireStableLeaders(20 * time.Second)
	})
}

// Random delays can make the first samples of one peer all slow.
func TestGainThatNewPingsDoNotConfirmMovesNoLeader(t *testing.T) {
	t.Parallel()
	if _, err := Run(Config{Size: 4}, func(s *Simulation) {
		for _, direction := range []Match{{From: replicas{1}}, {To: replicas{1}}} {
			direction.Kinds = []protocol.Kind{protocol.KindStatus}
			s.Delay(direction, 15*time.Millisecond)
			direction.Kinds = []protocol.Kind{protocol.KindPing}
			s.After(3*time.Second, s.Delay(direction, 15*time.Millisecond).Remove)
		}
		s.EnterFirstView()
		s.RequireStableLeaders(8 * time.Second)
	}); err != nil {
		t.Fatal(err)
	}
}

func TestFalseDistancesAloneMoveNoLeader(t *testing.T) {
	byzantine := replicas{5, 6}
	runSchedule(t, Config{Size: 7, Byzantine: listScriptedByzantine(byzantine...), Network: fixedDelayNetwork}, func(s *Simulation) {
		s.addFilter(MatchKinds(protocol.KindStatus).SentBy(byzantine...), func(envelope Envelope, _ func()) bool {
			status := *envelope.Message.(*protocol.Status)
			status.MisplacedView, status.Distances = status.InstalledView, []byte{250, 250, 250, 250, 250, 0, 0}
			s.Inject(envelope.From, envelope.To, &status)
			return true
		})
		s.RequireStableLeaders(20 * time.Second)
	})
}

func TestReplicaWithASlowDiskStopsLeadingAndAdmitting(t *testing.T) {
	for name, writeTime := range map[string]time.Duration{"slow": 400 * time.Millisecond, "hung": time.Hour} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, Config{Size: 7}, func(s *Simulation) {
				s.StartLoad(Load{Interval: Latency{0, 10 * time.Millisecond}, Window: 50})
				s.SetQueueLatency(1, environment.QueueLog, Latency{writeTime, writeTime})
				s.RunFor(baseTimeout / 2)
				if _, err := s.GetNode(1).SubmitRequests(nil); !errors.Is(err, node.ErrUnavailable) {
					s.Failf("the error is %v, expected a refusal", err)
				}
				waitForView(s, 2*baseTimeout, 2, 0)
				s.RequireStableLeaders(10 * baseTimeout)
			})
		})
	}
}

func TestSlowDiskThatEveryQuorumNeedsCausesNoViewChange(t *testing.T) {
	runSchedule(t, Config{Size: 7}, func(s *Simulation) {
		s.StartLoad(Load{Interval: Latency{0, 4 * time.Millisecond}, Window: 50})
		s.SetQueueLatency(3, environment.QueueLog, Latency{400 * time.Millisecond, 900 * time.Millisecond})
		for range 10 {
			s.Isolate(5, 6)
			s.RunFor(3 * time.Second)
			s.Heal()
			s.RunFor(time.Second)
		}
		requireView(s, 1, 0)
	})
}

func TestUnresponsiveLeadersCostLessThanATimeoutEach(t *testing.T) {
	const limit = 300 * time.Millisecond
	runSchedule(t, Config{Size: 13, Byzantine: listByzantine([]string{"mute-leader"}, 2, 3, 4)}, func(s *Simulation) {
		s.RunFor(time.Second)
		s.Isolate(1)
		s.Submit(0, 0)
		waitForView(s, limit, 2, 0)
		s.WaitForSavedRequests(3 * limit)
	})
}

func TestLeaderThatDelaysOneLaneIsReplaced(t *testing.T) {
	runSchedule(t, Config{Size: 7, Byzantine: listScriptedByzantine(1), RetryTimeout: time.Minute}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindInventory).SentTo(1))
		s.Delay(MatchKinds(protocol.KindBatch).SentBy(3).SentTo(1), baseTimeout*4/5)
		for step := 0; s.GetView() == 1; step++ {
			if step == 100 {
				s.Failf("the leader still has its view after delaying a lane for 5 s")
			}
			s.Submit(0, 3)
			s.Submit(1, 4)
			s.RunFor(50 * time.Millisecond)
		}
	})
}
