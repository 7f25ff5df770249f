// Package paymentclient makes payments through a member's gateways. Each payment ID and each UETR
// settles at most once, however often and from however many programs it is sent.
//
// A caller follows two rules: call Pay until it returns an outcome; to give up, call Cancel until it returns one.
//
// Every method retries, and moves on to the member's next gateway, until a gateway has responded or its
// context ends. A response that a proxy wrote, or that does not match the request, counts as none.
package paymentclient

import (
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/payment"
)

// Error is a gateway's refusal. docs/reference/codes.md lists the values of its field Code.
type Error = api.Error

// Config describes the gateways of one member.
type Config struct {
	// URLs lists the gateways, such as "https://gateway-a.example:7103". Only loopback may use http.
	URLs []string
	// Token is the content of gateway.token, without the line end.
	Token string
	// TLS is nil to trust the system's roots. If the gateways require a client certificate, set its Certificates, or
	// GetClientCertificate for one that is renewed.
	TLS *tls.Config
	// Currency is the cluster's, as payment.LookupCurrency returns it. The gateway refuses a payment in any other.
	Currency payment.Currency
}

// Client is safe for concurrent use.
type Client struct {
	gateways []*api.Client
	// streams has an element for each gateway.
	streams  []*multiplexerOpener
	currency payment.Currency
	// payCallCount counts the calls of Pay that are in progress.
	payCallCount atomic.Int64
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

// Open returns a client with the token, currency and certificates of a member's replica directory.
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
		c.streams = append(c.streams, newMultiplexerOpener(gateway))
	}
	return c, nil
}

// Close closes the idle connections. A payment stream closes itself two seconds after its last payment.
func (c *Client) Close() {
	for _, gateway := range c.gateways {
		gateway.Close()
	}
}
