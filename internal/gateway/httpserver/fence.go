package httpserver

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// fenceParameter holds the block of a fencing token in the URL of a redirect. In a lookup it is true or false.
const fenceParameter = "fence"

// parseFencingToken accepts 0.SEQUENCE, and the TERM.AGE that a gateway of v0.4.0 issues.
func parseFencingToken(text string) (dispatch.FencingToken, error) {
	termText, sequenceText, _ := strings.Cut(text, ".")
	term, termError := strconv.ParseUint(termText, 16, 64)
	sequence, sequenceError := strconv.ParseInt(sequenceText, 10, 64)
	if termError != nil || sequenceError != nil {
		return dispatch.FencingToken{}, newHeaderError(api.FenceHeader, text, api.InitialFencingToken)
	}
	if term != 0 || sequence < 0 {
		return dispatch.ForeignToken, nil
	}
	return dispatch.FencingToken{IsPresent: true, Sequence: protocol.Sequence(sequence)}, nil
}

func newHeaderError(name, actual, initialValue string) error {
	return newInvalidError(fmt.Errorf("header %s is %.50q, expected %s or the value from a gateway's response", name, actual, initialValue))
}

// parseAttempt returns the fencing token and the pin of a request that changes the ledger.
func parseAttempt(request *http.Request) (attempt dispatch.Attempt, err error) {
	tokenText := request.Header.Get(api.FenceHeader)
	if tokenText != "" {
		attempt.Token, err = parseFencingToken(tokenText)
	} else if request.URL.RawQuery != "" {
		attempt.Token, err = parseFenceParameter(request.URL.Query())
	}
	if err != nil {
		return attempt, err
	}
	attempt.Pin, err = parsePin(request.Header)
	return attempt, err
}

func parseFenceParameter(parameters url.Values) (dispatch.FencingToken, error) {
	sequence, err := parseInteger(parameters, fenceParameter, 0, 0, math.MaxInt64)
	return dispatch.FencingToken{IsPresent: parameters.Has(fenceParameter), Sequence: protocol.Sequence(sequence)}, err
}

func parsePin(header http.Header) (pin dispatch.Pin, err error) {
	pin.BusinessDay, err = payment.ParseDate(header.Get(api.BusinessDayHeader))
	if err != nil {
		return pin, newInvalidError(fmt.Errorf("header %s is %w", api.BusinessDayHeader, err))
	}
	text := cmp.Or(header.Get(api.BatchSequenceHeader), "0")
	sequenceText, suffix, _ := strings.Cut(text, ".")
	marksText, predecessorsText, _ := strings.Cut(suffix, ".")
	sequence, sequenceError := strconv.ParseUint(sequenceText, 10, 64)
	marks, marksError := base64.RawURLEncoding.DecodeString(marksText)
	predecessors, predecessorsError := base64.RawURLEncoding.DecodeString(predecessorsText)
	isTooLong := len(marks) > api.MaxBatchPayments/dispatch.MarksPerByte || len(predecessors) > protocol.MaxReplicas/8+1
	if isTooLong || cmp.Or(sequenceError, marksError, predecessorsError) != nil {
		return pin, newHeaderError(api.BatchSequenceHeader, text, "0")
	}
	pin.Sequence = protocol.Sequence(sequence)
	pin.Marks = dispatch.RowMarks(marks)
	pin.Predecessors = string(predecessors)
	return pin, nil
}

// setResendHeaders gives the caller what its resend after stale needs.
func setResendHeaders(header http.Header, stale *dispatch.StaleError) {
	header.Set(api.FenceHeader, fmt.Sprintf("0.%d", stale.Sequence))
	setPinHeaders(header, stale.Pin)
}

func setPinHeaders(header http.Header, pin dispatch.Pin) {
	if pin.Sequence != 0 || pin.Marks != "" {
		marks := base64.RawURLEncoding.EncodeToString([]byte(pin.Marks))
		predecessors := base64.RawURLEncoding.EncodeToString([]byte(pin.Predecessors))
		header.Set(api.BatchSequenceHeader, strings.TrimRight(fmt.Sprintf("%d.%s.%s", pin.Sequence, marks, predecessors), "."))
	}
	if pin.BusinessDay != 0 {
		header.Set(api.BusinessDayHeader, pin.BusinessDay.String())
	}
}

// adoptPin keeps the pin of a batch whose caller keeps none, so that this gateway's own repeats keep its order.
func (x *exchange) adoptPin(pin dispatch.Pin) (isAdopted bool) {
	header := x.request.Header
	isKeptByCaller := header.Get(api.FenceHeader) != "" && header.Get(api.BatchSequenceHeader) != ""
	isFirstPin := x.attempt.NeedsPin && !isKeptByCaller
	hasNewMarks := x.attempt.IsPinAdopted && pin.Marks != x.attempt.Pin.Marks
	if pin.Sequence == 0 || !isFirstPin && !hasNewMarks {
		return false
	}
	x.attempt.IsPinAdopted = true
	x.attempt.Pin = pin
	x.attempt.NeedsPin = false
	setPinHeaders(header, pin)
	return true
}

// refuseStale returns 412, or a redirect for a payment without api.FenceHeader, which HTTP libraries follow by themselves.
// A status change gets no redirect, because curl --fail takes that for success.
func (x *exchange) refuseStale(stale *dispatch.StaleError) error {
	message := fmt.Sprintf("this request had no effect: %v; if it is still intended, send it again", stale)
	if x.request.Header.Get(api.FenceHeader) != "" || x.request.Method != http.MethodPost {
		token := x.writer.Header().Get(api.FenceHeader)
		return newError(http.StatusPreconditionFailed, api.CodeStaleFence, fmt.Sprintf("%s with the header %s: %s", message, api.FenceHeader, token))
	}
	parameters := x.request.URL.Query()
	parameters.Set(fenceParameter, fmt.Sprint(stale.Sequence))
	// A relative reference keeps a prefix that a proxy has removed from the path.
	location := path.Base(x.request.URL.Path) + "?" + parameters.Encode()
	x.writer.Header().Set("Location", location)
	return newError(http.StatusTemporaryRedirect, api.CodeStaleFence, fmt.Sprintf("%s to %s, as curl --location does", message, location))
}
