package simulation

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

var (
	scriptSeed  = flag.Int64("script-seed", -1, "run scripted tests with only this seed")
	scriptTrace = flag.Bool("script-trace", false, "print the trace of scripted tests")
)

const (
	// scriptReplicaBudget, divided by the cluster size, is the number of seeds under which a script runs.
	scriptReplicaBudget = 16
	// baseTimeout is the view timeout of the default tuning for up to 50 replicas.
	baseTimeout = 500 * time.Millisecond
)

var lightLoad = Load{Interval: Latency{0, 100 * time.Millisecond}, Window: 4}

type replicas = []protocol.MemberID

// runScript runs script under several seeds. When script begins, every replica votes in view 1, which
// replica 1 leads, and one request has been saved.
func runScript(t *testing.T, config Config, script func(*Simulation)) {
	t.Helper()
	t.Parallel()
	config.DurabilityCheckRate = 4 / float64(config.Size*config.Size)
	if *scriptTrace {
		config.Trace = os.Stdout
	}
	for seed := range uint64(max(1, scriptReplicaBudget/config.Size)) {
		if *scriptSeed >= 0 && seed != uint64(*scriptSeed) {
			continue
		}
		config.Seed = seed
		_, err := Run(config, func(s *Simulation) {
			s.EnterFirstView()
			script(s)
		})
		if err != nil {
			t.Fatalf("%v\nreplay: go test ./internal/testing/simulation -run '^%s$' -script-seed %d -script-trace", err, t.Name(), seed)
		}
	}
}

// listScriptedByzantine makes replicas faulty without a behavior, so that a script can send false messages in their names.
func listScriptedByzantine(byzantineReplicas ...protocol.MemberID) map[protocol.MemberID][]string {
	return listByzantine(nil, byzantineReplicas...)
}

func listByzantine(behaviors []string, byzantineReplicas ...protocol.MemberID) map[protocol.MemberID][]string {
	assigned := map[protocol.MemberID][]string{}
	for _, byzantineReplica := range byzantineReplicas {
		assigned[byzantineReplica] = behaviors
	}
	return assigned
}

// listRange returns count consecutive replicas.
func listRange(first protocol.MemberID, count int) replicas {
	list := make(replicas, count)
	for index := range list {
		list[index] = first + protocol.MemberID(index)
	}
	return list
}

func requireEqual[T comparable](s *Simulation, name string, actual, expected T) {
	if actual != expected {
		s.Failf("%s is %v, expected %v\n%s", name, actual, expected, s.describeProcesses())
	}
}

// requireView requires that each of members has installed view and entered no later one.
func requireView(s *Simulation, view uint64, members ...protocol.MemberID) {
	for _, replica := range members {
		status := s.GetStatus(replica)
		requireEqual(s, fmt.Sprintf("the installed view of replica %d", replica), status.View, view)
		requireEqual(s, fmt.Sprintf("the entered view of replica %d", replica), status.EnteredView, view)
	}
}

// waitForView waits until each of members has installed at least view.
func waitForView(s *Simulation, timeout time.Duration, view uint64, members ...protocol.MemberID) {
	s.pollUntil(timeout, time.Millisecond, func() error {
		for _, replica := range members {
			if actual := s.GetStatus(replica).View; actual < view {
				return fmt.Errorf("replica %d is in view %d, expected at least %d", replica, actual, view)
			}
		}
		return nil
	})
}

// waitForMessage waits until filter has matched a message, and returns the first one.
func waitForMessage[T protocol.Message](s *Simulation, timeout time.Duration, filter *Filter) T {
	s.WaitUntil(fmt.Sprintf("a message of %v is sent", filter.match.Kinds), timeout, func() bool { return len(filter.Matched) > 0 })
	return filter.Matched[0].Message.(T)
}

// changeLeader restarts the leader, which hands over, and waits until members are in a later view.
func changeLeader(s *Simulation, members ...protocol.MemberID) {
	view, leader := s.GetView(), s.GetLeader()
	s.Kill(leader)
	s.Start(leader)
	waitForView(s, ConvergenceTimeout, uint64(view)+1, members...)
	s.WaitForVoting(ConvergenceTimeout, members...)
}
