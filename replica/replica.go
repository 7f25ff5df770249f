// Package replica runs one replica of a cluster around an application of your own.
package replica

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/server"
	"mirova.example/viewsync/internal/support/durablefile"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/logqueue"
)

// ErrUnsupportedVersion is what Run wraps if this build is too old for the cluster's protocol version.
var ErrUnsupportedVersion = node.ErrUnsupportedVersion

var errNoApplication = errors.New("app is nil, expected an application.Application")

// Options are the optional parameters of Run. The zero value is ready to use.
type Options struct {
	// Logger receives the replica's structured log. The default is slog.Default(). The replica never waits
	// for it: another goroutine calls its handler, and records are dropped and counted while that is too slow.
	Logger *slog.Logger
	// EnableProfiling serves /debug/pprof/ on the admin address. It is off by default because that
	// address needs no credentials; turn it on to diagnose speed or memory. See journal/event-loop.md.
	EnableProfiling bool
	// PeerAddress names a replica to fetch the current members from, if the known addresses are out of date.
	PeerAddress string
}

// Run runs the replica whose directory "viewsync init" or "viewsync setup" wrote, until ctx ends or
// the replica fails. Every replica of the cluster must run the same deterministic application.
//
// When ctx ends, a leader first hands over to the next one, and Run returns nil. After Run has
// returned, the directory and its ports are free and no method of app is running.
func Run(ctx context.Context, directory string, app application.Application, options Options) error {
	if app == nil {
		return errNoApplication
	}
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	logQueue := logqueue.New(options.Logger.Handler())
	defer logQueue.Close()
	logger := logQueue.NewLogger()
	loaded, err := server.WaitForAdmission(ctx, directory, options.PeerAddress, logger)
	if errors.Is(err, server.ErrStoppedWhileWaiting) {
		return nil
	}
	if err != nil {
		return err
	}
	if err := writeApplicationMarker(loaded); err != nil {
		return err
	}
	registry := health.NewRegistry(logger)
	logQueue.RegisterHealth(registry)
	return server.Run(ctx, loaded, server.Options{Application: app, Logger: logger, Health: registry, EnableProfiling: options.EnableProfiling})
}

// writeApplicationMarker keeps the viewsync commands from executing this history on the payment ledger.
func writeApplicationMarker(directory *config.Directory) error {
	if err := os.MkdirAll(directory.GetDataPath(), 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(directory.GetApplicationMarkerPath(), nil, 0o600); err != nil {
		return err
	}
	return errors.Join(durablefile.Sync(directory.GetDataPath()), durablefile.Sync(directory.Path))
}
