package httpserver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/payments/api"
)

// admitBatch waits until a batch of bodySize bytes may be decoded. release ends its charge, and may be repeated.
func (s *Server) admitBatch(ctx context.Context, bodySize int64) (release func(), _ error) {
	if bodySize <= maxUnbudgetedSize {
		return func() {}, nil
	}
	if acquireInTime(ctx, s.decodedBytes, bodySize) != nil {
		return nil, api.NewOverloadedError(fmt.Errorf("batches of %d bytes are waiting for their outcomes", decodedBudget))
	}
	release = sync.OnceFunc(func() { s.decodedBytes.Release(bodySize) })
	if s.waitForProcessor(ctx) != nil {
		release()
		return nil, api.NewOverloadedError(errors.New("earlier requests are waiting for a processor"))
	}
	return release, nil
}

func (s *Server) waitForProcessor(ctx context.Context) error {
	if err := acquireInTime(ctx, s.batchTurn, 1); err != nil {
		return err
	}
	defer s.batchTurn.Release(1)
	return s.idleGate.Wait(ctx)
}

// acquireInTime takes size of budget within the time of halveTimeout.
func acquireInTime(ctx context.Context, budget *semaphore.Weighted, size int64) error {
	if ctx.Err() == nil && budget.TryAcquire(size) {
		return nil
	}
	ctx, cancel := halveTimeout(ctx)
	defer cancel()
	return budget.Acquire(ctx, size)
}

// halveTimeout bounds the wait in a queue to half of the time that ctx has left. Otherwise the head of a long queue would
// always be a request that is about to time out, and whose work its retry repeats.
func halveTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, _ := ctx.Deadline() // Each request has a timeout.
	return context.WithTimeout(ctx, time.Until(deadline)/2)
}
