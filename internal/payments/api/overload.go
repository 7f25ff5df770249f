package api

import (
	"fmt"
	"net/http"
)

// NewOverloadedError returns the response to a request that a limit of the gateway has refused without any effect.
func NewOverloadedError(cause error) error {
	return &Error{
		HTTPStatus: http.StatusServiceUnavailable,
		Code:       CodeOverloaded,
		Message:    fmt.Sprintf("this request was not accepted; retry later: %v", cause),
	}
}
