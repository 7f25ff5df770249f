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
	"sync"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/payments/gateway/submitter"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/health"
)

// Options are what a gateway takes from its process.
type Options struct {
	Logger *slog.Logger
	// Health receives the gateway's problems and metrics.
	Health *health.Registry
	// AdminAddress, unless it is empty, serves Health without a token.
	AdminAddress string
}

// Gateway is bound to its address. It opens its outbox and connects to replicas only once a request
// needs them, so an unused gateway costs its replica nothing.
type Gateway struct {
	listener net.Listener
	// adminListener and certificates may be nil.
	adminListener net.Listener
	certificates  *certificateSource
	server        *server
	logger        *slog.Logger
	newClient     func() (*client.Client, error)

	mutex  sync.Mutex
	client *client.Client
}

// Listen reads the member's gateway key, token and settings, and binds the gateway's address.
func Listen(directory *config.Directory, options Options) (*Gateway, error) {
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
	logger := options.Logger
	g := &Gateway{logger: logger, newClient: func() (*client.Client, error) { return client.New(directory.Cluster, key) }}
	if err := g.bindAddresses(directory, options); err != nil {
		return nil, err
	}
	committee, member, keyID := directory.Cluster.ToProtocol(), protocol.MemberID(directory.Self.ID), directory.Self.GetGatewayKeyID()
	reader := query.NewReader(committee, g.queryReplica, member)
	g.server = &server{
		committee: committee, currency: currency, member: member, token: []byte(token), reader: reader,
		health: options.Health, metrics: newCallMetrics(options.Health.Metrics),
		submitter: submitter.New(submitter.Config{
			Connect: g.connectClient, Key: keyID, Reader: reader,
			OpenOutbox: func(ctx context.Context) (*outbox.Outbox, error) {
				return outbox.Open(ctx, directory.GetGatewayPath(), outbox.Identity{Cluster: committee.ClusterID, Member: protocol.MemberID(directory.Self.ID), LegacyKey: keyID}, logger)
			},
			Logger: logger,
		}),
	}
	return g, nil
}

func (g *Gateway) bindAddresses(directory *config.Directory, options Options) error {
	limits, err := listener.GetLimits(len(directory.Cluster.Replicas))
	if err != nil {
		return err
	}
	var tlsConfig *tls.Config
	if settings := directory.Settings; settings.Gateway.TLSCertificate != "" {
		if g.certificates, err = newCertificateSource(settings.Gateway, options.Health); err != nil {
			return err
		}
		tlsConfig = &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: g.certificates.getCertificate}
	} else if !api.IsLoopback(settings.Listen.Gateway) {
		return fmt.Errorf("gateway address %s is not loopback, so %s must set gateway.tls_certificate and gateway.tls_key",
			settings.Listen.Gateway, config.SettingsFileName)
	}
	if g.listener, err = bindAddress(directory.Settings.Listen.Gateway, limits.GatewayConnections, tlsConfig); err != nil || options.AdminAddress == "" {
		return err
	}
	if g.adminListener, err = bindAddress(options.AdminAddress, limits.AdminConnections, nil); err != nil {
		return errors.Join(err, g.listener.Close())
	}
	return nil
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
	g.logger.Info("gateway listening", "address", g.listener.Addr())
	group.Go(func() error { return g.server.submitter.Run(ctx) })
	group.Go(func() error { return serveHTTP(ctx, g.listener, g.server.newHandler(), g.logger) })
	if g.adminListener != nil {
		group.Go(func() error { return serveHTTP(ctx, g.adminListener, g.server.newAdminHandler(), g.logger) })
	}
	if g.certificates != nil {
		go g.certificates.followFiles(ctx)
	}
	err := group.Wait()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.client != nil {
		g.client.Close()
	}
	return err
}
