package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/payments/gateway/api"
)

// readBody decodes a JSON body of at most maxSize bytes.
func readBody(writer http.ResponseWriter, request *http.Request, maxSize int64, target any) error {
	body, err := receiveBody(writer, request, maxSize)
	if err != nil {
		return err
	}
	return decodeBody(body, target)
}

func receiveBody(writer http.ResponseWriter, request *http.Request, maxSize int64) (body []byte, err error) {
	if err = (&http.MaxBytesError{Limit: maxSize}); request.ContentLength <= maxSize {
		body, err = api.ReadBody(http.MaxBytesReader(writer, request.Body, maxSize), request.ContentLength)
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, fmt.Sprintf("the body has more than %d bytes", maxSize))
	}
	return body, err
}

// decodeBody refuses unknown and repeated names and invalid UTF-8, since ignoring or replacing them could
// change a payment.
func decodeBody(body []byte, target any) error {
	err := json.Unmarshal(body, target, json.RejectUnknownMembers(true))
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

func setContentType(writer http.ResponseWriter, contentType string) {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
}

// writeBody ignores write errors, which mean that the caller has gone.
func writeBody(writer http.ResponseWriter, status int, body any) {
	encoded, _ := json.Marshal(body, jsontext.AllowInvalidUTF8(true)) // Every body has a JSON form.
	setContentType(writer, "application/json")
	writer.WriteHeader(status)
	_, _ = writer.Write(append(encoded, '\n'))
}

func newError(status int, code, message string) error {
	return &api.Error{HTTPStatus: status, Code: code, Message: message}
}

func newInvalidError(cause error) error {
	return newError(http.StatusBadRequest, api.CodeInvalidRequest, cause.Error())
}

// writeError reports any error but an *api.Error as a temporary failure.
func writeError(writer http.ResponseWriter, err error) {
	failure, ok := errors.AsType[*api.Error](err)
	if !ok {
		failure = &api.Error{HTTPStatus: http.StatusServiceUnavailable, Code: api.CodeUnavailable, Message: err.Error()}
	}
	if api.IsRetryable(failure) {
		writer.Header().Set("Retry-After", "1")
	}
	writeBody(writer, failure.HTTPStatus, failure)
}
