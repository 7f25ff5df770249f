package gateway

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/payments/gateway/api"
)

const (
	maxHeaderSize     = 8 << 10
	readHeaderTimeout = 5 * time.Second
	idleTimeout       = 2 * time.Minute
	shutdownTimeout   = time.Second
)

// listeners are the bound addresses of a gateway.
type listeners struct {
	apiListener net.Listener
	// adminListener and certificates may be nil.
	adminListener net.Listener
	certificates  *certificateSource
}

// getAdvertisedURL returns where the member's other gateways reach this one.
func getAdvertisedURL(settings config.Settings) (string, error) {
	hostName, err := os.Hostname()
	advertised := cmp.Or(settings.Gateway.AdvertiseAddress, api.GetDialAddress(settings.Listen.Gateway, hostName))
	if settings.Gateway.TLSCertificate != "" {
		return "https://" + advertised, err
	}
	for _, address := range []string{settings.Listen.Gateway, advertised} {
		if !api.IsLoopback(address) {
			return "", fmt.Errorf("gateway address %s is not loopback, so %s must set gateway.tls_certificate and gateway.tls_key", address, config.SettingsFileName)
		}
	}
	return "http://" + advertised, nil
}

func bindListeners(directory *config.Directory, getKey func() ed25519.PrivateKey, options Options) (*listeners, error) {
	limits, err := listener.GetLimits(len(directory.Cluster.Replicas))
	if err != nil {
		return nil, err
	}
	go listener.GrowDescriptorTable(limits.GatewayConnections + limits.OutboxFiles)
	bound := &listeners{}
	var tlsConfig *tls.Config
	if directory.Settings.Gateway.TLSCertificate != "" {
		if bound.certificates, err = newCertificateSource(directory.Settings.Gateway, getKey, options.Health); err != nil {
			return nil, err
		}
		tlsConfig = &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: bound.certificates.getCertificate}
	}
	if bound.apiListener, err = bindAddress(directory.Settings.Listen.Gateway, limits.GatewayConnections, tlsConfig); err != nil || options.AdminAddress == "" {
		return bound, err
	}
	if bound.adminListener, err = bindAddress(options.AdminAddress, limits.AdminConnections, nil); err != nil {
		return nil, errors.Join(err, bound.apiListener.Close())
	}
	return bound, nil
}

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
	if err := <-failures; !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("gateway: %w", err)
	}
	return nil
}
