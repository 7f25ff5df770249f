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
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/textfile"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// callTimeout exceeds the time after which a running gateway answers "outcome unknown".
	callTimeout = 30 * time.Second
	retryDelay  = 200 * time.Millisecond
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
	tlsConfig     *tls.Config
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
// member's directory. It trusts the system's roots and the certificate in the member's settings.
func NewClient(directory *config.Directory, baseURL string) (*Client, error) {
	token, err := directory.ReadGatewayToken()
	if err != nil {
		return nil, err
	}
	var tlsConfig *tls.Config
	scheme := "http"
	if path := directory.Settings.Gateway.TLSCertificate; path != "" {
		scheme = "https"
		if tlsConfig, err = newTLSConfig(path); err != nil {
			return nil, err
		}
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
	return &Client{
		baseURL: parsed.Scheme + "://" + parsed.Host, authorization: "Bearer " + token,
		httpClient: &http.Client{Transport: transport}, tlsConfig: tlsConfig, fencingToken: new(atomic.Pointer[string]),
	}, nil
}

// WithTransport returns a client of the same gateway that makes its calls through a new transport.
func (c *Client) WithTransport(newTransport func(*tls.Config) http.RoundTripper) *Client {
	copied := *c
	copied.httpClient = &http.Client{Transport: newTransport(c.tlsConfig)}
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

// IsRetryable reports whether the same call may succeed later: the gateway was unreachable or busy,
// or did not know the outcome yet.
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
	err = c.Call(ctx, http.MethodPost, "/v1/payments", payment, &outcome)
	return outcome, err
}

// GetPaymentPath returns the path of the payment with paymentID.
func GetPaymentPath(paymentID string) string { return "/v1/payments/" + escapeSegment(paymentID) }

// GetAccountPath returns the path of the account with accountID.
func GetAccountPath(accountID string) string { return "/v1/accounts/" + escapeSegment(accountID) }

// escapeSegment also escapes dots, so that the IDs "." and ".." are not read as relative segments.
func escapeSegment(id string) string { return strings.ReplaceAll(url.PathEscape(id), ".", "%2E") }

// Call sends body and decodes the answer into result; either may be nil. A refusal is an *Error.
func (c *Client) Call(ctx context.Context, method, path string, body, result any) (err error) {
	content, header := []byte(nil), http.Header{}
	if batch, isEncoded := body.(EncodedBatch); isEncoded {
		if err := batch.beginAttempt(); err != nil {
			return err
		}
		content, header = batch.body, batch.header
	} else if body != nil {
		if content, err = json.Marshal(body); err != nil {
			return err
		}
	}
	var answer []byte
	if change, isStatusChange := body.(*StatusChange); isStatusChange {
		answer, err = c.sendStatusChange(ctx, path, change, content)
	} else {
		answer, err = c.fetchAnswer(ctx, method, path, header, content)
	}
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(answer, result)
}

func (c *Client) fetchAnswer(ctx context.Context, method, path string, header http.Header, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if method != http.MethodGet {
		return c.sendFencedCall(ctx, method, path, header, body)
	}
	answer, _, err := c.sendCall(ctx, method, path, nil, body)
	return answer, err
}

// sendCall returns the header of any answer, also with an error.
func (c *Client) sendCall(ctx context.Context, method, path string, header http.Header, body []byte) ([]byte, http.Header, error) {
	response, err := c.sendRequest(ctx, method, path, header, body)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	answer, err := readAnswer(response)
	return answer, response.Header, err
}

// OpenDownload returns the body of a GET of path. Only ctx bounds its duration. A refusal is an *Error.
func (c *Client) OpenDownload(ctx context.Context, path string) (io.ReadCloser, error) {
	response, err := c.sendRequest(ctx, http.MethodGet, path, nil, nil)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		_, err := readAnswer(response)
		return nil, cmp.Or(err, fmt.Errorf("the status is %s, expected 200", response.Status))
	}
	return response.Body, nil
}

func (c *Client) sendRequest(ctx context.Context, method, path string, header http.Header, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, header)
	request.Header.Set("Authorization", c.authorization)
	return c.httpClient.Do(request)
}

// ReadBody is io.ReadAll with one allocation for a small body of contentLength bytes, which is -1 if unknown.
func ReadBody(body io.Reader, contentLength int64) ([]byte, error) {
	// A caller that sends nothing must not hold much memory.
	const maxPreallocatedSize = 32 << 10
	if contentLength < 0 || contentLength > maxPreallocatedSize {
		return io.ReadAll(body)
	}
	content := make([]byte, contentLength)
	_, err := io.ReadFull(body, content)
	return content, err
}

func readAnswer(response *http.Response) (answer []byte, err error) {
	if answer, err = ReadBody(response.Body, response.ContentLength); err != nil || response.StatusCode < http.StatusMultipleChoices {
		return answer, err
	}
	failure := &Error{HTTPStatus: response.StatusCode}
	switch isJSON := json.Unmarshal(answer, failure) == nil; {
	case isJSON && failure.Code != "":
	case isJSON && response.StatusCode == http.StatusConflict:
		return answer, nil // A refused payment has an error status, and an Outcome as its body.
	default:
		failure.Code, failure.Message = response.Status, "the answer is not from a gateway"
	}
	return nil, failure
}
