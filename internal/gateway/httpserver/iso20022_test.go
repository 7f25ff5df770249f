package httpserver

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func newStatusRequestExchange(transactionCount int) *exchange {
	body := "<FIToFIPmtStsReq>" + strings.Repeat("<TxInf><OrgnlTxId>t</OrgnlTxId></TxInf>", transactionCount) + "</FIToFIPmtStsReq>"
	return &exchange{request: httptest.NewRequest(http.MethodPost, api.ISO20022Path, nil), body: []byte(body)}
}

func requireHTTPStatus(t *testing.T, err error, expectedStatus int) {
	t.Helper()
	if failure, isResponse := errors.AsType[*api.Error](err); !isResponse || failure.HTTPStatus != expectedStatus {
		t.Fatalf("the error is %v, expected status %d", err, expectedStatus)
	}
}

func TestParsingEndsWithItsRequest(t *testing.T) {
	server := &Server{Config: Config{Committee: &protocol.Committee{}}}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := server.readPaymentMessages(ctx, []byte("<Header></Header>"), paymentfile.Options{})
	requireHTTPStatus(t, err, http.StatusServiceUnavailable)
	require.ErrorContains(t, err, errParsingEnded.Error())
	_, err = server.executeStatusRequestMessage(ctx, newStatusRequestExchange(1))
	require.ErrorContains(t, err, errParsingEnded.Error())
}

func TestStatusRequestTakesOneLookupForEachTransaction(t *testing.T) {
	server := &Server{Config: Config{Committee: &protocol.Committee{}}, ReadLimit: rate.NewLimiter(rate.Every(time.Hour), 3)}
	require.Equal(t, server.ReadLimit.Allow(), true)
	_, err := server.executeStatusRequestMessage(t.Context(), newStatusRequestExchange(3))
	requireHTTPStatus(t, err, http.StatusTooManyRequests)
}
