package gateway

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/config/setup"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/query/queryserver"
	"mirova.example/viewsync/internal/query/querytest"
	"mirova.example/viewsync/internal/server/frontend"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
)

const (
	replicaCount = 4
	accountCount = 40
	windowDays   = 7
)

var testLogger = slog.New(slog.DiscardHandler)

// delivery says what the scripted cluster does with a request.
type delivery int

const (
	executeAndReply delivery = iota
	executeWithoutReply
	// withhold keeps the request, as a faulty origin may, until releaseWithheld.
	withhold
)

// scriptedCluster runs the production client connections, query handlers and ledger of four replicas
// around one history, whose order a test controls in place of consensus.
type scriptedCluster struct {
	t           *testing.T
	directories []*config.Directory
	ledger      *ledger.Ledger
	chain       *querytest.Chain
	frontends   []*frontend.Frontend
	stopReplica []func()
	// firstStored is the lowest block that each replica holds.
	firstStored [replicaCount]atomic.Uint64
	// missingSequence is a block that no replica holds.
	missingSequence atomic.Uint64
	// lastMemberOnlyBlock is the last block that replicas serve only as the part of one member.
	lastMemberOnlyBlock atomic.Uint64
	// hasFalseHistory makes replica 0 alter the blocks of a member, and hasStaleQueries makes every
	// replica answer application queries as at genesis.
	hasFalseHistory, hasStaleQueries atomic.Bool
	// refusesBankCodePolls keeps the periodic poll of a gateway from showing a change of the bank codes.
	refusesBankCodePolls atomic.Bool
	// refusesRevocationQueries keeps a gateway from reading the revocations that the ledger holds.
	refusesRevocationQueries atomic.Bool
	// lacksUndatedQuery makes replicas answer payment.AppendQueryLastUndated as those of v0.5.0 do.
	lacksUndatedQuery atomic.Bool
	// hasStaleOwnReplica is hasStaleQueries for replica 0 alone.
	hasStaleOwnReplica    atomic.Bool
	queryCount, pollCount atomic.Int64
	dayQueryCount         atomic.Int64
	ownerQueryCount       atomic.Int64
	lastReadSequence      atomic.Uint64
	onMemberBlockRead     atomic.Pointer[func(protocol.Sequence)]
	// staleOpenDay, if it is set, is the open day at replicas 0 and 1, whatever minimum sequence a query has.
	staleOpenDay atomic.Pointer[query.StateAnswer]
	// checkBlockRead, if it is set, reports whether a read of a whole block succeeds.
	checkBlockRead atomic.Pointer[func(protocol.Sequence) bool]
	// hasFeed makes a replica publish its blocks to the feeds. refusesReservationQueries hides the lists and outcomes of reservations.
	hasFeed                   [replicaCount]atomic.Bool
	refusesReservationQueries atomic.Bool

	mutex    sync.Mutex
	script   func(*protocol.Request) delivery
	withheld []*protocol.Request
	received []*protocol.Request
}

func newDirectories(t *testing.T) []*config.Directory {
	ports, err := localcluster.ReservePorts(replicaCount)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	options := config.NewInitOptions(replicaCount)
	options.BasePort, options.AccountCount = ports.BasePort, accountCount
	path := filepath.Join(t.TempDir(), "cluster")
	_, err = setup.Initialize(path, options)
	require.NoError(t, err)
	directories := make([]*config.Directory, replicaCount)
	for id := range directories {
		directories[id], err = config.LoadDirectory(config.GetReplicaPath(path, id))
		require.NoError(t, err)
	}
	return directories
}

func newScriptedCluster(t *testing.T) *scriptedCluster {
	t.Parallel()
	return startScriptedCluster(t, nil)
}

// runUnderEachVersion runs test under each protocol version that has its own form of records and cancellations.
func runUnderEachVersion(t *testing.T, test func(*testing.T, *scriptedCluster)) {
	t.Parallel()
	for _, version := range []protocol.Version{protocol.Version4, protocol.MaxVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { test(t, newScriptedClusterOfVersion(t, version)) })
	}
}

