package main

import (
	"cmp"
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/testing/chaos"
	"mirova.example/viewsync/internal/testing/chaos/network"
	"mirova.example/viewsync/internal/testing/chaos/report"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
	"mirova.example/viewsync/internal/tools/bench"
)

// machineFlags say how the commands that start clusters use this machine.
type machineFlags struct {
	congestionControl              string
	network, binary, releaseBinary string
	dataDirectory, outputDirectory string
	idleTime                       time.Duration
	keepsData                      bool
	// executable is the path of this program. runInNetwork sets it.
	executable string
}

func (f *machineFlags) addFlags(command *cobra.Command) {
	set := command.Flags()
	set.StringVar(&f.network, "network", string(chaos.Namespace),
		"how links are cut: namespace drops packets with nftables; proxy needs no privileges and no other program")
	set.StringVar(&f.congestionControl, "congestion-control", "", "TCP congestion control between replicas, such as cubic or bbr (default: the system's)")
	set.StringVar(&f.binary, "binary", "", "viewsync executable that runs the correct replicas (default: the replica code in this program)")
	set.StringVar(&f.releaseBinary, "release-binary", "", "viewsync executable of the scenario's release, from scripts/build-commit")
	set.StringVar(&f.dataDirectory, "data-dir", os.TempDir(), "parent of the temporary cluster directory")
	set.DurationVar(&f.idleTime, "idle-time", f.idleTime, "wait between the start of a cluster and its load, in which a throttled disk recovers from the genesis snapshots")
	set.StringVar(&f.outputDirectory, "output-dir", "results", "directory for the report and the replicas' output")
}

// runInNetwork creates the output directory and calls run. If the network mode needs a namespace that
// this process is not in, it runs the whole command again in one instead.
func (f *machineFlags) runInNetwork(ctx context.Context, run func() error) (err error) {
	switch mode := chaos.NetworkMode(f.network); {
	case mode != chaos.Namespace && mode != chaos.Proxy:
		return fmt.Errorf("--network is %q, expected %s or %s", mode, chaos.Namespace, chaos.Proxy)
	case mode == chaos.Proxy && f.congestionControl != "":
		return fmt.Errorf("--congestion-control requires --network %s", chaos.Namespace)
	case mode == chaos.Namespace && !network.IsInNamespace():
		code, err := network.RunInNamespace(ctx, os.Args[1:])
		if code != 0 {
			return childExitError(code)
		}
		return err
	case mode == chaos.Namespace:
		if err := network.EnableLoopback(ctx); err != nil {
			return err
		}
		if f.congestionControl != "" {
			if err := network.SetCongestionControl(ctx, f.congestionControl); err != nil {
				return err
			}
		}
	}
	if f.executable, err = os.Executable(); err != nil {
		return err
	}
	if err := os.MkdirAll(f.outputDirectory, 0o755); err != nil {
		return err
	}
	debug.SetGCPercent(bench.GCPercent) // This process generates the load.
	return run()
}

func (f *machineFlags) getReplicaCommand(directory string, behaviors []string, byzantineReplicas []int, seed uint64) []string {
	if len(behaviors) == 0 && f.binary != "" {
		return []string{f.binary, "replica", "--dir", directory}
	}
	return append([]string{f.executable}, getReplicaArguments(directory, behaviors, byzantineReplicas, seed)...)
}

// runScenario runs s in a temporary directory, and writes its HTML report, its timeline and its replicas' output.
func (f *machineFlags) runScenario(ctx context.Context, s *scenario.Scenario) (result *report.Result, err error) {
	// The report of an earlier run must not pass for that of a run that is interrupted.
	reportPath, outputPath := filepath.Join(f.outputDirectory, s.Name+".html"), filepath.Join(f.outputDirectory, s.Name+"-output")
	timelinePath := filepath.Join(f.outputDirectory, s.Name+".svg")
	for _, path := range []string{reportPath, timelinePath} {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	directory, err := os.MkdirTemp(f.dataDirectory, "viewsync-chaos-")
	if err != nil {
		return nil, err
	}
	defer func() {
		err = errors.Join(err, chaos.CopyReplicaOutput(outputPath, directory))
		if !f.keepsData {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()
	result, err = chaos.Run(ctx, s, chaos.Options{
		Network: chaos.NetworkMode(f.network), Directory: directory, IdleTime: f.idleTime, RunClients: f.runClientProcess, Progress: os.Stderr,
		AttachDiskCommand: []string{f.executable, attachDiskName}, Build: describeBuild(cmp.Or(f.binary, f.executable)), ReleaseBinary: f.releaseBinary,
		InitExecutable: f.binary,
		GetUpgradedCommand: func(directory string) []string {
			return slices.Concat([]string{f.executable}, getReplicaArguments(directory, nil, nil, s.Seed), []string{"--next-version"})
		},
		GetCommand: func(directory string, behaviors []string, byzantineReplicas []int) []string {
			return f.getReplicaCommand(directory, behaviors, byzantineReplicas, s.Seed)
		},
	})
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(os.Stderr, "report:", reportPath)
	return result, errors.Join(writeReportFile(reportPath, result.WriteHTML), writeReportFile(timelinePath, result.WriteTimelineSVG))
}

func writeReportFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// describeBuild returns the module version of an executable, which names its commit, and its compiler.
func describeBuild(executable string) string {
	build, err := buildinfo.ReadFile(executable)
	if err != nil {
		return fmt.Sprintf("unknown (%v)", err)
	}
	return build.Main.Version + ", " + build.GoVersion
}
