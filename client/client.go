// Package client submits instructions to a viewsync cluster and reports their results.
//
// A result is reported once f+1 replicas agree on it. The client retries through other replicas
// until then, and the cluster executes each request exactly once. It does not deduplicate what a
// caller submits twice: a caller that gets ErrOutcomeUnknown must look at the history before it
// submits the same payment again, or use the member gateway, which does so by payment ID.
package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/bootstrap"
	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/protocol"
	history "mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/session"
)

// Limits of one request.
const (
	MaxInstructions = protocol.MaxRequestInstructions
	// MaxRequestSize bounds the instructions, with up to 3 bytes of framing for each. See also Client.GetMaxRequestSize.
	MaxRequestSize = protocol.MaxRequestSize
)

// Every error of a submission wraps exactly one of ErrRefused and ErrOutcomeUnknown.
var (
	// ErrRefused means that the instructions were not executed and never will be.
	ErrRefused = session.ErrRefused
	// ErrOutcomeUnknown means that the instructions may have been executed, or may still be.
	ErrOutcomeUnknown = session.ErrOutcomeUnknown
	// ErrSessionClosed means that the session was closed, fenced or evicted.
	ErrSessionClosed = session.ErrClosed
	// ErrKeyRetired is a cause of ErrSessionClosed: the key was replaced or suspended, or its member has left.
	ErrKeyRetired = session.ErrKeyRetired
	// ErrQueueFull is the refusal of Session.TrySend.
	ErrQueueFull = fmt.Errorf("%w: the session's queue is full", ErrRefused)
)

// Cluster is the content of cluster.toml.
type Cluster = config.Cluster

// LoadCluster reads and validates a cluster file.
func LoadCluster(path string) (*Cluster, error) { return config.LoadCluster(path) }

// Client holds one connection to each replica, for one key. It is safe for concurrent use.
type Client struct {
	cluster           *Cluster
	member            protocol.MemberID
	epochs            atomic.Pointer[protocol.Epochs]
	endpoint          *handshake.Endpoint
	logger            *slog.Logger
	isLazy            bool
	ownReplicaAddress string
	findKey           func([ed25519.PublicKeySize]byte) ed25519.PrivateKey
	credentials       atomic.Pointer[credentials]
	startTime         time.Time
	replicas          atomic.Pointer[[]*replica]
	reader            *history.Reader
	// lacksParticipantKey is set while a quorum refuses the key of a participant, and its directory holds none that is in force.
	lacksParticipantKey atomic.Bool

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	startBatcher sync.Once
	submissions  chan *submission

	// mutex is taken before that of a Session. It also guards the connection fields of replicas.
	mutex      sync.RWMutex
	isClosed   bool
	sessions   map[uint32]*Session
	lastStream uint32
}

// Open returns a client for the member that owns a replica's or participant's directory, with the member's client key.
func Open(replicaDirectory string, options ...Option) (*Client, error) {
	directory, err := bootstrap.LoadDirectory(context.Background(), replicaDirectory, bootstrap.Options{ReadKey: (*config.Directory).ReadClientKey})
	if err != nil {
		return nil, err
	}
	if directory.IsParticipant() {
		c, err := OpenParticipant(directory, config.ClientKeyFileName, options...)
		if err == nil {
			c.goroutines.Go(func() { c.followParticipantKey(directory) })
		}
		return c, err
	}
	directory, key, err := directory.ReadCurrentKey((*config.Directory).ReadClientKey)
	if err != nil {
		return nil, err
	}
	return New(directory.Cluster, key, append([]Option{WithKeySource(directory.FindKey)}, options...)...)
}

// New returns a client for a key of a member of cluster. It connects, and reconnects, in the background. For
// a key that is newer than cluster, it first asks the replicas for the later epochs.
func New(cluster *Cluster, key ed25519.PrivateKey, options ...Option) (*Client, error) {
	if len(key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("private key has %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
	}
	first, epochs, err := findCredentials(cluster, key)
	if err != nil {
		return nil, err
	}
	return newClient(cluster, first, epochs, options)
}

func newClient(cluster *Cluster, first *credentials, epochs *protocol.Epochs, options []Option) (_ *Client, err error) {
	c := &Client{
		cluster: cluster, member: epochs.Latest().GetKeyOwner(first.id), startTime: time.Now(), logger: slog.New(slog.DiscardHandler),
		submissions: make(chan *submission), sessions: make(map[uint32]*Session),
	}
	c.credentials.Store(first)
	c.epochs.Store(epochs)
	c.replicas.Store(new([]*replica))
	c.reader = history.NewReader(epochs.GetCommittee(0), c.Query, c.member)
	c.reader.SetStreamTransport(c.streamQuery)
	c.reader.AdoptEpochs(epochs)
	for _, applyOption := range options {
		applyOption(c)
	}
	c.endpoint, err = handshake.NewEndpoint(handshake.Config{Service: handshake.ClientService, PrivateKey: first.privateKey, GetEpochs: c.GetEpochs, AdoptEpochs: c.adoptEpochs})
	if err != nil {
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.followRotation()
	c.updateReplicas()
	c.goroutines.Go(c.checkConnections)
	return c, nil
}

// Member returns the member that owns the client's key.
func (c *Client) Member() int { return int(c.member) }

// IsConnected reports whether the client has a connection to the replica with this ID.
func (c *Client) IsConnected(replicaID int) bool {
	_, err := c.getConnection(replicaID)
	return err == nil
}

// Close closes every session and connection.
func (c *Client) Close() {
	c.mutex.Lock()
	sessions := c.sessions
	c.isClosed, c.sessions = true, nil
	c.mutex.Unlock()
	for _, s := range sessions {
		s.Close()
	}
	c.startBatcher.Do(func() {}) // No goroutine may start during Wait.
	c.cancel()
	c.goroutines.Wait()
}

func (c *Client) getSession(stream uint32) *Session {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.sessions[stream]
}

// ErrNotConnected means that the client has no connection to a replica.
var ErrNotConnected = errors.New("not connected")

func (c *Client) getConnection(replicaID int) (*connection, error) {
	if replicaID < 0 || replicaID >= len(c.listReplicas()) {
		return nil, fmt.Errorf("replica ID is %d, expected 0 to %d", replicaID, len(c.listReplicas())-1)
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	r := c.listReplicas()[replicaID]
	switch failure := r.failures.GetFailure(); {
	case r.connection != nil:
		return r.connection, nil
	case failure != nil:
		return nil, fmt.Errorf("replica %d is %w: %w", replicaID, ErrNotConnected, failure)
	}
	return nil, fmt.Errorf("replica %d is %w yet", replicaID, ErrNotConnected)
}

// describeConnections names the likely cause of a timeout.
func (c *Client) describeConnections() string {
	connectedCount, example := 0, ""
	for id := range c.listReplicas() {
		if _, err := c.getConnection(id); err == nil {
			connectedCount++
		} else if example == "" {
			example = "; " + err.Error()
		}
	}
	return fmt.Sprintf("connected to %d of %d replicas, and a commit needs %d%s", connectedCount, len(c.listReplicas()), c.GetEpochs().Latest().Quorum(), example)
}
