package gateway

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
)

var loadOpenAPI = sync.OnceValues(func() (*openapi3.T, routers.Router) {
	document, err := openapi3.NewLoader().LoadFromFile("httpserver/openapi.yaml")
	if err != nil {
		panic(err)
	}
	document.Servers = nil
	router, err := legacy.NewRouter(document) // It validates the document.
	if err != nil {
		panic(err)
	}
	return document, router
})

// The limits that docs/reference/limits.md states.
const (
	maxTimeout       = time.Minute
	transferTimeout  = 30 * time.Second
	maxBodySize      = 16 << 10
	maxBatchBodySize = 16 << 20
	decodedBudget    = 16 << 20
	maxStreams       = 16
)

// documentedRoute is an operation of openapi.yaml. A test of package httpserver compares those with the served routes.
type documentedRoute struct {
	pattern string
	scope   access.Scope
}

func listRoutes() (routes []documentedRoute) {
	document, _ := loadOpenAPI()
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			routes = append(routes, documentedRoute{method + " " + path, access.Scope(operation.Extensions["x-scope"].(string))})
		}
	}
	return routes
}

// classifyOutcome returns repeated, a reason or settled.
func classifyOutcome(outcome *api.Outcome) string {
	if outcome.Repeated {
		return "repeated"
	}
	return cmp.Or(outcome.Reason, outcome.Status)
}

// caller calls a running gateway, and checks every answer against openapi.yaml.
type caller struct {
	t       *testing.T
	gateway *Gateway
	client  *api.Client
	baseURL string
	token   string
	stop    func()
}

func newTestOptions() Options {
	return Options{Logger: testLogger, Health: health.NewRegistry(testLogger), AdminAddress: "127.0.0.1:0"}
}

func startGateway(t *testing.T, directory *config.Directory) *caller {
	t.Helper()
	gateway, err := Listen(directory, newTestOptions())
	require.NoError(t, err)
	client, err := api.NewClient(directory, "")
	require.NoError(t, err)
	token, err := directory.ReadGatewayToken()
	require.NoError(t, err)
	return &caller{
		t: t, gateway: gateway, client: client, baseURL: "http://" + directory.Settings.Listen.Gateway, token: token,
		stop: runUntilStopped(t, func(ctx context.Context) {
			if err := gateway.Run(ctx); err != nil {
				t.Error(err)
			}
			client.Close()
		}),
	}
}

func (c *scriptedCluster) startGateway(member int) *caller {
	return startGateway(c.t, c.directories[member])
}

// startPayer starts a gateway of member 0 and waits until it can pay.
func (c *scriptedCluster) startPayer() *caller {
	gateway := c.startGateway(0)
	gateway.waitUntilReady()
	return gateway
}

// newRequest has a string body as it is, and any other as JSON.
func (c *caller) newRequest(method, path string, body any) *http.Request {
	c.t.Helper()
	content, isText := body.(string)
	if !isText && body != nil {
		encoded, err := json.Marshal(body)
		require.NoError(c.t, err)
		content = string(encoded)
	}
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.baseURL+path, strings.NewReader(content))
	require.NoError(c.t, err)
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+c.token)
	return request
}

func (c *caller) sendRequest(method, path string, body any) *http.Response {
	c.t.Helper()
	response, err := http.DefaultClient.Do(c.newRequest(method, path, body))
	require.NoError(c.t, err)
	return response
}

// sendWithoutRedirect returns the status of a POST request that acts like a late copy.
func (c *caller) sendWithoutRedirect(path string, body any) int {
	c.t.Helper()
	response, err := http.DefaultTransport.RoundTrip(c.newRequest(http.MethodPost, path, body))
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	return response.StatusCode
}

// callEndpoint requires the answer to have expectedStatus, and decodes it.
func callEndpoint[T any](c *caller, method, path string, body any, expectedStatus int) (result T) {
	c.t.Helper()
	response := c.sendRequest(method, path, body)
	defer response.Body.Close()
	answer := c.readValidResponse(response)
	if response.StatusCode != expectedStatus {
		c.t.Fatalf("%s %s returned %d %.300s, expected status %d", method, path, response.StatusCode, answer, expectedStatus)
	}
	if len(answer) > 0 {
		require.NoError(c.t, json.Unmarshal(answer, &result, json.RejectUnknownMembers(true)))
	}
	return result
}

// readValidResponse returns the body of response, after checking it against openapi.yaml.
func (c *caller) readValidResponse(response *http.Response) []byte {
	c.t.Helper()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, response.Header.Get(api.GatewayStatusHeader), strconv.Itoa(response.StatusCode))
	require.Equal(c.t, strings.HasPrefix(response.Header.Get("Cache-Control"), "no-store"), true)
	_, router := loadOpenAPI()
	response.Request.URL = &url.URL{Path: response.Request.URL.EscapedPath()} // The router would split an ID at its slashes.
	if route, _, err := router.FindRoute(response.Request); err == nil {
		input := &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{Request: response.Request, Route: route},
			Status:                 response.StatusCode, Header: response.Header,
		}
		require.NoError(c.t, openapi3filter.ValidateResponse(c.t.Context(), input.SetBodyBytes(body)))
	}
	return body
}

func (c *caller) submitPayment(submitted api.Payment, expectedStatus int) api.Outcome {
	c.t.Helper()
	return callEndpoint[api.Outcome](c, http.MethodPost, "/v1/payments", submitted, expectedStatus)
}

func (c *caller) requireSettled(submitted api.Payment) api.Position {
	c.t.Helper()
	outcome := c.submitPayment(submitted, http.StatusOK)
	if outcome.Status != "settled" || outcome.ID != submitted.ID {
		c.t.Fatalf("payment %s has outcome %+v, expected settled", submitted.ID, outcome)
	}
	return *outcome.Position
}

func (c *caller) requireError(method, path string, body any, expectedStatus int, expectedCode, expectedText string) {
	c.t.Helper()
	failure := callEndpoint[api.Error](c, method, path, body, expectedStatus)
	if failure.Code != expectedCode || !strings.Contains(failure.Message, expectedText) {
		c.t.Errorf("%s %s failed with %q, expected code %s and text %q", method, path, failure.Error(), expectedCode, expectedText)
	}
}

// requireUnknownOutcome leaves a busy gateway time to accept the payment before the timeout.
func (c *caller) requireUnknownOutcome(submitted api.Payment) {
	c.t.Helper()
	c.requireError(http.MethodPost, "/v1/payments?timeout_ms=1000", submitted,
		http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "outcome unknown; retry with the same ID")
}

func (c *caller) waitUntilReady() {
	c.t.Helper()
	callEndpoint[any](c, http.MethodGet, "/readyz?timeout_ms=60000", nil, http.StatusNoContent)
}
