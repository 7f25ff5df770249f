package paymentclient

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestSilentStatementIsResumedWithinTheResumeTimeout(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz" {
			writer.WriteHeader(http.StatusServiceUnavailable) // A statement needs no gateway that can pay.
			return
		}
		if request.URL.Path == api.CurrentDayPath {
			fmt.Fprint(writer, `{"date": "2027-01-08", "first_sequence": 1, "close_time": "2027-01-09T00:00:00Z", "protocol_version": 6}`)
			return
		}
		if request.URL.Query().Get("cursor") == "01" {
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

func TestSlowPartOfAStatementIsNoSilence(t *testing.T) {
	for lineDelay, expected := range map[time.Duration]error{time.Second: nil, maxPartSilence + time.Second: context.Canceled} {
		synctest.Test(t, func(t *testing.T) {
			body, gateway := io.Pipe()
			cancel := func() { gateway.CloseWithError(context.Canceled) }
			part := strings.Repeat("entry\n", 20)
			go func() {
				for line := range strings.Lines(part + api.StatementCursorRow + "02\n" + part + api.StatementClosingRow + "\n") {
					fmt.Fprint(gateway, line)
					time.Sleep(lineDelay)
				}
			}()
			defer time.Sleep(time.Hour) // The goroutine must end first.
			download := &statementDownload{output: io.Discard, cursor: "01", resumeTimer: time.AfterFunc(resumeTimeout, cancel)}
			require.ErrorIs(t, download.receiveResponse(body, time.AfterFunc(maxSilence, cancel)), expected)
		})
	}
}

// H4001: a gateway of v0.5.0 refuses the cursor of an upgraded gateway's CSV statement.
func TestStatementIsResumedAtAGatewayThatAcceptsItsCursor(t *testing.T) {
	startGateway := func(acceptedCursor string) string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch cursor := request.URL.Query().Get("cursor"); {
			case request.URL.Path == api.CurrentDayPath:
				fmt.Fprint(writer, `{"date": "2027-01-08", "first_sequence": 1, "close_time": "2027-01-09T00:00:00Z", "protocol_version": 6}`)
			case cursor == "":
				fmt.Fprint(writer, "first\n", api.StatementCursorRow, acceptedCursor, "\n")
			case cursor == acceptedCursor:
				fmt.Fprintln(writer, api.StatementClosingRow)
			default:
				writer.Header().Set("Content-Type", "application/json")
				writer.WriteHeader(http.StatusBadRequest)
				fmt.Fprintf(writer, `{"code": %q, "message": "the cursor is damaged"}`, api.CodeInvalidCursor)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	client, err := New(Config{URLs: []string{startGateway("02"), startGateway("01")}, Currency: payment.Currency{Code: "JPY"}})
	require.NoError(t, err)
	defer client.Close()
	var output strings.Builder
	require.NoError(t, client.WriteStatement(t.Context(), &output, payment.CurrentDay, StatementCSV))
	require.Equal(t, output.String(), "first\n"+api.StatementClosingRow+"\n")

	err = client.ResumeStatement(t.Context(), &output, payment.CurrentDay, StatementCSV, "03")
	require.ErrorContains(t, err, api.CodeInvalidCursor)
}
