// Package gateway assembles and runs one member's gateway: its HTTP server, the election of the paying gateway, and
// the indexes and checkpoints that they need. A gateway is a client of the cluster, so it works without its own replica.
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

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/acceptance"
	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/audit"
	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/gateway/httpserver"
	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/gateway/returns"
	"mirova.example/viewsync/internal/gateway/sealing"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/recovery"
)

// stopTimeout bounds the wait for a disk that does not answer. The outbox needs no clean shutdown.
const stopTimeout = 10 * time.Second

// Requests with returns, and requests for receipts, may each hold one in connectionShare of the connections.
const connectionShare = 4

// Options are what a gateway takes from its process.
type Options struct {
	Logger *slog.Logger
	// Health receives the gateway's problems and metrics.
	Health *health.Registry
	// AdminAddress, unless it is empty, serves Health without a token.
	AdminAddress string
	// OnOrdering, if set, periodically receives what the replicas claim while the member's own has no quorum.
	OnOrdering func(query.Ordering)
	// IsReplicaCaughtUp is set if a replica shares the process. After a start, the gateway leaves it the processors until then.
	IsReplicaCaughtUp func() bool
	// StopsForReplacedKey lets Run return ErrKeyReplaced. The Run of a participant never does.
	StopsForReplacedKey bool
	// StopsForRemoval lets Run return config.ErrMemberRemoved.
	StopsForRemoval bool
}

// Gateway is bound to its addresses.
type Gateway struct {
	directory *config.Directory
	member    protocol.MemberID
	client    *client.Client
	reader    *query.Reader
	health    *health.Registry
	logger    *slog.Logger
	// dayLength is the length of a business day.
	dayLength time.Duration

	server        *httpserver.Server
	authenticator *access.Authenticator
	elector       *election.Elector
	checkpoints   *checkpoint.Monitor
	statements    *statement.Source
	incoming      *incomingindex.Index
	returns       *returns.Resolver
	acceptance    *acceptance.Service
	keyring       *envelope.Keyring
	sealer        *sealing.Sealer

	// openCheckpointStore returns the store whose name has suffix after that of the member's own checkpoints.
	openCheckpointStore func(suffix string) (archive.MutableStore, error)
	// onOrdering is Options.OnOrdering.
	onOrdering func(query.Ordering)
	// keyReplaced is nil without Options.StopsForReplacedKey.
	keyReplaced     <-chan struct{}
	stopsForRemoval bool
}

// Listen reads the member's gateway key, token and settings, and binds the gateway's addresses. The
// caller must then call Run.
func Listen(directory *config.Directory, options Options) (*Gateway, error) {
	g := &Gateway{
		directory: directory, member: protocol.MemberID(directory.Self.ID), health: options.Health, logger: options.Logger,
		onOrdering: options.OnOrdering, stopsForRemoval: options.StopsForRemoval,
	}
	if err := g.openClient(options); err != nil {
		return nil, err
	}
	g.reader = g.client.GetReader()
	if err := g.createParts(&options); err != nil {
		g.client.Close()
		return nil, err
	}
	return g, nil
}

// openClient sets client and keyReplaced. It may replace directory by one that knows later epochs.
func (g *Gateway) openClient(options Options) (err error) {
	clientOptions := []client.Option{client.WithLogger(options.Logger), client.WithLazyConnections()}
	if g.directory.IsParticipant() {
		g.client, err = client.OpenParticipant(g.directory, config.GatewayKeyFileName, clientOptions...)
		return err
	}
	directory, key, err := g.directory.ReadCurrentKey((*config.Directory).ReadGatewayKey)
	if err != nil {
		return err
	}
	g.directory = directory
	keys := &keySource{directory: directory, withheld: make(chan struct{})}
	if options.StopsForReplacedKey {
		g.keyReplaced = keys.withheld
	}
	g.client, err = client.New(directory.Cluster, key, append(clientOptions, client.WithKeySource(keys.findKey))...)
	keys.client.Store(g.client)
	return err
}

