package paymentclient

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestCurrencyNeedsItsExponent(t *testing.T) {
	configuration := Config{URLs: []string{"http://127.0.0.1:1"}, Currency: payment.Currency{Code: "EUR"}}
	_, err := New(configuration)
	require.ErrorContains(t, err, "Currency.Exponent 0, expected 2")
	for _, configuration.Currency = range []payment.Currency{{Code: "EUR", Exponent: 2}, {Code: "JPY"}, {Code: "KWD", Exponent: 3}} {
		_, err = New(configuration)
		require.NoError(t, err)
	}
}

func TestClientLeavesAGatewayWithInvalidCredentials(t *testing.T) {
	answerWith := func(status int, body string) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(status)
			fmt.Fprint(writer, body)
		})
	}
	settle := answerWith(http.StatusOK, `{"outcomes": [{"id": "p", "status": "settled"}]}`)
	working, untrusted := httptest.NewServer(settle), httptest.NewTLSServer(settle)
	withoutToken := httptest.NewServer(answerWith(http.StatusUnauthorized, `{"code": "unauthorized"}`))
	for _, server := range []*httptest.Server{working, untrusted, withoutToken} {
		t.Cleanup(server.Close)
	}
	payThrough := func(gatewayURLs ...string) (Outcome, error) {
		client, err := New(Config{URLs: gatewayURLs, Currency: payment.Currency{Code: "EUR", Exponent: 2}})
		require.NoError(t, err)
		defer client.Close()
		return client.Pay(t.Context(), payment.Transfer{ID: "p", Debtor: "a", Creditor: "b", Amount: 1})
	}
	outcome, err := payThrough(untrusted.URL, withoutToken.URL, working.URL)
	require.NoError(t, err)
	require.Equal(t, outcome.Status, payment.StatusSettled)
	_, err = payThrough(untrusted.URL, withoutToken.URL)
	require.ErrorIs(t, err, ErrRefused)
}
