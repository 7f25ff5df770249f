package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/testing/require"
)

func TestDownloadBoundsTheWaitForAnAcknowledgement(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		serveDownload(request, func() (isTruncated bool) {
			raw, err := listener.GetTCPConnection(request.Context()).SyscallConn()
			return err != nil || raw.Control(func(descriptor uintptr) {
				timeout, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
				fmt.Fprint(writer, timeout, err)
			}) != nil
		})
	}))
	server.Listener, server.Config.ConnContext = listener.NewQueueing(server.Listener, func() int { return 100 }), listener.AddToContext
	server.Start()
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, string(content), "60000 <nil>")
}
