package poller

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http/httpguts"

	"mirova.example/viewsync/internal/testing/require"
)

const validRequest = "POST /v1/payments?timeout_ms=5 HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer b\r\nContent-Length: 2\r\n\r\n{}"

func newTestReader() *requestReader {
	return newRequestReader(&Config{Path: "/v1/payments", HeaderNames: []string{"Authorization"}, UnsupportedPrefixes: []string{"Peer-"}, MaxHeaderFields: 10, MaxHeaderSize: 1 << 10, MaxBodySize: 1 << 10})
}

func TestOnlyACompleteRequestIsDelivered(t *testing.T) {
	reader := newTestReader()
	require.Equal(t, reader.parseRequest(&connection{}, []byte(validRequest[:len(validRequest)-1]), time.Time{}), resultIncomplete)
	require.Equal(t, reader.parseRequest(&connection{}, []byte(validRequest+"P"), time.Time{}), resultUnsupported)
	require.Equal(t, len(reader.groups), 0)
	require.Equal(t, reader.parseRequest(&connection{}, []byte(validRequest), time.Time{}), resultDelivered)
	require.Equal(t, len(reader.groups), 1)
}

func TestHeaderThatNetHTTPTreatsDifferentlyIsNotDelivered(t *testing.T) {
	for fields, expected := range map[string]parseResult{
		"Host: [::1]:7103\r\nUser-Agent: caf\u00e9/1.0 (a b)\r\nx-empty:\r\n": resultDelivered,
		"Host: a\r\nX Trace: 1\r\n":                   resultUnsupported,
		"Host: a b\r\n":                               resultUnsupported,
		"Host: a\r\npeer-code: 1\r\n":                 resultUnsupported,
		"Host: a\r\n" + strings.Repeat("A: b\r\n", 8): resultUnsupported,
	} {
		input := strings.Replace(validRequest, "Host: a\r\n", fields, 1)
		require.Equal(t, newTestReader().parseRequest(&connection{}, []byte(input), time.Time{}), expected)
	}
}

// FuzzDeliveredRequestEqualsNetHTTP requires that net/http reads each delivered request in the same way. A proxy could
// otherwise disagree with the gateway about the end of a request, or about its token.
func FuzzDeliveredRequestEqualsNetHTTP(f *testing.F) {
	f.Add([]byte(validRequest))
	for _, line := range []string{
		"Transfer-Encoding: chunked", "Transfer-Encoding: identity", "Content-Length: 3", "Content-Length : 2", "authorization: Bearer c",
		"Authorization:", " folded", "Connection: keep-alive, close", "Connection: Close", "Expect: 100-continue", "A b: c", "Host: b",
	} {
		f.Add([]byte(strings.Replace(validRequest, "Host: a\r\n", "Host: a\r\n"+line+"\r\n", 1)))
		f.Add([]byte(strings.Replace(validRequest, "\r\n\r\n", "\r\n"+line+"\r\n\r\n", 1)))
	}
	f.Add([]byte("\r\n" + validRequest))
	f.Add([]byte(strings.ReplaceAll(validRequest, "\r", "")))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := newTestReader()
		if reader.parseRequest(&connection{}, input, time.Time{}) != resultDelivered {
			return
		}
		// As RFC 9112 allows, the http.Server also skips line breaks after a POST.
		source := bufio.NewReader(bytes.NewReader(bytes.TrimLeft(input, "\r\n")))
		expected, err := http.ReadRequest(source)
		require.NoError(t, err)
		expectedBody, err := io.ReadAll(expected.Body)
		require.NoError(t, err)
		require.Equal(t, source.Buffered(), 0)
		require.Equal(t, expected.Method+expected.URL.Path, http.MethodPost+reader.config.Path)
		require.Equal(t, expected.Close, false)
		// The http.Server makes these checks after http.ReadRequest.
		require.Equal(t, httpguts.ValidHostHeader(expected.Host), true)
		for name, values := range expected.Header {
			require.Equal(t, httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(strings.Join(values, "")), true)
		}
		for _, group := range reader.groups {
			require.Equal(t, string(group.Requests[0].Body), string(expectedBody))
			require.Equal(t, group.Query, expected.URL.RawQuery)
			require.Equal(t, group.Header.Get("Authorization"), expected.Header.Get("Authorization"))
		}
	})
}

func BenchmarkIsPlainHeader(b *testing.B) {
	reader := newTestReader()
	input := []byte(strings.Replace(validRequest, "Host: a\r\n", "Host: gateway:7103\r\nUser-Agent: Go-http-client/1.1\r\nContent-Type: application/json\r\nAccept-Encoding: gzip\r\n", 1))
	require.Equal(b, reader.parseRequest(&connection{}, input, time.Time{}), resultDelivered)
	for b.Loop() {
		reader.isPlainHeader(input[:len(input)-len("{}")])
	}
}
