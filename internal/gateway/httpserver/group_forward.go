package httpserver

import (
	"context"
	"net/http"
	"net/url"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/gateway/httpserver/poller"
	"mirova.example/viewsync/internal/payments/api"
)

// forwardPayments sends the payments of a standby's group to the paying gateway as one batch. Only outcomes are taken from
// that attempt. After any other response each request is forwarded by itself, so that it gets its own error or redirect.
func (g *paymentGroup) forwardPayments(ctx context.Context, route election.Route) {
	var requests []*poller.Request
	var encodedPayments [][]byte
	for index := range g.Requests {
		current := &g.Requests[index]
		if isForwardedInBatch(current.Body) {
			requests = append(requests, current)
			encodedPayments = append(encodedPayments, current.Body)
		} else {
			g.serveAlone(ctx, current, false)
		}
	}
	var results []lineResult
	mayHaveExecuted := false
	// A pin belongs to the rows of one batch.
	if len(requests) > 1 && g.common.attempt.Pin == (dispatch.Pin{}) {
		results, mayHaveExecuted = g.forwardBatch(ctx, route, encodedPayments)
	}
	for index, request := range requests {
		if results == nil {
			g.serveAlone(ctx, request, mayHaveExecuted)
		} else {
			g.sendOutcome(request, results[index].outcome)
		}
	}
}

// isForwardedInBatch reports whether body is exactly one payment, whose outcome waits for neither history nor a payee.
func isForwardedInBatch(body []byte) bool {
	var submitted api.Payment
	return api.DecodeRequest(body, &submitted) == nil && !submitted.IsReturn() && !submitted.RequiresAcceptance
}

// forwardBatch makes one attempt. It returns no results unless each payment has an outcome.
func (g *paymentGroup) forwardBatch(ctx context.Context, route election.Route, encodedPayments [][]byte) (_ []lineResult, mayHaveExecuted bool) {
	buffer := newResponseBuffer()
	x := g.common
	x.writer = buffer
	x.route = route
	x.body = api.JoinBatch(encodedPayments)
	x.request = &http.Request{Method: http.MethodPost, URL: &url.URL{Path: api.BatchesPath, RawQuery: g.Query}, Header: g.Header}
	_, err := x.forwardRequest(ctx)
	if err != nil {
		return nil, dispatch.IsOutcomeUnknown(err)
	}
	if err := decodeResponseError(&buffer.response); err != nil {
		return nil, api.HasCode(err, api.CodeOutcomeUnknown)
	}
	results, err := decodeForwardedLines(&x, buffer.response.Body, len(encodedPayments))
	return results, err != nil
}
