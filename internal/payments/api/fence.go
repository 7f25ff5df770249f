package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

// sendFencedCall sends a call with a token that the gateway issued earlier, and resends it while the gateway refuses the
// token. A copy that arrives after the call has ended is resent by nobody, so it cannot pass a later fence.
// It updates header for the later attempts of the call.
func (c *Client) sendFencedCall(ctx context.Context, method, path string, header http.Header, body []byte) ([]byte, error) {
	header.Set(FenceHeader, InitialFencingToken)
	if token := c.fencingToken.Load(); token != nil {
		header.Set(FenceHeader, *token)
	}
	for mayHaveExecuted := false; ; {
		answer, answerHeader, err := c.sendCall(ctx, method, path, header, body)
		failure, isRefusal := errors.AsType[*Error](err)
		token := answerHeader.Get(FenceHeader)
		switch {
		case isRefusal && token != "":
			c.fencingToken.Store(&token)
			header[FenceHeader], header[BusinessDayHeader] = []string{token}, answerHeader.Values(BusinessDayHeader)
			header[BatchSequenceHeader] = answerHeader.Values(BatchSequenceHeader)
			mayHaveExecuted = mayHaveExecuted || failure.Code != CodeStaleFence
		case err != nil && mayHaveExecuted:
			return nil, &Error{HTTPStatus: http.StatusGatewayTimeout, Code: CodeOutcomeUnknown, Message: fmt.Sprintf("the call was interrupted, and its resend failed: %v", err)}
		default:
			return answer, err
		}
	}
}
