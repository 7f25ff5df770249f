package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/textfile"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// requestTimeout exceeds the time after which a running gateway answers "outcome unknown".
	requestTimeout = 30 * time.Second
	retryDelay     = 200 * time.Millisecond
	// maxConnections leaves most of a gateway's connections to other programs. Further calls wait for a connection.
	maxConnections = 2048
	// IdleConnectionTimeout releases the connections of a burst, each of which holds a file and buffers in the gateway.
	IdleConnectionTimeout = 2 * time.Second
)

// Client calls one gateway. It is safe for concurrent use.
type Client struct {
	baseURL       string
	authorization string
	httpClient    *http.Client
	// unpooledClient makes a connection for each request. It is nil unless the client certificate can be renewed.
	unpooledClient *http.Client
	tlsConfig      *tls.Config
	// fencingToken holds the gateway's latest value of FenceHeader, or nil.
	fencingToken *atomic.Pointer[string]
}

// IsLoopback reports whether only this machine can reach the host of address, which is host:port.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address) // An invalid address has an empty host, which is not loopback.
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

// NewClient returns a client of the gateway at baseURL or, if that is empty, at the address in the
// member's directory. It trusts the system's roots and the certificate in the member's settings, and presents
// their client certificate.
func NewClient(directory *config.Directory, baseURL string) (*Client, error) {
	token, err := directory.ReadGatewayToken()
	if err != nil {
		return nil, err
	}
	tlsConfig := &tls.Config{}
	scheme := "http"
	if path := directory.Settings.Gateway.TLSCertificate; path != "" {
		scheme = "https"
		if tlsConfig, err = newTLSConfig(path); err != nil {
			return nil, err
		}
	}
	if directory.Settings.Gateway.ClientCertificate != "" {
		certificate := &clientCertificate{settings: directory.Settings.Gateway}
		if _, err := certificate.loadCertificate(); err != nil {
			return nil, err
		}
		tlsConfig.GetClientCertificate = certificate.selectCertificate
	}
	return NewClientWithToken(cmp.Or(baseURL, scheme+"://"+GetDialAddress(directory.Settings.Listen.Gateway, "localhost")), token, tlsConfig)
}

// NewClientWithToken returns a client of the gateway at baseURL. tlsConfig may be nil.
func NewClientWithToken(baseURL, token string, tlsConfig *tls.Config) (*Client, error) {
	transport := &http.Transport{
		TLSClientConfig: tlsConfig, MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections, IdleConnTimeout: IdleConnectionTimeout, DisableCompression: true,
	}
	parsed, err := url.Parse(baseURL)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.RequestURI() != "/" {
		return nil, fmt.Errorf("gateway URL is %q, expected https://HOST:PORT", baseURL)
	}
	if parsed.Scheme == "http" && !IsLoopback(net.JoinHostPort(parsed.Hostname(), parsed.Port())) {
		return nil, fmt.Errorf("gateway URL %s would send the token unencrypted; use https for a host that is not loopback", baseURL)
	}
	created := &Client{
		baseURL: parsed.Scheme + "://" + parsed.Host, authorization: "Bearer " + token,
		httpClient: newHTTPClient(transport), tlsConfig: tlsConfig, fencingToken: new(atomic.Pointer[string]),
	}
	if tlsConfig != nil && tlsConfig.GetClientCertificate != nil {
		unpooled := transport.Clone()
		unpooled.DisableKeepAlives = true
		created.unpooledClient = newHTTPClient(unpooled)
	}
	return created, nil
}

