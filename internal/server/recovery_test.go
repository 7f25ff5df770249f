package server

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
)

func TestPeersConnectDuringDiskRecovery(t *testing.T) {
	t.Parallel()
	for name, recoveryError := range map[string]error{"succeeds": nil, "fails": errors.New("the disk has failed")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := initializeClockCluster(t, 4)
			peer, _ := startWithClockStep(t, path, 0, new(atomic.Int64))
			startWithClockStep(t, path, 2, new(atomic.Int64))
			directory, err := config.LoadDirectory(config.GetReplicaPath(path, 1))
			require.NoError(t, err)
			ledger, err := ledgerconfig.NewLedger(directory)
			require.NoError(t, err)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			resumed, result := make(chan struct{}), make(chan error, 1)
			s, err := newServer(directory, Options{
				Application: ledger, Logger: slog.New(slog.DiscardHandler),
				Intercept: func(inner environment.Environment, _ protocol.Identity) (Interceptor, error) {
					<-resumed
					return steppedClock{inner, new(atomic.Int64)}, recoveryError
				},
			})
			require.NoError(t, err)
			defer s.Health.Close()
			go func() { result <- errors.Join(s.serve(ctx, storage.NewDirectory(directory.GetStorePath())), s.close()) }()
			require.WaitUntil(t, 30*time.Second, "a frame of each peer has arrived", func() bool {
				return s.transport.GetStatistics(0, protocol.ClassControl).ReceivedCount > 0 && s.transport.GetStatistics(2, protocol.ClassControl).ReceivedCount > 0
			})
			waitForAdminText(t, peer, "/v1/status", `"reachable_count":2`)
			if close(resumed); recoveryError == nil {
				waitForAdminText(t, directory, "/v1/status", `"voting":true`)
				cancel()
			}
			require.Equal(t, errors.Is(<-result, recoveryError), true)
		})
	}
}
