package gateway

import (
	"context"
	"encoding/base64"
	"errors"
	"slices"

	"mirova.example/viewsync/internal/gateway/submitter"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// rowMark is what an earlier attempt of a batch has decided about one row.
type rowMark byte

const (
	markNone rowMark = iota
	markDuplicateID
	markAmbiguousOriginal
	// markFirstReport means that the row got submitter.StateExecuted in an attempt that reported no outcomes.
	markFirstReport

	markBitCount = 2
	marksPerByte = 8 / markBitCount
)

var markedReasons = map[rowMark]payment.Reason{markDuplicateID: payment.ReasonDuplicateID, markAmbiguousOriginal: payment.ReasonAmbiguousOriginal}

// rowMarks holds the packed rowMark of each row of a batch. The caller receives the marks before any row after a marked
// refusal executes, and sends them with each later attempt, because an expiry removes the record that caused the refusal.
// Those of api.MaxBatchPayments rows fit the 4 KiB that nginx allows for the header of an answer.
// See journal/bugs/w61-retry-after-an-expired-id.md.
type rowMarks []byte

type rowMarksKey struct{}

// getRowMarks returns nil unless the caller in ctx keeps marks.
func getRowMarks(ctx context.Context) *rowMarks {
	marks, _ := ctx.Value(rowMarksKey{}).(*rowMarks)
	return marks
}

func parseRowMarks(text string) (rowMarks, error) {
	if base64.RawURLEncoding.DecodedLen(len(text)) > api.MaxBatchPayments/marksPerByte {
		return nil, errors.New("there are more marks than a batch has rows")
	}
	return base64.RawURLEncoding.DecodeString(text)
}

// restoreMarks sets the mark of each of submissions, and the refusal of each marked row that is not a return.
func (m *rowMarks) restoreMarks(submissions []submission) {
	for index := range min(len(submissions), len(*m)*marksPerByte) {
		current := &submissions[index]
		current.mark = rowMark((*m)[index/marksPerByte] >> (index % marksPerByte * markBitCount) & (1<<markBitCount - 1))
		if reason, isRefused := markedReasons[current.mark]; isRefused && current.Return == nil {
			current.setRefusal(reason)
		}
	}
}

func (m *rowMarks) saveMarks(submissions []submission) {
	*m = make(rowMarks, (len(submissions)+marksPerByte-1)/marksPerByte)
	for index := range submissions {
		mark := submissions[index].mark
		if submissions[index].outcome.State == submitter.StateExecuted {
			mark = markFirstReport
		}
		(*m)[index/marksPerByte] |= byte(mark) << (index % marksPerByte * markBitCount)
	}
}

// errNewMarks ends an attempt that has marked a refusal, before any later row executes.
var errNewMarks = errors.New("the caller must receive the refused rows of the batch")

// executeBatch sets the outcome of each of submissions, unless the caller must first receive new rowMarks.
func (s *server) executeBatch(ctx context.Context, payments []api.Payment, submissions []submission, bodySize int64) (err error) {
	marks := getRowMarks(ctx)
	if marks != nil {
		marks.restoreMarks(submissions)
	}
	mayHaveExecuted := false
	if hasReturns(submissions) {
		mayHaveExecuted, err = s.executeSegments(ctx, payments, submissions, bodySize)
	} else if err = s.markDuplicates(ctx, submissions); err == nil {
		err = s.executeSubmissions(ctx, submissions)
	}
	if errors.Is(err, errNewMarks) {
		marks.saveMarks(submissions)
		return submitter.RequestResend(ctx, mayHaveExecuted)
	}
	// After a fence on a later segment, the resend must give the first report of the earlier ones.
	if _, isFenced := errors.AsType[*submitter.FencedError](err); isFenced && mayHaveExecuted && marks != nil {
		marks.saveMarks(submissions)
	}
	return err
}

// markDuplicates marks the payments of a batch that are duplicates until another payment expires. The last row
// precedes no other, so it needs no mark.
func (s *server) markDuplicates(ctx context.Context, submissions []submission) error {
	if getRowMarks(ctx) == nil {
		return nil
	}
	rows, instructions := selectExecutable(submissions[:len(submissions)-1])
	if len(rows) == 0 {
		return nil
	}
	outcomes, err := s.submitter.FindExpiringDuplicates(ctx, instructions)
	if err != nil {
		return convertSubmitError(err)
	}
	for index, outcome := range outcomes {
		if outcome.State == submitter.StateRefused {
			rows[index].mark, err = markDuplicateID, errNewMarks
		}
	}
	return err
}

// markReturns marks the returns whose refusal an expiry can reverse, and reports whether any mark is new.
func markReturns(submissions []submission) (hasNewMark bool) {
	for _, current := range selectReturns(submissions, func(r *submission) bool { return r.mark == markNone }) {
		switch reason := current.outcome.Reason; {
		case reason == payment.ReasonAmbiguousOriginal:
			current.mark, hasNewMark = markAmbiguousOriginal, true
		case reason == payment.ReasonDuplicateID && submitter.GetPartition(current.conflict) != 0:
			current.mark, hasNewMark = markDuplicateID, true
		}
	}
	return hasNewMark
}

// containsPosition reports whether original is the execution of one of submissions.
func containsPosition(submissions []submission, original *payment.SettledPayment) bool {
	return slices.ContainsFunc(submissions, func(row submission) bool {
		record := row.outcome.Record
		return record != nil && uint64(record.Sequence) == original.Sequence && record.Index == original.Index
	})
}
