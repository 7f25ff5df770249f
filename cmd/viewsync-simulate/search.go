package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/search"
)

// listedCategoryCount is the number of lines for each objective in the summary of a search.
const listedCategoryCount = 10

func addBoundFlags(command *cobra.Command, bounds *search.Bounds) {
	command.Flags().DurationVar(&bounds.RejoinTime, "max-rejoin-time", 0, "fail if a rejoin takes longer (default: the worst case of docs/timing.md)")
	command.Flags().DurationVar(&bounds.CommitGap, "max-commit-gap", 0, "fail if a connected quorum saves nothing for longer (default: the worst case of docs/timing.md)")
}

type searchOptions struct {
	search.Options
	duration      time.Duration
	scheduleCount int
}

func newSearchCommand() *cobra.Command {
	var o searchOptions
	command := &cobra.Command{
		Use:   "search",
		Short: "Search for the outages and lies that maximize the rejoin time and the commit gap",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("max-liars") {
				o.MaxByzantineCount = (o.Size - 1) / 3
			}
			if err := o.validate(); err != nil {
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
	flags.IntVar(&o.MaxByzantineCount, "max-liars", 0, "largest number of liars (default f)")
	flags.BoolVar(&o.HasOutages, "outages", true, "cut off, pause and stop correct replicas too")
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
	case o.WorkerCount < 1 || o.duration <= 0 || o.RunCount < 0 || o.scheduleCount < 1:
		return errors.New("--workers, --duration and --schedule-count must be positive, and --run-count not negative")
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
	var err error
	var selected []search.Finding
	counts := map[search.Objective]int{}
	for _, finding := range report.Findings {
		if counts[finding.Objective]++; counts[finding.Objective] <= listedCategoryCount {
			fmt.Fprintf(&text, "%-12s %9v  %s\n", finding.Objective, finding.Objective.GetValue(&finding.Measurement), finding.Category)
		}
		if counts[finding.Objective] <= o.scheduleCount {
			selected = append(selected, finding)
		}
	}
	for _, objective := range slices.Sorted(maps.Keys(report.Excesses)) {
		outcome := report.Excesses[objective]
		selected, err = append(selected, search.Finding{Outcome: outcome, Objective: objective, Category: "above its bound"}), o.Bounds.CheckOutcome(outcome)
	}
	if report.Failure != nil {
		selected = append(selected, search.Finding{Outcome: report.Failure})
	}
	for _, finding := range o.minimizeFindings(selected) {
		description := fmt.Sprintf("%s of %v when minimized (%s)", finding.Objective, finding.Objective.GetValue(&finding.Measurement), finding.Category)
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
			// A bufio.Writer keeps its first error for Flush.
			_, _ = fmt.Fprintf(output, "rejoin time %v, commit gap %v\n", measurement.RejoinTime, measurement.CommitGap)
			return errors.Join(err, bounds.CheckOutcome(&search.Outcome{Schedule: schedule, Measurement: measurement}), output.Flush())
		},
	}
	command.Flags().BoolVar(&isTraced, "trace", false, "print every message, fault and log record")
	addBoundFlags(command, &bounds)
	return command
}
