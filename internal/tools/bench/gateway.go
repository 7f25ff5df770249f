package bench

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/payment"
)

// maxGatewayCalls bounds the unfinished calls to one gateway, and so the goroutines.
const maxGatewayCalls = 20_000

// gatewaySender makes one HTTP call for each request, concurrently, and repeats a call that fails.
// The streams of one member share it.
type gatewaySender struct {
	client   *api.Client
	currency payment.Currency
	// ctx ends when the sender closes.
	ctx       context.Context
	cancel    context.CancelFunc
	calls     sync.WaitGroup
	callCount atomic.Int64
}

// openGatewaySender waits until the gateway is ready, so that its start-up is not measured.
func openGatewaySender(ctx context.Context, path string) (*gatewaySender, error) {
	directory, err := config.LoadDirectory(path)
	if err != nil {
		return nil, err
	}
	currency, err := ledgerconfig.GetCurrency(directory.Cluster)
	if err != nil {
		return nil, err
	}
	s := &gatewaySender{currency: currency}
	if s.client, err = api.NewClient(directory, ""); err != nil {
		return nil, err
	}
	if err := api.Retry(ctx, func() error { return s.client.Call(ctx, http.MethodGet, "/readyz", nil, nil) }); err != nil {
		return nil, fmt.Errorf("gateway of member %d: %w", directory.Self.ID, err)
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

func (g *Generator) openGatewayStreams(ctx context.Context) error {
	senders := make(map[int]*gatewaySender)
	for _, s := range g.streams {
		if senders[s.member] == nil {
			opened, err := openGatewaySender(ctx, g.getMemberDirectory(s.member))
			if err != nil {
				return err
			}
			senders[s.member], g.clients = opened, append(g.clients, opened)
		}
		s.sender, s.isConcurrent = senders[s.member], true
	}
	return nil
}

// Close answers the unfinished calls as unknown.
func (s *gatewaySender) Close() {
	s.cancel()
	s.calls.Wait()
	s.client.Close()
}

func (*gatewaySender) getStatistics() client.Statistics { return client.Statistics{} }

func (s *gatewaySender) trySend(instructions [][]byte, onAnswer func(answer)) error {
	if s.callCount.Add(1) > maxGatewayCalls {
		s.callCount.Add(-1)
		return client.ErrQueueFull
	}
	s.calls.Go(func() {
		results, err := s.submitInstructions(instructions)
		s.callCount.Add(-1)
		onAnswer(answer{result: client.Result{Results: results}, err: err})
	})
	return nil
}

// submitInstructions returns each outcome as the ledger encodes it. A payment that is positioned before
// its predecessor gets no result, which counts as wrong.
func (s *gatewaySender) submitInstructions(instructions [][]byte) (results [][]byte, err error) {
	payments := make([]api.Payment, len(instructions))
	for index, data := range instructions {
		var instruction payment.Instruction
		if err := instruction.Decode(data); err != nil {
			return nil, err
		}
		payments[index] = api.NewPayment(instruction.CopyTransfer(), s.currency)
	}
	outcomes := make([]api.Outcome, 1)
	if err := api.Retry(s.ctx, func() (err error) {
		if len(payments) == 1 {
			outcomes[0], err = s.client.SubmitPayment(s.ctx, payments[0])
		} else {
			outcomes, err = s.client.SubmitBatch(s.ctx, payments)
		}
		return err
	}); err != nil {
		return nil, err
	}
	results = make([][]byte, len(outcomes))
	var previous api.Position
	for index, outcome := range outcomes {
		if outcome.Position != nil && previous.Precedes(*outcome.Position) && outcome.ID == payments[index].ID {
			results[index], previous = outcome.EncodeResult(), *outcome.Position
		}
	}
	return results, nil
}
