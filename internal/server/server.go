// Package server runs one replica on real sockets, files and clocks. It drives the node through the
// production Environment and connects it to peers, clients and the admin address.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/network/transport"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/query/queryserver"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/server/frontend"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/support/health"
)

const (
	// handoverTimeout bounds a shutdown that finds no quorum to hand over to.
	handoverTimeout      = 2 * time.Second
	handoverPollInterval = 2 * time.Millisecond

	// monitorWindowIntervals is the number of status intervals by which an available replica may trail.
	monitorWindowIntervals = 10
)

// Options holds what a replica directory does not say.
type Options struct {
	Application application.Application
	Logger      *slog.Logger
	// Health, if set, is shared with the gateway, whose problems and metrics the admin address then serves.
	Health *health.Registry
	// ListState, if set, answers a member's export of the application's state.
	ListState iter.Seq[[]byte]
	// OnExecuted, if set, is node.Observer.OnExecuted.
	OnExecuted func(*protocol.FullBlock, protocol.BlockResults, []protocol.Reply)
	// VersionLimit is node.Config.VersionLimit.
	VersionLimit protocol.Version
	// EnableProfiling is admin.Config.EnableProfiling.
	EnableProfiling bool
	// RunGateway, if set, runs beside the replica until its context ends. Its error stops the replica.
	// It passes to onOrdering what it learns as a client of the other replicas.
	RunGateway func(ctx context.Context, onOrdering func(query.Ordering), isCaughtUp func() bool) error
	// CheckGatewayRecovery, if set, returns why that gateway may be unable to pay after the loss of the disk. It must not block.
	CheckGatewayRecovery func() error
	// Intercept, if set, makes the replica faulty. Only fault tests set it.
	Intercept InterceptorFactory
}

type server struct {
	Options
	directory *config.Directory
	// identity has the genesis committee, and epochs the current one.
	identity  protocol.Identity
	epochs    atomic.Pointer[protocol.Epochs]
	keys      *keyring
	loopStall *health.Condition
	monitor   *admin.Monitor
	loop      *loop
	transport *transport.Transport
	frontend  *frontend.Frontend
	// node is nil until disk recovery has finished. Its methods are called only on the loop.
	node atomic.Pointer[node.Node]
	// recoveryEnded is closed once node is set, or never will be.
	recoveryEnded chan struct{}
	interceptor   Interceptor
	counters      *counters
	queries       *queryserver.Handler
	archive       replicaArchive
	// wasQuarantined holds the node's verdict at each peer's last frame. It spares a correct peer a second
	// entry into the loop, and the replica the decoding of a faulty peer's frames.
	wasQuarantined [protocol.MaxReplicas]atomic.Bool
	workMeters     [protocol.MaxReplicas]workMeter
	// lastStatus is reported between the end of the loop and the exit, so that the view and sequence never fall.
	lastStatus atomic.Pointer[node.Status]
	// clockOrigin is the latest argument of node.Config.SaveClockOrigin.
	clockOrigin atomic.Pointer[time.Time]
	// failureReport belongs to the goroutine that reports status conditions.
	failureReport failureReport
	// failures holds the first error that stops the replica.
	failures chan error
}

// Run runs the replica of directory until ctx ends or it fails. When ctx ends, a leader first hands
// over, and Run returns nil.
func Run(ctx context.Context, directory *config.Directory, options Options) error {
	if err := CheckStartTime(); err != nil {
		return err
	}
	fileSystem := storage.NewDirectory(directory.GetStorePath())
	// A second process would otherwise fail first on the admin address, which hides the cause.
	if lock, err := fileSystem.Lock(); err == nil {
		_ = lock.Close()
	} else if errors.Is(err, storage.ErrLocked) {
		return err
	}
	s, err := newServer(directory, options)
	if err != nil {
		return err
	}
	defer s.Health.Close()
	if err = s.serve(ctx, fileSystem); err != nil {
		s.reportFailure(err)
	}
	// After a disk error, closing fails with the same cause.
	if err := cmp.Or(err, s.close()); err != nil {
		if storage.IsDiskFull(err) {
			s.freeFullDisk(ctx)
		}
		return err
	}
	s.Logger.Info("replica stopped")
	return nil
}

