package main

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/network/bootstrap"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/server"
	"mirova.example/viewsync/internal/testing/byzantine"
	"mirova.example/viewsync/internal/testing/chaos"
	"mirova.example/viewsync/internal/testing/soak"
)

// getReplicaArguments returns the arguments with which run starts the replica command.
func getReplicaArguments(directory string, behaviors []string, byzantineReplicas []int, seed uint64) []string {
	arguments := []string{"replica", "--dir", directory, fmt.Sprint("--seed=", seed)}
	for _, behavior := range behaviors {
		arguments = append(arguments, "--behavior", behavior)
	}
	for _, byzantineReplica := range byzantineReplicas {
		arguments = append(arguments, fmt.Sprint("--liar=", byzantineReplica))
	}
	return arguments
}

func newReplicaCommand() *cobra.Command {
	var path string
	var supportsNextVersion bool
	var byzantineReplicas []int
	var byzantineConfig byzantine.Config
	var clock soak.Clock
	command := &cobra.Command{
		Use:     "replica --dir REPLICA_DIRECTORY",
		Short:   "Run one replica without its gateway, as a Byzantine replica if it has a behavior",
		Example: "  viewsync-chaos replica --dir cluster/replica-3 --behavior sync-storm",
		Hidden:  true,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if supportsNextVersion {
				protocol.MaxVersion++
			}
			logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
			directory, err := bootstrap.LoadDirectory(command.Context(), path, bootstrap.Options{ReadKey: (*config.Directory).ReadReplicaKey, WaitLogger: logger})
			if err != nil {
				return err
			}
			ledger, err := ledgerconfig.NewLedger(directory)
			if err != nil {
				return err
			}
			options := server.Options{Application: ledger, Logger: logger}
			for _, byzantineReplica := range byzantineReplicas {
				byzantineConfig.Colluders = append(byzantineConfig.Colluders, protocol.MemberID(byzantineReplica))
			}
			if clock.Factor != 1 {
				options.Intercept = clock.NewInterceptor
			}
			if len(byzantineConfig.Behaviors) > 0 {
				byzantineConfig.IsActivated, byzantineConfig.OnFirstAction = chaos.NewByzantineHooks(path, options.Logger)
				options.Intercept = func(inner environment.Environment, identity protocol.Identity) (server.Interceptor, error) {
					byzantineConfig.Identity = identity
					return byzantine.New(inner, byzantineConfig)
				}
			}
			server.TuneGarbageCollector()
			return server.Run(command.Context(), directory, options)
		},
	}
	command.Flags().StringVar(&path, "dir", "", "replica directory")
	command.Flags().StringArrayVar(&byzantineConfig.Behaviors, "behavior", nil, "Byzantine behavior; may be repeated")
	command.Flags().IntSliceVar(&byzantineReplicas, "liar", nil, "a colluding replica; may be repeated")
	command.Flags().Uint64Var(&byzantineConfig.Seed, "seed", 1, "seed of the behaviors")
	command.Flags().BoolVar(&supportsNextVersion, "next-version", false, "also support a test-only protocol version, which differs in its headers, snapshots and signed statements")
	command.Flags().Float64Var(&clock.Factor, "clock-factor", 1, "speed of the wall clock")
	command.Flags().Int64Var(&clock.Origin, "clock-origin", 0, "Unix nanoseconds from which --clock-factor applies")
	command.MarkFlagsMutuallyExclusive("clock-factor", "behavior")
	return command
}
