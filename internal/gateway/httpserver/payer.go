package httpserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
)

// errRouteChanged makes routeToPayer repeat the request.
var errRouteChanged = errors.New("another gateway holds the paying session")

// payerEndpoint is an endpoint that needs the paying session. It runs again, at this gateway or another, if that moves.
type payerEndpoint func(ctx context.Context, x *exchange) error

// exchange is a request for a payerEndpoint, with its response.
type exchange struct {
	writer  http.ResponseWriter
	request *http.Request
	body    []byte
	// releaseBody ends the charge of a batch's body to server.batchBytes.
	releaseBody func()
	attempt     dispatch.Attempt
	// firstReports outlasts the runs of routeToPayer.
	firstReports dispatch.FirstReports
	// Exactly one of caller and standby is set.
	caller  *access.Caller
	standby *election.StandbyRequest
	route   election.Route
	// mayHaveExecuted means that an earlier run may have changed the ledger, so no response may deny an effect.
	mayHaveExecuted bool
	// prepareRun, unless it is nil, precedes each run of routeToPayer, once route is set.
	prepareRun func(context.Context) error
}

// identifyCaller sets the fields of x.attempt that depend on the caller's token.
func (x *exchange) identifyCaller() {
	if x.standby != nil {
		x.attempt.TokenName = x.standby.GetTokenName()
		x.attempt.CheckCaller = x.standby.CheckCaller
		x.attempt.Isolation = x.standby.GetIsolation()
		return
	}
	x.attempt.TokenName = x.caller.TokenName
	x.attempt.CheckCaller = x.caller.CheckToken
}

func (x *exchange) hasScope(scope access.Scope) bool {
	if x.standby != nil {
		return x.standby.HasScope(string(scope))
	}
	return x.caller.HasScope(scope)
}

// isRead reports whether the request can move no money and change no account.
func (x *exchange) isRead() bool { return isReadMethod(x.request.Method) }

func isReadMethod(method string) bool { return method == http.MethodGet || method == http.MethodHead }

// waitForTerm returns this gateway's term. The endpoint must return an error unchanged, or wrapped.
func (s *Server) waitForTerm(ctx context.Context, x *exchange) (_ *dispatch.Term, err error) {
	if x.route.Term == nil {
		x.route, err = s.Elector.WaitForRoute(ctx)
	}
	if x.route.Peer != nil {
		return nil, errRouteChanged
	}
	return x.route.Term, err
}

// receiveRequest reads the body and the attempt of x, and then calls serve.
func (s *Server) receiveRequest(ctx context.Context, current *route, x *exchange, serve func(context.Context) error) (err error) {
	if x.isRead() {
		return serve(ctx)
	}
	x.attempt, err = parseAttempt(x.request)
	if err != nil {
		return err
	}
	x.identifyCaller()
	if !current.isBatch {
		x.body, err = receiveBody(x.writer, x.request, maxBodySize)
		if err != nil {
			return err
		}
		return serve(ctx)
	}
	x.attempt.NeedsPin = x.attempt.Pin.Sequence == 0
	uploadStart := time.Now()
	upload := &budgetedUpload{ctx: ctx, budget: s.batchBytes}
	defer upload.releaseBudget()
	x.releaseBody = upload.releaseBudget
	x.body, err = upload.receiveBody(x.writer, x.request, maxBatchBodySize)
	if err != nil {
		return err
	}
	// The upload has timeouts of its own, and may take longer than the caller's wait for the outcomes.
	ctx, cancel := extendDeadline(ctx, x.request, time.Since(uploadStart)-upload.waitDuration)
	defer cancel()
	return serve(ctx)
}

// servePayerRoute serves a caller's request for a payerEndpoint.
func (s *Server) servePayerRoute(ctx context.Context, current *route, writer http.ResponseWriter, request *http.Request) error {
	x := &exchange{writer: writer, request: request, caller: getCaller(ctx)}
	x.identifyCaller()
	if current.isBatch {
		return s.serveBatchRoute(ctx, current, x)
	}
	return x.convertError(s.receiveRequest(ctx, current, x, func(ctx context.Context) error { return s.routeToPayer(ctx, current, x) }))
}

// serveBatchRoute writes the response after the batch has released its budgets, because the caller decides how long that takes.
func (s *Server) serveBatchRoute(ctx context.Context, current *route, x *exchange) error {
	writer := x.writer
	buffer := &responseBuffer{election.Response{Header: writer.Header()}}
	err := s.receiveRequest(ctx, current, x, func(ctx context.Context) error {
		x.writer = buffer
		return s.routeToPayer(ctx, current, x)
	})
	if err != nil {
		return x.convertError(err)
	}
	writer.WriteHeader(buffer.response.Status)
	_, _ = writer.Write(buffer.response.Body) // An error means that the caller has gone.
	return nil
}

// routeToPayer runs the endpoint at the gateway that pays, and again at the next one after a takeover.
func (s *Server) routeToPayer(ctx context.Context, current *route, x *exchange) error {
	for {
		var err error
		var mustRepeat bool
		x.route = s.Elector.GetRoute()
		if x.prepareRun != nil {
			if err := x.prepareRun(ctx); err != nil {
				return err
			}
		}
		// A decision needs no paying session, and the gateway that has streamed its payment has cached that.
		if x.route.Peer != nil && !isDecisionMessage(x) {
			mustRepeat, err = x.forwardRequest(ctx)
		} else {
			mustRepeat, err = x.runEndpoint(ctx, current.serveAtPayer)
		}
		if !mustRepeat {
			return err
		}
		x.mayHaveExecuted = x.mayHaveExecuted || dispatch.IsOutcomeUnknown(err)
		if ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
}

func (x *exchange) runEndpoint(ctx context.Context, serve payerEndpoint) (mustRepeat bool, _ error) {
	err := serve(ctx, x)
	if stale, isStale := errors.AsType[*dispatch.StaleError](err); isStale {
		isAdopted := x.adoptPin(stale.Pin)
		if isAdopted {
			return true, nil
		}
	}
	return errors.Is(err, dispatch.ErrTermEnded) || errors.Is(err, errRouteChanged), err
}

// convertError returns the response for an error of a payerEndpoint.
func (x *exchange) convertError(err error) error {
	if err == nil {
		return nil
	}
	stale, isStale := errors.AsType[*dispatch.StaleError](err)
	if isStale {
		setResendHeaders(x.writer.Header(), stale)
	}
	failure, isResponse := errors.AsType[*api.Error](err)
	switch {
	case isResponse && failure.HTTPStatus == http.StatusConflict:
		return err
	case x.mayHaveExecuted || dispatch.IsOutcomeUnknown(err):
		return newOutcomeUnknownError(err)
	case isStale:
		return x.refuseStale(stale)
	case errors.Is(err, dispatch.ErrOverloaded):
		return api.NewOverloadedError(err)
	case errors.Is(err, dispatch.ErrCallerRevoked):
		return refuseCaller(x.writer, err)
	}
	return err
}

func newOutcomeUnknownError(cause error) error {
	// The text of that error denies an effect.
	if errors.Is(cause, dispatch.ErrCallerRevoked) {
		cause = errors.New("the caller's token has ended or could not be checked")
	}
	return newError(http.StatusGatewayTimeout, api.CodeOutcomeUnknown, fmt.Sprintf("outcome unknown; retry with the same ID (%v)", cause))
}
