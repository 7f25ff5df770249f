package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/gateway"
	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/server"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/tools/export"
)

// exitCodePermanent is EX_CONFIG of sysexits.h. Starting the same build on the same files cannot help.
const exitCodePermanent = 78

// markPermanentFailure gives err the exit code that stops a supervisor, if a restart would repeat err.
func markPermanentFailure(err error) error {
	if errors.Is(err, node.ErrUnsupportedVersion) || errors.Is(err, config.ErrInvalidFile) || errors.Is(err, config.ErrMemberRemoved) {
		return exitError{err, exitCodePermanent}
	}
	return err
}

func newReplicaCommand() *cobra.Command {
	var path, peerAddress string
	var log logFlags
	var options server.Options
	command := &cobra.Command{
		Use:   "replica",
		Short: "Run one replica and its member's gateway in the foreground",
		Long: `Run one replica and its member's gateway until SIGINT or SIGTERM. A leader hands over before it
exits. All state is written under DIR/data; if that is missing, the replica fetches the state from
its peers before it votes. The log goes to standard error. The exit code is 78 if this build is too old
for the cluster's protocol version, if the member has been removed, or if a key or configuration file is invalid.`,
		Example: `  viewsync replica --dir cluster/replica-0
  viewsync replica --dir /var/lib/viewsync --log-format json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logHandler, err := log.newHandler(command.ErrOrStderr())
			if err != nil {
				return err
			}
			logQueue := startServiceLog(command, logHandler)
			defer logQueue.Close()
			logger := logQueue.NewLogger()
			directory, err := server.WaitForAdmission(command.Context(), path, peerAddress, logger)
			if errors.Is(err, server.ErrStoppedWhileWaiting) {
				return nil
			}
			if err != nil {
				return markPermanentFailure(err)
			}
			options.Logger = logger.With("replica", directory.Self.ID)
			options.Health = health.NewRegistry(options.Logger)
			logQueue.RegisterHealth(options.Health)
			return markPermanentFailure(runReplica(command.Context(), directory, options))
		},
	}
	addDirectoryFlag(command, &path, "replica directory")
	flags := command.Flags()
	addPeerFlag(command, &peerAddress)
	log.addFlags(command)
	addVersionLimitFlag(command, &options.VersionLimit)
	flags.BoolVar(&options.EnableProfiling, "pprof", false, "serve /debug/pprof/ on the admin address")
	return command
}

// logFlags are the flags of every command that runs as a service.
type logFlags struct{ format, levelName string }

func (f *logFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.format, "log-format", "text", "text or json")
	command.Flags().StringVar(&f.levelName, "log-level", "info", "debug, info, warn or error")
}

func (f *logFlags) newHandler(output io.Writer) (slog.Handler, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(f.levelName)) != nil {
		return nil, fmt.Errorf("--log-level is %q, expected debug, info, warn or error", f.levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch f.format {
	case "text":
		return slog.NewTextHandler(output, options), nil
	case "json":
		return slog.NewJSONHandler(output, options), nil
	}
	return nil, fmt.Errorf("--log-format is %q, expected text or json", f.format)
}

func runReplica(ctx context.Context, directory *config.Directory, options server.Options) error {
	server.TuneGarbageCollector()
	ledger, err := ledgerconfig.NewLedger(directory)
	if err != nil {
		return err
	}
	options.Application, options.ListState = ledger, export.EncodeAccounts(ledger.ListAccounts())
	indexer := statement.NewIndexer(statement.NewWritableIndex(directory, options.Health))
	options.OnExecuted = indexer.AddBlock
	go indexer.Run(ctx)
	if !directory.Settings.Gateway.Disabled {
		var running atomic.Pointer[gateway.Gateway]
		options.CheckGatewayRecovery = func() error {
			if current := running.Load(); current != nil {
				return current.CheckRecovery()
			}
			return checkpoint.ErrRecoveryUnchecked
		}
		options.RunGateway = func(ctx context.Context, onOrdering func(query.Ordering), isCaughtUp func() bool) error {
			bound, err := gateway.Listen(directory, gateway.Options{Logger: options.Logger, Health: options.Health, OnOrdering: onOrdering, IsReplicaCaughtUp: isCaughtUp})
			if err != nil {
				return err
			}
			running.Store(bound)
			return bound.Run(ctx)
		}
	}
	return server.Run(ctx, directory, options)
}
