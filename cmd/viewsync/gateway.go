package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway"
	"mirova.example/viewsync/internal/network/bootstrap"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/server"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/logqueue"
)

func newGatewayCommand() *cobra.Command {
	var path, adminAddress, peerAddress string
	var log logFlags
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Run the member's HTTP API without its replica",
		Long: `Run the member's HTTP API in the foreground, without its replica. "viewsync replica" runs a gateway
too, unless settings.toml has disabled = true under [gateway]. A member may run several, each with its
own directory; they find each other, and one takes over when another fails. A participant runs only this.
Of the directory's secrets, the gateway reads only gateway.key, its tokens and those that settings.toml names.`,
		Example: `  viewsync gateway --dir cluster/replica-0`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := server.CheckStartTime(); err != nil {
				return err
			}
			logHandler, err := log.newHandler(command.ErrOrStderr())
			if err != nil {
				return err
			}
			logQueue := startServiceLog(command, logHandler)
			defer logQueue.Close()
			server.TuneGarbageCollector()
			for {
				err := runSeparateGateway(command.Context(), path, adminAddress, peerAddress, logQueue)
				if !errors.Is(err, gateway.ErrKeyReplaced) {
					return err
				}
				logQueue.NewLogger().Info("gateway is starting again", "reason", err)
			}
		},
	}
	addDirectoryFlag(command, &path, "the directory of the member's replica, or that of a participant")
	addPeerFlag(command, &peerAddress)
	log.addFlags(command)
	command.Flags().StringVar(&adminAddress, "admin-address", "", "HOST:PORT that serves /livez, /readyz, /metrics and /v1/status without a token")
	return command
}

func runSeparateGateway(ctx context.Context, path, adminAddress, peerAddress string, logQueue *logqueue.Queue) error {
	logger := logQueue.NewLogger()
	options := bootstrap.Options{ReadKey: (*config.Directory).ReadGatewayKey, PeerAddress: peerAddress, WaitLogger: logger}
	directory, err := server.WaitForKeys(ctx, path, options, func() (string, error) { return adminAddress, nil })
	if errors.Is(err, server.ErrStoppedWhileWaiting) {
		return nil
	}
	if err == nil {
		err = paymentconfig.CheckDirectory(directory)
	}
	if err != nil {
		return markPermanentFailure(err)
	}
	registry := health.NewRegistry(logger)
	defer registry.Close() // A gateway that starts again must not log the problems of this one.
	logQueue.RegisterHealth(registry)
	bound, err := gateway.Listen(directory, gateway.Options{
		Logger: logger, Health: registry, AdminAddress: adminAddress, StopsForReplacedKey: true, StopsForRemoval: true,
	})
	if err != nil {
		return markPermanentFailure(err)
	}
	return markPermanentFailure(bound.Run(ctx))
}