func (g *Gateway) createParts(options *Options) (err error) {
	directory := g.directory
	authenticator, tokenError := access.NewAuthenticator(access.Store{Directory: directory}, g.health)
	currency, currencyError := paymentconfig.GetCurrency(directory.Cluster)
	rules, rulesError := ledgerconfig.GetRules(directory.Cluster)
	url, urlError := httpserver.GetAdvertisedURL(directory.Settings)
	if err := errors.Join(tokenError, currencyError, rulesError, listener.CheckFileLimit(g.client.GetEpochs()), urlError); err != nil {
		return err
	}
	g.authenticator = authenticator
	g.dayLength = cmp.Or(time.Duration(rules.Schedule.DaySeconds)*time.Second, 24*time.Hour)
	limits := listener.GetLimits(g.client.GetEpochs())
	committee := directory.Cluster.ToProtocol()
	identity := outgoingindex.Identity{Cluster: committee.ClusterID, Member: g.member, LegacyKey: directory.Self.GetGatewayKeyID()}
	g.checkpoints, err = g.newCheckpointMonitor(directory, identity)
	if err != nil {
		return err
	}
	g.createSealer(rules.HasRealisticAccounts)
	g.createIndexes(identity, committee.Version, limits)
	uncleanLiquidity := dispatch.NewUncleanLiquidityIndex(dispatch.UncleanLiquidityConfig{
		Reader: g.reader, NewOwnReader: g.newOwnReader, GenesisVersion: committee.Version, DeclaredIDs: directory.Settings.Gateway.UncleanLiquidityIDs,
	})
	auditLog := audit.NewLog(audit.Config{
		Directory: directory.GetAuditLogPath(), MaxSize: int64(directory.Settings.Gateway.AuditLogMiB) << 20, IsSynchronous: directory.Settings.Gateway.AuditLogSync,
	}, g.health)
	g.elector = election.New(election.Config{
		Sealer: g.sealer, Opener: recordOpener{g.keyring, g.reader}, Audit: auditLog,
		Client: g.client, Reader: g.reader, URL: url, MaxOpenFiles: limits.OutboxFiles - g.incoming.MaxOpenFiles, Health: g.health, Logger: g.logger,
		Directory: directory.GetGatewayPath(), Identity: identity, DayLength: g.dayLength,
		OutboxOptions: []outgoingindex.Option{
			outgoingindex.WithKey(g.client.GetPrivateKey), outgoingindex.WithSource(g.checkpoints), outgoingindex.WithFormat1Import(directory.Settings.Gateway.TrustFormat1Outbox),
			outgoingindex.WithProofAfterKeyChange(directory.IsParticipant()),
		},
		FindSnapshot: newSnapshotFinder(g.checkpoints.Service, checkpoint.PartOutbox), Revocations: &authenticator.Revocations, ListValidHashes: authenticator.ListValidHashes, CheckTokenFiles: authenticator.CheckLoadAge,
		UncleanLiquidity: uncleanLiquidity, Predecessors: g.returns.Predecessors, LoadNextKey: g.loadNextKey,
		EarlyLiquidity: dispatch.NewEarlyLiquidityIndex(dispatch.EarlyLiquidityConfig{
			Client: g.client, Identity: identity, Directory: directory.GetGatewayPath(), DeclaredIDs: directory.Settings.Gateway.EarlyLiquidityIDs, Logger: g.logger,
		}),
	})
	g.acceptance = acceptance.New(acceptance.Config{
		Member: g.member, Client: g.client, Reader: g.reader, Statements: g.statements, Elector: g.elector, IsReplicaCaughtUp: options.IsReplicaCaughtUp,
	})
	g.server, err = httpserver.Listen(httpserver.Config{
		Directory: directory, AdminAddress: options.AdminAddress, Committee: committee, Currency: currency, Member: g.member, Keyring: g.keyring, Sealer: g.sealer,
		Client: g.client, Reader: g.reader, Elector: g.elector, Returns: g.returns, Acceptance: g.acceptance, Statements: g.statements, Checkpoints: g.checkpoints,
		Authenticator: authenticator, MaxReceiptRequests: limits.GatewayConnections / connectionShare, Health: g.health, Logger: g.logger,
		UncleanLiquidity: uncleanLiquidity, IsReplicaCaughtUp: options.IsReplicaCaughtUp,
		Audit:     auditLog,
		AccessLog: access.NewLog(access.OpenLogFile(directory.GetAccessLogPath(), directory.Settings.Gateway.AccessLogFiles), g.health),
	})
	return err
}

// newOwnReader returns a reader of the member's own replica.
func (g *Gateway) newOwnReader() query.ReplicaReader {
	return query.NewReplicaReader(g.client.GetEpochs(), g.client.Query, g.member)
}

