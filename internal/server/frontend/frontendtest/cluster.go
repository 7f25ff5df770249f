// Package frontendtest runs real frontends on loopback in front of one in-process executor, so that
// clients can be tested without consensus.
package frontendtest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/config/setup"
	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/server/frontend"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// Hooks change the behavior of the replicas. Each may be zero.
type Hooks struct {
	// Admit runs before requests are executed. Only the prefix that it accepts is.
	Admit func(replica int, requests []*protocol.Request) (acceptedCount int, err error)
	// EditReplies may change the replies of a block before any frontend gets them.
	EditReplies  func([]protocol.Reply)
	HandleQuery  frontend.QueryHandler
	FeedSelector frontend.FeedSelector
	// ReplyDelay collects the replies of this period into one delivery, as a block of a real cluster does.
	ReplyDelay time.Duration
}

// Cluster executes each admitted group of requests as one block and gives every frontend the replies.
type Cluster struct {
	Directory string
	Config    *config.Cluster

	t     testing.TB
	hooks Hooks
	stops []func()

	mutex     sync.Mutex
	executor  *execution.Executor
	sequence  protocol.Sequence
	frontends []*frontend.Frontend
	replies   []protocol.Reply
}

// Start initializes a cluster directory and starts every frontend, until the test ends.
func Start(t testing.TB, options config.InitOptions, hooks Hooks) *Cluster {
	t.Helper()
	c := &Cluster{Directory: t.TempDir(), t: t, hooks: hooks}
	ports, err := localcluster.ReservePorts(options.ReplicaCount)
	require.NoError(c.t, err)
	t.Cleanup(ports.Release)
	options.BasePort = ports.BasePort
	c.Config, err = setup.Initialize(c.Directory, options)
	require.NoError(c.t, err)
	ledger, err := ledgerconfig.NewLedger(c.loadDirectory(0))
	require.NoError(c.t, err)
	c.executor = execution.New(c.Config.ToProtocol(), ledger)
	require.NoError(c.t, c.executor.LoadGenesis())
	c.frontends, c.stops = make([]*frontend.Frontend, options.ReplicaCount), make([]func(), options.ReplicaCount)
	for id := range options.ReplicaCount {
		c.StartReplica(id)
		t.Cleanup(func() { c.StopReplica(id) })
	}
	return c
}

func (c *Cluster) loadDirectory(id int) *config.Directory {
	directory, err := config.LoadDirectory(config.GetReplicaPath(c.Directory, id))
	require.NoError(c.t, err)
	return directory
}

// ReadClientKey returns the client key of member.
func (c *Cluster) ReadClientKey(member int) ed25519.PrivateKey {
	key, err := c.loadDirectory(member).ReadClientKey()
	require.NoError(c.t, err)
	return key
}

// ReadReplicaKey returns the replica key of member.
func (c *Cluster) ReadReplicaKey(member int) ed25519.PrivateKey {
	key, err := c.loadDirectory(member).ReadReplicaKey()
	require.NoError(c.t, err)
	return key
}

// StartReplica starts a new frontend for a replica that is stopped.
func (c *Cluster) StartReplica(id int) {
	started, err := frontend.New(frontend.Config{
		Committee: c.Config.ToProtocol(), ReplicaKey: c.ReadReplicaKey(id), Logger: slog.New(slog.DiscardHandler), HandleQuery: c.hooks.HandleQuery,
		GetParticipants: c.executor.GetParticipants, FeedSelector: c.hooks.FeedSelector,
		Submit: func(requests []*protocol.Request) (int, error) { return c.submitRequests(id, requests) },
	})
	require.NoError(c.t, err)
	listener, err := net.Listen("tcp", c.Config.Replicas[id].ClientAddress)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { started.Run(ctx, listener.(*net.TCPListener)) })
	c.stops[id] = func() {
		_ = listener.Close() // The port must be free on return, and Run may return before it has closed the listener.
		cancel()
		running.Wait()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.frontends[id] = started
}

// StopReplica closes the listener and the connections of a replica.
func (c *Cluster) StopReplica(id int) { c.stops[id]() }

// GetFrontend returns the latest frontend of a replica.
func (c *Cluster) GetFrontend(id int) *frontend.Frontend {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.frontends[id]
}

// GetInstructionCount returns the number of instructions executed.
func (c *Cluster) GetInstructionCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int(c.executor.InstructionCount())
}

// ErrUnavailable is an error for Hooks.Admit that sends clients to another origin.
var ErrUnavailable = errors.New("the replica is unavailable")

func (c *Cluster) submitRequests(id int, requests []*protocol.Request) (acceptedCount int, err error) {
	acceptedCount = len(requests)
	if c.hooks.Admit != nil {
		acceptedCount, err = c.hooks.Admit(id, requests)
	}
	batch := &protocol.Batch{}
	for _, request := range requests[:acceptedCount] {
		batch.Requests = append(batch.Requests, *request)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sequence++
	block := &protocol.Block{Sequence: c.sequence, Time: protocol.Timestamp(time.Now().UnixNano())}
	_, replies := c.executor.Execute(&protocol.FullBlock{Block: block, Batches: []*protocol.Batch{batch}})
	if c.hooks.EditReplies != nil {
		c.hooks.EditReplies(replies)
	}
	if len(c.replies) == 0 {
		time.AfterFunc(c.hooks.ReplyDelay, c.deliverReplies)
	}
	c.replies = append(c.replies, replies...)
	return acceptedCount, err
}

func (c *Cluster) deliverReplies() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, receiver := range c.frontends {
		if receiver != nil {
			receiver.HandleReplies(c.replies)
		}
	}
	c.replies = nil
}
