// Package gateway is one member's HTTP API: payments that execute once per ID, receipts, accounts and
// the stream of ordered payments. It is a client of the cluster, so it works without its own replica.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/gateway/returns"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/workerpool"
)

// stopTimeout bounds the wait for a disk that does not answer. The outbox needs no clean shutdown.
const stopTimeout = 10 * time.Second

// Options are what a gateway takes from its process.
type Options struct {
	Logger *slog.Logger
	// Health receives the gateway's problems and metrics.
	Health *health.Registry
	// AdminAddress, unless it is empty, serves Health without a token.
	AdminAddress string
	// OnOrdering, if set, periodically receives what the replicas claim while the member's own has no quorum.
	OnOrdering func(query.Ordering)
	// StopsForReplacedKey lets Run return ErrKeyReplaced.
	StopsForReplacedKey bool
	// StopsForRemoval lets Run return config.ErrMemberRemoved.
	StopsForRemoval bool
}

// Gateway is bound to its addresses.
type Gateway struct {
	*listeners
	server    *server
	client    *client.Client
	logger    *slog.Logger
	directory *config.Directory
	// onOrdering is Options.OnOrdering.
	onOrdering func(query.Ordering)
	// keyReplaced is nil without Options.StopsForReplacedKey.
	keyReplaced     <-chan struct{}
	stopsForRemoval bool
}

// Listen reads the member's gateway key, token and settings, and binds the gateway's addresses. The
// caller must then call Run.
func Listen(directory *config.Directory, options Options) (*Gateway, error) {
	directory, key, err := directory.ReadCurrentKey((*config.Directory).ReadGatewayKey)
	if err != nil {
		return nil, err
	}
	g := &Gateway{logger: options.Logger, directory: directory, onOrdering: options.OnOrdering, stopsForRemoval: options.StopsForRemoval}
	keys := &keySource{directory: directory, withheld: make(chan struct{})}
	if options.StopsForReplacedKey {
		g.keyReplaced = keys.withheld
	}
	if g.client, err = client.New(directory.Cluster, key, client.WithLogger(options.Logger), client.WithLazyConnections(), client.WithKeySource(keys.findKey)); err != nil {
		return nil, err
	}
	keys.client.Store(g.client)
	if g.server, err = newServer(directory, g.client, options); err == nil {
		g.listeners, err = bindListeners(directory, g.client, options)
	}
	if err != nil {
		g.client.Close()
		return nil, err
	}
	return g, nil
}

func newServer(directory *config.Directory, connection *client.Client, options Options) (*server, error) {
	authenticator, tokenError := access.NewAuthenticator(access.Store{Directory: directory}, options.Health)
	currency, currencyError := paymentconfig.GetCurrency(directory.Cluster)
	rules, rulesError := ledgerconfig.GetRules(directory.Cluster)
	url, urlError := getAdvertisedURL(directory.Settings)
	limits, limitsError := listener.GetLimits(connection.GetEpochs()), listener.CheckFileLimit(connection.GetEpochs())
	err := errors.Join(tokenError, currencyError, rulesError, limitsError, urlError)
	if err != nil {
		return nil, err
	}
	committee, member, keyID := directory.Cluster.ToProtocol(), protocol.MemberID(directory.Self.ID), directory.Self.GetGatewayKeyID()
	s := &server{
		committee: committee, currency: currency, member: member, authenticator: authenticator,
		accessLog: access.NewLog(access.OpenLogFile(directory.GetAccessLogPath(), directory.Settings.Gateway.AccessLogFiles), options.Health),
		reader:    connection.GetReader(), health: options.Health, metrics: newCallMetrics(options.Health.Metrics),
	}
	s.logger, s.statements = options.Logger, &statement.Source{Reader: s.reader, Index: statement.NewWritableIndex(directory, options.Health), Timeout: maxStallTime}
	identity := outgoingindex.Identity{Cluster: committee.ClusterID, Member: member, LegacyKey: keyID}
	incomingFiles := max(limits.OutboxFiles/8, 1)
	s.client = connection
	if s.checkpoints, err = s.newCheckpointMonitor(directory, identity); err != nil {
		return nil, err
	}
	s.incoming = incomingindex.New(incomingindex.Config{
		Directory: filepath.Join(directory.GetGatewayPath(), "incoming"), Identity: identity, Reader: s.reader, MaxOpenFiles: incomingFiles,
		IsDeferred: directory.Settings.Gateway.DeferIncomingIndex, StatementIndex: s.statements.Index, GetKey: connection.GetPrivateKey,
		Source: s.checkpoints, FindSnapshot: s.newSnapshotFinder(checkpoint.PartIncoming), IsLoadingPaused: s.isOutboxLoadingFilters,
	})
	s.returns = returns.NewResolver(returns.Config{
		Member: member, GenesisVersion: committee.Version, Client: connection, Reader: s.reader,
		Incoming: s.incoming, Predecessors: incomingindex.NewPredecessors(s.incoming.Config),
		Version2Returns: reconcile.NewVersion2Returns(connection, identity, directory.GetGatewayPath(), options.Logger),
		MaxRequests:     limits.GatewayConnections / connectionShare,
	})
	s.receiptCalls = semaphore.NewWeighted(int64(limits.GatewayConnections / connectionShare))
	s.receiptWorkers = workerpool.New(receiptWorkerCount, api.NewOverloadedError(fmt.Errorf("%d requests are reading blocks for receipts", receiptWorkerCount)))
	s.elector = election.New(election.Config{
		Client: connection, Reader: s.reader, URL: url, MaxOpenFiles: limits.OutboxFiles - incomingFiles, Health: options.Health, Logger: options.Logger,
		Directory: directory.GetGatewayPath(), Identity: identity, DayLength: cmp.Or(time.Duration(rules.Schedule.DaySeconds)*time.Second, 24*time.Hour),
		OutboxOptions: []outgoingindex.Option{
			outgoingindex.WithKey(connection.GetPrivateKey), outgoingindex.WithSource(s.checkpoints), outgoingindex.WithFormat1Import(directory.Settings.Gateway.TrustFormat1Outbox),
		},
		FindSnapshot: s.newSnapshotFinder(checkpoint.PartOutbox), Revocations: &authenticator.Revocations, CheckTokenFiles: authenticator.CheckLoadAge,
	})
	return s, nil
}

