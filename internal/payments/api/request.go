package api

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"mirova.example/viewsync/payment"
)

// The paths of the endpoints that take payments.
const (
	PaymentsPath      = "/v1/payments"
	BatchesPath       = "/v1/payment-batches"
	CancellationsPath = "/v1/cancellations"
)

// Request is one request with all its attempts, which may go to different gateways but may not be concurrent.
type Request struct {
	Method string
	Path   string
	// Parameters is the query. It may be nil.
	Parameters url.Values
	// Body is nil, an EncodedBatch, a *StatusChange or any other value with a JSON form.
	Body any
	// Result is nil, or a pointer through which each attempt stores the body of its response.
	Result any
	// MatchResult returns an error unless Result is the response to this request. It may be nil.
	MatchResult func() error
	// resetResult precedes the decoding of each response. If it is nil, Result is set to its zero value.
	resetResult func()
	// expectedStatus is the status of a success, or 0 if there are several.
	expectedStatus int
	// isSetting marks a change of the acceptance mode or of a settlement account. settingSequence is 0 until a gateway has issued one.
	isSetting       bool
	settingSequence uint64
}

// SetParameter sets a query parameter for the following attempts.
func (r *Request) SetParameter(name, value string) {
	if r.Parameters == nil {
		r.Parameters = url.Values{}
	}
	r.Parameters.Set(name, value)
}

func (r *Request) getTarget() string {
	if len(r.Parameters) == 0 {
		return r.Path
	}
	return r.Path + "?" + r.Parameters.Encode()
}

// NewReadinessRequest returns a request that succeeds once the gateway can pay.
func NewReadinessRequest() *Request {
	return &Request{Method: http.MethodGet, Path: "/readyz", expectedStatus: http.StatusNoContent}
}

// NewPaymentRequest returns the request that submits a payment, return, funding or defunding.
func NewPaymentRequest(submitted *Payment, outcome *Outcome) *Request {
	request := &Request{Method: http.MethodPost, Path: PaymentsPath, Body: submitted, Result: outcome}
	if submitted.IsLiquidity() {
		request.Path = LiquidityPath
	}
	request.MatchResult = func() error { return matchOutcome(outcome, submitted.ID) }
	return request
}

// NewCancellationRequest returns the request that cancels what NewPaymentRequest submits, unless that has an outcome.
func NewCancellationRequest(submitted *Payment, outcome *Outcome) *Request {
	request := NewPaymentRequest(submitted, outcome)
	request.Path = CancellationsPath
	request.MatchResult = func() error {
		err := matchOutcome(outcome, submitted.ID)
		outcome.ApplyFinalityRule(true)
		return err
	}
	return request
}

// matchOutcome checks a decoded outcome, and applies the rule of finality to it.
func matchOutcome(outcome *Outcome, paymentID string) error {
	if outcome.ID != paymentID {
		return fmt.Errorf("the outcome has the ID %.40q, expected %q", outcome.ID, paymentID)
	}
	err := outcome.checkStatus()
	outcome.ApplyFinalityRule(false)
	return err
}

func (r *Result) checkStatus() error {
	isSettled := r.Status == payment.StatusSettled && r.Reason == ""
	if isSettled || r.Status == payment.StatusRejected || r.Status == StatusUnknown {
		return nil
	}
	return fmt.Errorf("the status %.40q with the reason %.40q is no outcome", r.Status, r.Reason)
}

// NewLookupByID returns the request that finds a payment. A pending payment has only its ID and StatusPending.
func NewLookupByID(paymentID string, found *OrderedPayment) *Request {
	return newLookup("id", paymentID, found, func() bool { return IsSameID(found.ID, paymentID) })
}

// NewLookupByUETR is NewLookupByID for a UETR.
func NewLookupByUETR(uetr string, found *OrderedPayment) *Request {
	return newLookup("uetr", uetr, found, func() bool {
		// Protocol version 1 kept a UETR only as the payment's ID.
		return found.Status == StatusPending || strings.EqualFold(found.UETR, uetr) || strings.EqualFold(found.ID, uetr)
	})
}

// IsSameID reports whether a lookup of one ID may find a payment that is saved under the other.
func IsSameID(first, second string) bool {
	return payment.CleanPaymentID(first) == payment.CleanPaymentID(second)
}

func newLookup(parameter, identifier string, found *OrderedPayment, hasIdentifier func() bool) *Request {
	request := &Request{Method: http.MethodGet, Path: PaymentsPath, Parameters: url.Values{parameter: {identifier}}, Result: found}
	request.MatchResult = func() error {
		switch {
		case !hasIdentifier():
			return fmt.Errorf("the payment %.40q does not have the %s %q", found.ID, parameter, identifier)
		case found.Status == StatusPending:
			return nil
		}
		return found.checkStatus()
	}
	return request
}

// NewAccountRead returns the request that reads the balance and status of an account.
func NewAccountRead(accountID string, account *Account) *Request {
	request := &Request{Method: http.MethodGet, Path: GetAccountPath(accountID), Result: account}
	request.MatchResult = func() error { return matchAccount(account, accountID) }
	return request
}

// NewAccountOpening returns the request that opens an account.
func NewAccountOpening(accountID string, account *Account) *Request {
	request := &Request{Method: http.MethodPost, Path: "/v1/accounts", Body: AccountRequest{Account: accountID}, Result: account}
	request.MatchResult = func() error { return matchAccount(account, accountID) }
	return request
}

func matchAccount(account *Account, accountID string) error {
	if expected := payment.NormalizeAccountID(accountID); account.Account != expected || account.Sequence == 0 {
		return fmt.Errorf("it describes the account %.40q at sequence %d, expected %q", account.Account, account.Sequence, expected)
	}
	return nil
}

// NewCurrentDayRequest returns the request that reads the open business day.
func NewCurrentDayRequest(day *CurrentDay) *Request {
	request := &Request{Method: http.MethodGet, Path: CurrentDayPath, Result: day}
	request.MatchResult = func() error {
		if day.Date == 0 || day.CloseTime.IsZero() {
			return errors.New("it describes no business day")
		}
		return nil
	}
	return request
}
