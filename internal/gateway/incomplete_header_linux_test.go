package gateway

import (
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestConnectionsWithATokenAndAnIncompleteHeaderAreBounded(t *testing.T) {
	// fileLimit leaves 128 connections with an incomplete header.
	const fileLimit, holderCount = 2048, 129
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: fileLimit, Max: original.Max}))
	t.Cleanup(func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) })
	for name, isPolled := range map[string]bool{"served by net/http": false, "returned by the poller": true} {
		t.Run(name, func(t *testing.T) {
			gateway, root := newScriptedCluster(t).startGatewayWithClientCA()
			configuration := root.NewClientConfig(root.Issue(t, time.Hour))
			openAdmitted := func() *rawConnection {
				connection := gateway.dialTLS(configuration)
				if isPolled {
					connection.requirePaymentResponse("p", http.StatusOK, "settled")
				} else {
					connection.sendText(gateway.formatRequest("GET /unknown", ""))
					connection.requireResponse(http.StatusNotFound, "")
				}
				return connection
			}
			idle := openAdmitted()
			closed := make(chan struct{}, holderCount)
			for range holderCount {
				holder := openAdmitted()
				holder.sendText("GET /readyz HTTP/1.1\r\na:\r\nb:\r\n")
				go func() {
					_, _ = io.Copy(io.Discard, holder.responses) // It ends with the connection.
					closed <- struct{}{}
				}()
			}
			select {
			case <-closed:
			case <-time.After(20 * time.Second):
				t.Fatalf("%d connections hold an incomplete header, expected at most %d", holderCount, holderCount-1)
			}
			idle.requirePaymentResponse("p", http.StatusOK, "settled")
		})
	}
}
