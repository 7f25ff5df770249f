package poller

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/internal/testing/require"
)

// startPolledServer returns a function that sends two requests on a new connection. serveGroup gets the second.
func startPolledServer(t *testing.T, serveGroup func(context.Context, *Group)) (sendRequests func() error) {
	config := *newTestReader().config
	config.IdleTimeout = time.Minute
	config.GetNextReadTime = func(previousReadTime time.Time) time.Time { return previousReadTime }
	config.ServeGroup = serveGroup
	poller, err := New(config)
	require.NoError(t, err)
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{
		ReadHeaderTimeout: time.Minute,
		ConnContext: func(ctx context.Context, accepted net.Conn) context.Context {
			ctx, _ = AddToContext(ctx, accepted)
			return ctx
		},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, err := io.Copy(io.Discard, request.Body)
			writer.Header().Set("Content-Length", "0")
			poller.Adopt(writer, request, err == nil)
		}),
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { poller.Run(recovery.WithLogger(t.Context(), slog.New(slog.DiscardHandler))) })
	tasks.Go(func() { _ = server.Serve(WrapListener(socket)) })
	t.Cleanup(func() {
		_ = server.Close()
		tasks.Wait()
	})
	return func() error {
		connection, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		reader := bufio.NewReader(connection)
		for range 2 {
			_, err = io.Copy(connection, strings.NewReader(validRequest))
			require.NoError(t, err)
			var response *http.Response
			if response, err = http.ReadResponse(reader, nil); err != nil {
				return err
			}
			require.NoError(t, response.Body.Close())
		}
		return nil
	}
}

func TestPanicOfAGroupClosesOnlyItsConnections(t *testing.T) {
	mustPanic := make(chan bool, 2)
	mustPanic <- true
	mustPanic <- false
	sendRequests := startPolledServer(t, func(_ context.Context, group *Group) {
		if <-mustPanic {
			panic("test cause")
		}
		group.Requests[0].Respond(NewResponseHeader(http.StatusOK, nil), nil)
	})
	require.ErrorIs(t, sendRequests(), io.ErrUnexpectedEOF)
	require.NoError(t, sendRequests())
}
