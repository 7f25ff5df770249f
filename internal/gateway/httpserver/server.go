// Package httpserver is the HTTP API of a gateway, as openapi.yaml describes it. It authorizes, limits and decodes
// requests, and runs those that need the paying session at the gateway that holds it.
package httpserver

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/acceptance"
	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/audit"
	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/gateway/httpserver/poller"
	"mirova.example/viewsync/internal/gateway/returns"
	"mirova.example/viewsync/internal/gateway/sealing"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/idlegate"
	"mirova.example/viewsync/internal/support/workerpool"
	"mirova.example/viewsync/payment"
)

// Limits of the API. docs/reference/limits.md lists them.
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
	// responseBudget bounds the total size of the large responses that their callers have not read.
	responseBudget = 2 * batchBudget

	readsPerSecond    = 5000
	receiptsPerSecond = 200
	// A request over a rate limit waits for up to maxRateDelay, because an immediate refusal would
	// only let a closed-loop flood run faster.
	maxRateDelay = time.Second

	// Requests with returns, and requests for receipts, may each hold one in connectionShare of the connections.
	connectionShare    = 4
	receiptWorkerCount = 8
	// searchWorkerCount bounds the status requests that read history.
	searchWorkerCount = 16

	maxStreams    = 16
	maxStatements = 4
)

//go:embed openapi.yaml
var openAPIDocument []byte

// Config holds the parts of a gateway that serve requests. The caller runs their background tasks.
type Config struct {
	Directory *config.Directory
	// AdminAddress, unless it is empty, serves Health without a token.
	AdminAddress string
	// Committee is that of the first epoch.
	Committee *protocol.Committee
	Currency  payment.Currency
	Member    protocol.MemberID

	Client      *client.Client
	Reader      *query.Reader
	Keyring     *envelope.Keyring
	Sealer      *sealing.Sealer
	Elector     *election.Elector
	Returns     *returns.Resolver
	Acceptance  *acceptance.Service
	Statements  *statement.Source
	Checkpoints *checkpoint.Monitor

	UncleanLiquidity *dispatch.UncleanLiquidityIndex

	Authenticator *access.Authenticator
	AccessLog     *access.Log
	Audit         *audit.Log
	// MaxReceiptRequests bounds the requests for receipts that are in progress.
	MaxReceiptRequests int
	// IsReplicaCaughtUp is nil unless a replica shares the process.
	IsReplicaCaughtUp func() bool
	Health            *health.Registry
	Logger            *slog.Logger
}

// Server is the HTTP API of one member.
type Server struct {
	Config
	// ReadLimit applies to lookups and balances, and ReceiptLimit to receipts and day reports.
	ReadLimit, ReceiptLimit *rate.Limiter

	*listeners
	// idleGate precedes the decoding of payments, so that a backlog delays neither the replica nor accepted payments.
	idleGate *idlegate.Gate
	// batchTurn lets one batch at a time wait for idleGate, so that a backlog of batches delays no other user of that.
	batchTurn      *semaphore.Weighted
	poller         *poller.Poller
	metrics        *callMetrics
	receiptCalls   *semaphore.Weighted
	receiptWorkers *workerpool.Pool
	searchWorkers  *workerpool.Pool
	batchBytes     *uploadBudget
	decisionBytes  *uploadBudget
	decodedBytes   *semaphore.Weighted
	responses      *unsentResponses
	listingWorkers *workerpool.Pool
	streamSlots    *semaphore.Weighted
	statementSlots *semaphore.Weighted

	paymentStreamSlots *semaphore.Weighted
	streamUploadBytes  *uploadBudget
	// streamUploadShares maps the name of a token to a *semaphore.Weighted of size streamUploadShare.
	streamUploadShares sync.Map
	streamedLines      *semaphore.Weighted

	loggedDecisions loggedDecisions
	// These count the running decisions and reads of reserved payments that exceed the connection limit.
	overflowDecisionCount, overflowStreamCount atomic.Int64
	// knownDay is a payment.Date that the business day has reached, or 0.
	knownDay atomic.Uint32
}

