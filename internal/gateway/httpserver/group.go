package httpserver

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/gateway/httpserver/poller"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/recovery"
)

// newPoller returns the poller that serves single payments in groups.
func (s *Server) newPoller() (*poller.Poller, error) {
	routes := s.listRoutes()
	single := &routes[slices.IndexFunc(routes, func(current route) bool { return current.pattern == "POST "+api.PaymentsPath })]
	recordCall := s.metrics.newCallRecorder(single.pattern)
	return poller.New(poller.Config{
		Path: api.PaymentsPath, HeaderNames: []string{"Authorization", api.FenceHeader, api.BatchSequenceHeader, api.BusinessDayHeader},
		UnsupportedPrefixes: []string{election.AuthenticatorHeader}, MaxHeaderFields: maxHeaderFields,
		MaxHeaderSize: maxHeaderSize, MaxBodySize: maxBodySize, IdleTimeout: idleTimeout, WriteTimeout: transferTimeout,
		GetNextReadTime: s.getNextReadTime, WaitForProcessor: s.idleGate.Wait,
		ServeGroup: func(ctx context.Context, requests *poller.Group) {
			group := &paymentGroup{Group: requests, server: s, route: single, recordCall: recordCall, headers: map[int]*poller.ResponseHeader{}}
			group.authorizeAndServe(ctx)
		},
	})
}

func (s *Server) getNextReadTime(previousReadTime time.Time) time.Time {
	term := s.Elector.GetRoute().Term
	if term == nil {
		return time.Time{}
	}
	return term.GetNextReadTime(previousReadTime)
}

// paymentGroup serves single payments that differ only in their bodies, with one authorization, context and submission.
type paymentGroup struct {
	*poller.Group
	server     *Server
	route      *route
	recordCall func(status int, duration time.Duration)
	// common is the exchange of each request, without its writer and body.
	common exchange
	// individuals counts the goroutines of serveAlone.
	individuals sync.WaitGroup
	// sendOutcome reuses the remaining fields. The key of headers is the status.
	headers map[int]*poller.ResponseHeader
	encoder api.OutcomeEncoder
	body    []byte
}

// authorizeAndServe releases the requests if their token, parameters or headers are refused, so that net/http reports why.
func (g *paymentGroup) authorizeAndServe(ctx context.Context) {
	groupRoute := *g.route
	groupRoute.serveAtPayer = nil
	groupRoute.serve = g.servePayments
	request := (&http.Request{Method: http.MethodPost, URL: &url.URL{Path: api.PaymentsPath, RawQuery: g.Query}, Header: g.Header, TLS: g.TLS}).WithContext(ctx)
	err := g.server.serveRoute(&groupRoute, &loggedWriter{ResponseWriter: newResponseBuffer(), request: request}, request)
	if err == nil {
		return
	}
	for index := range g.Requests {
		g.Requests[index].Release()
	}
}

func (g *paymentGroup) servePayments(ctx context.Context, _ http.ResponseWriter, request *http.Request) error {
	attempt, err := parseAttempt(request)
	if err != nil {
		return err
	}
	g.common = exchange{request: request, caller: getCaller(ctx), attempt: attempt}
	g.common.identifyCaller()
	route := g.server.Elector.GetRoute()
	if route.Peer != nil {
		g.forwardPayments(ctx, route)
	} else {
		g.executePayments(ctx, route.Term)
	}
	g.individuals.Wait()
	return nil
}

// executePayments submits the plain payments together, unless term is nil.
func (g *paymentGroup) executePayments(ctx context.Context, term *dispatch.Term) {
	rows := make([]dispatch.Row, 0, len(g.Requests))
	members := make([]groupMember, 0, len(g.Requests))
	decoded := &transfers{payments: make([]api.Payment, 1), rows: make([]dispatch.Row, 1)}
	for index := range g.Requests {
		current := &g.Requests[index]
		// A pin belongs to the rows of one request.
		if term != nil && g.common.attempt.Pin == (dispatch.Pin{}) && g.parsePlainPayment(current.Body, decoded) {
			rows = append(rows, decoded.rows[0])
			members = append(members, groupMember{current, decoded.payments[0].ID})
		} else {
			g.serveAlone(ctx, current, false)
		}
	}
	if len(rows) > 0 {
		g.submitRows(ctx, term, rows, members)
	}
}

