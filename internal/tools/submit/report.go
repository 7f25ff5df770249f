package submit

import (
	"crypto/rand"
	"fmt"
	"io"
	"strconv"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/csvfile"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

// Summary counts the outcomes of a file. Each payment is in one count.
type Summary struct {
	settledCount, rejectedCount                 int
	repeatedSettledCount, repeatedRejectedCount int
	unknownCount                                int
	cancelledCount                              int
}

// AddOutcome counts outcome.
func (s *Summary) AddOutcome(outcome *api.Outcome) {
	switch isSettled := outcome.Status == payment.StatusSettled; {
	case outcome.Status == api.StatusUnknown:
		s.unknownCount++
	case outcome.Reason == payment.ReasonCancelled.String():
		s.cancelledCount++
	case outcome.Repeated && isSettled:
		s.repeatedSettledCount++
	case outcome.Repeated:
		s.repeatedRejectedCount++
	case isSettled:
		s.settledCount++
	default:
		s.rejectedCount++
	}
}

func (s *Summary) String() string {
	text := fmt.Sprintf("%d settled, %d rejected", s.settledCount, s.rejectedCount)
	if count := s.repeatedSettledCount + s.repeatedRejectedCount; count > 0 {
		text += fmt.Sprintf(", %d repeated (not executed again; first outcomes: settled %d, rejected %d)",
			count, s.repeatedSettledCount, s.repeatedRejectedCount)
	}
	if s.cancelledCount > 0 {
		text += fmt.Sprintf(", %d cancelled", s.cancelledCount)
	}
	if s.unknownCount > 0 {
		text += fmt.Sprintf(", %d unknown", s.unknownCount)
	}
	return text
}

// CheckComplete returns an error if the outcome of any payment is unknown.
func (s *Summary) CheckComplete() error {
	if s.unknownCount == 0 {
		return nil
	}
	return fmt.Errorf("outcome unknown for %d of the payments, which have an ID in use or are dated before the duplicate window: this run did not pay them, "+
		"but an earlier one may have; look them up, or check the payment history, before paying them again", s.unknownCount)
}

// CheckUnpaid returns an error unless the outcomes of cancellations show that no payment has settled or can settle.
func (s *Summary) CheckUnpaid() error {
	if count := s.settledCount + s.repeatedSettledCount; count > 0 {
		return fmt.Errorf("%d of the payments had settled, which a cancellation does not undo", count)
	}
	if s.unknownCount > 0 {
		return fmt.Errorf("outcome unknown for %d of the payments, which were not cancelled and may have settled or may still; "+
			"look them up, and cancel them again once their reasons have ended", s.unknownCount)
	}
	return nil
}

// Report writes the outcomes of a file as CSV and, optionally, as a pacs.002 status report.
type Report struct {
	Summary Summary

	rows     *csvfile.Writer
	statuses *iso20022.StatusReportWriter
}

// NewReport begins a report. statusOutput may be nil.
func NewReport(csvOutput, statusOutput io.Writer) (report *Report, err error) {
	report = &Report{rows: csvfile.NewWriter(csvOutput)}
	if statusOutput != nil {
		if report.statuses, err = iso20022.NewStatusReportWriter(statusOutput, rand.Text(), time.Now()); err != nil {
			return nil, err
		}
	}
	return report, report.rows.WriteRow("id", "status", "reason", "sequence", "index", "time", "repeated")
}

// WriteBatch adds the outcomes of batch, and flushes the CSV rows.
func (r *Report) WriteBatch(batch Batch) error {
	for index := range batch.Outcomes {
		if err := r.writeOutcome(&batch.Payments[index], &batch.Outcomes[index]); err != nil {
			return err
		}
	}
	return r.rows.Flush()
}

func (r *Report) writeOutcome(reported *paymentfile.Payment, outcome *api.Outcome) error {
	r.Summary.AddOutcome(outcome)
	var sequenceText, indexText string
	if position := outcome.Position; position != nil {
		sequenceText, indexText = strconv.FormatUint(uint64(position.Sequence), 10), strconv.FormatUint(uint64(position.Index), 10)
	}
	err := r.rows.WriteRow(outcome.ID, outcome.Status, outcome.Reason, sequenceText, indexText,
		paymentfile.FormatTime(outcome.Time), strconv.FormatBool(outcome.Repeated))
	if err != nil || r.statuses == nil {
		return err
	}
	return r.statuses.WriteStatus(reported, iso20022.NewOutcome(outcome))
}

// Close completes the report. It does not close the outputs.
func (r *Report) Close() error {
	if err := r.rows.Flush(); err != nil || r.statuses == nil {
		return err
	}
	return r.statuses.Close()
}