// createIndexes sets statements, incoming and returns.
func (g *Gateway) createIndexes(identity outgoingindex.Identity, genesisVersion protocol.Version, limits listener.Limits) {
	path := g.directory.GetGatewayPath()
	g.statements = &statement.Source{Reader: g.reader, Index: statement.NewWritableIndex(g.directory, g.health), Timeout: httpserver.MaxStallTime}
	g.incoming = incomingindex.New(incomingindex.Config{
		Opener:    g.keyring,
		Directory: filepath.Join(path, "incoming"), Identity: identity, Reader: g.reader, MaxOpenFiles: max(limits.OutboxFiles/8, 1),
		IsDeferred: g.directory.Settings.Gateway.DeferIncomingIndex, StatementIndex: g.statements.Index, GetKey: g.client.GetPrivateKey,
		Source: g.checkpoints, FindSnapshot: newSnapshotFinder(g.checkpoints.Service, checkpoint.PartIncoming), IsLoadingPaused: g.isOutboxLoadingFilters,
		ConnectCheckpoints: g.connectFormerMember, ProvesAfterKeyChange: g.directory.IsParticipant(),
	})
	g.returns = returns.NewResolver(returns.Config{
		Member: g.member, GenesisVersion: genesisVersion, Client: g.client, Reader: g.reader,
		Incoming: g.incoming, Predecessors: incomingindex.NewPredecessors(g.incoming.Config),
		Version2Returns: reconcile.NewVersion2Returns(g.client, identity, path, g.directory.Settings.Gateway.Version2ReturnIDs, g.logger),
		MaxRequests:     limits.GatewayConnections / connectionShare,
	})
}

// listBackgroundTasks returns the tasks that run until ctx ends. They report their failures as problems.
func (g *Gateway) listBackgroundTasks(ctx context.Context) []func() {
	newWarning := func(name string, delay time.Duration) func(error) {
		return g.health.Register(name, health.Warning, delay).Report
	}
	return []func(){
		func() { g.directory.KeepEpochsSaved(ctx, g.client.GetEpochs, newWarning("epochs_unsaved", 0)) },
		func() { g.incoming.Run(ctx, newWarning("gateway_incoming_index_failing", time.Minute)) },
		func() { g.returns.Predecessors.Run(ctx, newWarning("gateway_predecessor_index_failing", time.Minute)) },
		func() { g.returns.Version2Returns.Run(ctx) },
		func() { g.acceptance.Run(ctx, newWarning("gateway_reservations_overdue", time.Minute)) },
		func() { g.checkpoints.Run(ctx) },
		func() { g.maintainStatementIndex(ctx) },
		func() { g.watchOrdering(ctx) },
		func() { g.sealer.RenewOwners(ctx) },
		func() { g.keepNextKeyLoaded(ctx, newWarning("gateway_next_key_unloadable", keyProblemDelay)) },
		func() { g.keepKeysHandedOver(ctx, newWarning("gateway_handover_failing", time.Minute)) },
	}
}

func (g *Gateway) maintainStatementIndex(ctx context.Context) {
	if g.reader.IsParticipant() {
		g.statements.ExpireIndex(ctx)
	} else {
		g.statements.FillIndex(ctx, g.newOwnReader())
	}
}

// Run serves until ctx ends. Requests that are waiting then get "outcome unknown".
func (g *Gateway) Run(ctx context.Context) error {
	defer g.client.Close()
	group, ctx := errgroup.WithContext(recovery.WithLogger(ctx, g.logger))
	group.Go(func() error { return g.elector.Run(ctx) })
	group.Go(func() error {
		select {
		case <-g.keyReplaced:
			return ErrKeyReplaced
		case <-ctx.Done():
			return nil
		}
	})
	if g.stopsForRemoval {
		group.Go(func() error { return g.checkRemovalAtStart(ctx) })
	}
	// The logs and the record of revocations outlive the last request.
	logContext, stopLog := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error {
		defer stopLog()
		return g.server.Run(ctx)
	})
	logTasks := []func(){
		func() { g.server.AccessLog.Run(logContext) },
		func() { g.server.Audit.Run(logContext) },
		func() { g.authenticator.FollowFiles(logContext) },
	}
	for _, task := range append(logTasks, g.listBackgroundTasks(ctx)...) {
		group.Go(func() error {
			task()
			return nil
		})
	}
	go removeUnsignedIncomingIndex(g.directory, g.logger)
	if g.reader.IsParticipant() {
		group.Go(func() error {
			g.followParticipantKey(ctx)
			return nil
		})
	} else {
		go g.closeIdleDays(ctx)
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