// groupMember is a request whose payment is submitted with the others.
type groupMember struct {
	request   *poller.Request
	paymentID string
}

// parsePlainPayment sets the only row of decoded, and reports whether body is a valid payment that is no return
// and is within the token's limits.
func (g *paymentGroup) parsePlainPayment(body []byte, decoded *transfers) bool {
	submitted := &decoded.payments[0]
	*submitted = api.Payment{}
	if api.DecodeRequest(body, submitted) != nil || submitted.IsReturn() {
		return false
	}
	return decoded.parseRow(0, g.server.Currency, false) == nil && !decoded.isRepeatOnly(0, g.common.caller.GetLimits(), g.server.Currency)
}

func (g *paymentGroup) submitRows(ctx context.Context, term *dispatch.Term, rows []dispatch.Row, members []groupMember) {
	// reserved is nil unless a payment is reserved. It then has an element for each row.
	var reserved []dispatch.Outcome
	report := func(index int, result *dispatch.Outcome, err error) {
		request := members[index].request
		if err != nil {
			g.handleError(ctx, request, err)
			return
		}
		if result.Record.IsReserved() {
			if reserved == nil {
				reserved = make([]dispatch.Outcome, len(rows))
			}
			reserved[index] = *result
			return
		}
		outcome := newSubmissionOutcome(members[index].paymentID, result, &g.common.attempt)
		g.server.metrics.countOutcome(&outcome)
		g.sendOutcome(request, &outcome)
	}
	term.SubmitEach(ctx, rows, &g.common.attempt, report)
	if reserved != nil {
		g.server.Acceptance.WaitForEach(ctx, term, reserved, report)
	}
}

// sendOutcome may only be called on the goroutine of the group.
func (g *paymentGroup) sendOutcome(request *poller.Request, outcome *api.Outcome) {
	status := getOutcomeStatus(outcome)
	if g.headers[status] == nil {
		buffer := newResponseBuffer()
		writeContent(buffer, status, "application/json", nil)
		g.headers[status] = convertHeader(buffer)
	}
	g.body = append(g.encoder.AppendOutcome(g.body[:0], outcome), '\n')
	g.sendResponse(request, status, g.headers[status], g.body)
}

func (g *paymentGroup) handleError(ctx context.Context, request *poller.Request, err error) {
	if errors.Is(err, dispatch.ErrSubmitAlone) || errors.Is(err, dispatch.ErrTermEnded) {
		g.serveAlone(ctx, request, dispatch.IsOutcomeUnknown(err))
	} else {
		g.runExchange(request, func(*exchange) error { return err })
	}
}

// serveAlone starts the ordinary endpoint for request.
func (g *paymentGroup) serveAlone(ctx context.Context, request *poller.Request, mayHaveExecuted bool) {
	g.individuals.Go(func() {
		// After a panic, the poller closes the connection of a request without a response.
		_ = recovery.Run(ctx, func() {
			g.runExchange(request, func(x *exchange) error {
				x.mayHaveExecuted = mayHaveExecuted
				return g.server.routeToPayer(ctx, g.route, x)
			})
		})
	})
}

// runExchange responds to request with what serve writes, or with its error.
func (g *paymentGroup) runExchange(request *poller.Request, serve func(*exchange) error) {
	buffer := newResponseBuffer()
	x := g.common
	x.writer = buffer
	x.body = request.Body
	err := serve(&x)
	if err != nil {
		writeError(buffer, g.server.explainRemoval(x.convertError(err)))
	}
	g.sendResponse(request, buffer.response.Status, convertHeader(buffer), buffer.response.Body)
}

// convertHeader adds the headers of every response to those in buffer.
func convertHeader(buffer *responseBuffer) *poller.ResponseHeader {
	setCommonHeaders(buffer.Header(), buffer.response.Status)
	return poller.NewResponseHeader(buffer.response.Status, buffer.Header())
}

func (g *paymentGroup) sendResponse(request *poller.Request, status int, header *poller.ResponseHeader, body []byte) {
	logged := http.Request{Method: http.MethodPost, URL: g.common.request.URL, RemoteAddr: request.GetRemoteAddress()}
	g.server.AccessLog.RecordCall(g.StartTime, g.common.caller.TokenName, &logged, status)
	g.server.auditRefusal(g.common.caller.TokenName, g.route.pattern, logged.RemoteAddr, status)
	g.recordCall(status, time.Since(g.StartTime))
	request.Respond(header, body)
}
