package export

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"mirova.example/viewsync/internal/audit"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// OfflineExporter reads one stopped replica by auditing it, so it needs no quorum.
type OfflineExporter struct {
	Replica     audit.Replica
	Ledger      *ledger.Ledger
	Currency    payment.Currency
	MemberNames []string
}

// WriteAccounts writes every account as of the replica's last committed block, once the audit has passed.
func (e *OfflineExporter) WriteAccounts(ctx context.Context, output io.Writer) error {
	if _, err := e.Replica.VerifyReplica(ctx, e.Ledger); err != nil {
		return err
	}
	rows := paymentfile.NewCSVWriter(output)
	if err := rows.WriteRow(accountColumns...); err != nil {
		return err
	}
	for account := range e.Ledger.ListAccounts() {
		if err := writeAccount(rows, account, e.MemberNames); err != nil {
			return err
		}
	}
	return rows.Flush()
}

// WritePayments writes the ordered payments from block first through the replica's last committed
// block. It writes during the audit, so the output is valid only if there is no error.
func (e *OfflineExporter) WritePayments(ctx context.Context, output io.Writer, first protocol.Sequence) error {
	rows := paymentfile.NewCSVWriter(output)
	if err := rows.WriteRow(paymentColumns...); err != nil {
		return err
	}
	replica, next := e.Replica, max(first, 1)
	requireExecuted := func(through protocol.Sequence) error {
		if through < next {
			return nil
		}
		return fmt.Errorf("blocks %d to %d cannot be executed again because archive files are absent; restore them, or export from sequence %d",
			next, through, through+1)
	}
	replica.OnExecuted = func(block *protocol.FullBlock, results protocol.BlockResults) error {
		if block.Block.Sequence != next {
			return requireExecuted(block.Block.Sequence - 1)
		}
		next++
		entries, err := query.AppendBlockEntries(nil, block, results)
		if err != nil {
			return err
		}
		return writePayments(rows, entries, e.Currency)
	}
	report, err := replica.VerifyReplica(ctx, e.Ledger)
	if err != nil {
		return err
	}
	return cmp.Or(requireExecuted(report.LastSequence), rows.Flush())
}
