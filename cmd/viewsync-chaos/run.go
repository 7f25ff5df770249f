package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/testing/byzantine"
	"mirova.example/viewsync/internal/testing/chaos/report"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
)

type runFlags struct {
	machineFlags
	printsJSON                 bool
	rateScale                  float64
	replicaCount, accountCount int
	requestSize                int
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
			return flags.runInNetwork(command.Context(), func() error {
				result, err := flags.runScenario(command.Context(), s)
				if err != nil {
					return err
				}
				return flags.printResult(result)
			})
		},
	}
	flags.addFlags(command)
	set := command.Flags()
	set.BoolVar(&flags.keepsData, "keep-data", false, "keep the cluster directory and the client history")
	set.BoolVar(&flags.printsJSON, "json", false, "print the result as JSON")
	set.Float64Var(&flags.rateScale, "rate-scale", 1, "factor applied to every rate in the scenario")
	set.IntVar(&flags.replicaCount, "replicas", 0, "cluster size in place of the scenario's")
	set.IntVar(&flags.accountCount, "accounts", 0, "number of accounts in place of the scenario's")
	set.IntVar(&flags.requestSize, "request-size", 0, "instructions per request in place of the scenario's")
	return command
}

func (f *runFlags) readScenario(command *cobra.Command, path string) (*scenario.Scenario, error) {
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

func (f *runFlags) printResult(result *report.Result) (err error) {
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
