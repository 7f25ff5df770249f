package httpserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"mirova.example/viewsync/internal/payments/api"
)

const (
	// bodyIdleTimeout is the longest pause inside a body.
	bodyIdleTimeout = 5 * time.Second
	// partialUploadTimeout bounds the wait for budget of an upload that holds some already. Such uploads
	// could otherwise wait for each other.
	partialUploadTimeout = time.Second
)

// upload is a request body with timeouts. Its errors are temporary failures: a body that did not arrive
// says nothing about the request.
type upload struct {
	io.ReadCloser
	controller *http.ResponseController
	deadline   time.Time
	isComplete bool
}

func newUpload(writer http.ResponseWriter, body io.ReadCloser) *upload {
	return &upload{ReadCloser: body, controller: http.NewResponseController(writer), deadline: time.Now().Add(transferTimeout), isComplete: body == http.NoBody}
}

func (u *upload) Read(buffer []byte) (int, error) {
	if u.isComplete {
		return 0, io.EOF
	}
	u.setTimeout(min(bodyIdleTimeout, time.Until(u.deadline)))
	count, err := u.ReadCloser.Read(buffer)
	// At the end of the body, the server clears the deadline.
	if u.isComplete = errors.Is(err, io.EOF); err == nil || u.isComplete {
		return count, err
	}
	return count, newError(http.StatusServiceUnavailable, api.CodeUnavailable, fmt.Sprintf(
		"the body did not arrive within %v, or paused for %v; nothing was sent, so retry: %v", transferTimeout, bodyIdleTimeout, err))
}

// isUploaded reports whether the body of request is an upload that has been read to its end.
func isUploaded(request *http.Request) bool {
	body, isUpload := request.Body.(*upload)
	return isUpload && body.isComplete
}

// limitDiscarding bounds the time for which the server reads the rest of a body after its answer.
func (u *upload) limitDiscarding() {
	if !u.isComplete {
		u.setTimeout(partialUploadTimeout)
	}
}

func (u *upload) setTimeout(timeout time.Duration) {
	_ = u.controller.SetReadDeadline(time.Now().Add(timeout)) // It fails only if the connection is closed.
}

// discardRefusedBody reads the rest of a call that is refused for overload. Closing a connection with unread input
// resets it, and a caller that is still sending would lose the answer.
func discardRefusedBody(request *http.Request, err error) {
	if failure, ok := errors.AsType[*api.Error](err); ok && failure.Code == api.CodeOverloaded {
		_, _ = io.CopyN(io.Discard, request.Body, maxBatchBodySize+1) // The refusal stands after any failure.
	}
}

// extendDeadline returns ctx, which is that of an endpoint for request, with a deadline that is later by extension.
func extendDeadline(ctx context.Context, request *http.Request, extension time.Duration) (context.Context, context.CancelFunc) {
	deadline, _ := ctx.Deadline()
	return context.WithDeadline(context.WithValue(request.Context(), callerKey{}, ctx.Value(callerKey{})), deadline.Add(extension))
}
