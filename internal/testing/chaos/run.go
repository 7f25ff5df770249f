// Package chaos runs a fault scenario on replica processes under load, measures it from outside,
// and checks the clients' history and every correct replica's log against the promises.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/chaos/network"
	"mirova.example/viewsync/internal/testing/chaos/report"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
	"mirova.example/viewsync/internal/testing/checker"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/internal/tools/membership"
)

// The violations that the runner finds, in addition to the checker's.
const (
	violationSlowRejoin  checker.Kind = "slow_rejoin"
	violationStalled     checker.Kind = "stalled"
	violationCrash       checker.Kind = "crash"
	violationExpectation checker.Kind = "expectation"
)

// NetworkMode selects how links are cut.
type NetworkMode string

// The network modes. Namespace requires a process that network.RunInNamespace started, and
// network.EnableLoopback.
const (
	Namespace NetworkMode = "namespace"
	Proxy     NetworkMode = "proxy"
)

// Options describe the machine on which a scenario runs.
type Options struct {
	Network NetworkMode
	// Directory is an empty directory for the cluster's files. The caller removes it.
	Directory string
	// GetCommand returns the program and arguments that run a replica. behaviors is empty for a
	// correct replica; byzantineReplicas lists the replicas that have any.
	GetCommand func(directory string, behaviors []string, byzantineReplicas []int) []string
	// GetUpgradedCommand is GetCommand for a correct replica that also supports the next protocol version.
	GetUpgradedCommand func(directory string) []string
	// ReleaseBinary is the viewsync executable of the scenario's release, if it has one.
	ReleaseBinary string
	// InitExecutable is passed to localcluster.Initialize, unless the scenario has a release.
	InitExecutable string
	// AttachDiskCommand is a program and arguments that call slowdisk.Exec with any further arguments.
	AttachDiskCommand []string
	// Build identifies the replicas' executable in the result.
	Build string
	// RunClients calls badclient.Run for each behavior, and returns their errors once ctx has ended.
	RunClients func(ctx context.Context, replicaDirectory string, behaviors []string) error
	// IdleTime separates the start of the cluster from its load.
	IdleTime time.Duration
	// Progress receives one line per step.
	Progress io.Writer
}

// The names of the period before a scenario's first named phase.
const (
	faultFreePhaseName = "no fault"
	faultyPhaseName    = "first faults"
)

type phase struct {
	// appliedAt is when the action of step had taken effect.
	appliedAt time.Duration
	step      *scenario.Step
	start     time.Duration
}

// runner holds one run. One goroutine performs its steps.
type runner struct {
	scenario          *scenario.Scenario
	options           Options
	roles             *scenario.Roles
	random            *rand.Rand
	byzantineReplicas []int
	misbehavior
	conditions
	operators

	cluster  *localcluster.Cluster
	network  network.Network
	monitor  *monitor
	load     *load
	topology topology
	// terminations are the stops that later steps do not wait for.
	terminations sync.WaitGroup

	start  time.Time
	phases []phase
	end    time.Duration // of the last phase
	// noCommit holds the periods in which nothing may be saved, and noQuorum those in which nothing needs to be.
	noCommit, noQuorum periods
	diskSavedAt        map[int]time.Time
	result             report.Result
}

// Run runs a validated scenario and leaves no process behind. A broken promise is reported in the
// result; an error means that the scenario could not be run or checked.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*report.Result, error) {
	r := &runner{
		scenario: s, options: options, random: rand.New(rand.NewPCG(s.Seed, 0)), diskSavedAt: map[int]time.Time{},
		operators: operators{members: map[int]*membership.Member{}, isUpgraded: map[int]bool{}},
		phases:    []phase{{step: &scenario.Step{Phase: faultFreePhaseName}}},
		result: report.Result{
			Scenario: s.Name, Description: s.Description, Network: string(options.Network), StartTime: time.Now().UTC().Truncate(time.Second), Build: options.Build,
			ReplicaCount: s.ReplicaCount, AccountCount: s.AccountCount, Rate: s.Load.Rate, RequestSize: s.Load.RequestSize,
		},
	}
	if err := localcluster.RunWithDiskReserve(ctx, options.Directory, r.runCluster); err != nil {
		return nil, err
	}
	r.logProgress("checking the history and the logs")
	if err := r.evaluateRun(ctx); err != nil {
		return nil, err
	}
	return &r.result, nil
}

