package admin

import (
	"log/slog"
	"net/http"
	"time"

	"mirova.example/viewsync/internal/network/listener"
)

// Limits of one connection. docs/internals/health.md lists them.
const (
	maxHeaderSize = 8 << 10
	readTimeout   = 5 * time.Second
	writeTimeout  = 30 * time.Second
	idleTimeout   = 2 * time.Minute
)

// NewServer returns the server of the admin address, for a listener from listener.Limit.
func NewServer(handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			// Nobody is authenticated, so a request only moves its connection to the end of the eviction order.
			listener.Protect(request.Context())()
			handler.ServeHTTP(response, request)
		}),
		ConnContext:    listener.AddToContext,
		MaxHeaderBytes: maxHeaderSize,
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		ErrorLog:       slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
}
