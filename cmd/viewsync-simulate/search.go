package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/search"
)

func getFlagName(objective search.Objective) string {
	return strings.ReplaceAll(objective.String(), " ", "-")
}

// secondsFlag is a flag that takes a duration and stores it in seconds.
type secondsFlag float64

func (f *secondsFlag) Set(text string) error {
	duration, err := time.ParseDuration(text)
	*f = secondsFlag(duration.Seconds())
	return err
}

func (f *secondsFlag) String() string {
	return time.Duration(float64(*f) * float64(time.Second)).String()
}

func (*secondsFlag) Type() string { return "duration" }

func addBoundFlags(command *cobra.Command, bounds *search.Bounds) {
	for objective := range search.ObjectiveCount {
		name, usage := "max-"+getFlagName(objective), fmt.Sprintf("bound on the %s", objective)
		if bounds[objective] = bounds.GetBound(objective); objective.IsDuration() {
			command.Flags().Var((*secondsFlag)(&bounds[objective]), name, usage)
		} else {
			command.Flags().Float64Var(&bounds[objective], name, bounds[objective], usage)
		}
	}
}

type searchOptions struct {
	search.Options
	duration                   time.Duration
	scheduleCount              int
	faultNames, objectiveNames []string
	hasOutages                 bool
}

func newSearchCommand() *cobra.Command {
	var o searchOptions
	command := &cobra.Command{
		Use:   "search",
		Short: "Search for the faults under which the cluster comes closest to its time bounds",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("max-liars") {
				o.MaxByzantineCount = (o.Size - 1) / 3
			}
			if err := errors.Join(o.validate(), o.parseNames()); err != nil {
				return err
			}
			text, err := o.runSearch(command.Context())
			_, writeErr := fmt.Fprint(command.OutOrStdout(), text)
			return errors.Join(err, writeErr)
		},
	}
	flags := command.Flags()
	flags.IntVar(&o.Size, "size", protocol.MinReplicas, "number of replicas")
	flags.Uint64Var(&o.Seed, "seed", 1, "seed of the search; give each machine another")
	flags.DurationVar(&o.duration, "duration", time.Minute, "start no further run after this time")
	flags.IntVar(&o.RunCount, "run-count", 0, "start no further run after this many; 0 means no limit")
	flags.IntVar(&o.WorkerCount, "workers", runtime.GOMAXPROCS(0), "number of schedules that run at once")
	flags.IntVar(&o.MaxByzantineCount, "max-liars", 0, "largest number of Byzantine replicas (default f)")
	flags.BoolVar(&o.hasOutages, "outages", true, "cut off, pause and stop correct replicas too")
	flags.StringSliceVar(&o.faultNames, "faults", search.AllFaults.ListNames(), "fault families to use")
	flags.StringSliceVar(&o.objectiveNames, "objectives", nil, "objectives to maximize, named as in the --max flags (default all)")
	flags.IntVar(&o.scheduleCount, "schedule-count", 1, "number of schedules to minimize and print for each objective")
	addBoundFlags(command, &o.Bounds)
	return command
}

func (o *searchOptions) validate() error {
	switch {
	case o.Size < protocol.MinReplicas || o.Size > maxSize:
		return fmt.Errorf("--size is %d, expected %d to %d", o.Size, protocol.MinReplicas, maxSize)
	case o.MaxByzantineCount < 0 || o.MaxByzantineCount > (o.Size-1)/3:
		return fmt.Errorf("--max-liars is %d, expected 0 to %d", o.MaxByzantineCount, (o.Size-1)/3)
	case o.WorkerCount < 1 || o.duration <= 0 || o.RunCount < 0 || o.scheduleCount < 0:
		return errors.New("--workers and --duration must be positive, and --run-count and --schedule-count not negative")
	}
	return nil
}

