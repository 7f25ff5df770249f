// Package export writes the accounts and the payments of a member's own replica as CSV.
package export

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"strconv"
	"time"

	"mirova.example/viewsync/internal/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

var accountColumns = []string{"account", "member", "balance"}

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

// Exporter reads one running replica.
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
		return 0, fmt.Errorf("the replica is not running or has not caught up (--offline reads a stopped one): %w", err)
	}
	return lastExecuted, nil
}

// WriteAccounts writes every account as of one point in the order, with balances in minor units.
func (e *Exporter) WriteAccounts(ctx context.Context, output io.Writer) error {
	if _, err := e.waitForReplica(ctx); err != nil {
		return err
	}
	rows := paymentfile.NewCSVWriter(output)
	if err := rows.WriteRow(accountColumns...); err != nil {
		return err
	}
	var record accountRecord
	err := e.Reader.VisitState(ctx, func(encoded []byte) error {
		if err := protocol.Decode(encoded, &record); err != nil {
			return err
		}
		return writeAccount(rows, payment.Account{ID: string(record.id), Member: int(record.member), Balance: record.balance})
	})
	return cmp.Or(err, rows.Flush())
}

func writeAccount(rows *paymentfile.CSVWriter, account payment.Account) error {
	return rows.WriteRow(account.ID, strconv.Itoa(account.Member), strconv.FormatInt(account.Balance, 10))
}

func formatInteger[T ~uint16 | ~uint32 | ~uint64](value T) string {
	return strconv.FormatUint(uint64(value), 10)
}
