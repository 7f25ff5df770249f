package bench

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/payment"
)

const (
	// resultCapacity exceeds the size of an encoded result.
	resultCapacity = 4
	// maxGatewayCalls bounds the unfinished calls to one gateway.
	maxGatewayCalls = 20_000
	// A gateway gets its member's share of sharedConnections, within the other two bounds. Further calls wait.
	// Each shard has descriptors of its own, so that number is multiplied by the shard count, up to sharedConnections.
	sharedConnections     = 12_000
	minGatewayConnections = 64
	maxGatewayConnections = 2048
	// maxConcurrentOpens bounds the gateways whose start is awaited at once.
	maxConcurrentOpens = 64
)

type gatewayCall struct {
	transfers []payment.Transfer
	onAnswer  func(answer)
	// isUnordered is set once a payment stream has failed, because later lines may then have executed before earlier ones.
	isUnordered bool
}

// gatewaySender makes one HTTP call for each request, concurrently, and repeats a call that fails.
// The streams of one member share it.
type gatewaySender struct {
	client   *api.Client
	currency payment.Currency
	// businessDay is the payment.Date of new payments: the latest business day that the gateway has reported.
	businessDay  atomic.Uint32
	fencingToken atomic.Pointer[string]
	// shedsLoad is Options.ShedsLoad.
	shedsLoad bool
	// isInstant is Options.IsInstant.
	isInstant bool
	// usesPaymentStream is Options.UsesPaymentStreams.
	usesPaymentStream bool
	// ctx ends when the sender closes.
	ctx       context.Context
	cancel    context.CancelFunc
	calls     chan gatewayCall
	callCount atomic.Int64
	// share is the member's part of the load.
	share float64
	// shardCount is Options.ShardCount.
	shardCount int64
	// connectionLimit is Options.ConnectionLimit.
	connectionLimit int64

	// Each worker has one connection.
	workers     sync.WaitGroup
	workerCount atomic.Int64
}