func (o *searchOptions) parseNames() (err error) {
	if o.Faults, err = search.ParseFaults(o.faultNames); err != nil {
		return fmt.Errorf("--faults: %w", err)
	}
	if !o.hasOutages {
		o.Faults &^= search.FaultOutages
	}
	if o.Faults == 0 {
		return errors.New("--faults leaves no fault family, expected at least one")
	}
	var names []string
	for objective := range search.ObjectiveCount {
		names = append(names, getFlagName(objective))
	}
	for _, name := range o.objectiveNames {
		if !slices.Contains(names, name) {
			return fmt.Errorf("--objectives has %q, expected some of %q", name, names)
		}
		o.Objectives = append(o.Objectives, search.Objective(slices.Index(names, name)))
	}
	return nil
}

// runSearch returns the report as text, and an error if a schedule violates a check or a bound.
func (o *searchOptions) runSearch(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, o.duration)
	defer cancel()
	start, report := time.Now(), search.Search(ctx, o.Options)
	var text strings.Builder
	fmt.Fprintf(&text, "%d schedules of %d replicas from seed %d in %v\n\n", report.RunCount, o.Size, o.Seed, time.Since(start).Round(time.Second))
	var selected []search.Finding
	var worst search.Values
	counts := map[search.Objective]int{}
	for _, finding := range report.Findings {
		objective, value, excess := finding.Objective, finding.Values[finding.Objective], ""
		if finding.FirstExcessRun > 0 {
			excess = fmt.Sprintf("; above the bound from run %d", finding.FirstExcessRun)
		}
		fmt.Fprintf(&text, "%-23s %9s  %s%s\n", objective, objective.FormatValue(value), finding.Schedule.GetFaults(), excess)
		worst[objective] = max(worst[objective], value)
		if counts[objective]++; counts[objective] <= o.scheduleCount {
			selected = append(selected, finding)
		}
	}
	err := o.Bounds.CheckValues(worst)
	if report.Failure != nil {
		selected = append(selected, search.Finding{Outcome: report.Failure})
	}
	for _, finding := range o.minimizeFindings(selected) {
		description := fmt.Sprintf("%s of %v when minimized (%s)", finding.Objective, finding.Objective.FormatValue(finding.Values[finding.Objective]), finding.Schedule.GetFaults())
		if finding.Err != nil {
			description, err = fmt.Sprint("failed ", finding.Err), errors.New("a schedule violates a check")
		}
		fmt.Fprintf(&text, "\n%s\nreplay: %s\n", description, finding.Schedule.FormatReplayCommand())
	}
	return text.String(), err
}

func (o *searchOptions) minimizeFindings(findings []search.Finding) []search.Finding {
	var workers sync.WaitGroup
	for worker := range o.WorkerCount {
		workers.Go(func() {
			for index := worker; index < len(findings); index += o.WorkerCount {
				findings[index] = search.Minimize(findings[index], o.Bounds)
			}
		})
	}
	workers.Wait()
	return findings
}

func newReplayCommand() *cobra.Command {
	var bounds search.Bounds
	var isTraced bool
	command := &cobra.Command{
		Use:   "replay SCHEDULE_JSON",
		Short: "Run one schedule that the search has printed",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			schedule, err := search.ParseSchedule(arguments[0])
			if err != nil {
				return fmt.Errorf("schedule: %w", err)
			}
			output := bufio.NewWriter(command.OutOrStdout())
			var trace io.Writer
			if isTraced {
				trace = output
			}
			measurement, err := search.Run(&schedule, trace)
			var values []string
			for objective := range search.ObjectiveCount {
				values = append(values, fmt.Sprint(objective, " ", objective.FormatValue(measurement.Values[objective])))
			}
			// A bufio.Writer keeps its first error for Flush.
			_, _ = fmt.Fprintln(output, strings.Join(values, ", "))
			return errors.Join(err, bounds.CheckValues(measurement.Values), output.Flush())
		},
	}
	command.Flags().BoolVar(&isTraced, "trace", false, "print every message, fault and log record")
	addBoundFlags(command, &bounds)
	return command
}