// Run serves until ctx ends. Calls that are waiting then are answered with "outcome unknown".
func (g *Gateway) Run(ctx context.Context) error {
	defer g.client.Close()
	group, ctx := errgroup.WithContext(ctx)
	g.logger.Info("gateway listening", "address", g.apiListener.Addr())
	group.Go(func() error { return g.server.elector.Run(ctx) })
	group.Go(func() error {
		select {
		case <-g.keyReplaced:
			return ErrKeyReplaced
		case <-ctx.Done():
			return nil
		}
	})
	if g.stopsForRemoval {
		group.Go(func() error { return g.server.checkRemovalAtStart(ctx) })
	}
	// The access log and the record of revocations outlive the last call.
	logContext, stopLog := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error {
		g.server.accessLog.Run(logContext)
		return nil
	})
	group.Go(func() error {
		defer stopLog()
		return serveHTTP(ctx, g.apiListener, g.server.newHandler(), idleTimeout, g.logger)
	})
	group.Go(func() error {
		g.server.authenticator.FollowFiles(logContext)
		return nil
	})
	group.Go(func() error {
		g.directory.KeepEpochsSaved(ctx, g.client.GetEpochs, g.server.health.Register("epochs_unsaved", health.Warning, 0).Report)
		return nil
	})
	group.Go(func() error {
		g.server.incoming.Run(ctx, g.server.health.Register("gateway_incoming_index_failing", health.Warning, time.Minute).Report)
		return nil
	})
	group.Go(func() error {
		g.server.returns.Predecessors.Run(ctx, g.server.health.Register("gateway_predecessor_index_failing", health.Warning, time.Minute).Report)
		return nil
	})
	group.Go(func() error {
		g.server.checkpoints.Run(ctx)
		return nil
	})
	go removeUnsignedIncomingIndex(g.directory, g.logger)
	group.Go(func() error {
		g.fillIndex(ctx)
		return nil
	})
	group.Go(func() error {
		g.server.returns.Version2Returns.Run(ctx)
		return nil
	})
	go g.server.closeIdleDays(ctx)
	group.Go(func() error {
		reportOverflows(ctx, g.server.health, g.apiConnections)
		return nil
	})
	group.Go(func() error {
		g.watchOrdering(ctx)
		return nil
	})
	if g.adminListener != nil {
		group.Go(func() error {
			return serveHTTP(ctx, g.adminListener, g.server.newAdminHandler(), adminHeaderTimeout, g.logger)
		})
	}
	if g.certificates != nil {
		go g.certificates.followFiles(ctx)
	}
	<-ctx.Done()
	stopped := make(chan error, 1)
	go func() { stopped <- group.Wait() }()
	select {
	case err := <-stopped:
		return err
	case <-time.After(stopTimeout):
		return fmt.Errorf("gateway: the outbox has not closed after %v", stopTimeout)
	}
}