// Listen binds the addresses in config. The caller must then call Run.
func Listen(config Config) (*Server, error) {
	idleGate, err := idlegate.New()
	if err != nil {
		return nil, fmt.Errorf("gateway: %w", err)
	}
	bound, err := bindListeners(&config, idleGate)
	if err != nil {
		return nil, errors.Join(err, idleGate.Close())
	}
	receiptsBusy := api.NewOverloadedError(fmt.Errorf("%d requests are reading blocks for receipts", receiptWorkerCount))
	listingsBusy := api.NewOverloadedError(fmt.Errorf("%d requests are reading the members or a business day", listingWorkerCount))
	server := &Server{
		Config:         config,
		ReadLimit:      rate.NewLimiter(readsPerSecond, readsPerSecond/10),
		ReceiptLimit:   rate.NewLimiter(receiptsPerSecond, receiptsPerSecond/10),
		idleGate:       idleGate,
		batchTurn:      semaphore.NewWeighted(1),
		listeners:      bound,
		metrics:        newCallMetrics(config.Health.Metrics),
		receiptCalls:   semaphore.NewWeighted(int64(config.MaxReceiptRequests)),
		receiptWorkers: workerpool.New(receiptWorkerCount, receiptsBusy),
		searchWorkers:  workerpool.New(searchWorkerCount, api.NewOverloadedError(fmt.Errorf("%d status requests are reading history", searchWorkerCount))),
		batchBytes:     newUploadBudget(batchBudget),
		decisionBytes:  newUploadBudget(decisionsBudget),
		decodedBytes:   semaphore.NewWeighted(decodedBudget),
		responses:      &unsentResponses{maxSize: responseBudget},
		listingWorkers: workerpool.New(listingWorkerCount, listingsBusy),
		streamSlots:    semaphore.NewWeighted(maxStreams),
		statementSlots: semaphore.NewWeighted(maxStatements),

		paymentStreamSlots: semaphore.NewWeighted(maxPaymentStreams),
		streamUploadBytes:  newUploadBudget(streamUploadBudget),
		streamedLines:      semaphore.NewWeighted(maxStreamedLines),
	}
	server.poller, err = server.newPoller()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("gateway: %w", err), bound.closeListeners(), idleGate.Close())
	}
	registerPollerMetrics(config.Health.Metrics, server.poller)
	return server, nil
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

func (s *Server) listRoutes() []route {
	fence := []string{fenceParameter}
	return []route{
		{pattern: "POST /v1/payments", scope: access.ScopePay, serveAtPayer: s.submitPayment, parameters: fence},
		{pattern: "POST /v1/payment-batches", scope: access.ScopePay, serveAtPayer: s.submitBatch, parameters: fence, isBatch: true},
		{
			pattern: "POST " + api.ISO20022Path, scope: access.ScopePay, alternativeScope: access.ScopeReadOwn, serveAtPayer: s.exchangeISO20022, isBatch: true,
			parameters: []string{fenceParameter, api.InstantTimeoutParameter, api.IgnoredElementsParameter, api.ShortenReferencesParameter, api.ConflictsParameter},
		},
		{pattern: "POST " + api.PaymentStreamPath, scope: access.ScopePay, serve: s.servePaymentStream, parameters: []string{api.OrderParameter}},
		{pattern: "POST /v1/payments/{id}/cancellation", scope: access.ScopePay, alternativeScope: access.ScopeLiquidity, serveAtPayer: s.cancelPayment},
		{pattern: "POST /v1/cancellations", scope: access.ScopePay, alternativeScope: access.ScopeLiquidity, serveAtPayer: s.cancelPayment},
		{pattern: "GET /v1/payments", scope: access.ScopeReadOwn, serveAtPayer: s.getPayment, parameters: []string{"id", "uetr", fenceParameter}},
		{pattern: "GET /v1/payments/{id}", scope: access.ScopeReadOwn, serveAtPayer: s.getPayment, parameters: fence},
		{pattern: "GET /v1/payments/{id}/receipt", scope: access.ScopeReadOwn, serveAtPayer: s.getReceipt, parameters: fence},
		{pattern: "GET /v1/receipts/{position}", scope: access.ScopeReadOwn, serve: s.getReceiptAt},
		{pattern: "POST /v1/accounts", scope: access.ScopeAdminister, serveAtPayer: s.openAccount},
		{pattern: "POST " + api.AccountBatchesPath, scope: access.ScopeAdminister, serveAtPayer: s.openAccountBatch, isBatch: true},
		{pattern: "GET /v1/accounts/{account}", scope: access.ScopeReadOwn, serveAtPayer: s.getAccount},
		{pattern: "PUT /v1/accounts/{account}/status", scope: access.ScopeAdminister, serveAtPayer: s.setAccountStatus},
		{pattern: "POST " + api.LiquidityPath, scope: access.ScopeLiquidity, serveAtPayer: s.moveLiquidity, parameters: fence},
		{pattern: "PUT " + api.AcceptancePath, scope: access.ScopeAdminister, serve: s.setAcceptance},
		{pattern: "POST " + api.DecisionsPath, scope: access.ScopePay, serve: s.submitDecisions},
		{pattern: "GET " + api.PositionPath, scope: access.ScopeReadOwn, serve: s.getPosition},
		{pattern: "GET " + api.MembersPath, scope: access.ScopeAny, serve: s.getMembers},
		{pattern: "PUT /v1/bank-codes/{code}", scope: access.ScopeAdminister, serve: s.setSettlementAccount},
		{pattern: "GET " + api.CurrentDayPath, scope: access.ScopeAny, serve: s.getCurrentDay},
		{pattern: "GET /v1/days/{date}", scope: access.ScopeReadAll, serve: s.getDayReport},
		{pattern: "GET /v1/stream", scope: access.ScopeReadOwn, serve: s.streamPayments, parameters: []string{"cursor", "from_sequence", "from_index", "fingerprint", "incoming", "reserved", "format", "follow"}},
		{pattern: "GET /v1/stream/page", scope: access.ScopeReadOwn, serve: s.getStreamPage, parameters: []string{"cursor", "from_sequence", "from_index", "fingerprint", "incoming", "reserved", "format", "limit"}},
		{pattern: "GET /v1/statements/{date}", scope: access.ScopeReadOwn, serve: s.getStatement, parameters: []string{"format", "resumable", "cursor"}},
		{pattern: "GET /v1/status", scope: access.ScopeMonitor, serve: s.getStatus},
		{pattern: "GET /metrics", scope: access.ScopeMonitor, serve: s.getMetrics},
		{pattern: "GET /readyz", scope: access.ScopeAny, serveAtPayer: s.checkReadiness},
		{pattern: "GET /openapi.yaml", scope: access.ScopeAny, serve: getOpenAPIDocument},
	}
}

