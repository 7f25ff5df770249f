package httpserver

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
)

// unreadWriter runs duringWrite while its caller does not read.
type unreadWriter struct {
	*httptest.ResponseRecorder
	duringWrite func()
	isAborted   bool
}

func (w *unreadWriter) Write(data []byte) (int, error) {
	w.duringWrite()
	return len(data), nil
}

func (w *unreadWriter) SetWriteDeadline(time.Time) error {
	w.isAborted = true
	return nil
}

func TestEveryLargeResponseIsCharged(t *testing.T) {
	accessLog := access.NewLog(nil, health.NewRegistry(slog.New(slog.DiscardHandler)))
	for size, isCharged := range map[int]bool{maxUnchargedResponseSize: false, maxUnchargedResponseSize + 1: true} {
		responses := &unsentResponses{maxSize: size}
		respond := func(duringWrite func()) (isAborted bool) {
			writer := &unreadWriter{ResponseRecorder: httptest.NewRecorder(), duringWrite: duringWrite}
			logged := &loggedWriter{ResponseWriter: writer, log: accessLog, responses: responses, request: httptest.NewRequest(http.MethodPost, "/", nil)}
			writeContent(logged, http.StatusOK, "application/json", make([]byte, size))
			return writer.isAborted
		}
		isFirstAborted := respond(func() { require.Equal(t, respond(func() {}), false) })
		require.Equal(t, isFirstAborted, isCharged)
		require.Equal(t, responses.size, 0)
	}
}
