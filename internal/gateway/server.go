package gateway

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/gateway/returns"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/workerpool"
	"mirova.example/viewsync/payment"
)

// Limits of the API. docs/api.md lists them.
const (
	defaultTimeout = 10 * time.Second
	maxTimeout     = time.Minute
	// transferTimeout bounds reading a body, and writing an answer or one part of a stream.
	transferTimeout = 30 * time.Second

	maxBodySize      = 16 << 10
	maxBatchBodySize = 16 << 20
	// batchBudget bounds the total body size of the batches in progress.
	batchBudget = 4 * maxBatchBodySize
	// decodedBudget bounds that of the decoded ones, which take several times as much memory. The others wait,
	// so an overloaded gateway does not decode batches only to refuse them.
	decodedBudget = maxBatchBodySize

	readsPerSecond    = 5000
	receiptsPerSecond = 200
	// A request over a rate limit waits for up to maxRateDelay, because an immediate refusal would
	// only let a closed-loop flood run faster.
	maxRateDelay = time.Second

	// Requests with returns, and requests for receipts, may each hold one in connectionShare of the connections.
	connectionShare    = 4
	receiptWorkerCount = 8

	maxStreams    = 16
	maxStatements = 4
)

//go:embed openapi.yaml
var openAPIDocument []byte

// server is the HTTP API of one member.
type server struct {
	committee   *protocol.Committee
	currency    payment.Currency
	member      protocol.MemberID
	elector     *election.Elector
	client      *client.Client
	incoming    *incomingindex.Index
	checkpoints *checkpoint.Monitor
	reader      *query.Reader
	statements  *statement.Source
	logger      *slog.Logger
	health      *health.Registry
	metrics     *callMetrics

	returns        *returns.Resolver
	receiptCalls   *semaphore.Weighted
	receiptWorkers *workerpool.Pool

	authenticator *access.Authenticator
	accessLog     *access.Log

	batchBytes     *semaphore.Weighted
	decodedBytes   *semaphore.Weighted
	streamSlots    *semaphore.Weighted
	statementSlots *semaphore.Weighted
	readLimit      *rate.Limiter
	receiptLimit   *rate.Limiter
}

// endpoint serves one route. ctx ends after the caller's timeout. If it returns an error, it has not
// begun an answer.
type endpoint func(ctx context.Context, writer http.ResponseWriter, request *http.Request) error

type route struct {
	pattern string
	// scope is what the token needs. A route without one refuses every token.
	scope access.Scope
	// alternativeScope, if it is set, also admits a token. The endpoint then checks which of the two the body needs.
	alternativeScope access.Scope
	// Exactly one of serve and serveAtPayer is set.
	serve        endpoint
	serveAtPayer payerEndpoint
	isBatch      bool
	// parameters lists the query parameters apart from timeout_ms.
	parameters []string
}

func (s *server) listRoutes() []route {
	fence := []string{fenceParameter}
	return []route{
		{pattern: "POST /v1/payments", scope: access.ScopePay, serveAtPayer: s.submitPayment, parameters: fence},
		{pattern: "POST /v1/payment-batches", scope: access.ScopePay, serveAtPayer: s.submitBatch, parameters: fence, isBatch: true},
		{pattern: "POST /v1/payments/{id}/cancellation", scope: access.ScopePay, alternativeScope: access.ScopeLiquidity, serveAtPayer: s.cancelPayment},
		{pattern: "POST /v1/cancellations", scope: access.ScopePay, alternativeScope: access.ScopeLiquidity, serveAtPayer: s.cancelPayment},
		{pattern: "GET /v1/payments", scope: access.ScopeReadOwn, serveAtPayer: s.getPayment, parameters: []string{"id", "uetr", fenceParameter}},
		{pattern: "GET /v1/payments/{id}", scope: access.ScopeReadOwn, serveAtPayer: s.getPayment, parameters: fence},
		{pattern: "GET /v1/payments/{id}/receipt", scope: access.ScopeReadOwn, serveAtPayer: s.getReceipt, parameters: fence},
		{pattern: "GET /v1/receipts/{position}", scope: access.ScopeReadOwn, serve: s.getReceiptAt},
		{pattern: "POST /v1/accounts", scope: access.ScopeAdminister, serveAtPayer: s.openAccount},
		{pattern: "GET /v1/accounts/{account}", scope: access.ScopeReadOwn, serveAtPayer: s.getAccount},
		{pattern: "PUT /v1/accounts/{account}/status", scope: access.ScopeAdminister, serveAtPayer: s.setAccountStatus},
		{pattern: "POST " + api.LiquidityPath, scope: access.ScopeLiquidity, serveAtPayer: s.moveLiquidity, parameters: fence},
		{pattern: "GET " + api.CurrentDayPath, scope: access.ScopeAny, serve: s.getCurrentDay},
		{pattern: "GET /v1/days/{date}", scope: access.ScopeReadAll, serve: s.getDayReport},
		{pattern: "GET /v1/stream", scope: access.ScopeReadOwn, serve: s.streamPayments, parameters: []string{"cursor", "from_sequence", "from_index", "fingerprint", "incoming", "follow"}},
		{pattern: "GET /v1/stream/page", scope: access.ScopeReadOwn, serve: s.getStreamPage, parameters: []string{"cursor", "from_sequence", "from_index", "fingerprint", "incoming", "limit"}},
		{pattern: "GET /v1/statements/{date}", scope: access.ScopeReadOwn, serve: s.getStatement, parameters: []string{"format", "resumable", "cursor"}},
		{pattern: "GET /v1/status", scope: access.ScopeMonitor, serve: s.getStatus},
		{pattern: "GET /metrics", scope: access.ScopeMonitor, serve: s.getMetrics},
		{pattern: "GET /readyz", scope: access.ScopeAny, serveAtPayer: s.checkReadiness},
		{pattern: "GET /openapi.yaml", scope: access.ScopeAny, serve: getOpenAPIDocument},
	}
}

