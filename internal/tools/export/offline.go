package export

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"mirova.example/viewsync/internal/payments/csvfile"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/tools/audit"
	"mirova.example/viewsync/payment"
)

// OfflineExporter reads one stopped replica by auditing it, so it needs no quorum.
type OfflineExporter struct {
	Replica     audit.Replica
	Ledger      *ledger.Ledger
	Currency    payment.Currency
	MemberNames []string
	Opener      payment.Opener
}

// rebuildLedger audits the replica, which gives Ledger the state of its last committed block. It returns the members' names then.
func (e *OfflineExporter) rebuildLedger(ctx context.Context) (memberNames []string, _ error) {
	report, err := e.Replica.VerifyAfterGaps(ctx, e.Ledger)
	if err != nil {
		return nil, err
	}
	return addParticipantNames(e.MemberNames, report.Committee, report.Participants.ListEntries()), nil
}

// WriteSettings writes the members' acceptance modes and settlement accounts as of the replica's last committed block.
func (e *OfflineExporter) WriteSettings(ctx context.Context, output io.Writer) error {
	memberNames, err := e.rebuildLedger(ctx)
	if err != nil {
		return err
	}
	rows := csvfile.NewWriter(output)
	if err := rows.WriteRow("member", "member_name", "acceptance_mode", "bank_code", "settlement_account"); err != nil {
		return err
	}
	for _, setting := range e.Ledger.ListMemberSettings() {
		mode := ""
		if setting.BankCode == "" {
			mode = setting.Mode.String()
		}
		if err := rows.WriteRow(strconv.Itoa(setting.Member), memberNames[setting.Member], mode, setting.BankCode, setting.SettlementAccount); err != nil {
			return err
		}
	}
	return rows.Flush()
}

// WriteAccounts writes every account as of the replica's last committed block, once the audit has passed.
func (e *OfflineExporter) WriteAccounts(ctx context.Context, output io.Writer) error {
	memberNames, err := e.rebuildLedger(ctx)
	if err != nil {
		return err
	}
	rows := csvfile.NewWriter(output)
	if err := rows.WriteRow(accountColumns...); err != nil {
		return err
	}
	for account := range e.Ledger.ListAccounts() {
		if err := writeAccount(rows, account, memberNames); err != nil {
			return err
		}
	}
	return rows.Flush()
}

// WritePayments writes the ordered payments of the selected blocks that the replica has committed.
// It writes during the audit, so the output is valid only if there is no error.
func (e *OfflineExporter) WritePayments(ctx context.Context, output io.Writer, selection Selection) error {
	if selection.Date == payment.CurrentDay {
		return statement.ErrNoCurrentDay
	}
	rows := csvfile.NewWriter(output)
	if err := rows.WriteRow(paymentColumns...); err != nil {
		return err
	}
	replica := e.Replica
	first, last := selection.getBounds()
	replica.OnExecuted = func(block *protocol.FullBlock, results protocol.BlockResults) error {
		if block.Block.Sequence < first || block.Block.Sequence > last || selection.Date != 0 && !e.Ledger.IsBlockOfDay(uint64(block.Block.Sequence), selection.Date) {
			return nil
		}
		entries, err := query.AppendBlockEntries(nil, block, results)
		if err != nil {
			return err
		}
		return writePayments(rows, entries, e.Currency, replica.Committee.ClusterID, e.Opener)
	}
	report, err := replica.VerifyAfterGaps(ctx, e.Ledger)
	day := &payment.Day{}
	if err == nil && selection.Date != 0 {
		day, err = statement.ResolveDay(replica.Committee, e.Ledger.GetDay(selection.Date), selection.Date)
	}
	if err != nil {
		return err
	}
	if first, last := selection.getDayBounds(day); first <= min(last, report.LastSkipped) {
		return fmt.Errorf("blocks %d to %d cannot be read in full because archive files are absent or the backfill has not ended; complete the history, or export from sequence %d",
			first, report.LastSkipped, report.LastSkipped+1)
	} else if last > report.LastSequence && (selection.Last != 0 || selection.Date != 0) {
		return fmt.Errorf("the replica's history ends at block %d, before the end of the selection; --from-sequence %d alone exports the part that it holds",
			report.LastSequence, first)
	}
	return rows.Flush()
}