func (s *Server) newHandler() http.Handler {
	mux := http.NewServeMux()
	for _, current := range append(s.listRoutes(), route{pattern: "/", scope: access.ScopeAny, serve: refuseUnknownRoute}) {
		recordCall := s.metrics.newCallRecorder(current.pattern)
		mux.HandleFunc(current.pattern, func(writer http.ResponseWriter, request *http.Request) {
			logged := &loggedWriter{ResponseWriter: writer, log: s.AccessLog, responses: s.responses, request: request, start: time.Now()}
			if err := s.serveRoute(&current, logged, request); err != nil {
				discardRefusedBody(request, err)
				writeError(logged, err)
			}
			s.auditRefusal(logged.presentedTokenName, current.pattern, request.RemoteAddr, logged.status)
			recordCall(logged.status, time.Since(logged.start))
			s.poller.Adopt(writer, request, logged.caller != nil && isUploaded(request))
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
	routed.URL = &url.URL{Path: normalizePath(request.URL.EscapedPath()), RawQuery: request.URL.RawQuery}
	mux.ServeHTTP(writer, &routed)
}

// normalizePath returns a path that http.ServeMux does not redirect, since the redirect would escape a payment ID again. It
// drops the empty segment after a base URL with a trailing slash. A dot segment is escaped, so that it removes no other.
func normalizePath(escapedPath string) string {
	if path.Clean(escapedPath) == escapedPath {
		return escapedPath
	}
	segments := strings.FieldsFunc(escapedPath, func(character rune) bool { return character == '/' })
	for index, segment := range segments {
		if segment == "." || segment == ".." {
			segments[index] = strings.Repeat("%2E", len(segment))
		}
	}
	if strings.HasSuffix(escapedPath, "/") {
		segments = append(segments, "")
	}
	return "/" + strings.Join(segments, "/")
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

func (s *Server) serveRoute(current *route, writer *loggedWriter, request *http.Request) error {
	timeout, parameterError := parseTimeout(request, current.parameters)
	var cancel context.CancelFunc
	writer.ctx, cancel = context.WithTimeout(request.Context(), cmp.Or(timeout, defaultTimeout))
	defer cancel()
	ctx, err := s.authorizeCall(writer, request, current)
	if err = cmp.Or(err, checkHTTPVersion(request), parameterError); err != nil {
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

func (s *Server) checkReadiness(ctx context.Context, x *exchange) error {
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
	return waitForRateTokens(ctx, limit, 1)
}

// waitForRateTokens admits a request that counts as tokenCount requests, which must not exceed the burst of limit.
func waitForRateTokens(ctx context.Context, limit *rate.Limiter, tokenCount int) error {
	waitContext, cancel := context.WithTimeout(ctx, maxRateDelay)
	defer cancel()
	if limit.WaitN(waitContext, tokenCount) == nil {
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
