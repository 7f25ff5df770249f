package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"mirova.example/viewsync/internal/network/listener"
)

const (
	maxHeaderSize     = 8 << 10
	readHeaderTimeout = 5 * time.Second
	idleTimeout       = 2 * time.Minute
	shutdownTimeout   = time.Second
)

// bindAddress returns a listener that makes room beyond connectionLimit by closing connections that have
// shown no token. tlsConfig may be nil.
func bindAddress(address string, connectionLimit int, tlsConfig *tls.Config) (net.Listener, error) {
	bound, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("gateway: %w", err)
	}
	if bound = listener.Limit(bound, connectionLimit); tlsConfig != nil {
		bound = tls.NewListener(bound, tlsConfig)
	}
	return bound, nil
}

// serveHTTP serves until ctx ends, which also ends the context of every call.
func serveHTTP(ctx context.Context, bound net.Listener, handler http.Handler, logger *slog.Logger) error {
	httpServer := &http.Server{
		Handler:           handler,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       listener.AddToContext,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		MaxHeaderBytes:    maxHeaderSize,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       transferTimeout,
		WriteTimeout:      maxTimeout + transferTimeout,
		IdleTimeout:       idleTimeout,
	}
	failures := make(chan error, 1)
	go func() { failures <- httpServer.Serve(bound) }()
	select {
	case err := <-failures:
		return fmt.Errorf("gateway: %w", errors.Join(err, httpServer.Close()))
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if httpServer.Shutdown(shutdownContext) != nil {
		_ = httpServer.Close() // Its only error is that of the listener, which Shutdown has closed.
	}
	<-failures
	return nil
}
