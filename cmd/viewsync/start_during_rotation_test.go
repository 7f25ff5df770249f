package main

import (
	"context"
	"log/slog"
	"os"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway"
	"mirova.example/viewsync/internal/server"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
)

func TestStartSucceedsIfARotationFollowsTheDirectoryLoad(t *testing.T) {
	t.Setenv("GOGC", "100") // runReplica would otherwise tune the garbage collector of the test process.
	c, logger := governedCluster{createCluster(t, 4), t}, slog.New(slog.DiscardHandler)
	require.NoError(t, c.Start(0, 1, 2, 3))
	c.waitForVoters(0, 1, 2, 3)
	require.NoError(t, c.Stop(3))
	stale, err := config.LoadDirectory(c.getPath(3))
	require.NoError(t, err)
	c.runCommand(3, "keys rotate")

	runGateway := func(ctx context.Context) error {
		bound, err := gateway.Listen(stale, gateway.Options{Logger: logger, Health: health.NewRegistry(logger)})
		if err != nil {
			return err
		}
		return bound.Run(ctx)
	}
	requireSettlement := func(paymentID string, run func(context.Context) error) {
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() { result <- run(ctx) }()
		defer func() {
			cancel()
			require.NoError(t, <-result)
		}()
		(&gatewayProcess{t: t, path: stale.Path}).waitUntilServing()
		requireContains(t, c.submitPayment(3, paymentID, 3, 0), "settled")
	}
	requireSettlement("separate", runGateway)
	// Every quorum now needs the new key of replica 3.
	require.NoError(t, c.Stop(2))
	requireSettlement("embedded", func(ctx context.Context) error {
		return runReplica(ctx, stale, server.Options{Logger: logger, Health: health.NewRegistry(logger)})
	})

	require.NoError(t, os.Rename(c.getPath(2, config.GatewayKeyFileName), c.getPath(3, config.GatewayKeyFileName)))
	require.ErrorIs(t, runGateway(newTestContext(t)), config.ErrUnknownKeys)
}
