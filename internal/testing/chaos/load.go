package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/testing/chaos/scenario"
	"mirova.example/viewsync/internal/tools/bench"
	"mirova.example/viewsync/internal/tools/history"
)

// load runs the benchmark's generator in the background at a rate that steps can change.
type load struct {
	generator  *bench.Generator
	savedCount atomic.Int64 // requests
	// stopOffer ends the current offer and returns its error. It is nil while the load is idle.
	stopOffer func() error
}

func startLoad(ctx context.Context, clusterDirectory, historyPath string, s *scenario.Scenario) (*load, error) {
	options := bench.NewOptions(clusterDirectory)
	options.RequestSize, options.Skew, options.Seed = s.Load.RequestSize, s.Load.Skew, s.Seed
	options.HistoryPath, options.DrainTimeout = historyPath, promisedRejoinTime
	options.IdleMembers = s.ListMisbehavingMembers()
	l := &load{}
	options.OnRecord = func(record *history.Record) {
		if record.Outcome == history.Saved {
			l.savedCount.Add(1)
		}
	}
	var err error
	if l.generator, err = bench.Start(ctx, options); err != nil {
		return nil, err
	}
	return l, l.setRate(ctx, s.Load.Rate)
}

func (l *load) isRunning() bool { return l.stopOffer != nil }

func (l *load) setRate(ctx context.Context, rate int) error {
	if stopOffer := l.stopOffer; stopOffer != nil {
		l.stopOffer = nil
		if err := stopOffer(); err != nil {
			return err
		}
	}
	if rate > 0 {
		ctx, cancel := context.WithCancel(ctx)
		done := make(chan error, 1)
		go func() { done <- l.generator.Offer(ctx, bench.Load{Rate: rate}) }()
		l.stopOffer = func() error {
			cancel()
			return <-done
		}
	}
	return nil
}

// submitRequest sends one request while the load is idle, and waits until it is saved.
func (l *load) submitRequest(ctx context.Context) error {
	if l.isRunning() {
		return errors.New("submit requires a rate of 0")
	}
	if err := l.drainRequests(ctx); err != nil {
		return err
	}
	savedCount := l.savedCount.Load()
	if err := l.generator.SendRequest(); err != nil {
		return err
	}
	if err := l.drainRequests(ctx); err != nil {
		return err
	}
	if l.savedCount.Load() == savedCount {
		return fmt.Errorf("%w: the request was not saved", errStalled)
	}
	return nil
}

// drainRequests waits until every request has an outcome.
func (l *load) drainRequests(ctx context.Context) error {
	if l.generator.Drain(ctx) || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return fmt.Errorf("%w: requests are pending and none was answered for %s", errStalled, promisedRejoinTime)
}

// finishLoad completes the history without waiting; pending requests get an unknown outcome.
func (l *load) finishLoad(ctx context.Context) (*bench.Result, error) {
	offerErr := l.setRate(ctx, 0)
	ended, cancel := context.WithDeadline(ctx, time.Time{})
	defer cancel()
	result, err := l.generator.Finish(ended)
	return result, errors.Join(offerErr, err)
}
