// Package badclient holds misbehaving clients for fault scenarios. Each has the key of one member and
// connects only to the replicas in that member's cluster file.
package badclient

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/tools/membership"
)

const (
	// roundInterval separates two rounds of a behavior, which leaves the machine's CPUs to the replicas.
	roundInterval = 100 * time.Millisecond
	// answerTimeout bounds the wait for a replica to answer or to close a connection.
	answerTimeout  = 10 * time.Second
	sendQueueLimit = 8 << 20
	// guaranteedRoundCount rounds run even after the end of a short scenario, until one is conclusive.
	guaranteedRoundCount = 4
)

// errTolerated marks a round in which the cluster accepted what it must refuse. Other errors only mean
// that the round was inconclusive, for example because its replica was down.
var errTolerated = errors.New("the cluster tolerated the misbehavior")

// A round misbehaves once, against the member's current target. It returns nil if it saw the expected reaction.
var rounds = map[string]func(*member, context.Context) error{
	"unknown-key":        (*member).connectWithUnknownKey,
	"bad-signature":      (*member).submitBadSignature,
	"foreign-key":        (*member).submitForeignRequest,
	"oversized-frame":    (*member).sendOversizedFrame,
	"replay":             (*member).replayRequest,
	"foreign-debtor":     (*member).debitForeignAccount,
	"flood":              (*member).floodRequests,
	"flood-no-ops":       (*member).floodNoOps,
	"announce-addresses": (*member).announceAddress,
	"never-read":         (*member).leaveOutputUnread,
}

// ListBehaviors returns the names of all behaviors in ascending order.
func ListBehaviors() []string { return slices.Sorted(maps.Keys(rounds)) }

// member is the state of one behavior of one member.
type member struct {
	directory *config.Directory
	committee *protocol.Committee
	key       ed25519.PrivateKey
	signer    signing.Signer
	random    *rand.Rand
	target    int
	// client is nil until the behavior needs a session.
	client *client.Client
	// operator is nil until the behavior needs one, which it opens in directoryPath.
	operator          *membership.Member
	directoryPath     string
	announcementCount int
}

// Run repeats behavior with the client key in replicaDirectory, against each replica in turn, until ctx
// ends. It fails if the cluster tolerates the misbehavior, or if no round was conclusive.
func Run(ctx context.Context, replicaDirectory, behavior string) error {
	directory, err := config.LoadDirectory(replicaDirectory)
	if err != nil {
		return err
	}
	key, err := directory.ReadClientKey()
	if err != nil {
		return err
	}
	m := &member{
		directory: directory, directoryPath: replicaDirectory, committee: directory.Cluster.ToProtocol(), key: key, target: directory.Self.ID,
		signer: signing.NewPrivateKey([ed25519.SeedSize]byte(key.Seed())), random: rand.New(rand.NewPCG(uint64(directory.Self.ID), 0)),
	}
	defer func() {
		if m.client != nil {
			m.client.Close()
		}
		if m.operator != nil {
			m.operator.Close()
		}
	}()
	inconclusive := errors.New("no round ended")
	for round := 0; ; round, m.target = round+1, (m.target+1)%m.committee.MemberCount() {
		parent := ctx
		if inconclusive != nil && round < guaranteedRoundCount {
			parent = context.WithoutCancel(ctx)
		}
		if wait.Sleep(parent, roundInterval) != nil {
			return inconclusive
		}
		roundContext, cancel := context.WithTimeout(parent, answerTimeout)
		err := rounds[behavior](m, roundContext)
		cancel()
		if errors.Is(err, errTolerated) {
			return fmt.Errorf("replica %d: %w", m.target, err)
		}
		if err == nil || inconclusive != nil && parent.Err() == nil {
			inconclusive = err
		}
	}
}

// dialTarget returns a connection that is aborted when ctx ends, or at once if the target refuses a foreign key.
func (m *member) dialTarget(ctx context.Context, key ed25519.PrivateKey) (*link.Connection, error) {
	endpoint, err := handshake.NewEndpoint(handshake.Config{
		Service: handshake.ClientService, PrivateKey: key, GetEpochs: func() *protocol.Epochs { return protocol.NewEpochs(m.committee) },
	})
	if err != nil {
		return nil, err
	}
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", m.directory.Cluster.Replicas[m.target].ClientAddress)
	if err != nil {
		return nil, err
	}
	connection, err := endpoint.AuthenticateReplica(ctx, tcp.(*net.TCPConn), protocol.MemberID(m.target))
	if err != nil {
		return nil, err
	}
	connection.SetQueueLimit(sendQueueLimit)
	context.AfterFunc(ctx, connection.Abort)
	hello := endpoint.NewHello()
	hello.Epoch = math.MaxUint32 // The target then sends no proofs, so every frame from it is an answer.
	if _, err := handshake.ExchangeHellos(ctx, connection, hello); err != nil && key.Equal(m.key) {
		return nil, err
	}
	return connection, nil
}

// encodeFrames returns the frame of message, after an announcement if it needs one.
func encodeFrames(message clientapi.Message) [][]byte {
	frame := clientapi.Encode(message)
	if len(frame) <= clientapi.MaxUnannouncedSize {
		return [][]byte{frame}
	}
	return [][]byte{clientapi.Encode(&clientapi.Announce{Size: uint32(len(frame))}), frame}
}

func sendFrames(connection *link.Connection, frames [][]byte) {
	for _, frame := range frames {
		connection.Enqueue(frame)
	}
	connection.Flush()
}

func readMessage(connection *link.Connection) (clientapi.Message, error) {
	frame, err := connection.ReadFrame(clientapi.MaxReplicaFrameSize)
	if err != nil {
		return nil, err
	}
	return clientapi.Decode(frame)
}
