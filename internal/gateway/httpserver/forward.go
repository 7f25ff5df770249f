package httpserver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"time"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	forwardRetryDelay = 50 * time.Millisecond
	// The payer's timeout ends before the standby's by a tenth, and at most by maxForwardMargin, so that the payer's
	// response can name the cause.
	maxForwardMargin = 100 * time.Millisecond
)

// forwardedScopes are those on which the response of a payerEndpoint depends. The standby checks that of the route.
var forwardedScopes = []access.Scope{access.ScopePay, access.ScopeLiquidity, access.ScopeReadOwn, access.ScopeReadAll}

// forwardRequest sends the request to the paying gateway once, and relays its response.
func (x *exchange) forwardRequest(ctx context.Context) (mustRepeat bool, _ error) {
	response, err := x.route.Peer.Forward(ctx, x.newForwardedRequest(ctx))
	switch {
	case err == nil:
		return x.relayResponse(response)
	case errors.Is(err, dispatch.ErrCallerRevoked):
		return false, err
	case !x.isRead() && !errors.Is(err, election.ErrNotDelivered):
		err = dispatch.MarkUnknown(err)
	}
	_ = wait.Sleep(ctx, forwardRetryDelay) // routeToPayer checks ctx.
	return true, err
}

func (x *exchange) newForwardedRequest(ctx context.Context) *election.Request {
	deadline, _ := ctx.Deadline() // serveRoute has set it.
	remaining := min(time.Until(deadline), maxTimeout)
	forwarded := &election.Request{
		Method:      x.request.Method,
		Target:      x.request.URL.Path + "?" + x.request.URL.Query().Encode(),
		Timeout:     remaining - min(remaining/10, maxForwardMargin),
		Header:      x.request.Header,
		Body:        x.body,
		TokenName:   x.caller.TokenName,
		Limits:      x.caller.GetLimits().Encode(),
		Isolation:   x.attempt.Isolation,
		CheckCaller: x.attempt.VerifyCaller,
		OnDeferral:  x.releaseBody,
	}
	// The code of a response covers its body, which the response to HEAD lacks.
	if x.isRead() {
		forwarded.Method = http.MethodGet
	}
	for _, scope := range forwardedScopes {
		if x.hasScope(scope) {
			forwarded.Scopes = append(forwarded.Scopes, string(scope))
		}
	}
	return forwarded
}

func (x *exchange) relayResponse(response *election.Response) (mustRepeat bool, _ error) {
	pin, _ := parsePin(response.Header) // setPinHeaders has written it.
	isAdopted := x.adoptPin(pin)
	if isAdopted {
		return true, nil
	}
	maps.Copy(x.writer.Header(), response.Header)
	isOutcome := response.Status < http.StatusMultipleChoices || response.Status == http.StatusConflict
	deniesEffect := !isOutcome && response.Status != http.StatusGatewayTimeout
	if x.mayHaveExecuted && deniesEffect {
		x.writer.Header().Del("Location")
		return false, fmt.Errorf("the request was interrupted, and the paying gateway has refused its repeat with status %d", response.Status)
	}
	// The authenticated headers lack the type.
	contentType := "application/json"
	if x.request.URL.Path == api.ISO20022Path && response.Status == http.StatusOK {
		contentType = xmlContentType
	}
	writeContent(x.writer, response.Status, contentType, response.Body)
	return false, nil
}

// responseBuffer holds a response until it can be authenticated.
type responseBuffer struct{ response election.Response }

func newResponseBuffer() *responseBuffer {
	return &responseBuffer{election.Response{Header: http.Header{}}}
}

func (b *responseBuffer) Header() http.Header { return b.response.Header }

func (b *responseBuffer) WriteHeader(status int) { b.response.Status = status }

func (b *responseBuffer) Write(data []byte) (int, error) {
	b.response.Body = append(b.response.Body, data...)
	return len(data), nil
}

type standbyKey struct{}

// newStandbyHandler serves the requests of the member's other gateways.
func (s *Server) newStandbyHandler() http.Handler {
	mux := http.NewServeMux()
	for _, current := range s.listRoutes() {
		if current.serveAtPayer != nil {
			mux.HandleFunc(current.pattern, func(writer http.ResponseWriter, request *http.Request) { s.serveForwarded(&current, writer, request) })
		}
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		standby := s.Elector.AuthenticateStandby(writer, request)
		switch {
		case standby == nil:
		case request.URL.Path == election.ProbePath:
			standby.ServeProbe(admitConnection(writer, request) == nil)
		case request.URL.Path == election.NextKeyPath:
			_ = admitConnection(writer, request) // A refusal would let the rotation proceed unchecked.
			standby.ServeNextKeyCheck()
		case request.URL.Path == election.DeferredPath:
			_ = admitConnection(writer, request) // A poll ends requests, so the connection limit refuses none.
			standby.ServeDeferredPoll()
		default:
			serveEscapedPath(mux, writer, request.WithContext(context.WithValue(request.Context(), standbyKey{}, standby)))
		}
	})
}

// serveForwarded runs the endpoint of current for a standby, which has authorized and logged the request.
func (s *Server) serveForwarded(current *route, writer http.ResponseWriter, request *http.Request) {
	standby := request.Context().Value(standbyKey{}).(*election.StandbyRequest)
	refusal := admitConnection(writer, request)
	standby.ServeDeferrable(request, func(request *http.Request) { s.respondToStandby(current, standby, request, refusal) })
}

// respondToStandby runs the endpoint of current unless there is a refusal.
func (s *Server) respondToStandby(current *route, standby *election.StandbyRequest, request *http.Request, refusal error) {
	buffer := newResponseBuffer()
	x := &exchange{writer: buffer, request: request, standby: standby, route: election.Route{Term: standby.GetTerm()}}
	x.identifyCaller()
	err := refusal
	if err == nil {
		err = s.runForwardedEndpoint(current, x)
	}
	if err != nil {
		isWritten := standby.RequestRepeat(err)
		if isWritten {
			return
		}
		err = x.convertError(err)
		discardRefusedBody(request, err)
		writeError(buffer, err)
	}
	standby.WriteResponse(&buffer.response)
}

func (s *Server) runForwardedEndpoint(current *route, x *exchange) error {
	ctx, cancel := context.WithTimeout(x.request.Context(), x.standby.GetTimeout())
	defer cancel()
	return s.receiveRequest(ctx, current, x, func(ctx context.Context) error {
		if err := x.standby.VerifyBody(x.body); err != nil {
			return err
		}
		return current.serveAtPayer(ctx, x)
	})
}
