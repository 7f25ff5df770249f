package paymentclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// cannedResponse is a server that responds to every request alike.
type cannedResponse struct {
	status int
	body   string
	header http.Header
}

func (c cannedResponse) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	maps.Copy(writer.Header(), c.header)
	writer.WriteHeader(c.status)
	fmt.Fprint(writer, c.body)
}

func newTestClient(t *testing.T, gateways ...http.Handler) *Client {
	configuration := Config{Currency: payment.Currency{Code: "EUR", Exponent: 2}}
	for _, gateway := range gateways {
		server := httptest.NewServer(gateway)
		t.Cleanup(server.Close)
		configuration.URLs = append(configuration.URLs, server.URL)
	}
	client, err := New(configuration)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

const settledOutcome = `{"id": "p", "status": "settled", "sequence": 5, "index": 0}`

var (
	testTransfer    = payment.Transfer{ID: "p", Debtor: "a", Creditor: "b", Amount: 1}
	settledResponse = cannedResponse{status: http.StatusOK, body: `{"outcomes": [` + settledOutcome + `]}`}

	invalidResponses = map[string]cannedResponse{
		"error page":        {status: 404, body: "<html>Not Found</html>"},
		"login page":        {status: 401, body: "<html>Log in</html>"},
		"size limit":        {status: 413},
		"notice":            {status: 200, body: "<html>Maintenance</html>"},
		"notice in JSON":    {status: 200, body: `{"message": "maintenance"}`},
		"null":              {status: 200, body: "null"},
		"queued":            {status: 202, body: `{"status": "queued"}`},
		"conflict":          {status: 409, body: `{"reason": "locked"}`},
		"unknown code":      {status: 403, body: `{"code": "forbidden", "message": "blocked by policy"}`},
		"common code":       {status: 404, body: `{"code": "not_found", "message": "no route matched"}`},
		"rewritten status":  {status: 400, body: `{"code": "outcome_unknown", "message": "retry"}`},
		"marked, rewritten": {status: 400, body: `{"code": "invalid_request"}`, header: http.Header{api.GatewayStatusHeader: {"504"}}},
		"redirect":          {status: 302, header: http.Header{"Location": {"/maintenance"}}},
		"other subject": {status: 200, body: `{"outcomes": [{"id": "q", "status": "settled"}], "id": "q", "status": "settled", "sequence": 5,
			"account": "other", "balance": "1.00", "status_sequence": 5, "payment": {"sequence": 6}, "day": {"date": "2027-01-01"}, "signatures": [{}]}`},
	}
)

func getError[T any](_ T, err error) error { return err }

func TestNoMethodAcceptsAnInvalidResponse(t *testing.T) {
	t.Parallel()
	funding := payment.Transfer{ID: "p", Creditor: "b", Amount: 1}
	methods := map[string]func(context.Context, *Client) error{
		"Pay":         func(ctx context.Context, c *Client) error { return getError(c.Pay(ctx, testTransfer)) },
		"FundAccount": func(ctx context.Context, c *Client) error { return getError(c.FundAccount(ctx, funding)) },
		"Cancel":      func(ctx context.Context, c *Client) error { return getError(c.Cancel(ctx, testTransfer)) },
		"FindByID":    func(ctx context.Context, c *Client) error { return getError(c.FindByID(ctx, "p")) },
		"FindByUETR": func(ctx context.Context, c *Client) error {
			return getError(c.FindByUETR(ctx, "8a562c67-ca16-48ba-b074-65581be6f011"))
		},
		"PollByID":    func(ctx context.Context, c *Client) error { return getError(c.PollByID(ctx, "p")) },
		"OpenAccount": func(ctx context.Context, c *Client) error { return c.OpenAccount(ctx, "a") },
		"GetBalance":  func(ctx context.Context, c *Client) error { return getError(c.GetBalance(ctx, "a")) },
		"SetAccountStatus": func(ctx context.Context, c *Client) error {
			return c.SetAccountStatus(ctx, "a", payment.AccountBlocked)
		},
		"GetCurrentDay": func(ctx context.Context, c *Client) error { return getError(c.GetCurrentDay(ctx)) },
		"GetDayReport":  func(ctx context.Context, c *Client) error { return getError(c.GetDayReport(ctx, 20_000)) },
		"GetReceipt":    func(ctx context.Context, c *Client) error { return getError(c.GetReceipt(ctx, 5, 0)) },
		"WriteStatement": func(ctx context.Context, c *Client) error {
			return c.WriteStatement(ctx, io.Discard, 20_000, StatementCSV)
		},
	}
	var checks sync.WaitGroup
	for responseName, response := range invalidResponses {
		for methodName, callMethod := range methods {
			// A request to the second gateway ends the call, which then returns the failure at the first.
			ctx, cancel := context.WithCancel(t.Context())
			client := newTestClient(t, response, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				cancel()
				writer.WriteHeader(http.StatusBadGateway)
			}))
			checks.Go(func() {
				defer cancel()
				err := callMethod(ctx, client)
				_, isInvalid := errors.AsType[*api.InvalidResponseError](err)
				isFinal := errors.Is(err, ErrRefused) || errors.Is(err, ErrNotFound)
				if !isInvalid || isFinal || ctx.Err() == nil {
					t.Errorf("%s, %s: error is %v, expected an invalid response and a request to the next gateway", responseName, methodName, err)
				}
			})
		}
	}
	checks.Wait()
}

func TestRefusalAfterAnInvalidResponseLeavesTheOutcomeUnknown(t *testing.T) {
	refusal := cannedResponse{status: http.StatusBadRequest, body: `{"code": "later_code"}`, header: http.Header{api.GatewayStatusHeader: {"400"}}}
	_, err := newTestClient(t, refusal).Pay(t.Context(), testTransfer)
	require.ErrorIs(t, err, ErrRefused)
	_, err = newTestClient(t, invalidResponses["error page"], refusal).Pay(t.Context(), testTransfer)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	outcome, err := newTestClient(t, invalidResponses["error page"], settledResponse).Pay(t.Context(), testTransfer)
	require.NoError(t, err)
	require.Equal(t, outcome.Status, payment.StatusSettled)
}

func TestInvalidResponseLeavesNoFieldInTheResult(t *testing.T) {
	other := cannedResponse{status: http.StatusOK, body: `{"id": "q", "status": "rejected", "reason": "insufficient_funds"}`}
	outcome, err := newTestClient(t, other, cannedResponse{status: http.StatusOK, body: settledOutcome}).FindByID(t.Context(), "p")
	require.NoError(t, err)
	require.Equal(t, outcome, Outcome{ID: "p", Status: payment.StatusSettled, Sequence: 5, Repeated: true})
}

func TestPollNeverReportsAPaymentAsAbsent(t *testing.T) {
	// This is a gateway of v0.4.0.
	client := newTestClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		response := cannedResponse{status: http.StatusNotFound, body: `{"code": "not_found", "message": "no payment with this identifier has executed"}`}
		if request.URL.Query().Has("fence") {
			response = cannedResponse{status: http.StatusBadRequest, body: `{"code": "invalid_request"}`}
		}
		response.ServeHTTP(writer, request)
	}))
	_, err := client.FindByID(t.Context(), "p")
	require.ErrorIs(t, err, ErrNotFound)
	_, err = client.PollByID(t.Context(), "p")
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.Equal(t, errors.Is(err, ErrNotFound), false)
}
