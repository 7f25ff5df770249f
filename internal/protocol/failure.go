package protocol

import (
	"bytes"
	"fmt"

	"mirova.example/viewsync/application"
)

// FailureResultSize is the size of the result that every instruction of a request gets if the application
// violates its contract. No application result has that size.
const FailureResultSize = application.MaxResultSize + 1

// NewFailureResult returns cause, which is ASCII and equal on every replica, padded or cut to FailureResultSize.
func NewFailureResult(cause string) []byte {
	return fmt.Appendf(nil, "%-*.*s", FailureResultSize, FailureResultSize, cause)
}

// DecodeFailureResult returns the cause if result comes from NewFailureResult.
func DecodeFailureResult(result []byte) (cause string, isFailure bool) {
	if len(result) != FailureResultSize {
		return "", false
	}
	return string(bytes.TrimSpace(result)), true
}
