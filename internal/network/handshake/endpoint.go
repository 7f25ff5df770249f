// Package handshake opens the connections of peers and clients. TLS negotiates the wire version and
// proves both keys; then each end sends a Hello. A connection carries messages only if each end finds
// the other's key in its latest epoch. Any other carries at most one frame of epoch proofs, which need no
// trust in their sender.
package handshake

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

const warningInterval = 30 * time.Second

// ErrUnknownKey means that one end does not find the other's key in its latest epoch.
var ErrUnknownKey = errors.New("the key is unknown or retired")

// Config holds the parameters of an Endpoint. Its functions are called concurrently.
type Config struct {
	Service    Service
	PrivateKey ed25519.PrivateKey
	// Logger gets the refusals of Accept.
	Logger    *slog.Logger
	GetEpochs func() *protocol.Epochs
	// AdoptEpochs takes a verified extension of an earlier result of GetEpochs. If it is nil, proofs are
	// only sent.
	AdoptEpochs func(*protocol.Epochs)
	// IsParticipantRemoved, if it is set, reports whether a key has belonged to a participant that a vote has removed.
	IsParticipantRemoved func(signing.PublicKey) bool
}

// Endpoint is one process's end of its handshakes for one service.
type Endpoint struct {
	config    Config
	tlsConfig atomic.Pointer[tls.Config]
	// sendBudget limits the bytes of proofs to all callers with unknown keys, and receiveBudget those from all callers.
	sendBudget, receiveBudget         *rate.Limiter
	refusalWarnings, mismatchWarnings rate.Sometimes
}

// NewEndpoint returns an Endpoint that speaks protocol.MinWireVersion to protocol.WireVersion.
func NewEndpoint(config Config) (*Endpoint, error) {
	e := &Endpoint{
		config:     config,
		sendBudget: rate.NewLimiter(proofBytesPerSecond, proofBytesPerSecond), receiveBudget: rate.NewLimiter(proofBytesPerSecond, proofBytesPerSecond),
		refusalWarnings: rate.Sometimes{Interval: warningInterval}, mismatchWarnings: rate.Sometimes{Interval: warningInterval},
	}
	return e, e.SetKey(config.PrivateKey)
}

// SetKey replaces Config.PrivateKey in later handshakes.
func (e *Endpoint) SetKey(key ed25519.PrivateKey) error {
	names := listProtocolNames(e.config.Service, e.config.GetEpochs().Latest().ClusterID, protocol.MinWireVersion, protocol.WireVersion)
	tlsConfig, err := link.NewTLSConfig(key, names)
	if err != nil {
		return err
	}
	tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, checkOfferedNames(hello.SupportedProtos, names)
	}
	e.tlsConfig.Store(tlsConfig)
	return nil
}

// NewHello returns the Hello of a connection that carries messages.
func (e *Endpoint) NewHello() *Hello {
	return &Hello{Epoch: e.config.GetEpochs().Latest().Epoch, AcceptsProofs: e.config.AdoptEpochs != nil, ProcessID: processID, Software: GetOwnSoftware()}
}

// AuthenticateReplica runs the dialer's TLS handshake and requires the current key of member. After
// another key it exchanges proofs, so that the next attempt may succeed. It closes tcp on failure.
func (e *Endpoint) AuthenticateReplica(ctx context.Context, tcp *net.TCPConn, member protocol.MemberID) (*link.Connection, error) {
	connection, err := link.NewClient(ctx, tcp, e.tlsConfig.Load(), 2*MaxProofFrameSize)
	if err != nil {
		return nil, explainAlert(err)
	}
	committee := e.config.GetEpochs().Latest()
	if signing.PublicKey(connection.RemoteKey()) == committee.Members[member].ReplicaKey {
		return connection, nil
	}
	err = fmt.Errorf("%s does not hold the key of replica %d in epoch %d: %w", tcp.RemoteAddr(), member, committee.Epoch, ErrUnknownKey)
	return nil, errors.Join(err, e.ExchangeProofs(ctx, connection))
}

// ExchangeHellos sends the dialer's Hello and returns the acceptor's. It closes connection on failure.
func ExchangeHellos(ctx context.Context, connection *link.Connection, own *Hello) (*Hello, error) {
	defer context.AfterFunc(ctx, connection.Abort)()
	connection.Send(protocol.Encode(own))
	remote, err := ReadHello(connection)
	if err != nil {
		connection.Abort()
		return nil, fmt.Errorf("the replica did not accept the connection: %w", err)
	}
	return remote, nil
}

// Accept runs the acceptor's TLS handshake and reads the dialer's Hello. It returns a connection only if
// that is for messages and isKeyKnown accepts its key; the caller then answers with a Hello. Otherwise it
// closes tcp, and the error is nil only after a proof exchange.
func (e *Endpoint) Accept(ctx context.Context, tcp *net.TCPConn, isKeyKnown func(signing.PublicKey) bool) (*link.Connection, *Hello, error) {
	connection, hello, err := e.acceptConnection(ctx, tcp, isKeyKnown)
	if err != nil && ctx.Err() == nil && !isDisconnect(err) {
		warnings := &e.refusalWarnings
		if errors.Is(err, ErrMismatch) {
			warnings = &e.mismatchWarnings // A port scan must not hide an outdated peer.
		}
		warnings.Do(func() {
			e.config.Logger.Warn("refused a connection", "service", e.config.Service, "address", tcp.RemoteAddr().String(), "cause", fmt.Sprintf("%.300s", err))
		})
	}
	return connection, hello, err
}

func isDisconnect(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

func (e *Endpoint) acceptConnection(ctx context.Context, tcp *net.TCPConn, isKeyKnown func(signing.PublicKey) bool) (*link.Connection, *Hello, error) {
	connection, err := link.NewServer(ctx, tcp, e.tlsConfig.Load(), 2*MaxProofFrameSize)
	if err != nil {
		return nil, nil, err
	}
	defer context.AfterFunc(ctx, connection.Abort)()
	remote, err := ReadHello(connection)
	switch isKnown := isKeyKnown(signing.PublicKey(connection.RemoteKey())); {
	case err != nil:
	case remote.IsProofExchange:
		err = e.serveProofExchange(ctx, connection, remote, isKnown)
	case isKnown:
		return connection, remote, nil
	default:
		err = fmt.Errorf("the caller has key %x: %w", connection.RemoteKey(), ErrUnknownKey)
	}
	if outdated, isOutdated := errors.AsType[*OutdatedError](err); isOutdated {
		SendRefusal(connection, outdated)
	}
	connection.Close()
	return nil, nil, err
}
