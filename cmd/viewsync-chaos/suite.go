package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/testing/byzantine"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
	"mirova.example/viewsync/internal/testing/suite"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// defaultScenarioPaths cover the targets that no other part of the suite measures.
var defaultScenarioPaths = []string{
	"scenarios/leader-failures.toml", "scenarios/ten-leaders-dead.toml", "scenarios/liars-mute-leaders.toml",
	"scenarios/ten-followers-down.toml", "scenarios/disk-empty.toml", "scenarios/disk-old.toml",
	"scenarios/split-9-12-10.toml", "scenarios/sync-storm.toml", "scenarios/accounts-30-million.toml",
}

// partsByFlag lists the flags that only one part reads.
var partsByFlag = map[string]string{
	"scenarios": suite.FaultsPart, "outages": "rejoin", "held-ids": "gateway-cost",
	"round-trips": "links", "loss-percents": "links", "jitter-percents": "links",
}

type suiteFlags struct {
	machineFlags
	options        suite.Options
	scenarioPaths  []string
	baselineBinary string
	writesProfiles bool
}

func newSuiteCommand() *cobra.Command {
	flags := suiteFlags{machineFlags: machineFlags{idleTime: 8 * time.Second}}
	command := &cobra.Command{
		Use:   "suite",
		Short: "Run the benchmark suite and write its table and plots",
		Long: `Suite measures latency, peak throughput, overload, failover and rejoin, each on a new cluster. It
prints a table, and writes it with the plots to the output directory. It exits non-zero after a wrong
answer or a violated promise. Missed targets are only reported.`,
		Example: `  viewsync-chaos suite --repeat 3
  viewsync-chaos suite --parts gateways,gateway-peak,gateway-cost --repeat 3 --binary bin/viewsync --baseline-binary bin/viewsync-36bc78e
  viewsync-chaos suite --parts sustained,latency,overload --data-dir /dev/shm
  viewsync-chaos suite --parts standard,failover,rejoin --replicas 4 --accounts 100000 --rate 2000 --network proxy`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for flag, part := range partsByFlag {
				if command.Flags().Changed(flag) && !flags.options.HasPart(part) {
					return fmt.Errorf("--%s has no effect unless --parts includes %s", flag, part)
				}
			}
			if err := flags.completeOptions(); err != nil {
				return err
			}
			return flags.runInNetwork(command.Context(), func() error { return flags.runSuite(command.Context()) })
		},
	}
	flags.addFlags(command)
	set, options := command.Flags(), &flags.options
	set.StringSliceVar(&options.Parts, "parts", suite.ListParts(), "parts to run")
	set.IntVar(&options.RepeatCount, "repeat", 1, "number of runs of each part")
	set.IntVar(&options.ReplicaCount, "replicas", 31, "cluster size")
	set.IntVar(&options.AccountCount, "accounts", 3_000_000, "number of accounts")
	set.IntVar(&options.Rate, "rate", 40_000, "standard load in instructions per second")
	set.IntVar(&options.RequestSize, "request-size", 100, "instructions per signed request")
	set.IntVar(&options.PeakRate, "peak", 0, "sustained peak in instructions per second for the latency, overload and failover parts (default: measure it)")
	set.Float64Var(&options.TimeScale, "time-scale", 1, "factor applied to the duration of every load but outages and scenario files")
	set.DurationSliceVar(&options.Outages, "outages", []time.Duration{time.Second, 5 * time.Second, 20 * time.Second, time.Minute}, "outage lengths of the rejoin part")
	set.StringSliceVar(&flags.scenarioPaths, "scenarios", defaultScenarioPaths, "scenario files of the faults part, which keep their own size and load")
	set.StringVar(&flags.baselineBinary, "baseline-binary", "", "earlier viewsync executable that runs each part alternately with --binary")
	set.BoolVar(&flags.writesProfiles, "cpu-profiles", false, "with --binary, write CPU profiles of each measurement without faults under profiles/ in the output directory")
	set.IntVar(&options.HeldIDCount, "held-ids", 0, "payments that the gateway of the gateway-cost part makes before the measurement")
	set.DurationSliceVar(&options.RoundTrips, "round-trips", []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond}, "round trips of the links part")
	set.Float64SliceVar(&options.LossPercents, "loss-percents", []float64{0, 1, 3}, "packet losses of the links part")
	set.Float64SliceVar(&options.JitterPercents, "jitter-percents", []float64{0, 10}, "jitters of the links part, as shares of the round trip")
	return command
}

func (f *suiteFlags) completeOptions() error {
	if f.writesProfiles && f.binary == "" {
		return errors.New("--cpu-profiles requires --binary")
	}
	if err := f.options.Validate(); err != nil || !f.options.HasPart(suite.FaultsPart) {
		return err
	}
	for _, path := range f.scenarioPaths {
		s, err := scenario.Read(path)
		if err != nil {
			return err
		}
		if err := s.Validate(byzantine.ListBehaviors()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		f.options.Scenarios = append(f.options.Scenarios, s)
	}
	return nil
}

func (f *machineFlags) newBuild(writesProfiles bool) suite.Build {
	var replicaFlags []string
	profileDirectory := ""
	if writesProfiles {
		replicaFlags = []string{"--pprof"}
		profileDirectory = filepath.Join(f.outputDirectory, "profiles")
	}
	return suite.Build{
		Cluster: localcluster.Options{
			TemporaryParent: f.dataDirectory,
			InitExecutable:  f.binary,
			Command: func(_ int, directory string) []string {
				return append(f.getReplicaCommand(directory, nil, nil, 0), replicaFlags...)
			},
		},
		HasGateways:      f.binary != "",
		ProfileDirectory: profileDirectory,
		RunScenario:      f.runScenario,
	}
}

func (f *suiteFlags) runSuite(ctx context.Context) error {
	f.options.IdleTime = f.idleTime
	f.options.Progress = os.Stderr
	f.options.Build = f.newBuild(f.writesProfiles)
	if f.baselineBinary != "" {
		baseline := f.machineFlags
		baseline.binary = f.baselineBinary
		baseline.outputDirectory = filepath.Join(f.outputDirectory, "baseline")
		if err := os.MkdirAll(baseline.outputDirectory, 0o755); err != nil {
			return err
		}
		f.options.Baseline = new(baseline.newBuild(f.writesProfiles))
	}
	result := suite.Run(ctx, f.options)
	fmt.Print(result.FormatTable())
	if err := result.WriteFiles(f.outputDirectory); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "table and plots:", f.outputDirectory)
	if len(result.Failures) > 0 {
		return fmt.Errorf("the suite has %d failures; the first is %s", len(result.Failures), result.Failures[0])
	}
	return context.Cause(ctx)
}
