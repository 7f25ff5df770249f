// Package idlegate gives new work a lower priority than the goroutines that are runnable or have network input.
//
// Go's scheduler has no priorities, and it polls the network only when a processor has nothing to run, or every 10 ms.
// A goroutine that waits for a pipe becomes runnable by that same poll. So work that passes a Gate starts only once the
// run queues have drained, and together with the readers of all ready sockets. See journal/gateway-priority.md.
package idlegate

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sync/semaphore"
)

// Gate admits one goroutine for each poll of the network, in order of arrival.
type Gate struct {
	// turn is held by the goroutine that uses the pipe, which is otherwise empty.
	turn           *semaphore.Weighted
	reader, writer *os.File
}

// New returns a gate. The caller must call Close.
func New() (*Gate, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	return &Gate{turn: semaphore.NewWeighted(1), reader: reader, writer: writer}, nil
}

// Wait returns once the runtime has polled the network for the caller. It fails after the end of ctx, and after Close.
func (g *Gate) Wait(ctx context.Context) error {
	if err := g.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.turn.Release(1)
	raw, err := g.reader.SyscallConn()
	if err != nil {
		return err
	}
	var signal [1]byte
	var writeError error
	isWritten := false
	// An ordinary Read would find the byte without waiting for the poll.
	waitError := raw.Read(func(uintptr) (isDone bool) {
		if isWritten {
			return true
		}
		isWritten = true
		_, writeError = g.writer.Write(signal[:])
		return writeError != nil
	})
	if err := errors.Join(waitError, writeError); err != nil {
		return err
	}
	_, err = g.reader.Read(signal[:])
	return err
}

// Close releases the pipe.
func (g *Gate) Close() error { return errors.Join(g.reader.Close(), g.writer.Close()) }
