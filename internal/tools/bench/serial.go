package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"

	"mirova.example/viewsync/internal/payments/api"
)

func newSerialTransport(tlsConfig *tls.Config) http.RoundTripper {
	return &serialTransport{tlsConfig: tlsConfig}
}

// serialTransport makes each call on the caller's goroutine, over one connection. It serves one goroutine and no
// call that streams, and saves the two goroutines that http.Transport runs for each connection.
type serialTransport struct {
	tlsConfig *tls.Config
	// connection is nil before the first call and after a failure.
	connection net.Conn
	buffers    *bufio.ReadWriter
}

// RoundTrip implements http.RoundTripper.
func (t *serialTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.connection == nil {
		dial := new(net.Dialer).DialContext
		if request.URL.Scheme == "https" {
			dial = (&tls.Dialer{Config: t.tlsConfig}).DialContext
		}
		connection, err := dial(request.Context(), "tcp", net.JoinHostPort(request.URL.Hostname(), cmp.Or(request.URL.Port(), request.URL.Scheme)))
		if err != nil {
			return nil, err
		}
		t.connection, t.buffers = connection, bufio.NewReadWriter(bufio.NewReader(connection), bufio.NewWriter(connection))
	}
	connection := t.connection
	stop := context.AfterFunc(request.Context(), func() { _ = connection.Close() })
	response, err := t.exchangeMessages(request)
	if !stop() || err != nil || response.Close {
		t.CloseIdleConnections()
	}
	return response, err
}

func (t *serialTransport) exchangeMessages(request *http.Request) (*http.Response, error) {
	if err := cmp.Or(request.Write(t.buffers.Writer), t.buffers.Flush()); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(t.buffers.Reader, request)
	if err != nil {
		return nil, err
	}
	body, err := api.ReadBody(response.Body, response.ContentLength)
	if err := cmp.Or(err, response.Body.Close()); err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// CloseIdleConnections is called by http.Client.CloseIdleConnections.
func (t *serialTransport) CloseIdleConnections() {
	if t.connection != nil {
		_ = t.connection.Close() // No call is in progress.
		t.connection = nil
	}
}
