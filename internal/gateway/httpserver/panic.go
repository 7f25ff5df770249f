package httpserver

import (
	"log/slog"
	"net/http"
	"runtime/debug"
)

// logPanics logs a panic of handler as an error. net/http would report it to ErrorLog, which has the debug level because
// any caller can cause its other messages.
func logPanics(handler http.Handler, logger *slog.Logger) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer func() {
			cause := recover()
			if cause == nil {
				return
			}
			if cause != any(http.ErrAbortHandler) {
				logger.Error("an HTTP handler has panicked", "cause", cause, "stack", string(debug.Stack()))
			}
			panic(http.ErrAbortHandler)
		}()
		handler.ServeHTTP(writer, request)
	})
}