// newHTTPClient follows no redirect. A gateway sends none to a request with FenceHeader. A proxy's could turn a POST
// that has executed into a GET, whose refusal would seem to be that of the POST.
func newHTTPClient(transport http.RoundTripper) *http.Client {
	return &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// WithTransport returns a client of the same gateway that makes its calls through a new transport.
func (c *Client) WithTransport(newTransport func(*tls.Config) http.RoundTripper) *Client {
	copied := *c
	copied.httpClient = newHTTPClient(newTransport(c.tlsConfig))
	return &copied
}

// GetDialAddress returns listenAddress, with hostName in place of a host that means all interfaces.
func GetDialAddress(listenAddress, hostName string) string {
	host, port, _ := net.SplitHostPort(listenAddress) // Loading the settings has validated it.
	if host != "" && !net.ParseIP(host).IsUnspecified() {
		return listenAddress
	}
	return net.JoinHostPort(hostName, port)
}

func newTLSConfig(certificatePath string) (*tls.Config, error) {
	certificate, err := textfile.Read(certificatePath)
	if err != nil {
		return nil, err
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	if !roots.AppendCertsFromPEM(certificate) {
		return nil, fmt.Errorf("%s holds no PEM certificate", certificatePath)
	}
	return &tls.Config{RootCAs: roots}, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// IsRetryable reports whether the same request may succeed later: the gateway was unreachable or busy, or did
// not know the outcome yet, or the response was not the gateway's.
func IsRetryable(err error) bool {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.HTTPStatus == http.StatusTooManyRequests || failure.HTTPStatus >= http.StatusInternalServerError
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !isUntrusted && !errors.Is(err, errBatchRetryTimeout)
}

// Retry repeats call until it succeeds or fails for good. If ctx ends first, it returns the last failure
// that the end of ctx did not cause.
func Retry(ctx context.Context, call func() error) (lastFailure error) {
	for {
		err := call()
		if err == nil || !IsRetryable(err) {
			return err
		}
		if lastFailure == nil || ctx.Err() == nil {
			lastFailure = err
		}
		if wait.Sleep(ctx, retryDelay) != nil {
			return lastFailure
		}
	}
}

// SubmitPayment returns the outcome of one payment.
func (c *Client) SubmitPayment(ctx context.Context, payment Payment) (outcome Outcome, err error) {
	err = c.Send(ctx, NewPaymentRequest(&payment, &outcome))
	return outcome, err
}

// GetPaymentPath returns the path of the payment with paymentID.
func GetPaymentPath(paymentID string) string { return "/v1/payments/" + escapeSegment(paymentID) }

// GetAccountPath returns the path of the account with accountID.
func GetAccountPath(accountID string) string { return "/v1/accounts/" + escapeSegment(accountID) }

// escapeSegment also escapes dots, so that the IDs "." and ".." are not read as relative segments.
func escapeSegment(id string) string { return strings.ReplaceAll(url.PathEscape(id), ".", "%2E") }

// Send makes one attempt of request. A gateway's refusal is an *Error. After any other error, the request may have
// taken effect.
func (c *Client) Send(ctx context.Context, request *Request) error {
	received, err := c.fetchResponse(ctx, request)
	if err != nil {
		return explainUnknownRoute(request, err)
	}
	return received.decodeResult(request)
}

// SendWithRetries is Retry of Send.
func (c *Client) SendWithRetries(ctx context.Context, request *Request) error {
	return Retry(ctx, func() error { return c.Send(ctx, request) })
}

// Call is Send without Request.MatchResult, for a caller that examines the result itself. body and result may be nil.
func (c *Client) Call(ctx context.Context, method, path string, body, result any) error {
	return c.Send(ctx, &Request{Method: method, Path: path, Body: body, Result: result})
}

// fetchResponse makes one attempt of request, and returns a response that is no failure.
func (c *Client) fetchResponse(ctx context.Context, request *Request) (response, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if request.Body == nil {
		return c.exchangeMessages(ctx, request, nil, nil)
	}
	if batch, isEncoded := request.Body.(EncodedBatch); isEncoded {
		if err := batch.beginAttempt(); err != nil {
			return response{}, err
		}
		return c.sendFenced(ctx, request, batch.header, batch.body)
	}
	body, err := json.Marshal(request.Body)
	if err != nil {
		return response{}, err
	}
	if change, isStatusChange := request.Body.(*StatusChange); isStatusChange {
		return c.sendSequenced(ctx, request, &change.sequence, body)
	}
	if request.isSetting {
		return c.sendSetting(ctx, request, body)
	}
	return c.sendFenced(ctx, request, http.Header{}, body)
}

// exchangeMessages sends one HTTP request. With an *Error, it also returns the response.
func (c *Client) exchangeMessages(ctx context.Context, request *Request, header http.Header, body []byte) (response, error) {
	opened, err := c.sendRequest(ctx, request.Method, request.getTarget(), header, bytes.NewReader(body))
	if err != nil {
		return response{}, err
	}
	defer opened.Body.Close()
	received, err := readResponse(opened)
	if err != nil {
		return response{}, err
	}
	return received, received.getFailure(request.Method)
}

// OpenDownload returns the body of a GET of path, which the caller must validate. Only ctx bounds its duration.
// A refusal is an *Error.
func (c *Client) OpenDownload(ctx context.Context, path string) (io.ReadCloser, error) {
	opened, err := c.sendRequest(ctx, http.MethodGet, path, nil, nil)
	if err != nil {
		return nil, err
	}
	if opened.StatusCode == http.StatusOK {
		return opened.Body, nil
	}
	defer opened.Body.Close()
	received, err := readResponse(opened)
	return nil, cmp.Or(err, received.getFailure(http.MethodGet), received.newInvalidError("expected status 200"))
}

func (c *Client) sendRequest(ctx context.Context, method, path string, header http.Header, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, body)
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, header)
	request.Header.Set("Authorization", c.authorization)
	opened, err := c.httpClient.Do(request)
	isRepeatable := body == nil || request.GetBody != nil
	if err != nil || !isUnauthorized(opened) || c.unpooledClient == nil || !isRepeatable {
		return opened, err
	}
	// The connection may have outlasted its certificate. The refused request has had no effect.
	_ = opened.Body.Close() // The response is discarded.
	repeated := request.Clone(ctx)
	if body != nil {
		repeated.Body, _ = request.GetBody() // It reads from memory.
	}
	return c.unpooledClient.Do(repeated)
}

// isUnauthorized reports whether a gateway, and not a proxy, has responded with 401.
func isUnauthorized(opened *http.Response) bool {
	return opened.StatusCode == http.StatusUnauthorized && opened.Header.Get(GatewayStatusHeader) == strconv.Itoa(http.StatusUnauthorized)
}

// ReadBody is io.ReadAll with few allocations for a body of contentLength bytes, which is -1 if unknown.
func ReadBody(body io.Reader, contentLength int64) ([]byte, error) {
	// A caller must not hold much more memory than it has sent.
	const initialSize, growthFactor = 32 << 10, 8
	if contentLength < 0 {
		return io.ReadAll(body)
	}
	content := []byte{}
	for int64(len(content)) < contentLength {
		grown := make([]byte, min(contentLength, int64(max(initialSize, growthFactor*len(content)))))
		readSize := copy(grown, content)
		if _, err := io.ReadFull(body, grown[readSize:]); err != nil {
			return nil, err
		}
		content = grown
	}
	return content, nil
}
