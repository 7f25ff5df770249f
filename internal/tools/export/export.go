// Package export writes the accounts and the payments of a member's own replica as CSV.
package export

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"mirova.example/viewsync/internal/payments/csvfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// Exporter reads one running replica.
type Exporter struct {
	Reader query.ReplicaReader
	// OrderBarrier has the cluster order a request, and returns its block. Everything saved earlier precedes it.
	OrderBarrier func(context.Context) (protocol.Sequence, error)
	Currency     payment.Currency
	MemberNames  []string
	Opener       payment.Opener
	// Timeout bounds each wait for the replica to connect, catch up or backfill a block.
	Timeout time.Duration
}

func (e *Exporter) waitForReplica(ctx context.Context) (lastExecuted protocol.Sequence, err error) {
	ctx, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	if lastExecuted, err = e.Reader.ReadLastExecuted(ctx); err != nil {
		return 0, fmt.Errorf("the replica is not running or has not caught up (--offline reads a stopped one): %w", err)
	}
	return lastExecuted, nil
}

// waitForBarrier returns a sequence that the replica has executed, and that covers everything saved before the call.
// The replica's own status cannot prove that, because it may be cut off from its peers.
func (e *Exporter) waitForBarrier(ctx context.Context) (protocol.Sequence, error) {
	const pollInterval = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	barrier, err := e.OrderBarrier(ctx)
	if err != nil {
		return 0, fmt.Errorf("no quorum confirms that the replica is current (--offline reads a stopped one without a quorum): %w", err)
	}
	for {
		lastExecuted, err := e.Reader.ReadLastExecuted(ctx)
		if err == nil && lastExecuted >= barrier {
			return lastExecuted, nil
		}
		if err = cmp.Or(err, wait.Sleep(ctx, pollInterval)); err != nil {
			return 0, fmt.Errorf("the replica is stale: it has not executed block %d, which the cluster has saved: %w", barrier, err)
		}
	}
}

func writeHeader(output io.Writer, columns []string) error {
	rows := csvfile.NewWriter(output)
	return cmp.Or(rows.WriteRow(columns...), rows.Flush())
}
