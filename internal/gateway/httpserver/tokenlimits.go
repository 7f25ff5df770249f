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

// limitViolation is a row that the limits of its token refuse.
type limitViolation struct {
	index int
	cause error
}

// findLimitViolations returns the rows that the token of x may neither send nor cancel, in their order. A row that is
// already saved changes nothing, so it passes, and a caller can always learn its outcome.
func (s *Server) findLimitViolations(ctx context.Context, x *exchange, submitted *transfers) ([]limitViolation, error) {
	limits, err := x.getLimits()
	if err != nil || limits == nil {
		return nil, err
	}
	var indexes []int
	for index := range submitted.rows {
		if submitted.checkRowLimits(index, limits, s.Currency) != nil {
			indexes = append(indexes, index)
		}
	}
	if indexes == nil {
		return nil, nil
	}
	term, err := s.waitForTerm(ctx, x)
	if err == nil {
		indexes, err = term.FindUnsavedRows(ctx, submitted.rows, indexes)
	}
	if err != nil && ctx.Err() != nil {
		return nil, dispatch.MarkUnknown(err)
	}
	if err != nil {
		return nil, err
	}
	violations := make([]limitViolation, len(indexes))
	for offset, index := range indexes {
		violations[offset] = limitViolation{index, submitted.checkRowLimits(index, limits, s.Currency)}
	}
	return violations, nil
}

// enforceTokenLimits refuses the whole request for the first result of findLimitViolations.
func (s *Server) enforceTokenLimits(ctx context.Context, x *exchange, submitted *transfers) error {
	violations, err := s.findLimitViolations(ctx, x, submitted)
	if len(violations) == 0 {
		return err
	}
	return s.refuseTransfer(x.attempt.TokenName, submitted.ids[violations[0].index], violations[0].cause)
}

// enforceDecisionLimits refuses the whole request unless limits, which may be nil, allows each of decisions. Each has its Transfer.
func (s *Server) enforceDecisionLimits(tokenName string, limits *access.Limits, decisions []payment.Decision) error {
	if limits == nil {
		return nil
	}
	var reserved payment.Instruction
	for _, decision := range decisions {
		err := reserved.Decode(decision.Transfer)
		if err == nil && limits.Accounts != nil {
			// The creditor may be a private detail.
			err = s.Keyring.OpenEnvelope(decision.Transfer, &reserved)
		}
		if err != nil {
			return fmt.Errorf("check the limits of token %s: %w", tokenName, err)
		}
		if cause := limits.CheckDecision(new(reserved.CopyTransfer()), s.Currency); cause != nil {
			return s.refuseTransfer(tokenName, formatReservation(decision.Reservation), cause)
		}
	}
	return nil
}

// refuseTransfer logs that the payment with subject, an ID or a reservation, exceeds a limit, and returns the response.
func (s *Server) refuseTransfer(tokenName, subject string, cause error) error {
	s.Audit.RecordRefusal(audit.Entry{TokenName: tokenName, Action: audit.ActionRefuseTransfer, Subjects: []string{subject}, Value: cause.Error()})
	return newError(http.StatusForbidden, api.CodeTokenLimitExceeded, fmt.Sprintf("payment %q: %v; %s", subject, cause, earlierRequestNotice))
}
