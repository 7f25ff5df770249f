package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/csvfile"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

var paymentColumns = append([]string{
	"sequence", "index", "member", "id", "debtor", "creditor", "amount", "status", "reason", "time", "debtor_member", "creditor_member", "reference", "purpose",
	"date", "uetr", "end_to_end_id", "instruction_id", "transaction_id", "expected_creditor_member", "checksum", "expires_at", "requires_acceptance",
}, csvfile.DetailColumns...)

// Selection names the blocks First through Last that belong to the business day Date. A zero field excludes no block.
type Selection struct {
	First, Last protocol.Sequence
	Date        payment.Date
}

func (s Selection) getBounds() (first, last protocol.Sequence) {
	return max(s.First, 1), cmp.Or(s.Last, math.MaxUint64)
}

// getDayBounds is getBounds within day.
func (s Selection) getDayBounds(day *payment.Day) (first, last protocol.Sequence) {
	if first, last = s.getBounds(); day.IsClosed {
		last = min(last, protocol.Sequence(day.LastSequence))
	}
	return max(first, protocol.Sequence(day.FirstSequence)), last
}

// readBounds returns the selected blocks that the cluster has saved. It needs a quorum only if the replica has
// not executed the end of the selection.
func (e *Exporter) readBounds(ctx context.Context, selection Selection) (first, last protocol.Sequence, err error) {
	lastExecuted, err := e.waitForReplica(ctx)
	if err != nil {
		return 0, 0, err
	}
	// A stale replica may not know the day yet.
	if first, last, err = e.resolveSelection(ctx, selection); err == nil && last <= lastExecuted {
		return first, last, nil
	} else if err != nil && !errors.Is(err, statement.ErrUnknownDay) {
		return 0, 0, err
	}
	if lastExecuted, err = e.waitForBarrier(ctx); err != nil {
		return 0, 0, err
	}
	first, last, err = e.resolveSelection(ctx, selection)
	return first, min(last, lastExecuted), err
}

func (e *Exporter) resolveSelection(ctx context.Context, selection Selection) (first, last protocol.Sequence, err error) {
	day := &payment.Day{}
	if selection.Date != 0 {
		ctx, cancel := context.WithTimeout(ctx, e.Timeout)
		defer cancel()
		if day, err = statement.ReadDay(ctx, e.Reader.Reader, selection.Date, 0); err != nil {
			return 0, 0, err
		}
	}
	first, last = selection.getDayBounds(day)
	return first, last, nil
}

// WritePayments writes the ordered payments of the selected blocks that were saved before the call.
// After an error the output is a prefix of them.
func (e *Exporter) WritePayments(ctx context.Context, output io.Writer, selection Selection) error {
	first, last, err := e.readBounds(ctx, selection)
	if err != nil {
		return err
	}
	if err := writeHeader(output, paymentColumns); err != nil {
		return err
	}
	scan := query.Scan[[]byte]{Reader: e.Reader.Reader, Timeout: e.Timeout, ConvertPage: e.formatPage}
	if err := scan.Run(ctx, first, last, func(page []byte) error {
		_, err := output.Write(page)
		return err
	}); err != nil {
		return fmt.Errorf("the export is incomplete: %w", err)
	}
	return nil
}

func (e *Exporter) formatPage(blocks []protocol.ExecutedBlock) ([]byte, error) {
	const typicalRowSize = 192
	entries, err := query.ListEntries(blocks)
	if err != nil {
		return nil, err
	}
	buffer := bytes.NewBuffer(make([]byte, 0, typicalRowSize*len(entries)))
	rows := csvfile.NewWriter(buffer)
	err = cmp.Or(writePayments(rows, entries, e.Currency, e.Reader.GetEpochs().Latest().ClusterID, e.Opener), rows.Flush())
	return buffer.Bytes(), err
}

func writePayments(rows *csvfile.Writer, entries []query.Entry, currency payment.Currency, clusterID protocol.Hash, opener payment.Opener) error {
	var instruction payment.Instruction
	row := make([]string, 0, len(paymentColumns))
	for index := range entries {
		entry := &entries[index]
		result, isPayment, err := api.DecodeTransfer(entry, &instruction)
		if isPayment {
			if err := opener.OpenEnvelope(entry.Instruction, &instruction); err != nil {
				return err
			}
			if result.Reason != payment.ReasonNone {
				result.CreditorMember = payment.NoMember
			}
			transfer := instruction.CopyTransfer()
			debtorMember, creditorMember := transfer.Purpose.GetParties(int(entry.Member), &result)
			expectedMember, checksum := "", ""
			if transfer.HasCreditorMember {
				expectedMember = paymentfile.FormatMember(transfer.CreditorMember)
			}
			if result.IsRecorded() {
				checksum = csvfile.ComputeExportChecksum(clusterID, int(entry.Member), api.Position{Sequence: entry.Sequence, Index: entry.Index}, &transfer)
			}
			row = append(row[:0], formatInteger(entry.Sequence), formatInteger(entry.Index), formatInteger(entry.Member),
				transfer.ID, transfer.Debtor, transfer.Creditor, currency.FormatAmount(transfer.Amount), result.Reason.Status(), result.Reason.String(),
				paymentfile.FormatTime(entry.Time.ToTime()), paymentfile.FormatMember(debtorMember), paymentfile.FormatMember(creditorMember),
				transfer.Reference, transfer.Purpose.String(),
				transfer.Date.String(), transfer.UETR, transfer.EndToEndID, transfer.InstructionID, transfer.TransactionID, expectedMember, checksum,
				transfer.ExpiresAt.String(), paymentfile.FormatRequiresAcceptance(transfer.RequiresAcceptance))
			err = rows.WriteRow(csvfile.AppendDetails(row, &transfer.Details, instruction.Envelope.State)...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func formatInteger[T ~uint16 | ~uint32 | ~uint64](value T) string {
	return strconv.FormatUint(uint64(value), 10)
}
