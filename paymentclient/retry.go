package paymentclient

import (
	"context"
	"crypto/tls"
	"errors"
	"strconv"
	"time"

	"mirova.example/viewsync/internal/payments/api"
)

// The timeout of an attempt doubles each time that every gateway has failed.
const (
	minAttemptTimeout = 1500 * time.Millisecond
	maxAttemptTimeout = 24 * time.Second
)

// sendRequest retries request until a gateway has responded to it for good, or ctx ends.
func (c *Client) sendRequest(ctx context.Context, request *api.Request) error {
	_, err := c.retryRequest(ctx, request)
	return err
}

// retryRequest is sendRequest, and also reports whether an attempt that failed may have taken effect.
func (c *Client) retryRequest(ctx context.Context, request *api.Request) (mayHaveExecuted bool, err error) {
	timeout := minAttemptTimeout
	attemptCount := 0
	err = api.Retry(ctx, func() error {
		err := c.sendAttempt(ctx, request, timeout)
		if err != nil && api.IsRetryable(err) {
			mayHaveExecuted = true
		}
		attemptCount++
		if attemptCount%len(c.gateways) == 0 {
			timeout = min(2*timeout, maxAttemptTimeout)
		}
		return err
	})
	return mayHaveExecuted, err
}

func (c *Client) sendAttempt(ctx context.Context, request *api.Request, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	request.SetParameter("timeout_ms", strconv.FormatInt(max(1, getGatewayTimeout(time.Until(deadline)).Milliseconds()), 10))
	return c.sendToSelectedGateway(func(gateway *api.Client) error { return gateway.Send(ctx, request) })
}

// getGatewayTimeout ends before timeout, so that a working gateway names the cause.
func getGatewayTimeout(timeout time.Duration) time.Duration { return timeout * 4 / 5 }

// sendToSelectedGateway selects the next gateway after each failure that another gateway may not have. After a
// refusal, which had no effect, it sends to that gateway at once, until each has refused.
func (c *Client) sendToSelectedGateway(send func(*api.Client) error) (err error) {
	firstCount := c.failureCount.Load()
	gatewayCount := uint64(len(c.gateways))
	for failureCount := firstCount; failureCount < firstCount+gatewayCount; failureCount++ {
		err = send(c.gateways[failureCount%gatewayCount])
		if err != nil && (api.IsRetryable(err) || isRefusalOfOneGateway(err)) {
			c.failureCount.CompareAndSwap(failureCount, failureCount+1)
		}
		if !isRefusalOfOneGateway(err) {
			break
		}
	}
	return err
}

// isRefusalOfOneGateway reports whether err concerns the certificate, the token files or the release of one gateway.
func isRefusalOfOneGateway(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || errors.Is(err, errStatementCursorRefused) || api.HasCode(err, api.CodeUnauthorized, api.CodeInsufficientScope, api.CodeUnknownRoute)
}
