package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

func (c *Client) getFencingToken() string {
	if token := c.fencingToken.Load(); token != nil {
		return *token
	}
	return InitialFencingToken
}

// sendFenced sends a request that may change state, with the latest fencing token, and resends it while the gateway
// responds with a newer one. Nobody resends a copy that arrives after the caller has given up, so such a copy cannot
// pass a later refusal record. sendFenced updates header for the later attempts of the request.
func (c *Client) sendFenced(ctx context.Context, request *Request, header http.Header, body []byte) (response, error) {
	header.Set(FenceHeader, c.getFencingToken())
	mayHaveExecuted := false
	for {
		received, err := c.exchangeMessages(ctx, request, header, body)
		failure, isRefusal := errors.AsType[*Error](err)
		nextToken := received.header.Get(FenceHeader)
		switch {
		case isRefusal && nextToken != "":
			c.fencingToken.Store(new(nextToken))
			for _, name := range []string{FenceHeader, BatchSequenceHeader, BusinessDayHeader} {
				if value := received.header.Get(name); value != "" {
					header.Set(name, value)
				}
			}
			mayHaveExecuted = mayHaveExecuted || failure.Code != CodeStaleFence
		case err != nil && mayHaveExecuted:
			message := fmt.Sprintf("the request was interrupted, and its resend failed: %v", err)
			return response{}, &Error{HTTPStatus: http.StatusGatewayTimeout, Code: CodeOutcomeUnknown, Message: message}
		default:
			return received, err
		}
	}
}
