package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/httpserver/poller"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/idlegate"
)

const (
	maxHeaderSize = 8 << 10
	// idleTimeout also applies before the first call, because connection pools dial ahead of their need. A full
	// listener closes such connections sooner.
	idleTimeout        = 2 * time.Minute
	adminHeaderTimeout = 5 * time.Second
	shutdownTimeout    = time.Second
	// maxInitialDescriptors bounds the kernel memory that the descriptor table takes before it is needed.
	maxInitialDescriptors = 1 << 16
)

// listeners are the bound addresses of a gateway.
type listeners struct {
	// apiListener is apiConnections, with TLS if that is configured.
	apiListener    net.Listener
	apiConnections *listener.Queueing
	// adminListener and certificates may be nil.
	adminListener net.Listener
	certificates  *certificateSource
}

// GetAdvertisedURL returns where the member's other gateways reach this one.
func GetAdvertisedURL(settings config.Settings) (string, error) {
	hostName, err := os.Hostname()
	advertised := cmp.Or(settings.Gateway.AdvertiseAddress, api.GetDialAddress(settings.Listen.Gateway, hostName))
	if settings.Gateway.TLSCertificate != "" {
		return "https://" + advertised, err
	}
	for _, address := range []string{settings.Listen.Gateway, advertised} {
		if !api.IsLoopback(address) {
			return "", fmt.Errorf("%w: gateway address %s is not loopback, so %s must set gateway.tls_certificate and gateway.tls_key", config.ErrInvalidFile, address, config.SettingsFileName)
		}
	}
	return "http://" + advertised, nil
}

func bindListeners(parts *Config, idleGate *idlegate.Gate) (_ *listeners, err error) {
	settings := &parts.Directory.Settings
	getLimits := func() listener.Limits { return listener.GetLimits(parts.Client.GetEpochs()) }
	go listener.GrowDescriptorTable(maxInitialDescriptors)
	bound := &listeners{}
	if settings.Gateway.TLSCertificate != "" {
		if bound.certificates, err = newCertificateSource(settings.Gateway, parts.Client.GetPrivateKey, parts.Health); err != nil {
			return nil, err
		}
	}
	socket, err := net.Listen("tcp", settings.Listen.Gateway)
	if err != nil {
		return nil, fmt.Errorf("gateway: %w", err)
	}
	if parts.IsReplicaCaughtUp != nil {
		socket = newFairStartupListener(socket.(*net.TCPListener), parts.hasStarted, parts.IsReplicaCaughtUp, func() int {
			return bound.apiConnections.GetLimit() - bound.apiConnections.CountConnections()
		})
	}
	bound.apiConnections = listener.NewQueueing(poller.WrapListener(socket), func() int { return getLimits().GatewayConnections })
	registerConnectionMetrics(parts.Health.Metrics, bound.apiConnections)
	if bound.apiListener = bound.apiConnections; bound.certificates != nil {
		bound.apiListener = tls.NewListener(newHandshakeListener(bound.apiConnections, idleGate), bound.certificates.newTLSConfig())
	}
	if parts.AdminAddress != "" {
		if socket, err = net.Listen("tcp", parts.AdminAddress); err != nil {
			return nil, errors.Join(fmt.Errorf("gateway: %w", err), bound.closeListeners())
		}
		bound.adminListener = listener.Limit(socket, func() int { return getLimits().AdminConnections })
	}
	return bound, nil
}

func (l *listeners) closeListeners() error {
	if l.adminListener == nil {
		return l.apiListener.Close()
	}
	return errors.Join(l.apiListener.Close(), l.adminListener.Close())
}

// Run serves until ctx ends. Requests that are waiting then get "outcome unknown".
func (s *Server) Run(ctx context.Context) error {
	s.Logger.Info("gateway listening", "address", s.apiListener.Addr())
	group, ctx := errgroup.WithContext(ctx)
	apiServer := newHTTPServer(ctx, meterInput(s.newHandler()), idleTimeout, s.Logger)
	apiServer.ConnState = listener.TrackHeaders
	enableHTTP2(apiServer)
	group.Go(func() error { return serveHTTP(ctx, apiServer, s.apiListener, s.poller) })
	group.Go(func() error {
		s.poller.Run(ctx)
		return nil
	})
	if s.adminListener != nil {
		group.Go(func() error {
			return serveHTTP(ctx, newHTTPServer(ctx, s.newAdminHandler(), adminHeaderTimeout, s.Logger), s.adminListener)
		})
	}
	if s.certificates != nil {
		go s.certificates.followFiles(ctx)
	}
	reportOverflows(ctx, s.Health, s.apiConnections)
	return errors.Join(group.Wait(), s.idleGate.Close())
}

// GetAdminAddress returns the bound form of Config.AdminAddress, which must be set.
func (s *Server) GetAdminAddress() net.Addr { return s.adminListener.Addr() }

func addConnectionToContext(ctx context.Context, accepted net.Conn) context.Context {
	return listener.AddToContext(poller.AddToContext(ctx, accepted))
}

// newHTTPServer returns a server whose requests end with ctx.
func newHTTPServer(ctx context.Context, handler http.Handler, headerTimeout time.Duration, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           logPanics(handler, logger),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       addConnectionToContext,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		MaxHeaderBytes:    maxHeaderSize,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       transferTimeout,
		WriteTimeout:      maxTimeout + transferTimeout,
		IdleTimeout:       idleTimeout,
	}
}

// serveHTTP serves until ctx ends.
func serveHTTP(ctx context.Context, httpServer *http.Server, sources ...net.Listener) error {
	failures := make(chan error, len(sources))
	for _, source := range sources {
		go func() { failures <- httpServer.Serve(source) }()
	}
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
	if err := <-failures; !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("gateway: %w", err)
	}
	return nil
}