// startScriptedCluster first runs payInVersion1, unless that is nil, on a chain of protocol version 1.
func startScriptedCluster(t *testing.T, payInVersion1 func(*scriptedCluster)) *scriptedCluster {
	if payInVersion1 != nil {
		return startScriptedClusterOfVersion(t, protocol.Version1, payInVersion1)
	}
	return startScriptedClusterOfVersion(t, protocol.MaxVersion, nil)
}

func startScriptedClusterOfVersion(t *testing.T, version protocol.Version, payInVersion1 func(*scriptedCluster)) *scriptedCluster {
	c := &scriptedCluster{t: t, directories: newDirectories(t), ledger: ledger.New(ledger.Config{
		MemberCount: replicaCount, AccountCount: accountCount, Rules: ledger.Rules{DuplicateWindowDays: windowDays},
	})}
	for _, directory := range c.directories {
		directory.Cluster.FormatVersion = int(version)
	}
	committee := c.directories[0].Cluster.ToProtocol()
	var listeners []*net.TCPListener
	for id, directory := range c.directories {
		key, err := directory.ReadReplicaKey()
		require.NoError(t, err)
		identity := &protocol.Identity{Committee: committee, Self: protocol.MemberID(id), Signer: signing.NewPrivateKey([32]byte(key.Seed()))}
		if c.chain == nil {
			c.startChain(*identity, payInVersion1)
		}
		handler := queryserver.NewHandler(queryserver.HandlerConfig{
			Identity: identity, Source: c.newSource(id), QueryApplication: c.newSource(id).queryApplication,
			GetLastExecuted: func() (protocol.Sequence, bool) { return c.chain.GetLastSequence(), true },
		})
		replica, err := frontend.New(frontend.Config{Committee: committee, ReplicaKey: key, Logger: testLogger, Submit: c.orderRequests, HandleQuery: c.filterPolls(handler), FeedSelector: c.ledger})
		require.NoError(t, err)
		listener, err := net.Listen("tcp", directory.Self.ClientAddress)
		require.NoError(t, err)
		c.frontends, listeners = append(c.frontends, replica), append(listeners, listener.(*net.TCPListener))
	}
	for id, replica := range c.frontends {
		c.stopReplica = append(c.stopReplica, runUntilStopped(t, func(ctx context.Context) { replica.Run(ctx, listeners[id]) }))
	}
	return c
}

// runUntilStopped runs run in the background until the returned function is called or the test ends.
func runUntilStopped(t *testing.T, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { run(ctx) })
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// orderRequests executes each request in a block of its own.
func (c *scriptedCluster) orderRequests(requests []*protocol.Request) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, request := range requests {
		// A gateway that stops closes its session. One that is killed does not, which is the harder case.
		if request.Kind == protocol.RequestClose {
			continue
		}
		c.received = append(c.received, request)
		action := executeAndReply
		if c.script != nil {
			action = c.script(request)
		}
		if action == withhold {
			c.withheld = append(c.withheld, request)
		} else if replies := c.chain.AppendBlock(request); action == executeAndReply {
			c.sendReplies(replies)
		}
	}
	return len(requests), nil
}

func (c *scriptedCluster) sendReplies(replies []protocol.Reply) {
	block, _ := querytest.View{Chain: c.chain, HasBlock: func(protocol.Sequence) bool { return true }}.ReadExecutedBlock(c.t.Context(), c.chain.GetLastSequence())
	for id, replica := range c.frontends {
		if c.hasFeed[id].Load() {
			replica.HandleBlock(block, replies)
		} else {
			replica.HandleReplies(replies)
		}
	}
}

func (c *scriptedCluster) setScript(script func(*protocol.Request) delivery) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.script = script
}

