package simulation

import (
	"os"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// runSchedule is runScript with one seed: 0, or the value of -script-seed.
func runSchedule(t *testing.T, config Config, script func(*Simulation)) {
	t.Helper()
	t.Parallel()
	config.Seed = uint64(max(*scriptSeed, 0))
	config.NeedsPreciseTime = config.NeedsPreciseTime || isPreciseTimeSubtest(t)
	if *scriptTrace {
		config.Trace = os.Stdout
	}
	if _, err := Run(config, func(s *Simulation) { s.EnterFirstView(); script(s) }); err != nil {
		t.Fatal(err)
	}
}

// cutBothWays cuts every link between first and second.
func cutBothWays(s *Simulation, first, second replicas) {
	s.CutOneWay(first, second)
	s.CutOneWay(second, first)
}

// requireTimelyRejoin requires that rejoiner executes what is committed now within ConvergenceTimeout.
func requireTimelyRejoin(t *testing.T, s *Simulation, rejoiner protocol.MemberID) {
	t.Helper()
	start, target := s.Now(), uint64(s.GetLastExecuted())
	for s.GetStatus(rejoiner).LastExecuted < target && s.Now()-start < 10*time.Minute {
		s.RunFor(pollInterval)
	}
	t.Logf("rejoin took %v", s.Now()-start)
	if elapsed := s.Now() - start; elapsed > ConvergenceTimeout {
		t.Errorf("replica %d reached sequence %d after %v, expected at most %v", rejoiner, target, elapsed, ConvergenceTimeout)
	}
}

// listHolders returns the correct replicas that can read the committed block at sequence.
func listHolders(s *Simulation, sequence protocol.Sequence) replicas {
	return slices.DeleteFunc(s.ListCorrectReplicas(), func(replica protocol.MemberID) bool {
		_, err := s.GetNode(replica).Store().ReadBlock(sequence)
		return err != nil
	})
}
