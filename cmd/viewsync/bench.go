package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/tools/bench"
	"mirova.example/viewsync/internal/tools/history"
)

type benchFlags struct {
	options     bench.Options
	load        bench.Load
	shard       string
	startAt     string
	resultPath  string
	profilePath string
	isJSON      bool
}

func newBenchCommand() *cobra.Command {
	f := &benchFlags{options: bench.NewOptions("")}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Offer payment load to a running cluster and check every answer",
		Long: `Offer open-loop payment load through the Go client, check every answer, and print throughput and
latency from each instruction's due time. The payments execute, so it refuses a cluster that is not a
trial cluster unless --move-real-money is given. It fails if an answer is wrong or missing; a
refusal under overload is an answer.`,
		Example: `  viewsync bench --dir cluster --rate 40000 --duration 30s
  viewsync bench --dir cluster --rate 0 --duration 10s --request-size 1 --json
  viewsync bench --dir cluster --rate 40000 --duration 60s --shard 3/10 --start-at 1800000000 --result result-3.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := f.completeOptions(command); err != nil {
				return err
			}
			return f.runBench(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	options, flags := &f.options, command.Flags()
	addDirectoryFlag(command, &options.Directory, "cluster directory, or one replica directory to send as that member alone")
	flags.IntVar(&f.load.Rate, "rate", 1000, "instructions per second, over all shards; 0 finds the peak")
	flags.DurationVar(&f.load.Duration, "duration", 10*time.Second, "how long to offer load")
	flags.IntVar(&options.RequestSize, "request-size", options.RequestSize, "instructions per signed request")
	flags.IntVar(&options.SessionCount, "clients", 0, "client sessions over all shards (default: enough to load the replicas evenly)")
	flags.Float64Var(&options.Skew, "skew", options.Skew, "Zipf exponent over members and accounts; 0 is uniform")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the schedule and the payments")
	flags.StringVar(&options.HistoryPath, "history", "", "write every request and its outcome to this file")
	flags.BoolVar(&f.isJSON, "json", false, "print the result as one line of JSON")
	flags.BoolVar(&options.UsesGateways, "gateways", false, "send each request as one HTTP call to its member's gateway")
	flags.BoolVar(&options.UsesPaymentStreams, "stream", false, "with --gateways, send each payment as a line of its member's payment stream")
	flags.BoolVar(&options.IsInstant, "instant", false, "with --gateways, give each payment party details, a deadline of 7 s and its payee's acceptance")
	flags.IntVar(&options.ConnectionLimit, "connections", 0, "with --gateways, the most connections to each gateway (default: by the member's share of the load)")
	flags.BoolVar(&options.MovesRealMoney, "move-real-money", false, "with --gateways, allow random payments outside a trial cluster; they cannot be undone")
	flags.StringVar(&f.shard, "shard", "0/1", "I/N: be process I of N that share the load and have equal flags")
	flags.StringVar(&f.startAt, "start-at", "", "begin at this time, in Unix seconds or RFC 3339")
	flags.StringVar(&f.resultPath, "result", "", "write the result and its histogram to this file, for bench merge")
	flags.DurationSliceVar(&options.PhaseEnds, "phase-ends", nil, "with --result, also write a histogram for each phase that ends at these times, such as 5s,25s")
	flags.BoolVar(&options.SeparateConnections, "separate-connections", false, "give every session its own connections, not only every member")
	flags.IntVar(&options.Session.WindowSize, "window-size", 0, "bytes in flight per session (default: the client's own, or 524288 with --rate 0)")
	flags.IntVar(&options.Session.QueueSize, "queue-size", options.Session.QueueSize, "unfinished bytes per session from which requests are refused")
	flags.DurationVar(&options.Session.SendInterval, "send-interval", 0, "least time between two writes of a session (default: the schedule of its origin)")
	flags.BoolVar(&options.Session.SubscribeToAll, "subscribe-to-all", false, "take replies from every replica, not only from the fastest")
	flags.DurationVar(&options.OpenTimeout, "open-timeout", options.OpenTimeout, "how long to wait for the sessions to open")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", options.DrainTimeout, "how long to wait for a further answer at the end")
	flags.StringVar(&f.profilePath, "cpu-profile", "", "write a CPU profile of the generator to this file")
	command.AddCommand(newBenchMergeCommand(), newBenchMergeHistoryCommand())
	return command
}

func (f *benchFlags) completeOptions(command *cobra.Command) error {
	if f.options.UsesGateways {
		sessionFlags := []string{"separate-connections", "queue-size", "send-interval", "subscribe-to-all"}
		if f.load.Rate != 0 {
			sessionFlags = append(sessionFlags, "window-size")
		}
		if err := refuseFlags(command, "--gateways", sessionFlags...); err != nil {
			return err
		}
	}
	if f.load.Rate == 0 {
		f.options.Session.WindowSize = cmp.Or(f.options.Session.WindowSize, bench.FixedWindowSize)
	}
	if f.load.Duration <= 0 {
		return fmt.Errorf("--duration is %v, expected a positive duration such as 30s", f.load.Duration)
	}
	indexText, countText, _ := strings.Cut(f.shard, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil {
		return fmt.Errorf("--shard is %q, expected I/N such as 3/10", f.shard)
	}
	f.options.Shard, f.options.ShardCount = index, count
	if seconds, err := strconv.ParseInt(f.startAt, 10, 64); err == nil {
		f.load.StartTime = time.Unix(seconds, 0)
	} else if f.startAt != "" {
		if f.load.StartTime, err = time.Parse(time.RFC3339, f.startAt); err != nil {
			return fmt.Errorf("--start-at is %q, expected Unix seconds or a time such as 2030-01-02T15:04:05Z", f.startAt)
		}
	}
	return nil
}

func (f *benchFlags) runBench(ctx context.Context, output, progressOutput io.Writer) error {
	debug.SetGCPercent(bench.GCPercent)
	if f.profilePath != "" {
		file, err := os.Create(f.profilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	var previous bench.Progress
	f.options.OnProgress = func(progress bench.Progress) {
		fmt.Fprintf(progressOutput, "%4.0f s  saved %7d/s  refused %7d/s  pending %7d  p50 %7.1f ms  p99 %7.1f ms  max %7.1f ms\n",
			progress.Elapsed.Seconds(), progress.Saved-previous.Saved, progress.Refused-previous.Refused,
			progress.Offered-progress.Saved-progress.Refused-progress.Unknown, progress.P50Ms, progress.P99Ms, progress.MaxMs)
		previous = progress
	}
	result, err := bench.Run(ctx, f.options, f.load)
	if result == nil {
		return err
	}
	if f.resultPath != "" {
		err = errors.Join(err, result.WriteFile(f.resultPath))
	}
	return errors.Join(err, reportBenchResult(output, result, f.isJSON))
}

// reportBenchResult prints result, then fails if it has a wrong or missing answer.
func reportBenchResult(output io.Writer, result *bench.Result, isJSON bool) error {
	if isJSON {
		return errors.Join(json.NewEncoder(output).Encode(result), result.Err())
	}
	_, err := fmt.Fprintf(output, `Instructions  %d offered, %d saved, %d refused, %d unanswered, %d wrong
Throughput    %d saved per second over %.1f s
Latency       p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms
Busiest firm  p50 %.1f ms, p99 %.1f ms
Longest gap   %.1f ms
`, result.Offered, result.Saved, result.Refused, result.Unknown, result.Wrong, result.SavedPerSecond, result.ElapsedSeconds,
		result.P50Ms, result.P99Ms, result.P999Ms, result.MaxMs, result.BusiestMember.P50Ms, result.BusiestMember.P99Ms, result.LongestGapMs)
	if err == nil && result.Reserved > 0 {
		_, err = fmt.Fprintf(output, "Acceptance    %d reserved, %d left without a decision, %d timed out\n", result.Reserved, result.Undecided, result.TimedOut)
	}
	return errors.Join(err, result.Err())
}

func newBenchMergeCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:     "merge RESULT_FILE...",
		Short:   "Combine the --result files of all shards of one run",
		Example: "  viewsync bench merge --json result-*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			result, err := bench.MergeResultFiles(paths)
			if err != nil {
				return err
			}
			return reportBenchResult(command.OutOrStdout(), result, isJSON)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print the result as one line of JSON")
	return command
}

func newBenchMergeHistoryCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:     "merge-history HISTORY_FILE...",
		Short:   "Combine --history files into one, in order of completion",
		Example: "  viewsync bench merge-history --output all.history shard-*.history",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(_ *cobra.Command, paths []string) error { return history.Merge(outputPath, paths) },
	}
	addRequiredFlag(command, &outputPath, "output", "history file to write")
	return command
}
