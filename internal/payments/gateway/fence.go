package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/payments/gateway/submitter"
	"mirova.example/viewsync/payment"
)

// applyFence wraps an endpoint that submits payments or status changes. It tells the submitter when the call began, and
// answers a call that a fence has refused.
func applyFence(serve endpoint) endpoint {
	return func(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
		origin, err := parseOrigin(request)
		if err != nil {
			return newInvalidError(err)
		}
		err = serve(submitter.WithOrigin(ctx, origin), writer, request.WithContext(submitter.WithOrigin(request.Context(), origin)))
		fenced, isFenced := errors.AsType[*submitter.FencedError](err)
		if !isFenced {
			return err
		}
		if origin.Token != nil {
			if writer.Header().Set(api.FenceHeader, fenced.NextToken.String()); origin.BusinessDay != 0 {
				writer.Header().Set(api.BusinessDayHeader, origin.BusinessDay.String())
			}
		}
		message := fmt.Sprintf("this request was not accepted; send it again if it is still intended: %v", fenced)
		switch {
		case fenced.MayHaveExecuted:
			return newOutcomeUnknownError(fenced)
		case origin.Token != nil:
			return newError(http.StatusPreconditionFailed, api.CodeStaleFence, message)
		}
		return newError(http.StatusServiceUnavailable, api.CodeUnavailable, message)
	}
}

func parseOrigin(request *http.Request) (*submitter.Origin, error) {
	origin := submitter.NewOrigin(request.Context())
	if text := request.Header.Get(api.FenceHeader); text != "" {
		token, err := submitter.ParseFencingToken(text)
		if err != nil {
			return nil, fmt.Errorf("header %s: %w", api.FenceHeader, err)
		}
		origin.Token = &token
	}
	if text := request.Header.Get(api.BusinessDayHeader); text != "" {
		var err error
		if origin.BusinessDay, err = payment.ParseDate(text); err != nil {
			return nil, fmt.Errorf("header %s: %w", api.BusinessDayHeader, err)
		}
	}
	return origin, nil
}
