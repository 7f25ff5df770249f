package api

import (
	"errors"
	"slices"
)

// The codes of an Error, apart from the ledger's reasons.
const (
	CodeInvalidRequest     = "invalid_request"
	CodeInvalidCursor      = "invalid_cursor"
	CodeUnauthorized       = "unauthorized"
	CodeInsufficientScope  = "insufficient_scope"
	CodeTokenLimitExceeded = "token_limit_exceeded"
	CodeNotFound           = "not_found"
	CodeDayNotClosed       = "day_not_closed"
	CodeUnknownRoute       = "unknown_route"
	CodeMemberRemoved      = "member_removed"
	CodeTooLarge           = "too_large"
	CodeRateLimited        = "rate_limited"
	CodeStaleFence         = "stale_fence"
	CodeStatusSuperseded   = "status_superseded"
	CodeOverloaded         = "overloaded"
	CodeUnavailable        = "unavailable"
	CodeOutcomeUnknown     = "outcome_unknown"
)

// Error is the body of a failed request.
type Error struct {
	HTTPStatus int    `json:"-"`
	Code       string `json:"code"`
	Message    string `json:"message"`
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// HasCode reports whether err wraps an *Error with one of codes.
func HasCode(err error, codes ...string) bool {
	failure, isRefusal := errors.AsType[*Error](err)
	return isRefusal && slices.Contains(codes, failure.Code)
}
