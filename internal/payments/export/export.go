// Package export writes the accounts and the payments of a member's own replica as CSV.
package export

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// Exporter reads one running replica.
type Exporter struct {
	Reader      query.ReplicaReader
	Currency    payment.Currency
	MemberNames []string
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

func writeHeader(output io.Writer, columns []string) error {
	rows := paymentfile.NewCSVWriter(output)
	return cmp.Or(rows.WriteRow(columns...), rows.Flush())
}
