package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway"
	"mirova.example/viewsync/internal/server"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/soak"
)

func newSoakCommand() *cobra.Command {
	var options soak.Options
	command := &cobra.Command{
		Use:   "soak",
		Short: "Run three duplicate windows of load and faults, and plot whether any cost grows",
		Long: `Run four replicas, seven gateways and one shared archive under load, with block time accelerated through
three duplicate windows, while disks are replaced and gateways fail over. Every payment is checked, and old
IDs are retried. The default run keeps 8 cores busy and needs about 105 GB of disk.`,
		Example:          "  viewsync-chaos soak --output-dir soak-results",
		Args:             cobra.NoArgs,
		PersistentPreRun: func(*cobra.Command, []string) { server.TuneGarbageCollector() },
		RunE: func(command *cobra.Command, _ []string) error {
			program, err := os.Executable()
			if err != nil {
				return err
			}
			options.GetReplicaCommand = func(directory string, clock soak.Clock) []string {
				return []string{program, "replica", "--dir", directory, fmt.Sprint("--clock-origin=", clock.Origin), fmt.Sprint("--clock-factor=", clock.Factor)}
			}
			options.GetGatewayCommand = func(directory string) []string { return []string{program, "soak", "gateway", directory} }
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			result, err := soak.Run(command.Context(), options)
			if result == nil {
				return err
			}
			fmt.Fprint(command.OutOrStdout(), result.FormatMarkdown())
			return errors.Join(err, result.Err())
		},
	}
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", time.Hour, "duration of the load")
	flags.IntVar(&options.Rate, "rate", 80_000, "new payments per second")
	flags.IntVar(&options.AccountCount, "accounts", 3_000_000, "number of accounts")
	flags.IntVar(&options.RoundCount, "rounds", 30, "number of times that a replica restarts, a disk is replaced and a gateway fails over")
	flags.StringVar(&options.OutputDirectory, "output-dir", "soak-results", "directory for the result, plots and logs")
	flags.StringVar(&options.ReplicaParent, "data-dir", "", "existing directory for the replicas' data (default: the temporary directory)")
	flags.StringVar(&options.GatewayParent, "gateway-dir", "", "the same for the gateways' data")
	flags.StringVar(&options.ArchiveParent, "archive-dir", "", "the same for the archive")
	command.AddCommand(&cobra.Command{Use: "gateway DIRECTORY", Short: "Run one gateway", Hidden: true, Args: cobra.ExactArgs(1), RunE: runGateway})
	return command
}

func runGateway(command *cobra.Command, arguments []string) error {
	directory, err := config.LoadDirectory(arguments[0])
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	bound, err := gateway.Listen(directory, gateway.Options{Logger: logger, Health: health.NewRegistry(logger)})
	if err != nil {
		return err
	}
	return bound.Run(command.Context())
}
