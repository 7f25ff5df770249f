package httpserver

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestOldestUnreadResponseIsAbortedBeyondTheBudget(t *testing.T) {
	const bodySize = 64 << 20 // It exceeds the socket buffers.
	body := make([]byte, bodySize)
	responses := &unsentResponses{maxSize: 2 * bodySize}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = responses.writeBody(writer, body, func() (int, error) { return writer.Write(body) })
	}))
	defer server.Close()
	var unread []io.Reader
	for range 3 {
		response, err := server.Client().Get(server.URL)
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		unread = append(unread, response.Body)
	}
	for index, reader := range unread {
		size, err := io.Copy(io.Discard, reader)
		require.Equal(t, size == bodySize && err == nil, index > 0)
	}
}
