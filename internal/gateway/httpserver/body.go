package httpserver

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/recovery"
)

// parseParameters returns the query parameters of request. It refuses every input that the endpoint would not
// read: a parameter other than timeout_ms and names, a repeated one, and the body of a GET.
func parseParameters(request *http.Request, names []string) (url.Values, error) {
	if request.Method == http.MethodGet && request.ContentLength != 0 {
		return nil, errors.New("the GET request has a body, expected its input as query parameters")
	}
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	for name, values := range parameters {
		if name != "timeout_ms" && !slices.Contains(names, name) {
			return nil, fmt.Errorf("query parameter %.40q is unknown", name)
		}
		if len(values) > 1 {
			return nil, fmt.Errorf("query parameter %q is repeated", name)
		}
	}
	return parameters, err
}

func receiveBody(writer http.ResponseWriter, request *http.Request, maxSize int64) (body []byte, err error) {
	if err = (&http.MaxBytesError{Limit: maxSize}); request.ContentLength <= maxSize {
		body, err = api.ReadBody(http.MaxBytesReader(writer, request.Body, maxSize), request.ContentLength)
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, fmt.Sprintf("the body has more than %d bytes", maxSize))
	}
	return body, cmp.Or(err, recheckToken(writer))
}

// decodeBody is api.DecodeRequest whose error is a response.
func decodeBody(body []byte, target any) error {
	err := api.DecodeRequest(body, target)
	if err == nil {
		return nil
	}
	if errors.Is(err, api.ErrBatchTooLarge) {
		return newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, api.ErrBatchTooLarge.Error())
	}
	if failure, ok := errors.AsType[*json.SemanticError](err); ok {
		problem := "has the wrong JSON type"
		if errors.Is(err, json.ErrUnknownName) {
			if problem = "is not a known field"; failure.JSONPointer.LastToken() == "creditor_member" {
				problem += "; a request names that member in expected_creditor_member"
			}
		} else if failure.GoType == reflect.TypeFor[string]() {
			problem = "is not a JSON string"
		}
		return newInvalidError(fmt.Errorf("body%.80s %s", failure.JSONPointer, problem))
	}
	return newInvalidError(fmt.Errorf("the body is not valid JSON: %.200s", strings.TrimPrefix(err.Error(), "jsontext: ")))
}

// setCommonHeaders sets the headers of every response to a caller.
func setCommonHeaders(header http.Header, status int) {
	// A proxy's cache would repeat a 404 that is no longer true, and show a payment without checking a token.
	header.Set("Cache-Control", cmp.Or(header.Get("Cache-Control"), "no-store"))
	header.Set(api.GatewayStatusHeader, strconv.Itoa(status))
}

func setContentType(writer http.ResponseWriter, contentType string) {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
}

func writeBody(writer http.ResponseWriter, status int, body any) {
	writeContent(writer, status, "application/json", api.AppendJSONLine(nil, body))
}

// writeContent states the size of content, so that a proxy which speaks HTTP/1.0 detects a truncation. It ignores
// write errors, which mean that the caller has gone. It may keep content.
func writeContent(writer http.ResponseWriter, status int, contentType string, content []byte) {
	if isReadAnswer(writer, status) {
		if err := recheckToken(writer); err != nil {
			writeError(writer, err)
			return
		}
	}
	setContentType(writer, contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
	writer.WriteHeader(status)
	if buffer, isBuffer := writer.(*responseBuffer); isBuffer {
		buffer.response.Body = content
		return
	}
	_, _ = writer.Write(content)
}

func newError(status int, code, message string) error {
	return &api.Error{HTTPStatus: status, Code: code, Message: message}
}

func newInvalidError(cause error) error {
	return newError(http.StatusBadRequest, api.CodeInvalidRequest, cause.Error())
}

// newResponseError reports any error but an *api.Error or a panic as a temporary failure.
func newResponseError(err error) *api.Error {
	if errors.Is(err, recovery.ErrPanic) {
		err = newOutcomeUnknownError(err)
	}
	if failure, isResponse := errors.AsType[*api.Error](err); isResponse {
		return failure
	}
	return &api.Error{HTTPStatus: http.StatusServiceUnavailable, Code: api.CodeUnavailable, Message: err.Error()}
}

func writeError(writer http.ResponseWriter, err error) {
	failure := newResponseError(err)
	if api.IsRetryable(failure) {
		writer.Header().Set("Retry-After", "1")
	}
	writeBody(writer, failure.HTTPStatus, failure)
}
