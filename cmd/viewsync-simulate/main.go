// Command viewsync-simulate runs a range of simulator seeds on several cores and reports what they
// covered. docs/internals/simulator.md describes it.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/simulation"
)

const (
	maxSize = 100
	// garbageCollectionPercent trades memory for time: most seeds keep only a few megabytes alive.
	garbageCollectionPercent = 300
	// ballastSize bytes are never touched, and count as live so that collections are rarer.
	ballastSize = 128 << 20
)

type options struct {
	firstSeed, seedCount           uint64
	size, workerCount, maxFailures int
	byzantineReplicas              string
	duration                       time.Duration
	trace                          bool
}

func main() {
	debug.SetGCPercent(garbageCollectionPercent)
	ballast := make([]byte, ballastSize)
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stopSignals)
	if err := newCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "viewsync-simulate:", err)
		os.Exit(1)
	}
	runtime.KeepAlive(ballast)
}

func newCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use:           "viewsync-simulate",
		Short:         "Run the replicas under seeded random faults and check the promises",
		Args:          cobra.NoArgs,
		SilenceUsage:  true,
		SilenceErrors: true,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := o.validate(); err != nil {
				return err
			}
			return o.run(command.Context(), bufio.NewWriter(command.OutOrStdout()))
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&o.firstSeed, "first-seed", 1, "first seed of the range")
	flags.Uint64Var(&o.seedCount, "seed-count", 1000, "number of seeds")
	flags.IntVar(&o.size, "size", 0, "number of replicas; 0 lets each seed choose from 4 to 10")
	flags.StringVar(&o.byzantineReplicas, "liars", string(simulation.ByzantineMixed), "which seeds have Byzantine replicas: mixed, always or never")
	flags.IntVar(&o.workerCount, "workers", runtime.GOMAXPROCS(0), "number of seeds that run at once")
	flags.IntVar(&o.maxFailures, "max-failures", 10, "start no further seed after this many failures")
	flags.DurationVar(&o.duration, "duration", 0, "start no further seed after this time; 0 means no limit")
	flags.BoolVar(&o.trace, "trace", false, "print every message, fault and log record; needs --seed-count 1")
	command.AddCommand(newSearchCommand(), newReplayCommand())
	return command
}

func (o *options) validate() error {
	policies := []simulation.ByzantinePolicy{simulation.ByzantineMixed, simulation.ByzantineAlways, simulation.ByzantineNever}
	switch {
	case o.size != 0 && (o.size < protocol.MinReplicas || o.size > maxSize):
		return fmt.Errorf("--size is %d, expected 0 or %d to %d", o.size, protocol.MinReplicas, maxSize)
	case !slices.Contains(policies, simulation.ByzantinePolicy(o.byzantineReplicas)):
		return fmt.Errorf("--liars is %q, expected one of %v", o.byzantineReplicas, policies)
	case o.seedCount < 1 || o.workerCount < 1 || o.maxFailures < 1 || o.duration < 0:
		return errors.New("--seed-count, --workers and --max-failures must be positive, and --duration not negative")
	case o.seedCount-1 > math.MaxUint64-o.firstSeed:
		return fmt.Errorf("--first-seed %d with --seed-count %d passes the largest seed", o.firstSeed, o.seedCount)
	case o.trace && o.seedCount != 1:
		return fmt.Errorf("--trace needs --seed-count 1, not %d", o.seedCount)
	}
	return nil
}

type outcome struct {
	seed   uint64
	result simulation.Result
	err    error
}

func (o *options) run(ctx context.Context, output *bufio.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if o.duration > 0 {
		defer time.AfterFunc(o.duration, cancel).Stop()
	}
	start, total := time.Now(), newReport()
	for finished := range o.startWorkers(ctx, output) {
		total.add(finished)
		if finished.err != nil {
			// A bufio.Writer keeps its first error for the final Flush.
			_, _ = fmt.Fprintf(output, "%v\n\n", finished.err)
			_ = output.Flush()
		}
		if total.failureCount >= o.maxFailures {
			cancel()
		}
	}
	_, _ = output.WriteString(total.format(o.firstSeed, time.Since(start)))
	if err := output.Flush(); err != nil {
		return err
	}
	if total.failureCount > 0 {
		return fmt.Errorf("%d of %d seeds failed", total.failureCount, total.seedCount)
	}
	return nil
}

// startWorkers runs a prefix of the range: all of it unless ctx ends first.
func (o *options) startWorkers(ctx context.Context, output *bufio.Writer) <-chan outcome {
	outcomes := make(chan outcome)
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range min(uint64(o.workerCount), o.seedCount) {
		workers.Go(func() {
			for ctx.Err() == nil {
				offset := startedCount.Add(1) - 1
				if offset >= o.seedCount {
					return
				}
				outcomes <- o.runSeed(o.firstSeed+offset, output)
			}
		})
	}
	go func() {
		workers.Wait()
		close(outcomes)
	}()
	return outcomes
}

func (o *options) runSeed(number uint64, output *bufio.Writer) (finished outcome) {
	seed := simulation.Seed{Number: number, Size: o.size, Byzantine: simulation.ByzantinePolicy(o.byzantineReplicas)}
	finished.seed = number
	if o.trace {
		finished.result, finished.err = simulation.RunSeed(seed, output)
	} else {
		finished.result, finished.err = simulation.RunSeed(seed, nil)
	}
	return finished
}
