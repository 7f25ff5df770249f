package httpserver

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestPanicOfAHandlerIsLoggedAsAnError(t *testing.T) {
	for cause, isLogged := range map[any]bool{"index out of range": true, http.ErrAbortHandler: false, nil: false} {
		var output bytes.Buffer
		handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			if cause != nil {
				panic(cause)
			}
		})
		server := httptest.NewServer(newHTTPServer(t.Context(), handler, time.Minute, slog.New(slog.NewTextHandler(&output, nil))).Handler)
		response, err := server.Client().Get(server.URL)
		require.Equal(t, err == nil, cause == nil)
		if err == nil {
			require.NoError(t, response.Body.Close())
		}
		server.Close()
		require.Equal(t, strings.Contains(output.String(), "level=ERROR") && strings.Contains(output.String(), "panic_test.go"), isLogged)
	}
}