func (s *server) newHandler() http.Handler {
	s.decodedBytes = semaphore.NewWeighted(decodedBudget)
	s.batchBytes, s.streamSlots = semaphore.NewWeighted(batchBudget), semaphore.NewWeighted(maxStreams)
	s.readLimit, s.receiptLimit = rate.NewLimiter(readsPerSecond, readsPerSecond/10), rate.NewLimiter(receiptsPerSecond, receiptsPerSecond/10)
	s.statementSlots = semaphore.NewWeighted(maxStatements)
	mux := http.NewServeMux()
	for _, current := range append(s.listRoutes(), route{pattern: "/", scope: access.ScopeAny, serve: refuseUnknownRoute}) {
		recordCall := s.metrics.newCallRecorder(current.pattern)
		mux.HandleFunc(current.pattern, func(writer http.ResponseWriter, request *http.Request) {
			logged := &loggedWriter{ResponseWriter: writer, log: s.accessLog, request: request, start: time.Now()}
			if err := s.serveRoute(&current, logged, request); err != nil {
				discardRefusedBody(request, err)
				writeError(logged, err)
			}
			recordCall(logged.status, time.Since(logged.start))
		})
	}
	standbyHandler := s.newStandbyHandler()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if election.IsFromStandby(request) {
			standbyHandler.ServeHTTP(writer, request)
		} else {
			serveEscapedPath(mux, writer, request)
		}
	})
}

// serveEscapedPath lets mux match the escaped path, because it would take the segment %2F for a trailing slash.
func serveEscapedPath(mux *http.ServeMux, writer http.ResponseWriter, request *http.Request) {
	body := newUpload(writer, request.Body)
	defer body.limitDiscarding()
	routed := *request
	routed.Body = body
	routed.URL = &url.URL{Path: request.URL.EscapedPath(), RawQuery: request.URL.RawQuery}
	mux.ServeHTTP(writer, &routed)
}

func getPathValue(request *http.Request, name string) string {
	value, _ := url.PathUnescape(request.PathValue(name)) // It is a segment of URL.EscapedPath, which is valid.
	return value
}

// parseTimeout returns timeout_ms. It refuses any other query parameter that is not in parameterNames.
func parseTimeout(request *http.Request, parameterNames []string) (time.Duration, error) {
	parameters, err := parseParameters(request, parameterNames)
	if err != nil {
		return 0, newInvalidError(err)
	}
	timeout, err := parseInteger(parameters, "timeout_ms", uint64(defaultTimeout.Milliseconds()), 1, uint64(maxTimeout.Milliseconds()))
	return time.Duration(timeout) * time.Millisecond, err
}

func (s *server) serveRoute(current *route, writer *loggedWriter, request *http.Request) error {
	timeout, parameterError := parseTimeout(request, current.parameters)
	var cancel context.CancelFunc
	writer.ctx, cancel = context.WithTimeout(request.Context(), cmp.Or(timeout, defaultTimeout))
	defer cancel()
	ctx, err := s.authorizeCall(writer, request, current)
	if err = cmp.Or(err, parameterError); err != nil {
		return err
	}
	// The token of any other request is checked again when the payer accepts it.
	if isReadMethod(request.Method) {
		if err := s.confirmToken(ctx, writer); err != nil {
			return s.explainRemoval(err)
		}
		defer resetOnRevocation(ctx)()
	}
	if current.serveAtPayer != nil {
		return s.explainRemoval(s.servePayerRoute(ctx, current, writer, request))
	}
	return s.explainRemoval(current.serve(ctx, writer, request))
}

func refuseUnknownRoute(context.Context, http.ResponseWriter, *http.Request) error {
	return newError(http.StatusNotFound, api.CodeUnknownRoute, "no endpoint has this method and path; see GET /openapi.yaml")
}

func getOpenAPIDocument(_ context.Context, writer http.ResponseWriter, _ *http.Request) error {
	writeContent(writer, http.StatusOK, "application/yaml", openAPIDocument)
	return nil
}

func (s *server) checkReadiness(ctx context.Context, x *exchange) error {
	term, err := s.waitForTerm(ctx, x)
	if err != nil {
		return err
	}
	if err := term.Confirm(ctx); err != nil {
		return err
	}
	x.writer.WriteHeader(http.StatusNoContent)
	return nil
}

func parseInteger(parameters url.Values, name string, defaultValue, minimum, maximum uint64) (uint64, error) {
	if !parameters.Has(name) {
		return defaultValue, nil
	}
	value, err := strconv.ParseUint(parameters.Get(name), 10, 64)
	if err != nil || value < minimum || value > maximum {
		return 0, newInvalidError(fmt.Errorf("%s is %.40q, expected an integer from %d to %d", name, parameters.Get(name), minimum, maximum))
	}
	return value, nil
}

func waitForRateLimit(ctx context.Context, limit *rate.Limiter) error {
	waitContext, cancel := context.WithTimeout(ctx, maxRateDelay)
	defer cancel()
	if limit.Wait(waitContext) == nil {
		return nil
	}
	// The limiter also fails after the deadline of ctx, which ctx.Err reports only once its timer has run.
	err := ctx.Err()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !time.Now().Before(deadline) {
		err = context.DeadlineExceeded
	}
	if err != nil {
		return fmt.Errorf("the call ended before it was admitted: %w", err)
	}
	return newError(http.StatusTooManyRequests, api.CodeRateLimited, fmt.Sprintf("the limit is %v such requests a second", limit.Limit()))
}
