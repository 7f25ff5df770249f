package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// A request of largeRequestKilobytes holds 1,000 payments.
const largeRequestKilobytes = 78

// forEachQueueDiscipline runs test for a link whose queue statuses hardly see, and for one with a deep buffer.
func forEachQueueDiscipline(t *testing.T, test func(t *testing.T, timeSlice time.Duration)) {
	t.Parallel()
	for _, timeSlice := range []time.Duration{time.Millisecond, 6 * time.Millisecond} {
		t.Run(fmt.Sprint("time_slice=", timeSlice), func(t *testing.T) { test(t, timeSlice) })
	}
}

// startLargeRequests starts an open-loop load of bytesPerSecond.
func startLargeRequests(s *Simulation, bytesPerSecond int) {
	s.SubmitToPreferredOrigin(protocol.KeyID(s.random.IntN(len(s.clients))), largeRequestKilobytes, 1000)
	s.After(largeRequestKilobytes*1000*time.Second/time.Duration(bytesPerSecond), func() { startLargeRequests(s, bytesPerSecond) })
}

func waitForDrainedBacklog(s *Simulation, timeout time.Duration) {
	s.WaitUntil("the backlog has drained", timeout, func() bool { return s.CountUnsavedRequests() < len(s.clients) })
}

func requireFewViewChanges(s *Simulation) {
	if view := s.GetView(); view > 4 {
		s.Failf("the view is %d, expected at most 4", view)
	}
}

func TestBacklogOfASplitDrainsOnLinksOfThreeTimesTheLoad(t *testing.T) {
	forEachQueueDiscipline(t, func(t *testing.T, timeSlice time.Duration) {
		config := newSkewedConfig(7, false)
		config.RetryTimeout, config.Resources = NoRetryTimeout, Resources{DownlinkRate: 10 * Megabit, TimeSlice: timeSlice}
		runSchedule(t, config, func(s *Simulation) {
			startLargeRequests(s, 3*Megabit)
			s.RunFor(4 * time.Second)
			s.Partition(replicas{0, 1}, replicas{5, 6})
			s.RunFor(15 * time.Second)
			s.Heal()
			waitForDrainedBacklog(s, 24*time.Second)
			requireFewViewChanges(s)
		})
	})
}

func TestNeededSlowLinkLimitsTheClusterToAboutItsRate(t *testing.T) {
	const voter, load, period = 2, 13 * Megabit, 12 * time.Second
	forEachQueueDiscipline(t, func(t *testing.T, timeSlice time.Duration) {
		config := newSkewedConfig(16, false)
		config.RetryTimeout, config.ReplicasWithoutClients = NoRetryTimeout, replicas{voter}
		runSchedule(t, config, func(s *Simulation) {
			s.Isolate(listRange(11, 5)...)
			startLargeRequests(s, load)
			s.RunFor(3 * time.Second)
			s.SetResources(Resources{DownlinkRate: load * 9 / 10, TimeSlice: timeSlice}, voter)
			s.RunFor(period)
			initialCount := s.GetResult().SavedCount
			s.RunFor(period)
			if actual := (s.GetResult().SavedCount - initialCount) * largeRequestKilobytes * 1000 / int(period.Seconds()); actual < load/2 {
				s.Failf("%d bytes were saved per second, expected at least %d", actual, load/2)
			}
			s.SetResources(Resources{DownlinkRate: 2 * load, TimeSlice: timeSlice}, voter)
			waitForDrainedBacklog(s, 2*period)
			requireFewViewChanges(s)
		})
	})
}

func TestAcknowledgmentsOfABacklogLeaveRoomOnAThinLink(t *testing.T) {
	const receiver, rate, period = 2, 2 * Megabit, 4 * time.Second
	config := newSkewedConfig(13, false)
	config.RetryTimeout = time.Minute
	runSchedule(t, config, func(s *Simulation) {
		runSkewedLoad(s, time.Second/2)
		s.FreezeViewTimers(true)
		s.Hold(MatchKinds(protocol.KindProposal))
		for range 80 {
			for _, origin := range s.ListReplicas() {
				s.Submit(protocol.KeyID(origin), origin)
			}
			s.RunFor(25 * time.Millisecond)
		}
		s.SetResources(Resources{DownlinkRate: rate}, s.ListReplicas()...)
		s.RunFor(period)
		initialSize := s.GetReceivedBytes(receiver, protocol.KindInventory)
		s.RunFor(period)
		actual := (s.GetReceivedBytes(receiver, protocol.KindInventory) - initialSize) / int(period.Seconds())
		if roundTripMs := s.GetStatus(receiver).RoundTripMs; actual == 0 || actual > rate*3/4 || roundTripMs > 250 {
			s.Failf("inventories take %d of %d bytes per second at a round trip of %.0f ms, expected at most three quarters and 250 ms", actual, rate, roundTripMs)
		}
	})
}
