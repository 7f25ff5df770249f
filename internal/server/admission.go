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
	options := bootstrap.Options{ReadKey: (*config.Directory).ReadReplicaKey, PeerAddress: peerAddress, WaitLogger: logger, ListensForProofs: true}
	directory, err := WaitForKeys(ctx, path, options, func() (string, error) {
		addresses, err := config.LoadListenAddresses(path)
		return addresses.Admin, err
	})
	directory, err = config.RequireReplicaDirectory(directory, err)
	if err == nil && peerAddress == "" && !hasListenAddresses(ctx, directory) {
		directory, err = fetchAnnouncedAddresses(ctx, directory)
	}
	return directory, markStopWhileWaiting(ctx, err)
}

// WaitForKeys is bootstrap.LoadDirectory that, while it waits, serves the result of getAdminAddress unless that is empty.
// options.WaitLogger must be set.
func WaitForKeys(ctx context.Context, path string, options bootstrap.Options, getAdminAddress func() (string, error)) (*config.Directory, error) {
	registry := health.NewRegistry(slog.New(slog.DiscardHandler)) // Package bootstrap logs the wait.
	defer registry.Close()
	var stopServer func()
	options.OnUnknownKeys = func(cause error) error {
		registry.Register("not_active", health.Critical, 0).Report(fmt.Errorf("waiting until the members approve the keys of this directory: %w", cause))
		if stopServer != nil {
			return nil
		}
		address, err := getAdminAddress()
		if err == nil && address != "" {
			stopServer, err = startWaitingServer(ctx, address, registry, options.WaitLogger)
		}
		return err
	}
	directory, err := bootstrap.LoadDirectory(ctx, path, options)
	if stopServer != nil {
		stopServer()
	}
	return directory, markStopWhileWaiting(ctx, err)
}

func markStopWhileWaiting(ctx context.Context, err error) error {
	if ctx.Err() != nil && (errors.Is(err, config.ErrUnknownKeys) || errors.Is(err, ctx.Err())) {
		return ErrStoppedWhileWaiting
	}
	return err
}

// startWaitingServer returns a function that stops the server and frees the admin address.
func startWaitingServer(ctx context.Context, address string, registry *health.Registry, logger *slog.Logger) (func(), error) {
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
