// Package export writes the accounts and the payments of a member's own running replica as CSV.
package export

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"strconv"
	"time"

	"mirova.example/viewsync/internal/gateway/api"
	"mirova.example/viewsync/internal/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// accountRecord is an account as a replica lists it.
type accountRecord struct {
	id      []byte
	member  protocol.ReplicaID
	balance int64
}

func (r *accountRecord) Code(c *protocol.Codec) {
	c.Bytes(&r.id, payment.MaxAccountIDSize)
	protocol.Uint16(c, &r.member)
	protocol.Uint64(c, &r.balance)
}

// EncodeAccounts is the replica's side of WriteAccounts. Each record is valid until the next.
func EncodeAccounts(accounts iter.Seq[payment.Account]) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var record accountRecord
		var encoded []byte
		for account := range accounts {
			record = accountRecord{append(record.id[:0], account.ID...), protocol.ReplicaID(account.Member), account.Balance}
			if encoded = protocol.Append(encoded[:0], &record); !yield(encoded) {
				return
			}
		}
	}
}

// Exporter reads one replica.
type Exporter struct {
	Reader   query.ReplicaReader
	Currency payment.Currency
	// Timeout bounds each wait for the replica to connect, catch up or backfill a block.
	Timeout time.Duration
}

func (e *Exporter) waitForReplica(ctx context.Context) (lastExecuted protocol.Sequence, err error) {
	ctx, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	if lastExecuted, err = e.Reader.ReadLastExecuted(ctx); err != nil {
		return 0, fmt.Errorf("the replica is not running or has not caught up: %w", err)
	}
	return lastExecuted, nil
}

// WriteAccounts writes every account as of one point in the order, with balances in minor units.
func (e *Exporter) WriteAccounts(ctx context.Context, output io.Writer) error {
	if _, err := e.waitForReplica(ctx); err != nil {
		return err
	}
	rows := paymentfile.NewCSVWriter(output)
	if err := rows.WriteRow("account", "member", "balance"); err != nil {
		return err
	}
	var record accountRecord
	err := e.Reader.VisitState(ctx, func(encoded []byte) error {
		if err := protocol.Decode(encoded, &record); err != nil {
			return err
		}
		return rows.WriteRow(string(record.id), formatInteger(record.member), strconv.FormatInt(record.balance, 10))
	})
	return cmp.Or(err, rows.Flush())
}

// WritePayments writes the ordered payments from block first through the replica's last executed block.
func (e *Exporter) WritePayments(ctx context.Context, output io.Writer, first protocol.Sequence) error {
	last, err := e.waitForReplica(ctx)
	if err != nil {
		return err
	}
	rows := paymentfile.NewCSVWriter(output)
	err = rows.WriteRow("sequence", "index", "member", "id", "debtor", "creditor", "amount", "status", "reason")
	for next := max(first, 1); next <= last && err == nil; {
		next, err = e.writePage(ctx, rows, next, last)
	}
	return cmp.Or(err, rows.Flush())
}

func (e *Exporter) writePage(ctx context.Context, rows *paymentfile.CSVWriter, first, last protocol.Sequence) (next protocol.Sequence, err error) {
	ctx, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	entries, next, err := e.Reader.ReadEntries(ctx, first, last)
	if err != nil {
		return 0, fmt.Errorf("the export is incomplete: %w", err)
	}
	for index := range entries {
		ordered, err := api.DecodeEntry(&entries[index], e.Currency)
		if err == nil && ordered != nil {
			err = rows.WriteRow(formatInteger(ordered.Sequence), formatInteger(ordered.Index), formatInteger(ordered.Member),
				ordered.ID, ordered.Debtor, ordered.Creditor, ordered.Amount, ordered.Status, ordered.Reason)
		}
		if err != nil {
			return 0, err
		}
	}
	return next, nil
}

func formatInteger[T ~uint16 | ~uint32 | ~uint64](value T) string {
	return strconv.FormatUint(uint64(value), 10)
}