// close writes the queued log records, unless the replica has failed.
func (s *server) close() (err error) {
	s.loop.stop()
	n := s.node.Load()
	if n == nil {
		return nil
	}
	if len(s.failures) == 0 {
		err = n.FlushLog()
	}
	return cmp.Or(err, n.Close())
}

func newServer(directory *config.Directory, options Options) (*server, error) {
	if isRemovalRecorded(directory) {
		return nil, newRemovalError(directory)
	}
	directory, key, err := directory.ReadCurrentKey((*config.Directory).ReadReplicaKey)
	if err != nil {
		return nil, err
	}
	if warning := directory.Settings.Warning; warning != "" {
		options.Logger.Warn(warning)
	}
	if options.Health == nil {
		options.Health = health.NewRegistry(options.Logger)
	}
	s := &server{Options: options, directory: directory, failures: make(chan error, 1), recoveryEnded: make(chan struct{}), counters: newCounters()}
	s.keys = newKeyring(directory, key, s.Health)
	s.identity = protocol.Identity{
		Committee: directory.Cluster.ToProtocol(),
		Self:      protocol.MemberID(directory.Self.ID),
		Signer:    s.keys,
	}
	s.monitor = admin.NewMonitor(s.getStatus, getMonitorWindow(directory.Cluster.GetEpochs()))
	s.loopStall = s.Health.Register("event_loop_stalled", health.Critical, loopStallDelay)
	if err := listener.CheckFileLimit(directory.Cluster.GetEpochs()); err != nil {
		return nil, err
	}
	s.transport, err = transport.New(transport.Config{
		Genesis: s.identity.Committee, Self: s.identity.Self, PrivateKey: key, GetAddress: s.getPeerAddress, Handler: s, Logger: s.Logger,
	})
	if err != nil {
		return nil, err
	}
	feedSelector, _ := options.Application.(frontend.FeedSelector)
	s.frontend, err = frontend.New(frontend.Config{
		FeedSelector: feedSelector, Self: s.identity.Self,
		Committee: s.identity.Committee, ReplicaKey: key, Logger: s.Logger, Submit: s.submitRequests, GetSubmitTime: s.getSubmitTime,
		GetParticipants: func() *protocol.Participants { return s.node.Load().Executor().GetParticipants() },
		HandleQuery: func(ctx context.Context, key protocol.KeyID, payload []byte) ([]byte, error) {
			return s.queries.HandleQuery(ctx, key, payload)
		},
		HandleArchiveQuery: func(ctx context.Context, key protocol.KeyID, payload []byte) ([]byte, error) {
			return s.queries.HandleArchiveQuery(ctx, key, payload)
		},
	})
	if err != nil {
		return nil, err
	}
	s.epochs.Store(directory.Cluster.GetEpochs())
	s.loop, err = newLoop(s.transport, s.enterEpoch, s.reportFailure)
	return s, err
}

func (s *server) reportFailure(err error) {
	select {
	case s.failures <- err:
	default:
	}
}

