// Package recovery turns a panic on a goroutine that serves a request into an error of that request. net/http recovers
// only the goroutine of a handler, and a panic on any other would end the process, which may also be a replica.
package recovery

import (
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
)

// ErrPanic is the error of a call that has panicked. The call may have had any part of its effect.
var ErrPanic = errors.New("an internal error has interrupted the request; the gateway's log has its cause")

type loggerKey struct{}

// WithLogger returns a context for which Call logs to logger in place of slog.Default.
func WithLogger(ctx context.Context, logger *slog.Logger) context.Context {
	return context.WithValue(ctx, loggerKey{}, logger)
}

// Call returns the result of call. If call panics, it logs the cause and the stack, and returns ErrPanic.
func Call(ctx context.Context, call func() error) (err error) {
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		logger, hasLogger := ctx.Value(loggerKey{}).(*slog.Logger)
		if !hasLogger {
			logger = slog.Default()
		}
		logger.Error("a request has panicked", "cause", cause, "stack", string(debug.Stack()))
		err = ErrPanic
	}()
	return call()
}

// CallIfEnabled is Call under a context from WithLogger, and otherwise lets a panic end the process. It is for code that
// replicas and commands use too.
func CallIfEnabled(ctx context.Context, call func() error) error {
	if ctx.Value(loggerKey{}) == nil {
		return call()
	}
	return Call(ctx, call)
}

// Run is Call for a task without a result.
func Run(ctx context.Context, task func()) error {
	return Call(ctx, func() error {
		task()
		return nil
	})
}
