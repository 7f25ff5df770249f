package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

const (
	// FenceHeader holds the fencing token of a call, or in a refusal the one for its resend.
	FenceHeader = "Viewsync-Fence"
	// BusinessDayHeader may accompany FenceHeader in a refusal. It applies only to the later attempts of that call.
	BusinessDayHeader = "Viewsync-Business-Day"
	// BatchSequenceHeader holds the last block whose payments the returns of a batch see, or 0 until a refusal has set it.
	// A refusal may append the rows that the later attempts must refuse.
	BatchSequenceHeader = "Viewsync-Batch-Sequence"
	// InitialFencingToken is the token of a caller that has none yet.
	InitialFencingToken = "0.0"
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