// openGatewaySender waits until the gateway is ready, so that its start-up is not measured.
func openGatewaySender(ctx context.Context, path string, cluster *config.Cluster) (*gatewaySender, error) {
	directory, err := config.LoadDirectoryForCluster(path, cluster)
	if err != nil {
		return nil, err
	}
	currency, err := paymentconfig.GetCurrency(directory.Cluster)
	if err != nil {
		return nil, err
	}
	s := &gatewaySender{currency: currency, calls: make(chan gatewayCall, maxGatewayCalls)}
	if s.client, err = api.NewClient(directory, ""); err != nil {
		return nil, err
	}
	if err := api.Retry(ctx, func() error { return s.client.Call(ctx, http.MethodGet, "/readyz", nil, nil) }); err != nil {
		return nil, fmt.Errorf("gateway of member %d: %w", directory.Self.ID, err)
	}
	var day api.CurrentDay
	if err := api.Retry(ctx, func() error { return s.client.Call(ctx, http.MethodGet, "/v1/business-day", nil, &day) }); err != nil {
		return nil, fmt.Errorf("business day of member %d: %w", directory.Self.ID, err)
	}
	s.businessDay.Store(uint32(day.Date))
	s.fencingToken.Store(new(api.InitialFencingToken))
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

// openMemberSender sets sender even if it then fails, so that the caller can close it.
func (g *Generator) openMemberSender(ctx context.Context, member int, sender **gatewaySender) (err error) {
	if *sender, err = openGatewaySender(ctx, g.getMemberDirectory(member), g.cluster); err != nil {
		return err
	}
	(*sender).shedsLoad, (*sender).isInstant = g.options.ShedsLoad, g.options.IsInstant
	(*sender).shardCount = int64(g.options.ShardCount)
	(*sender).connectionLimit = int64(g.options.ConnectionLimit)
	if !g.options.UsesPaymentStreams {
		return nil
	}
	if err := (*sender).startPaymentStream(); err != nil {
		return fmt.Errorf("payment stream of member %d: %w", member, err)
	}
	return nil
}

func (g *Generator) openGatewayStreams(ctx context.Context) error {
	listener.GrowDescriptorTable(sharedConnections)
	senders := make([]*gatewaySender, g.cluster.CountGenesisMembers())
	var group errgroup.Group
	group.SetLimit(maxConcurrentOpens)
	isStarted := make([]bool, len(senders))
	for _, s := range g.streams {
		if !isStarted[s.member] {
			isStarted[s.member] = true
			group.Go(func() error { return g.openMemberSender(ctx, s.member, &senders[s.member]) })
		}
	}
	err := group.Wait()
	for _, opened := range senders {
		if opened != nil {
			g.clients = append(g.clients, opened)
		}
	}
	if err != nil {
		return err
	}
	for _, s := range g.streams {
		if g.options.IsInstant && s.isFirstOfMember {
			started, err := startPayee(ctx, g.getMemberDirectory(s.member))
			if err != nil {
				return fmt.Errorf("payee of member %d: %w", s.member, err)
			}
			g.clients = append(g.clients, started)
		}
		senders[s.member].share += s.share
		s.sender, s.isConcurrent = senders[s.member], true
	}
	return nil
}

// Close answers the unfinished calls as unknown.
func (s *gatewaySender) Close() {
	s.cancel()
	close(s.calls)
	s.workers.Wait()
	s.client.Close()
}

func (*gatewaySender) getStatistics() client.Statistics { return client.Statistics{} }

func (s *gatewaySender) getConnectionLimit() int64 {
	if s.connectionLimit > 0 {
		return s.connectionLimit
	}
	limit := min(max(int64(s.share*sharedConnections), minGatewayConnections), maxGatewayConnections)
	limit = min(limit*s.shardCount, sharedConnections)
	if s.isInstant {
		processShare := max(int64(s.share*sharedInstantConnections)*s.shardCount, instantConnectionFactor*minGatewayConnections)
		return min(instantConnectionFactor*limit, processShare, maxInstantConnections)
	}
	return limit
}

func (s *gatewaySender) trySend(transfers []payment.Transfer, onAnswer func(answer)) error {
	callCount := s.callCount.Add(1)
	if callCount > maxGatewayCalls || s.shedsLoad && callCount > s.getConnectionLimit() {
		s.callCount.Add(-1)
		onAnswer(answer{err: client.ErrQueueFull})
		return client.ErrQueueFull
	}
	if s.workerCount.Add(1) <= min(callCount, s.getConnectionLimit()) && !s.usesPaymentStream {
		s.workers.Go(func() { s.runWorker(s.newConnection()) })
	} else {
		s.workerCount.Add(-1)
	}
	s.calls <- gatewayCall{transfers: transfers, onAnswer: onAnswer}
	return nil
}

func (s *gatewaySender) runWorker(connection *gatewayConnection) {
	defer connection.closeSocket()
	var requestBody []byte
	var outcomes []checkedOutcome
	for call := range s.calls {
		path := api.BatchesPath
		if len(call.transfers) == 1 {
			path = api.PaymentsPath
		}
		requestBody = appendRequestBody(requestBody[:0], call.transfers, s.currency, payment.Date(s.businessDay.Load()))
		connection.setRequest(path, requestBody)
		err := api.Retry(s.ctx, func() error {
			responseBody, err := connection.postRequest(s.ctx)
			if err == nil {
				outcomes, err = decodeOutcomes(outcomes, responseBody, call.transfers)
			}
			return err
		})
		s.finishCall(call, outcomes, err)
	}
}

// finishCall answers call with each outcome as the ledger encodes it. An outcome that has another ID than its payment, or
// is positioned before its predecessor, gets no result, which counts as wrong.
func (s *gatewaySender) finishCall(call gatewayCall, outcomes []checkedOutcome, err error) {
	s.callCount.Add(-1)
	if err != nil || len(outcomes) != len(call.transfers) {
		call.onAnswer(answer{err: err})
		return
	}
	results := make([][]byte, len(outcomes))
	encoded := make([]byte, 0, resultCapacity*len(outcomes))
	repeatedCount := 0
	var previous api.Position
	var instant instantCounts
	for index := range outcomes {
		outcome := &outcomes[index]
		if call.isUnordered {
			previous = api.Position{}
		}
		if s.isInstant {
			instant.addOutcome(outcome, call.transfers[index].ID)
		}
		if outcome.isConsistent && previous.Precedes(outcome.position) {
			start := len(encoded)
			encoded = payment.AppendResult(encoded, outcome.result)
			results[index] = encoded[start:]
			previous = outcome.position
		}
		if outcome.isRepeated {
			repeatedCount++
		}
		if day := uint32(outcome.businessDay); day > s.businessDay.Load() {
			s.businessDay.Store(day)
		}
	}
	call.onAnswer(answer{result: client.Result{Results: results}, repeatedCount: repeatedCount, instant: instant})
}
