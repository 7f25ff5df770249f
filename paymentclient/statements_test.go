package paymentclient

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestSilentStatementIsResumedWithinTheResumeTimeout(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz" || request.URL.Query().Get("cursor") == "01" {
			fmt.Fprintln(writer, api.StatementClosingRow)
			return
		}
		fmt.Fprint(writer, "first\n", api.StatementCursorRow, "01\n")
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	}))
	defer server.Close()
	client, err := New(Config{URLs: []string{server.URL}, Currency: payment.Currency{Code: "JPY"}})
	require.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), resumeTimeout)
	defer cancel()
	var output strings.Builder
	require.NoError(t, client.WriteStatement(ctx, &output, payment.CurrentDay, StatementCSV))
	require.Equal(t, output.String(), "first\n"+api.StatementClosingRow+"\n")
}
