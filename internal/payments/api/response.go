package api

import (
	"fmt"
	"net/http"
	"reflect"
	"strconv"

	"github.com/go-json-experiment/json"
)

// InvalidResponseError describes a response that no gateway wrote, or that does not match its request. A proxy may
// have written it after it passed the request on. So it is a transport failure: the request may have taken effect.
type InvalidResponseError struct {
	HTTPStatus int
	Problem    string
}

func (e *InvalidResponseError) Error() string {
	return fmt.Sprintf("the response with status %d is not a gateway's response to this request: %s", e.HTTPStatus, e.Problem)
}

// response is a complete HTTP response, whoever wrote it.
type response struct {
	status int
	header http.Header
	body   []byte
}

func readResponse(received *http.Response) (response, error) {
	body, err := ReadBody(received.Body, received.ContentLength)
	return response{status: received.StatusCode, header: received.Header, body: body}, err
}

func (r *response) newInvalidError(format string, arguments ...any) error {
	return &InvalidResponseError{HTTPStatus: r.status, Problem: fmt.Sprintf(format, arguments...)}
}

// getFailure returns nil if the body may hold the result of a request with method, an *Error for a gateway's
// refusal, and otherwise an *InvalidResponseError.
func (r *response) getFailure(method string) error {
	gatewayStatus := r.header.Get(GatewayStatusHeader)
	if gatewayStatus != "" && gatewayStatus != strconv.Itoa(r.status) {
		return r.newInvalidError("the gateway wrote the status %.10q", gatewayStatus)
	}
	if r.status < http.StatusMultipleChoices {
		return nil
	}
	var decoded struct {
		Code    string `json:"code"`
		Message string `json:"message"`
		Reason  string `json:"reason"`
	}
	if json.Unmarshal(r.body, &decoded) == nil {
		failure := &Error{HTTPStatus: r.status, Code: decoded.Code, Message: decoded.Message}
		switch {
		case r.status == http.StatusConflict && decoded.Reason != "":
			return nil // A refused payment has an Outcome as its body.
		case decoded.Code != "" && gatewayStatus != "", isVersion4Error(failure, method):
			return failure
		}
	}
	return r.newInvalidError("its body begins with %.80q", r.body)
}

// decodeResult stores the body of a response that is no failure in request.Result, and matches it with request.
func (r *response) decodeResult(request *Request) error {
	if request.expectedStatus != 0 && r.status != request.expectedStatus {
		return r.newInvalidError("expected status %d", request.expectedStatus)
	}
	if request.Result == nil {
		return nil
	}
	if report, isXML := request.Result.(*StatusReport); isXML {
		return r.decodeStatusReport(report)
	}
	// Unmarshal would keep the fields that an earlier, invalid response has set.
	if request.resetResult != nil {
		request.resetResult()
	} else {
		reflect.ValueOf(request.Result).Elem().SetZero()
	}
	if err := json.Unmarshal(r.body, request.Result); err != nil {
		return r.newInvalidError("its body begins with %.80q: %.200v", r.body, err)
	}
	if request.MatchResult == nil {
		return nil
	}
	if err := request.MatchResult(); err != nil {
		return r.newInvalidError("%v", err)
	}
	return nil
}
