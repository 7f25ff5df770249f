package api

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
)

// This file holds what a client needs only while gateways of v0.4.0, whose protocol version is 4, may still run.

// version4ErrorCodes lists the codes that a v0.4.0 gateway sends with each HTTP status.
var version4ErrorCodes = map[int][]string{
	http.StatusBadRequest:   {CodeInvalidRequest, CodeInvalidCursor},
	http.StatusUnauthorized: {CodeUnauthorized},
	http.StatusForbidden:    {CodeInsufficientScope, "not_authorized"},
	http.StatusNotFound:     {CodeNotFound, CodeUnknownRoute, "unknown_account"},
	http.StatusConflict: {
		CodeDayNotClosed, CodeStatusSuperseded, "account_closed", "account_not_empty", "ambiguous_account",
		"account_exists", "account_limit", "invalid_iban", "bank_code_not_owned",
	},
	http.StatusGone:                  {CodeMemberRemoved},
	http.StatusPreconditionFailed:    {CodeStaleFence},
	http.StatusRequestEntityTooLarge: {CodeTooLarge},
	http.StatusTooManyRequests:       {CodeRateLimited},
	http.StatusServiceUnavailable:    {CodeOverloaded, CodeUnavailable},
	http.StatusGatewayTimeout:        {CodeOutcomeUnknown},
}

// version4NotFoundPattern matches every message that a v0.4.0 gateway sends with CodeNotFound.
var version4NotFoundPattern = regexp.MustCompile(`^no (recorded or pending )?payment |business day`)

// isVersion4Error reports whether a v0.4.0 gateway, which sends no GatewayStatusHeader, can refuse a request that has
// method with failure.
func isVersion4Error(failure *Error, method string) bool {
	// Many other servers use this code too, and a caller that believed one of them would pay again under a new ID.
	if failure.Code == CodeNotFound && (method != http.MethodGet || !version4NotFoundPattern.MatchString(failure.Message)) {
		return false
	}
	return slices.Contains(version4ErrorCodes[failure.HTTPStatus], failure.Code)
}

// explainUnknownRoute names the cause if a v0.4.0 gateway has refused a cancellation, and otherwise returns err.
func explainUnknownRoute(request *Request, err error) error {
	if request.Path == CancellationsPath && HasCode(err, CodeUnknownRoute) {
		return fmt.Errorf("the gateway runs v0.4.0, which cannot cancel; upgrade it: %w", err)
	}
	return err
}
