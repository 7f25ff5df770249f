// Package paymentclient makes payments through a member's gateways. Each payment ID and each UETR
// settles at most once, however often and from however many programs it is sent.
//
// Every method retries, and moves on to the member's next gateway, until it has an answer or its
// context ends. The retries of a batch of several rows also end after 20 hours.
package paymentclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/payment"
)

// The timeout of an attempt doubles each time that every gateway has failed.
const (
	minAttemptTimeout = 1500 * time.Millisecond
	maxAttemptTimeout = 24 * time.Second
)

// Error is a gateway's refusal. docs/api.md lists the values of its field Code.
type Error = api.Error

// Config describes the gateways of one member.
type Config struct {
	// URLs lists the gateways, such as "https://gateway-a.example:7103". Only loopback may use http.
	URLs []string
	// Token is the content of gateway.token, without the line end.
	Token string
	// TLS is nil to trust the system's roots.
	TLS *tls.Config
	// Currency is the cluster's, as payment.LookupCurrency returns it. The gateway refuses a payment in any other.
	Currency payment.Currency
}

// Client is safe for concurrent use.
type Client struct {
	gateways []*api.Client
	currency payment.Currency
	// failureCount selects the gateway of the next attempt.
	failureCount atomic.Uint64
}

// New returns a client of the gateways in configuration. It makes no connection yet.
func New(configuration Config) (*Client, error) {
	if len(configuration.URLs) == 0 || configuration.Currency.Code == "" {
		return nil, errors.New("paymentclient.Config needs URLs and Currency")
	}
	// The gateway sees only the code, so it cannot detect amounts that were scaled by another exponent.
	expected, err := payment.LookupCurrency(configuration.Currency.Code)
	if err != nil {
		return nil, err
	}
	if actual := configuration.Currency.Exponent; actual != expected.Exponent {
		return nil, fmt.Errorf("paymentclient.Config has Currency.Exponent %d, expected %d for %s; use payment.LookupCurrency", actual, expected.Exponent, expected.Code)
	}
	return newClient(configuration.Currency, configuration.URLs, func(gatewayURL string) (*api.Client, error) {
		return api.NewClientWithToken(gatewayURL, configuration.Token, configuration.TLS)
	})
}

// Open returns a client with the token, currency and certificate of a member's replica directory.
// Without gatewayURLs, it calls the gateway of that directory.
func Open(replicaDirectory string, gatewayURLs ...string) (*Client, error) {
	directory, err := paymentconfig.LoadDirectory(replicaDirectory)
	if err != nil {
		return nil, err
	}
	currency, err := paymentconfig.GetCurrency(directory.Cluster)
	if err != nil {
		return nil, err
	}
	if len(gatewayURLs) == 0 {
		gatewayURLs = []string{""}
	}
	return newClient(currency, gatewayURLs, func(gatewayURL string) (*api.Client, error) { return api.NewClient(directory, gatewayURL) })
}

func newClient(currency payment.Currency, gatewayURLs []string, newGateway func(string) (*api.Client, error)) (*Client, error) {
	c := &Client{currency: currency}
	for _, gatewayURL := range gatewayURLs {
		gateway, err := newGateway(gatewayURL)
		if err != nil {
			return nil, err
		}
		c.gateways = append(c.gateways, gateway)
	}
	return c, nil
}

// Close closes the idle connections.
func (c *Client) Close() {
	for _, gateway := range c.gateways {
		gateway.Close()
	}
}

// call is one HTTP call with its retries.
type call struct {
	method, path string
	parameters   url.Values
	body         any
	hasNoAnswer  bool
	// attemptCount includes the last attempt. Any earlier one may have had an effect.
	attemptCount int
}

func sendCall[T any](ctx context.Context, c *Client, sent *call) (answer T, err error) {
	if sent.parameters == nil {
		sent.parameters = url.Values{}
	}
	timeout := minAttemptTimeout
	err = api.Retry(ctx, func() error {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		// The gateway's own timeout comes first, so that a working gateway names the cause.
		deadline, _ := attemptContext.Deadline()
		sent.parameters.Set("timeout_ms", strconv.FormatInt(max(1, time.Until(deadline).Milliseconds()*4/5), 10))
		if sent.attemptCount++; sent.attemptCount%len(c.gateways) == 0 {
			timeout = min(2*timeout, maxAttemptTimeout)
		}
		var decoded T
		result := any(&decoded)
		if sent.hasNoAnswer {
			result = nil
		}
		err := c.callSelectedGateway(func(gateway *api.Client) error {
			return gateway.Call(attemptContext, sent.method, fmt.Sprint(sent.path, "?", sent.parameters.Encode()), sent.body, result)
		})
		answer = decoded
		return err
	})
	return answer, err
}

// callSelectedGateway selects the next gateway after each failure that another gateway may not have. After one of
// credentials, which had no effect, it calls that gateway at once, until each has failed.
func (c *Client) callSelectedGateway(send func(*api.Client) error) (err error) {
	firstCount, gatewayCount := c.failureCount.Load(), uint64(len(c.gateways))
	for failureCount := firstCount; failureCount < firstCount+gatewayCount; failureCount++ {
		err = send(c.gateways[failureCount%gatewayCount])
		if err != nil && (api.IsRetryable(err) || isCredentialFailure(err)) {
			c.failureCount.CompareAndSwap(failureCount, failureCount+1)
		}
		if !isCredentialFailure(err) {
			break
		}
	}
	return err
}

// isCredentialFailure reports whether err concerns the certificate or the token files of one gateway.
func isCredentialFailure(err error) bool {
	if failure, isRefusal := errors.AsType[*Error](err); isRefusal {
		return failure.Code == api.CodeUnauthorized || failure.Code == api.CodeInsufficientScope
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted
}
