package submit

import (
	"crypto/rand"
	"io"
	"strconv"
	"time"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

// Report writes the outcomes of a file as CSV and, optionally, as a pacs.002 status report.
type Report struct {
	SettledCount  int
	RejectedCount int

	rows     *paymentfile.CSVWriter
	statuses *paymentfile.StatusReportWriter
}

// NewReport begins a report. statusOutput may be nil.
func NewReport(csvOutput, statusOutput io.Writer) (report *Report, err error) {
	report = &Report{rows: paymentfile.NewCSVWriter(csvOutput)}
	if statusOutput != nil {
		if report.statuses, err = paymentfile.NewStatusReportWriter(statusOutput, rand.Text(), time.Now()); err != nil {
			return nil, err
		}
	}
	return report, report.rows.WriteRow("id", "status", "reason", "sequence", "index")
}

// WriteBatch adds the outcomes of batch, and flushes the CSV rows.
func (r *Report) WriteBatch(batch Batch) error {
	for index, outcome := range batch.Outcomes {
		if outcome.Status == payment.StatusSettled {
			r.SettledCount++
		} else {
			r.RejectedCount++
		}
		var position api.Position
		var sequenceText, indexText string
		if outcome.Position != nil {
			position = *outcome.Position
			sequenceText, indexText = strconv.FormatUint(uint64(position.Sequence), 10), strconv.FormatUint(uint64(position.Index), 10)
		}
		if err := r.rows.WriteRow(outcome.ID, outcome.Status, outcome.Reason, sequenceText, indexText); err != nil {
			return err
		}
		if r.statuses == nil {
			continue
		}
		if err := r.statuses.WriteStatus(batch.Payments[index], outcome.GetReason(), uint64(position.Sequence), position.Index); err != nil {
			return err
		}
	}
	return r.rows.Flush()
}

// Close completes the report. It does not close the outputs.
func (r *Report) Close() error {
	if err := r.rows.Flush(); err != nil || r.statuses == nil {
		return err
	}
	return r.statuses.Close()
}
