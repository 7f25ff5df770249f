package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/bootstrap"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/support/health"
)

const waitingConnectionLimit = 16

// ErrStoppedWhileWaiting means that the context of WaitForAdmission ended, which is a normal stop.
var ErrStoppedWhileWaiting = errors.New("stopped before the members approved the keys of this directory")

// WaitForAdmission loads the replica directory at path. While no epoch lists its keys, it serves the admin address.
// peerAddress is bootstrap.Options.PeerAddress.
func WaitForAdmission(ctx context.Context, path, peerAddress string, logger *slog.Logger) (*config.Directory, error) {
	registry := health.NewRegistry(slog.New(slog.DiscardHandler)) // Package bootstrap logs the wait.
	defer registry.Close()
	var stopServer func()
	directory, err := bootstrap.LoadDirectory(ctx, path, bootstrap.Options{
		ReadKey: (*config.Directory).ReadReplicaKey, PeerAddress: peerAddress, WaitLogger: logger,
		OnUnknownKeys: func(cause error) (err error) {
			registry.Register("not_active", health.Critical, 0).Report(fmt.Errorf("waiting until the members approve the keys of this directory: %w", cause))
			if stopServer == nil {
				stopServer, err = startWaitingServer(ctx, path, registry, logger)
			}
			return err
		},
	})
	if stopServer != nil {
		stopServer()
	}
	if err == nil && peerAddress == "" && !hasListenAddresses(ctx, directory) {
		directory, err = fetchAnnouncedAddresses(ctx, directory)
	}
	if ctx.Err() != nil && (errors.Is(err, config.ErrUnknownKeys) || errors.Is(err, ctx.Err())) {
		return nil, ErrStoppedWhileWaiting
	}
	return directory, err
}

// startWaitingServer returns a function that stops the server and frees the admin address.
func startWaitingServer(ctx context.Context, path string, registry *health.Registry, logger *slog.Logger) (func(), error) {
	address, err := config.LoadAdminAddress(path)
	if err != nil {
		return nil, err
	}
	socket, err := openListener(ctx, "admin", address)
	if err != nil {
		return nil, err
	}
	httpServer := admin.NewServer(admin.NewWaitingHandler(registry), logger)
	var serving sync.WaitGroup
	serving.Go(func() {
		_ = httpServer.Serve(listener.Limit(socket, func() int { return waitingConnectionLimit })) // It ends only with Close.
	})
	return func() {
		_ = httpServer.Close()
		serving.Wait()
	}, nil
}