func (r *runner) runCluster(ctx context.Context) error {
	ports, err := r.openNetwork(ctx)
	if err != nil {
		return err
	}
	defer ports.Release()
	defer r.network.Close()
	defer r.closeConditions()
	if err := r.openConditions(ctx); err != nil {
		return err
	}
	if err := r.createCluster(ports.BasePort); err != nil {
		return err
	}
	defer r.terminations.Wait()
	defer r.cluster.Close()
	defer r.closeOperators()

	pollContext, stopPolling := context.WithCancel(ctx)
	var polling sync.WaitGroup
	defer polling.Wait()
	defer stopPolling()
	polling.Go(func() { r.monitor.pollUntilDone(pollContext) })

	if err := r.startCluster(ctx); err != nil {
		return fmt.Errorf("start the cluster: %w", errors.Join(r.cluster.CheckProcesses(), err))
	}
	stepErr := r.runSteps(ctx)
	r.stopClients()
	r.endMeasurement()
	loadResult, loadErr := r.load.finishLoad(ctx)
	if errors.Is(stepErr, errStalled) {
		r.addViolation(violationStalled, "%v", stepErr)
	} else if stepErr != nil {
		return stepErr
	}
	if loadErr != nil {
		return loadErr
	}
	if loadResult.Wrong > 0 {
		r.addViolation(checker.WrongOutcome, "the load generator counted %d unexpected results", loadResult.Wrong)
	}
	r.terminations.Wait()
	stopPolling()
	polling.Wait()
	r.stopReplicas(r.cluster.ListIDs())
	return nil
}

func (r *runner) startCluster(ctx context.Context) error {
	r.logProgress(fmt.Sprintf("starting %d replicas in %s", r.scenario.ReplicaCount, r.options.Directory))
	if err := r.cluster.Start(r.topology.voters...); err != nil {
		return err
	}
	for _, id := range r.topology.voters {
		r.topology.isUp[id] = true
	}
	if len(r.byzantineReplicas) > 0 {
		if err := r.restoreFirstLeader(ctx); err != nil {
			return err
		}
		r.monitor.pollReplicas(ctx)
	}
	m, correct := r.monitor, r.topology.findConnectedQuorum()
	if err := m.waitUntil(ctx, localcluster.StartTimeout, func() error {
		return m.checkReplicas(correct, func(replica *replicaRecord) bool { return replica.status.IsActive() && replica.status.View == m.view })
	}); err != nil {
		return err
	}
	err := wait.Sleep(ctx, r.options.IdleTime)
	if err != nil {
		return err
	}
	if r.load, err = startLoad(ctx, r.cluster.Directory, r.getHistoryPath(), r.scenario); err != nil {
		return err
	}
	r.start = time.Now()
	m.updateLocked(func() {
		m.start, m.views[m.view] = r.start, true
		for _, id := range correct {
			m.replicas[id].isConnected = true
		}
	})
	return nil
}

// restoreFirstLeader changes views until the replica that leads view 1 leads again. Byzantine replicas are selected
// before the cluster starts, and a slow start can skip view 1.
func (r *runner) restoreFirstLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*localcluster.StartTimeout)
	defer cancel()
	for range 3 * r.scenario.ReplicaCount {
		status, err := r.cluster.WaitForView(ctx, 1)
		if err != nil || status.Leader == r.roles.Leader {
			return err
		}
		r.cluster.Pause(status.Leader)
		_, err = r.cluster.WaitForView(ctx, status.View+1)
		if r.cluster.Resume(status.Leader); err != nil {
			return err
		}
	}
	return fmt.Errorf("replica %d did not become the leader in %d view changes", r.roles.Leader, 3*r.scenario.ReplicaCount)
}

// recordFault renames the first phase if it is still running.
func (r *runner) recordFault() {
	if len(r.phases) == 1 {
		r.phases[0].step.Phase = faultyPhaseName
	}
}

func (r *runner) runSteps(ctx context.Context) error {
	if err := r.prepareMisbehavior(ctx); err != nil {
		return err
	}
	for index := range r.scenario.Steps {
		step := &r.scenario.Steps[index]
		for range max(1, step.Repeat) {
			if err := r.runStep(ctx, step); err != nil {
				return fmt.Errorf("step %d (%s): %w", index+1, step.Action, err)
			}
		}
	}
	if err := r.finishScenario(ctx); err != nil {
		return fmt.Errorf("after the last step: %w", err)
	}
	return nil
}

func (r *runner) getHistoryPath() string { return filepath.Join(r.options.Directory, "history") }

func (r *runner) logProgress(text string) {
	elapsed := time.Duration(0)
	if !r.start.IsZero() {
		elapsed = time.Since(r.start)
	}
	fmt.Fprintf(r.options.Progress, "%8.2f s  %s\n", elapsed.Seconds(), text)
}

func (r *runner) addEvent(text string) {
	r.result.Events = append(r.result.Events, report.Event{Time: time.Since(r.start).Seconds(), Text: text})
	r.logProgress(text)
}

func (r *runner) addViolation(kind checker.Kind, format string, arguments ...any) {
	r.monitor.updateLocked(func() { r.monitor.violations.Add(kind, format, arguments...) })
}

// CopyReplicaOutput copies what the replicas of a run in directory wrote to standard error.
func CopyReplicaOutput(destination, directory string) error {
	paths, err := filepath.Glob(filepath.Join(directory, clusterDirectoryName, "*.log"))
	if err != nil || len(paths) == 0 {
		return err
	}
	if err := os.MkdirAll(destination, 0o755); err != nil {
		return err
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(destination, filepath.Base(path)), content, 0o644); err != nil {
			return err
		}
	}
	return nil
}
