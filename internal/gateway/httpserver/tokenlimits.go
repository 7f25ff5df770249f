package httpserver

import (
	"context"
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/audit"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// earlierRequestNotice ends the refusal of a token, which a resend may get although its first attempt has paid.
const earlierRequestNotice = "this request has sent nothing, but an earlier one with the same IDs may have"

// getLimits returns the limits of the caller's token, which a standby may have forwarded.
func (x *exchange) getLimits() (*access.Limits, error) {
	if x.standby != nil {
		return access.DecodeLimits(x.standby.GetLimits())
	}
	return x.caller.GetLimits(), nil
}

// checkRowLimits returns an error unless limits, which may be nil, allows the row at index.
func (t *transfers) checkRowLimits(index int, limits *access.Limits, currency payment.Currency) error {
	if limits == nil {
		return nil
	}
	if t.returns != nil && t.returns[index] != nil {
		request := t.returns[index]
		return limits.CheckTransfer(&payment.Transfer{Debtor: request.Debtor, Amount: request.Amount}, currency)
	}
	return limits.CheckTransfer(new(t.rows[index].DecodeTransfer()), currency)
}

// enforceTokenLimits refuses the whole request if a row exceeds the limits of its token. A row that is already saved and
// a cancellation move no money, so they pass, and a caller can always learn an outcome.
func (s *Server) enforceTokenLimits(ctx context.Context, x *exchange, submitted *transfers) error {
	limits, err := x.getLimits()
	if err != nil || limits == nil || x.attempt.IsCancellation {
		return err
	}
	var violatingIndexes []int
	for index := range submitted.rows {
		if submitted.checkRowLimits(index, limits, s.Currency) != nil {
			violatingIndexes = append(violatingIndexes, index)
		}
	}
	if violatingIndexes == nil {
		return nil
	}
	index := -1
	term, err := s.waitForTerm(ctx, x)
	if err == nil {
		index, err = term.FindUnsavedRow(ctx, submitted.rows, violatingIndexes)
	}
	if err != nil && ctx.Err() != nil {
		return dispatch.MarkUnknown(err)
	}
	if err != nil || index < 0 {
		return err
	}
	violation := submitted.checkRowLimits(index, limits, s.Currency)
	s.Audit.RecordRefusal(audit.Entry{TokenName: x.attempt.TokenName, Action: audit.ActionRefuseTransfer, Subjects: []string{submitted.ids[index]}, Value: violation.Error()})
	return newError(http.StatusForbidden, api.CodeTokenLimitExceeded, fmt.Sprintf("payment %q: %v; %s", submitted.ids[index], violation, earlierRequestNotice))
}
