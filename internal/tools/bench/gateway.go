package bench

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/payment"
)

const (
	// maxGatewayCalls bounds the unfinished calls to one gateway.
	maxGatewayCalls = 20_000
	// A gateway gets its member's share of sharedConnections, within the other two bounds. Further calls wait.
	sharedConnections     = 12_000
	minGatewayConnections = 64
	maxGatewayConnections = 2048
)

type gatewayCall struct {
	instructions [][]byte
	onAnswer     func(answer)
}

// gatewaySender makes one HTTP call for each request, concurrently, and repeats a call that fails.
// The streams of one member share it.
type gatewaySender struct {
	client   *api.Client
	currency payment.Currency
	// businessDay is the payment.Date of new payments: the latest business day that the gateway has reported.
	businessDay atomic.Uint32
	// ctx ends when the sender closes.
	ctx       context.Context
	cancel    context.CancelFunc
	calls     chan gatewayCall
	callCount atomic.Int64
	// share is the member's part of the load.
	share float64

	// Each worker has one connection.
	workers     sync.WaitGroup
	workerCount atomic.Int64
}

// openGatewaySender waits until the gateway is ready, so that its start-up is not measured.
func openGatewaySender(ctx context.Context, path string) (*gatewaySender, error) {
	directory, err := config.LoadDirectory(path)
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
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

func (g *Generator) openGatewayStreams(ctx context.Context) error {
	listener.GrowDescriptorTable(sharedConnections)
	senders := make(map[int]*gatewaySender)
	for _, s := range g.streams {
		if senders[s.member] == nil {
			opened, err := openGatewaySender(ctx, g.getMemberDirectory(s.member))
			if err != nil {
				return err
			}
			senders[s.member], g.clients = opened, append(g.clients, opened)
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

func (s *gatewaySender) trySend(instructions [][]byte, onAnswer func(answer)) error {
	callCount := s.callCount.Add(1)
	if callCount > maxGatewayCalls {
		s.callCount.Add(-1)
		return client.ErrQueueFull
	}
	if s.workerCount.Add(1) <= min(callCount, max(int64(s.share*sharedConnections), minGatewayConnections), maxGatewayConnections) {
		s.workers.Go(s.runWorker)
	} else {
		s.workerCount.Add(-1)
	}
	s.calls <- gatewayCall{instructions, onAnswer}
	return nil
}

func (s *gatewaySender) runWorker() {
	gateway := s.client.WithTransport(newSerialTransport)
	defer gateway.Close()
	for call := range s.calls {
		response := s.submitInstructions(gateway, call.instructions)
		s.callCount.Add(-1)
		call.onAnswer(response)
	}
}

// submitInstructions dates the payments, and returns each outcome as the ledger encodes it. A payment that is
// positioned before its predecessor gets no result, which counts as wrong.
func (s *gatewaySender) submitInstructions(gateway *api.Client, instructions [][]byte) answer {
	payments := make([]api.Payment, len(instructions))
	for index, data := range instructions {
		var instruction payment.Instruction
		if err := instruction.Decode(data); err != nil {
			return answer{err: err}
		}
		transfer := instruction.CopyTransfer()
		transfer.Date = payment.Date(s.businessDay.Load())
		payments[index] = api.NewPayment(transfer, s.currency)
	}
	outcomes := make([]api.Outcome, 1)
	if err := api.Retry(s.ctx, func() (err error) {
		if len(payments) == 1 {
			outcomes[0], err = gateway.SubmitPayment(s.ctx, payments[0])
		} else {
			outcomes, err = gateway.SubmitBatch(s.ctx, payments)
		}
		return err
	}); err != nil {
		return answer{err: err}
	}
	results := make([][]byte, len(outcomes))
	repeatedCount := 0
	var previous api.Position
	for index, outcome := range outcomes {
		if outcome.Position != nil && previous.Precedes(*outcome.Position) && outcome.ID == payments[index].ID {
			results[index], previous = outcome.EncodeResult(), *outcome.Position
		}
		if outcome.Repeated {
			repeatedCount++
		}
		if day := uint32(outcome.BusinessDay); day > s.businessDay.Load() {
			s.businessDay.Store(day)
		}
	}
	return answer{result: client.Result{Results: results}, repeatedCount: repeatedCount}
}
