// Package demo runs a temporary cluster under load through replica failures and leader changes, and
// checks the result.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/tools/bench"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// timeout bounds the whole demo, several times over.
const timeout = 5 * time.Minute

// ErrInterrupted is returned when the context of Run ends.
var ErrInterrupted = errors.New("demo interrupted")

// Options configure Run.
type Options struct {
	ReplicaCount int
	// BasePort is the first of the replicas' ports; 0 chooses free ones.
	BasePort int
	// Rate is in payments per second; 0 chooses one that suits the machine.
	Rate    int
	Command localcluster.Command
	// Output receives the result and Progress the steps.
	Output, Progress io.Writer
}

// demo is one run.
type demo struct {
	Options
	startTime time.Time
	cluster   *localcluster.TemporaryCluster
	report    report
}

// Run performs the demo. Whatever the outcome, it kills its processes and deletes its files.
func Run(ctx context.Context, options Options) error {
	if options.Rate < 0 {
		return fmt.Errorf("rate is %d, expected a positive number of payments per second", options.Rate)
	}
	d := &demo{Options: options, startTime: time.Now()}
	resources, err := inspectMachine()
	if err != nil {
		return err
	}
	initOptions := config.NewInitOptions(options.ReplicaCount)
	initOptions.Protocol, _ = resources.chooseSettings(options.ReplicaCount)
	ledgerconfig.SelectRealisticAccounts(&initOptions.ClusterOptions)
	d.cluster, err = localcluster.CreateTemporary(initOptions, localcluster.Options{Command: options.Command, BasePort: options.BasePort})
	if err != nil {
		return err
	}
	boundedContext, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("demo timed out after %s", timeout))
	defer cancel()
	if err = d.runCluster(boundedContext, resources); ctx.Err() != nil {
		err = ErrInterrupted
	}
	return errors.Join(err, d.cluster.Remove())
}

func (d *demo) logStep(format string, arguments ...any) {
	fmt.Fprintf(d.Progress, "%5.1f s  %s\n", time.Since(d.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

func (d *demo) runCluster(ctx context.Context, resources machine) error {
	if err := d.adaptToMachine(resources); err != nil {
		return err
	}
	parameters := d.cluster.Config.ToProtocol()
	d.logStep("Starting %d replica processes (quorum %d, %d may fail) with %d accounts",
		d.ReplicaCount, parameters.Quorum(), parameters.MaxFaulty(), d.cluster.Config.Genesis.AccountCount)
	if err := d.cluster.Start(d.cluster.ListIDs()...); err != nil {
		return err
	}
	status, err := d.cluster.WaitForView(ctx, 1)
	if err != nil {
		return err
	}
	d.logStep("Replica %d leads view %d; offering %d signed payments per second", status.Leader, status.View, d.Rate)
	if d.report.load, err = d.runUnderLoad(ctx, d.runScenario); err != nil {
		return err
	}
	if d.report.agreed, err = d.cluster.WaitForAgreement(ctx); err != nil {
		return fmt.Errorf("agreement check: %w", err)
	}
	return d.report.write(d.Output, d.ReplicaCount)
}

func (d *demo) adaptToMachine(resources machine) error {
	if d.Rate == 0 {
		var reason string
		if d.Rate, reason = resources.chooseRate(d.ReplicaCount); reason != "" {
			d.logStep("Lowering the load from %d to %d payments per second, because %s", standardRate, d.Rate, reason)
		}
	}
	_, settings := resources.chooseSettings(d.ReplicaCount)
	if settings == "" {
		return nil
	}
	d.logStep("Lengthening the heartbeat and block intervals for %d cores; expect longer latency and rejoin times", resources.coreCount)
	for _, id := range d.cluster.ListIDs() {
		path := filepath.Join(config.GetReplicaPath(d.cluster.Directory, id), config.SettingsFileName)
		if err := os.WriteFile(path, []byte(settings), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// runUnderLoad offers load for as long as scenario runs, then waits for the outstanding answers.
func (d *demo) runUnderLoad(ctx context.Context, scenario func(context.Context) error) (*bench.Result, error) {
	options := bench.NewOptions(d.cluster.Directory)
	options.OnProgress = d.report.addProgress
	return localcluster.RunUnderLoad(ctx, options, d.Rate, scenario)
}
