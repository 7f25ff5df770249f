package soak

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

const (
	// maxCallCount bounds one member's calls in progress. Latency includes the wait for a free one.
	maxCallCount = 256
	// One old batch is retried for every retryPeriod new ones. One retry in alterationPeriod has other content.
	retryPeriod      = 20
	alterationPeriod = 4
)

// sendLoad offers the member's share of the rate in an open loop, and waits for every answer.
func (r *runner) sendLoad(ctx context.Context, member int) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxCallCount)
	interval := time.Duration(float64(batchSize*time.Second) / (float64(r.Rate) * r.generator.Shares[member]))
	for offset := time.Duration(0); offset < r.Duration && r.sleepUntil(ctx, offset) == nil; offset += interval {
		batch := r.addBatch(member)
		calls.Go(func() error {
			err := r.payNewBatch(ctx, batch)
			if err == nil {
				r.recorder.addCall(offset, time.Since(r.startTime))
			}
			return err
		})
		if old := (batchID{member, rand.IntN(batch.number + 1)}); batch.number%retryPeriod == 0 && r.checker.getBatch(old).isAnswered {
			calls.Go(func() error {
				isAltered := batch.number/retryPeriod%alterationPeriod == 0
				transfers, outcomes, err := r.payBatch(ctx, old, isAltered)
				if err == nil {
					r.checker.addRetry(old, transfers, outcomes, r.getMaxCutoff(), isAltered)
				}
				return err
			})
		}
	}
	return calls.Wait()
}

func (r *runner) addBatch(member int) batchID {
	return r.checker.addBatch(member, payment.Date(r.businessDay.Load()))
}

func (r *runner) payNewBatch(ctx context.Context, batch batchID) error {
	transfers, outcomes, err := r.payBatch(ctx, batch, false)
	if err == nil {
		r.checker.addAnswer(batch, transfers, outcomes, r.getMaxCutoff())
	}
	return err
}

func (r *runner) sleepUntil(ctx context.Context, offset time.Duration) error {
	return wait.Sleep(ctx, time.Until(r.startTime.Add(offset)))
}

func (r *runner) getMaxCutoff() payment.Date { return payment.GetDate(r.clock.readTime()) - windowDays }

func (r *runner) payBatch(ctx context.Context, batch batchID, isAltered bool) ([]payment.Transfer, []paymentclient.Outcome, error) {
	transfers, date := r.generator.GenerateTransfers(batch.member, batchSize, uint64(batch.number)), r.checker.getBatch(batch).date
	for offset := range transfers {
		transfers[offset].ID, transfers[offset].Date = encodePaymentID(batch, offset), date
		if isAltered {
			transfers[offset].Reference = "altered"
		}
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	outcomes, err := r.payers[batch.member].PayBatch(ctx, transfers)
	if err != nil {
		return nil, nil, fmt.Errorf("pay batch %+v: %w", batch, err)
	}
	return transfers, outcomes, nil
}

// followHistory passes every instruction to the checker until ctx ends.
func (r *runner) followHistory(ctx context.Context) error {
	reader, err := client.Open(config.GetReplicaPath(r.replicas.Directory, stableMember))
	if err != nil {
		return err
	}
	defer reader.Close()
	for entry, err := range reader.ReadHistory(ctx, 1, math.MaxUint64) {
		if err != nil {
			return fmt.Errorf("read the history after block %d: %w", r.checkedSequence.Load(), err)
		}
		if entry.Index == 0 {
			r.checkedSequence.Store(entry.Sequence - 1)
			r.businessDay.Store(uint32(payment.GetDate(entry.Time.UTC())))
		}
		r.checker.addEntry(&entry)
	}
	return nil
}

// waitForChecker returns once the checker has read every block that was saved before the call.
func (r *runner) waitForChecker(ctx context.Context) error {
	submitter, err := client.Open(config.GetReplicaPath(r.replicas.Directory, stableMember))
	if err != nil {
		return err
	}
	defer submitter.Close()
	var firstSequence uint64
	return waitUntil(ctx, "the checker has read the history", func(ctx context.Context) bool {
		// The checker knows that a block is complete when it reads an instruction of a later one.
		if result, err := submitter.Submit(ctx, payment.AppendReadPayer(nil)); err == nil && firstSequence == 0 {
			firstSequence = result.Sequence
		}
		return firstSequence > 0 && r.checkedSequence.Load() >= firstSequence
	})
}
