package listener

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestIncompleteHeadersOfAdmittedConnectionsAreBounded(t *testing.T) {
	const request, incompleteHeader = "GET / HTTP/1.1\r\nHost: a\r\n\r\n", "GET / HTTP/1.1\r\na:\r\nb:\r\n"
	for name, test := range map[string]struct{ pipelined, later string }{
		"after the response": {later: incompleteHeader},
		"pipelined":          {pipelined: incompleteHeader},
	} {
		t.Run(name, func(t *testing.T) {
			socket, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			server := &http.Server{
				Handler:     http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { Admit(request.Context()) }),
				ConnContext: AddToContext, ConnState: TrackHeaders, ReadHeaderTimeout: time.Hour, IdleTimeout: time.Hour,
			}
			go func() { _ = server.Serve(NewQueueing(socket, func() int { return headerDivisor * minHeaderCount })) }()
			t.Cleanup(func() { _ = server.Close() })
			sendRequest := func(connection net.Conn, pipelined string) {
				_, err := io.WriteString(connection, request+pipelined)
				require.NoError(t, err)
				response, err := http.ReadResponse(bufio.NewReader(connection), nil)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
			}
			openAdmitted := func(pipelined string) net.Conn {
				connection, err := net.Dial("tcp", socket.Addr().String())
				require.NoError(t, err)
				t.Cleanup(func() { _ = connection.Close() })
				sendRequest(connection, pipelined)
				return connection
			}

			idle := openAdmitted("")
			closed := make(chan struct{}, minHeaderCount+1)
			for range minHeaderCount + 1 {
				holder := openAdmitted(test.pipelined)
				_, err := io.WriteString(holder, test.later)
				require.NoError(t, err)
				go func() {
					_, _ = io.Copy(io.Discard, holder) // It ends with the connection.
					closed <- struct{}{}
				}()
			}
			select {
			case <-closed:
			case <-time.After(10 * time.Second):
				t.Fatalf("%d connections hold an incomplete header, expected at most %d", minHeaderCount+1, minHeaderCount)
			}
			sendRequest(idle, "")
		})
	}
}
