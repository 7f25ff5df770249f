package clientrecord

import (
	"bytes"
	"context"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"
)

const (
	fenceHeader          = "Viewsync-Fence"
	batchSequenceHeader  = "Viewsync-Batch-Sequence"
	businessDayHeader    = "Viewsync-Business-Day"
	statusSequenceHeader = "Viewsync-Status-Sequence"
	initialFencingToken  = "0.0"

	retryDelay = 50 * time.Millisecond
	// unlimitedAttempts exceeds the number of attempts that fit into any run.
	unlimitedAttempts = 1 << 30
)

// The kinds of client that call the HTTP API directly.
var (
	// PlainClient sends no custom header and follows no redirect, like curl.
	PlainClient = ClientKind{name: "plain", workloads: httpWorkloads, payOnce: (*client).postPayment}
	// RedirectClient sends no custom header and follows redirects, like most HTTP libraries.
	RedirectClient = ClientKind{name: "redirect", workloads: httpWorkloads, payOnce: (*client).postPayment, followsRedirects: true, canReuseID: true}
	// FenceClient sends the custom headers as the manual of v0.4.0 prescribes.
	FenceClient = ClientKind{name: "fence", workloads: httpWorkloads, payOnce: (*client).postPayment, sendsFence: true, canReuseID: true}
)

// WithKeepAlive returns k behind a proxy that sends single payments on persistent connections, which a gateway reads in groups.
func (k ClientKind) WithKeepAlive() ClientKind {
	k.name = "persistent" + k.name
	k.usesKeepAlive = true
	return k
}

// apiRequest holds the state that the attempts of one request share.
type apiRequest struct {
	method, path string
	query        url.Values
	header       http.Header
	// values holds the lines of the body, which are encoded as JSON unless they are a rawBody.
	values []any
}

type rawBody string

func newRequest(method, path string, body any) *apiRequest {
	request := &apiRequest{method: method, path: path, query: url.Values{}, header: http.Header{}}
	if body != nil {
		request.values = []any{body}
	}
	return request
}

// apiResponse has the status 0 after a transport failure.
type apiResponse struct {
	status int
	header http.Header
	// lines replaces body in the response to a payment stream.
	lines []responseLine
	// document replaces body in the response to an ISO 20022 message.
	document isoDocument
	body     struct {
		Outcome
		Outcomes       []Outcome
		Code, Cursor   string
		StatusSequence uint64 `json:"status_sequence"`
	}
}

// isRetryable includes the response of a released gateway to a route that it lacks.
func (r *apiResponse) isRetryable() bool {
	return r.status == 0 || r.status == http.StatusTooManyRequests || r.status >= http.StatusInternalServerError || r.body.Code == codeUnknownRoute
}

// sendRequest makes up to maxAttemptCount attempts, and returns the last response.
func (c *client) sendRequest(ctx context.Context, request *apiRequest, maxAttemptCount int) *apiResponse {
	for attemptCount := 1; ; attemptCount++ {
		response := c.sendAttempt(ctx, request)
		if !response.isRetryable() || attemptCount == maxAttemptCount || ctx.Err() != nil {
			return response
		}
		sleepFor(ctx, retryDelay)
	}
}

// sendAttempt includes the immediate resends with a new fencing token.
func (c *client) sendAttempt(ctx context.Context, request *apiRequest) *apiResponse {
	sendsFence := c.kind.sendsFence && request.method != http.MethodGet
	for {
		if sendsFence {
			request.header.Set(fenceHeader, c.fencingToken)
		}
		response, err := c.fetchResponse(ctx, request)
		if err != nil {
			return &apiResponse{}
		}
		nextToken := response.header.Get(fenceHeader)
		if !sendsFence || nextToken == "" {
			return response
		}
		c.fencingToken = nextToken
		for _, name := range []string{batchSequenceHeader, businessDayHeader} {
			if response.header[name] != nil {
				request.header[name] = response.header[name]
			}
		}
	}
}

func (c *client) fetchResponse(ctx context.Context, request *apiRequest) (*apiResponse, error) {
	var body bytes.Buffer
	for _, value := range request.values {
		if text, isRaw := value.(rawBody); isRaw {
			body.WriteString(string(text))
		} else if err := json.NewEncoder(&body).Encode(value); err != nil {
			return nil, err
		}
	}
	// A timeout of a few milliseconds ends a request while its instruction is queued or signed.
	request.query.Set("timeout_ms", fmt.Sprint(drawElement(c.random, []int{3, 300, 2000, 2000, 2000, 2000})))
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, c.proxy.server.URL+request.path+"?"+request.query.Encode(), &body)
	if err != nil {
		return nil, err
	}
	maps.Copy(httpRequest.Header, request.header)
	httpRequest.Header.Set("Authorization", "Bearer "+c.deployment.token)
	httpClient := http.Client{Transport: c.proxy.server.Client().Transport}
	if !c.kind.followsRedirects {
		httpClient.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	}
	httpResponse, err := httpClient.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	defer httpResponse.Body.Close()
	content, err := io.ReadAll(httpResponse.Body)
	if err != nil {
		return nil, err
	}
	response := &apiResponse{status: httpResponse.StatusCode, header: httpResponse.Header}
	mediaType, _, _ := strings.Cut(response.header.Get("Content-Type"), ";")
	switch mediaType {
	case linesContentType:
		response.lines, err = decodeLines[responseLine](string(content))
		return response, err
	case xmlContentType:
		return response, xml.Unmarshal(content, &response.document)
	case "text/csv":
		return response, nil
	}
	return response, json.Unmarshal(content, &response.body)
}
