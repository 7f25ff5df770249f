package simulation

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// runWithSlowUplinks runs ten replicas, of which every quorum needs one with an uplink of megabits.
func runWithSlowUplinks(t *testing.T, megabits int, script func(s *Simulation, slowReplicas []protocol.MemberID)) {
	config := Config{Size: 10, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 40, Network: wideAreaNetwork}
	runSchedule(t, config, func(s *Simulation) {
		slowReplicas := listRange(3, 4)
		// A time slice of 40 ms stands for a congestion control that fills the buffer before the link.
		s.SetResources(Resources{UplinkRate: megabits * Megabit, TimeSlice: 40 * time.Millisecond}, slowReplicas...)
		script(s, slowReplicas)
		requireEqual(s, "the view", s.GetView(), 1)
	})
}

// measureP99 submits small requests to replica 0 for duration.
func measureP99(s *Simulation, duration time.Duration) time.Duration {
	const interval = 10 * time.Millisecond
	var submissions []*Submission
	for range duration / interval {
		submissions = append(submissions, s.Submit(0, 0))
		s.RunFor(interval)
	}
	s.WaitForSavedRequests(ConvergenceTimeout)
	var latencies []time.Duration
	for _, submission := range submissions {
		latencies = append(latencies, submission.SavedAt-submission.SubmittedAt)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

func saveMegabytes(s *Simulation, count int) {
	for range 20 * count {
		s.clients[0].origin = 0
		s.WaitUntil("the request is saved", time.Second, s.clients[0].submit(50, 1000).IsSaved)
	}
	s.RunFor(time.Second)
}

func requireP99Near(t *testing.T, s *Simulation, usual, actual time.Duration) {
	t.Logf("p99 is %v, usually %v", actual, usual)
	if actual > usual*3/2 {
		s.Failf("p99 is %v, expected at most 1.5 times %v", actual, usual)
	}
}

func TestDownloadsFromSlowUplinksBarelyDelayPayments(t *testing.T) {
	for _, test := range []struct{ megabits, downloaderCount int }{{20, 1}, {40, 3}} {
		t.Run(fmt.Sprintf("%d_mbit_%d_downloaders", test.megabits, test.downloaderCount), func(t *testing.T) {
			runWithSlowUplinks(t, test.megabits, func(s *Simulation, slowReplicas []protocol.MemberID) {
				saveMegabytes(s, 2)
				usual := measureP99(s, 3*time.Second)
				request := &protocol.HistoryRequest{First: 1, Last: s.GetLastExecuted(), SizeLimit: math.MaxUint32}
				var sendRequests func()
				sendRequests = func() {
					for _, downloader := range listRange(7, test.downloaderCount) {
						for _, server := range slowReplicas {
							s.Inject(downloader, server, request)
						}
					}
					s.After(time.Second/2, sendRequests)
				}
				sendRequests()
				s.RunFor(time.Second)
				requireP99Near(t, s, usual, measureP99(s, 7*time.Second))
				if actual, expected := s.GetSentBytes(slowReplicas[0], protocol.KindHistoryResponse), 4*test.megabits*Megabit; actual < expected {
					s.Failf("%d bytes were served in 8 s, expected at least half of the link, %d", actual, expected)
				}
			})
		})
	}
}

func TestReplayFromSlowUplinksBarelyDelaysPayments(t *testing.T) {
	runWithSlowUplinks(t, 40, func(s *Simulation, _ []protocol.MemberID) {
		rejoiners := listRange(7, 3)
		s.Isolate(rejoiners...)
		saveMegabytes(s, 20)
		usual := measureP99(s, 11*time.Second)
		s.Heal()
		requireP99Near(t, s, usual, measureP99(s, 4*time.Second))
		s.WaitForRejoin(time.Millisecond, rejoiners...)
	})
}
