package bench

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/valyala/fasthttp"

	"mirova.example/viewsync/internal/payments/api"
)

// responseTimeout exceeds the time after which a running gateway answers "outcome unknown".
const responseTimeout = 30 * time.Second

// gatewayConnection posts requests over one connection, on the caller's goroutine and with reused buffers. A call
// through api.Client costs as much CPU time as the gateway's own work, which distorts a measurement on a shared machine.
type gatewayConnection struct {
	endpoint api.Endpoint
	// fencingToken is shared by the connections to one gateway.
	fencingToken *atomic.Pointer[string]

	// socket is nil before the first call and after a failure.
	socket       net.Conn
	stopWatching func() bool
	buffers      *bufio.ReadWriter
	request      fasthttp.Request
	response     fasthttp.Response
}

// setRequest prepares the request of the following calls of postRequest, which are its attempts.
func (c *gatewayConnection) setRequest(path string, body []byte) {
	header := &c.request.Header
	header.Reset()
	header.SetMethod(http.MethodPost)
	header.SetRequestURI(path)
	header.SetHost(c.endpoint.URL.Host)
	header.SetContentType("application/json")
	header.Set("Authorization", c.endpoint.Authorization)
	header.Set(api.FenceHeader, *c.fencingToken.Load())
	if path == api.BatchesPath {
		header.Set(api.BatchSequenceHeader, "0")
	}
	c.request.SetBodyRaw(body)
}

// postRequest returns the body of a response with status 200, which is valid until the next call. It resends the
// request while the gateway responds with a new fencing token. Any other response is an *api.Error.
func (c *gatewayConnection) postRequest(ctx context.Context) ([]byte, error) {
	for {
		err := c.exchangeMessages(ctx)
		if err != nil || c.response.ConnectionClose() {
			c.closeSocket()
		}
		if err != nil || c.response.StatusCode() == http.StatusOK {
			return c.response.Body(), err
		}
		nextToken := string(c.response.Header.Peek(api.FenceHeader))
		if nextToken == "" {
			failure := &api.Error{}
			_ = json.Unmarshal(c.response.Body(), failure) // The status alone decides on a retry.
			failure.HTTPStatus = c.response.StatusCode()
			return nil, failure
		}
		c.fencingToken.Store(&nextToken)
		for _, name := range []string{api.FenceHeader, api.BatchSequenceHeader, api.BusinessDayHeader} {
			if value := c.response.Header.Peek(name); len(value) > 0 {
				c.request.Header.SetBytesV(name, value)
			}
		}
	}
}

func (c *gatewayConnection) exchangeMessages(ctx context.Context) error {
	if c.socket == nil {
		if err := c.openSocket(ctx); err != nil {
			return err
		}
	}
	deadlineErr := c.socket.SetDeadline(time.Now().Add(responseTimeout))
	if err := cmp.Or(deadlineErr, c.request.Write(c.buffers.Writer), c.buffers.Flush()); err != nil {
		return err
	}
	return c.response.Read(c.buffers.Reader)
}

// openSocket connects to the gateway. The end of ctx closes the socket.
func (c *gatewayConnection) openSocket(ctx context.Context) error {
	target := c.endpoint.URL
	dial := new(net.Dialer).DialContext
	if target.Scheme == "https" {
		dial = (&tls.Dialer{Config: c.endpoint.TLSConfig}).DialContext
	}
	socket, err := dial(ctx, "tcp", net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), target.Scheme)))
	if err != nil {
		return err
	}
	c.socket = socket
	c.buffers = bufio.NewReadWriter(bufio.NewReader(socket), bufio.NewWriter(socket))
	c.stopWatching = context.AfterFunc(ctx, func() { _ = socket.Close() })
	return nil
}

func (c *gatewayConnection) closeSocket() {
	if c.socket != nil {
		c.stopWatching()
		_ = c.socket.Close() // No call is in progress.
		c.socket = nil
	}
}
