package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/byzantine"
	"mirova.example/viewsync/internal/chaos"
	"mirova.example/viewsync/internal/chaos/network"
	"mirova.example/viewsync/internal/chaos/report"
	"mirova.example/viewsync/internal/chaos/scenario"
)

type runFlags struct {
	network, binary                string
	dataDirectory, outputDirectory string
	keepsData, printsJSON          bool
	rateScale                      float64
	replicaCount, accountCount     int
	requestSize                    int
}

func newRunCommand() *cobra.Command {
	var flags runFlags
	command := &cobra.Command{
		Use:   "run SCENARIO.toml",
		Short: "Run one fault scenario, check every promise and write an HTML report",
		Long: `Run starts a temporary cluster under load and performs the scenario's steps. It exits non-zero
if a promise or an expectation of the scenario is violated. Missed targets are only reported.`,
		Example: `  viewsync-chaos run scenarios/cut-10-of-31.toml
  viewsync-chaos run scenarios/split-2-3-2.toml --rate-scale 0.05 --accounts 100000 --network proxy --json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			s, err := flags.readScenario(command, arguments[0])
			if err != nil {
				return err
			}
			if chaos.NetworkMode(flags.network) == chaos.Namespace && !network.IsInNamespace() {
				code, err := network.RunInNamespace(command.Context(), os.Args[1:])
				if code != 0 {
					return childExitError(code)
				}
				return err
			}
			return flags.runScenario(command.Context(), s)
		},
	}
	set := command.Flags()
	set.StringVar(&flags.network, "network", string(chaos.Namespace),
		"how links are cut: namespace drops packets with nftables; proxy needs no privileges and no other program")
	set.StringVar(&flags.binary, "binary", "", "viewsync executable that runs the correct replicas (default: the replica code in this program)")
	set.StringVar(&flags.dataDirectory, "data-dir", os.TempDir(), "parent of the temporary cluster directory")
	set.BoolVar(&flags.keepsData, "keep-data", false, "keep the cluster directory and the client history")
	set.StringVar(&flags.outputDirectory, "output-dir", "results", "directory for the report and the replicas' output")
	set.BoolVar(&flags.printsJSON, "json", false, "print the result as JSON")
	set.Float64Var(&flags.rateScale, "rate-scale", 1, "factor applied to every rate in the scenario")
	set.IntVar(&flags.replicaCount, "replicas", 0, "cluster size in place of the scenario's")
	set.IntVar(&flags.accountCount, "accounts", 0, "number of accounts in place of the scenario's")
	set.IntVar(&flags.requestSize, "request-size", 0, "instructions per request in place of the scenario's")
	return command
}

func (f *runFlags) readScenario(command *cobra.Command, path string) (*scenario.Scenario, error) {
	if mode := chaos.NetworkMode(f.network); mode != chaos.Namespace && mode != chaos.Proxy {
		return nil, fmt.Errorf("--network is %q, expected %s or %s", mode, chaos.Namespace, chaos.Proxy)
	}
	if !(f.rateScale > 0 && f.rateScale <= 1000) {
		return nil, fmt.Errorf("--rate-scale is %g, expected more than 0 and at most 1000", f.rateScale)
	}
	s, err := scenario.Read(path)
	if err != nil {
		return nil, err
	}
	s.ScaleRates(f.rateScale)
	for _, override := range []struct {
		flag   string
		value  int
		target *int
	}{{"replicas", f.replicaCount, &s.ReplicaCount}, {"accounts", f.accountCount, &s.AccountCount}, {"request-size", f.requestSize, &s.Load.RequestSize}} {
		if command.Flags().Changed(override.flag) {
			*override.target = override.value
		}
	}
	if err := s.Validate(byzantine.ListBehaviors()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

func (f *runFlags) runScenario(ctx context.Context, s *scenario.Scenario) (err error) {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(f.outputDirectory, 0o755); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(f.dataDirectory, "viewsync-chaos-")
	if err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, chaos.CopyReplicaOutput(filepath.Join(f.outputDirectory, s.Name+"-output"), directory))
		if !f.keepsData {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()
	result, err := chaos.Run(ctx, s, chaos.Options{
		Network: chaos.NetworkMode(f.network), Directory: directory, Progress: os.Stderr,
		GetCommand: func(directory string, behaviors []string, liars []int) []string {
			if len(behaviors) == 0 && f.binary != "" {
				return []string{f.binary, "replica", "--dir", directory}
			}
			return append([]string{self}, getReplicaArguments(directory, behaviors, liars, s.Seed)...)
		},
	})
	if err != nil {
		return err
	}
	return f.writeResult(result)
}

func (f *runFlags) writeResult(result *report.Result) error {
	reportPath := filepath.Join(f.outputDirectory, result.Scenario+".html")
	file, err := os.Create(reportPath)
	if err != nil {
		return err
	}
	if err := errors.Join(result.WriteHTML(file), file.Close()); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "report:", reportPath)
	if f.printsJSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		err = result.WriteText(os.Stdout)
	}
	if err == nil && !result.Passed {
		return fmt.Errorf("%s failed: %s", result.Scenario, result.Violations[0])
	}
	return err
}
