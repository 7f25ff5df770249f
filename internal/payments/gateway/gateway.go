// Package gateway is one member's HTTP API: payments that execute once per ID, receipts, accounts and
// the stream of ordered payments. It is a client of the cluster, so it works without its own replica.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/payments/gateway/submitter"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
)

const (
	maxConnections    = 4096
	maxHeaderSize     = 8 << 10
	readHeaderTimeout = 5 * time.Second
	idleTimeout       = 2 * time.Minute
	shutdownTimeout   = time.Second
)

// Gateway is bound to its address. It opens its outbox and connects to replicas only once a request
// needs them, so an unused gateway costs its replica nothing.
type Gateway struct {
	listener  net.Listener
	server    *server
	logger    *slog.Logger
	newClient func() (*client.Client, error)

	mutex  sync.Mutex
	client *client.Client
}

// Listen reads the member's gateway key, token and settings, and binds the gateway's address.
func Listen(directory *config.Directory, logger *slog.Logger) (*Gateway, error) {
	key, err := directory.ReadGatewayKey()
	if err != nil {
		return nil, err
	}
	token, err := directory.ReadGatewayToken()
	if err != nil {
		return nil, err
	}
	currency, err := ledgerconfig.GetCurrency(directory.Cluster)
	if err != nil {
		return nil, err
	}
	listener, err := newListener(directory.Settings)
	if err != nil {
		return nil, fmt.Errorf("gateway: %w", err)
	}
	g := &Gateway{listener: listener, logger: logger, newClient: func() (*client.Client, error) { return client.New(directory.Cluster, key) }}
	committee, member, keyID := directory.Cluster.ToProtocol(), protocol.MemberID(directory.Self.ID), directory.Self.GetGatewayKeyID()
	reader := query.NewReader(committee, g.queryReplica, member)
	g.server = &server{
		committee: committee, currency: currency, member: member, token: []byte(token), reader: reader,
		submitter: submitter.New(submitter.Config{
			Connect: g.connectClient, Key: keyID, Reader: reader,
			OpenOutbox: func() (*outbox.Outbox, error) {
				return outbox.Open(directory.GetGatewayPath(), committee.ClusterID, keyID, logger)
			},
			Logger: logger,
		}),
	}
	return g, nil
}

func newListener(settings config.Settings) (net.Listener, error) {
	var tlsConfig *tls.Config
	if settings.Gateway.TLSCertificate != "" {
		certificate, err := tls.LoadX509KeyPair(settings.Gateway.TLSCertificate, settings.Gateway.TLSKey)
		if err != nil {
			return nil, fmt.Errorf("load gateway.tls_certificate and gateway.tls_key: %w", err)
		}
		tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}
	} else if !api.IsLoopback(settings.Listen.Gateway) {
		return nil, fmt.Errorf("address %s is not loopback, so %s must set gateway.tls_certificate and gateway.tls_key",
			settings.Listen.Gateway, config.SettingsFileName)
	}
	listener, err := net.Listen("tcp", settings.Listen.Gateway)
	if err != nil {
		return nil, err
	}
	listener = netutil.LimitListener(listener, maxConnections)
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	return listener, nil
}

func (g *Gateway) connectClient() (_ *client.Client, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.client == nil {
		g.client, err = g.newClient()
	}
	return g.client, err
}

func (g *Gateway) queryReplica(ctx context.Context, replicaID int, payload []byte) ([]byte, error) {
	connection, err := g.connectClient()
	if err != nil {
		return nil, err
	}
	return connection.Query(ctx, replicaID, payload)
}

// Run serves until ctx ends. Calls that are waiting then are answered with "outcome unknown".
func (g *Gateway) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	httpServer := &http.Server{
		Handler:           g.server.newHandler(),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ErrorLog:          slog.NewLogLogger(g.logger.Handler(), slog.LevelDebug),
		MaxHeaderBytes:    maxHeaderSize,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       transferTimeout,
		WriteTimeout:      maxTimeout + transferTimeout,
		IdleTimeout:       idleTimeout,
	}
	g.logger.Info("gateway listening", "address", g.listener.Addr())
	group.Go(func() error { return g.server.submitter.Run(ctx) })
	group.Go(func() error {
		if err := httpServer.Serve(g.listener); !errors.Is(err, http.ErrServerClosed) {
			return fmt.Errorf("gateway: %w", err)
		}
		return nil
	})
	<-ctx.Done()
	shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if httpServer.Shutdown(shutdownContext) != nil {
		_ = httpServer.Close() // Its only error is that of the listener, which Shutdown has closed.
	}
	err := group.Wait()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.client != nil {
		g.client.Close()
	}
	return err
}