// treatPayments applies action to the requests that carry payments, and orders the others.
func (c *scriptedCluster) treatPayments(action delivery) {
	c.setScript(func(request *protocol.Request) delivery {
		if len(listPaymentIDs(request)) > 0 {
			return action
		}
		return executeAndReply
	})
}

// withholdPayment withholds the requests with paymentID in the first session that sends one.
func (c *scriptedCluster) withholdPayment(paymentID string) {
	var session uint64
	c.setScript(func(request *protocol.Request) delivery {
		if slices.Contains(listPaymentIDs(request), paymentID) && cmp.Or(session, request.Session) == request.Session {
			session = request.Session
			return withhold
		}
		return executeAndReply
	})
}

func listPaymentIDs(request *protocol.Request) (paymentIDs []string) {
	var instruction payment.Instruction
	for data, rest, isItem := protocol.CutItem(request.Payload); isItem && request.Kind == protocol.RequestExecute; data, rest, isItem = protocol.CutItem(rest) {
		if instruction.Interpret(data) == nil && instruction.Kind == payment.KindTransfer {
			paymentIDs = append(paymentIDs, string(instruction.ID))
		}
	}
	return paymentIDs
}

func hasInstruction(request *protocol.Request, kind payment.Kind) bool {
	var instruction payment.Instruction
	for data, rest, isItem := protocol.CutItem(request.Payload); isItem && request.Kind == protocol.RequestExecute; data, rest, isItem = protocol.CutItem(rest) {
		if instruction.Interpret(data) == nil && instruction.Kind == kind {
			return true
		}
	}
	return false
}

// replayRequests orders again every request that the cluster has ever received.
func (c *scriptedCluster) replayRequests() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for requests := range slices.Chunk(c.received, protocol.MaxBlockBatches) {
		c.sendReplies(c.chain.AppendBlock(requests...))
	}
}

func (c *scriptedCluster) releaseWithheld() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.withheld) == 0 {
		c.t.Fatal("no request was withheld")
	}
	c.sendReplies(c.chain.AppendBlock(c.withheld...))
}

// waitForRequests waits until count different requests with payments have arrived.
func (c *scriptedCluster) waitForRequests(count int) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		digests := make(map[protocol.Hash]bool)
		c.mutex.Lock()
		for _, request := range c.received {
			if len(listPaymentIDs(request)) > 0 {
				digests[request.Digest] = true
			}
		}
		c.mutex.Unlock()
		if len(digests) >= count {
			return
		}
	}
	c.t.Fatalf("fewer than %d requests arrived", count)
}

func getAccountID(index int) string { return payment.GenerateAccount(index, replicaCount).ID }

// newPayment returns a payment from account 0, of member 0, to account 1, of member 1.
func newPayment(id, amount string) api.Payment {
	return api.Payment{ID: id, Debtor: getAccountID(0), Creditor: getAccountID(1), Amount: amount}
}

// requireTotalPaid checks the ledger's balance of account 1.
func (c *scriptedCluster) requireTotalPaid(expected int64) {
	c.t.Helper()
	if actual := slices.Collect(c.ledger.ListAccounts())[1].Balance - payment.GeneratedBalance; actual != expected {
		c.t.Fatalf("account 1 has received %d minor units, expected %d", actual, expected)
	}
}

// copyOutbox returns a function that replaces member 0's outbox with its present state. The gateway
// must be stopped at both times.
func (c *scriptedCluster) copyOutbox() (restore func()) {
	path, backup := c.directories[0].GetGatewayPath(), c.t.TempDir()
	require.NoError(c.t, os.CopyFS(backup, os.DirFS(path)))
	return func() {
		c.removeOutbox()
		require.NoError(c.t, os.CopyFS(path, os.DirFS(backup)))
	}
}

func (c *scriptedCluster) removeOutbox() {
	require.NoError(c.t, os.RemoveAll(c.directories[0].GetGatewayPath()))
}