// serve returns once nothing but the loop's own goroutines can run an event.
func (s *server) serve(ctx context.Context, fileSystem storage.FileSystem) error {
	var group sync.WaitGroup
	defer group.Wait()
	// Peers and clients are served until the handover is over.
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()

	addresses := s.directory.Settings.Listen
	adminListener, err := openListener(serving, "admin", addresses.Admin)
	if err != nil {
		return err
	}
	group.Go(func() { s.serveAdmin(serving, adminListener) })
	if s.RunGateway != nil {
		group.Go(func() {
			// watchRemoval decides when a removed replica stops.
			if err := s.RunGateway(serving, s.monitor.SetClientOrdering, s.isCaughtUp); err != nil && !errors.Is(err, config.ErrMemberRemoved) {
				s.reportFailure(err)
			}
		})
	}

	s.Logger.Info("replica starting", "fingerprint", s.identity.Committee.ClusterID, "replica_count", s.identity.Committee.MemberCount(), "admin_address", addresses.Admin)
	// The handshakes overlap disk recovery. Peers count this replica as unreachable until its node sends a message.
	peerListener, err := openServiceListener(serving, "peer", addresses.Peer)
	if err != nil {
		return err
	}
	s.loop.runEvent(func() { s.enterEpoch(s.epochs.Load()) })
	group.Go(func() { s.transport.Run(serving, peerListener) })
	s.loop.runEvent(func() { err = s.startNode(fileSystem) })
	if close(s.recoveryEnded); err != nil {
		return err
	}
	group.Go(func() { s.watchStoreFiles(serving) })
	group.Go(func() { s.runRetention(serving) })
	group.Go(func() { s.keepClockOriginSaved(serving) })
	group.Go(func() { s.watchClockConfirmations(serving) })
	group.Go(func() { s.watchRemoval(serving) })
	group.Go(func() {
		s.directory.KeepEpochsSaved(serving, s.epochs.Load, s.Health.Register("epochs_unsaved", health.Warning, 0).Report)
	})
	// This port stays closed during disk recovery, so that clients turn elsewhere at once.
	clientListener, err := openServiceListener(serving, "client", addresses.Client)
	if err != nil {
		return err
	}
	group.Go(func() { s.frontend.Run(serving, clientListener) })
	group.Go(func() { s.followAnnouncedAddresses(serving, peerListener, clientListener) })
	s.Logger.Info("replica listening", "peer_address", addresses.Peer, "client_address", addresses.Client)

	select {
	case err := <-s.failures:
		return err
	case <-ctx.Done():
		return s.handOver()
	}
}

func openListener(ctx context.Context, name, address string) (*net.TCPListener, error) {
	bound, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s address: %w", name, err)
	}
	return bound.(*net.TCPListener), nil
}

func (s *server) serveAdmin(ctx context.Context, adminListener net.Listener) {
	s.Health.Metrics.MustRegister(s.listCollectors()...)
	httpServer := admin.NewServer(admin.NewHandler(admin.Config{
		Monitor: s.monitor, GetEvidence: s.getEvidence, LoadNextKeys: s.loadNextKeys, Health: s.Health, EnableProfiling: s.EnableProfiling,
	}), s.Logger)
	s.reportStatusConditions(new(s.monitor.GetStatus()))
	getLimit := func() int { return listener.GetLimits(s.epochs.Load()).AdminConnections }
	var group sync.WaitGroup
	group.Go(func() {
		if err := httpServer.Serve(listener.Limit(adminListener, getLimit)); !errors.Is(err, http.ErrServerClosed) {
			s.reportFailure(fmt.Errorf("admin address: %w", err))
		}
	})
	s.monitor.Run(ctx, s.reportStatusConditions)
	_ = httpServer.Close()
	group.Wait()
}

// handOver refuses new requests and waits until the cluster no longer depends on this replica.
func (s *server) handOver() error {
	n, start := s.node.Load(), time.Now()
	s.loop.runEvent(n.BeginShutdown)
	for isComplete := false; ; {
		if s.loop.runEvent(func() { isComplete = n.IsHandoverComplete() }); isComplete {
			s.Logger.Info("handover complete", "duration", time.Since(start))
			return nil
		}
		if time.Since(start) > handoverTimeout {
			s.Logger.Warn("stopping without a handover", "timeout", handoverTimeout)
			return nil
		}
		select {
		case err := <-s.failures:
			return err
		case <-time.After(handoverPollInterval):
		}
	}
}
