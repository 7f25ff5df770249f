package main

import (
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/tools/demo"
)

func newDemoCommand() *cobra.Command {
	options := demo.Options{ReplicaCount: demo.StandardReplicaCount}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a temporary cluster under load through failures, and check the result",
		Long: `Start a temporary cluster under load, pause and kill replicas, change the leader twice, bring the
replicas back, and print their rejoin times, the throughput, the latency and the agreement check.
It writes under TMPDIR and removes every process and file, also after Ctrl-C.`,
		Example: `  viewsync demo
  viewsync demo --replicas 4`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			// Neither a repeated signal, nor a closed terminal, nor a closed pipe may skip the cleanup.
			ctx, stopSignals := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
			defer stopSignals()
			signal.Ignore(syscall.SIGPIPE)

			if options.Command, err = getOwnReplicaCommand(); err != nil {
				return err
			}
			options.Output, options.Progress = command.OutOrStdout(), command.ErrOrStderr()
			if err = demo.Run(ctx, options); errors.Is(err, demo.ErrInterrupted) {
				return exitError{err, exitCodeInterrupted}
			}
			return err
		},
	}
	command.Flags().IntVar(&options.ReplicaCount, "replicas", options.ReplicaCount, "number of replicas, at least 4")
	command.Flags().IntVar(&options.Rate, "rate", 0, "payments per second (default: 40000, or less on a small machine)")
	command.Flags().IntVar(&options.BasePort, "base-port", 0, "replica i uses four loopback ports from base-port + 4i (default: any free ports)")
	return command
}

// exitCodeInterrupted is the shell's convention for an exit by SIGINT.
const exitCodeInterrupted = 128 + int(syscall.SIGINT)
