// Package pipeline overlaps the stages of a job that must stay in order.
package pipeline

import (
	"context"
	"sync"

	"mirova.example/viewsync/internal/support/recovery"
)

// Run calls produce on a new goroutine, and consume on the caller's with each value that produce
// emits, in order. At most queueLength values wait between them. Once consume has failed or ctx has
// ended, the context of produce ends and emit returns an error.
//
// Run returns after produce has. The result is the error of the earliest value: that of consume, or
// else that of produce, whose values before the failure have all been consumed.
func Run[T any](ctx context.Context, queueLength int, produce func(ctx context.Context, emit func(T) error) error, consume func(T) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queue := make(chan T, queueLength)
	var produceErr, consumeErr error
	go func() {
		defer close(queue)
		emit := func(value T) error {
			if ctx.Err() == nil {
				queue <- value
				return nil
			}
			return context.Cause(ctx)
		}
		produceErr = recovery.CallIfEnabled(ctx, func() error { return produce(ctx, emit) })
	}()
	for value := range queue {
		if consumeErr != nil {
			continue // The producer may be blocked in emit.
		}
		if consumeErr = recovery.CallIfEnabled(ctx, func() error { return consume(value) }); consumeErr != nil {
			cancel()
		}
	}
	if consumeErr != nil {
		return consumeErr
	}
	return produceErr
}

// Map is Run with a stage in between: each value is passed to convert on a goroutine of its own, and
// consume receives the results in order. At most queueLength + 2 values are converted or waiting. An
// error of convert counts as one of consume. Map returns after every call of convert has.
func Map[In, Out any](
	ctx context.Context, queueLength int,
	produce func(ctx context.Context, emit func(In) error) error, convert func(In) (Out, error), consume func(Out) error,
) error {
	type result struct {
		value Out
		err   error
	}
	var converters sync.WaitGroup
	defer converters.Wait()
	return Run(ctx, queueLength, func(ctx context.Context, emit func(chan result) error) error {
		return produce(ctx, func(input In) error {
			if ctx.Err() != nil {
				return context.Cause(ctx) // Map would wait for this conversion, and discard it.
			}
			future := make(chan result, 1)
			converters.Go(func() {
				var value Out
				err := recovery.CallIfEnabled(ctx, func() (err error) {
					value, err = convert(input)
					return err
				})
				future <- result{value, err}
			})
			return emit(future)
		})
	}, func(future chan result) error {
		converted := <-future
		if converted.err != nil {
			return converted.err
		}
		return consume(converted.value)
	})
}
