package gateway

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/testing/require"
)

const nginxConfiguration = `daemon off; master_process off; pid nginx.pid; events {}
http {
	access_log off;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	server { listen %s; location / { proxy_pass %s; %s } }
}`

func TestStreamPassesThroughNginx(t *testing.T) {
	program, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("nginx is not installed")
	}
	for name, directive := range map[string]string{"default": "", "HTTP 1.1": "proxy_http_version 1.1;"} {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			gateway, address, prefix := cluster.startGateway(0), cluster.directories[3].Settings.Listen.Gateway, t.TempDir()
			require.NoError(t, os.WriteFile(filepath.Join(prefix, "nginx.conf"), fmt.Appendf(nil, nginxConfiguration, address, gateway.baseURL, directive), 0o600))
			nginx := exec.CommandContext(t.Context(), program, "-p", prefix, "-c", "nginx.conf", "-e", "stderr")
			require.NoError(t, nginx.Start())
			t.Cleanup(func() { _ = nginx.Wait() })
			// Ending nginx ends a read of an event that it holds back.
			defer time.AfterFunc(30*time.Second, func() { _ = nginx.Process.Kill() }).Stop()
			require.WaitUntil(t, 30*time.Second, "nginx listens", func() bool {
				connection, err := net.Dial("tcp", address)
				return err == nil && connection.Close() == nil
			})
			gateway.baseURL = "http://" + address
			response := gateway.sendRequest(http.MethodGet, "/v1/stream?follow=true", nil)
			defer response.Body.Close()
			gateway.requireSettled(newPayment("p", "1"))
			require.Equal(t, readEvent(t, jsontext.NewDecoder(response.Body)).ID, "p")
		})
	}
}

func TestStreamForbidsBufferingByProxies(t *testing.T) {
	response := newScriptedCluster(t).startGateway(0).sendRequest(http.MethodGet, "/v1/stream", nil)
	defer response.Body.Close()
	require.Equal(t, response.Header.Get("X-Accel-Buffering"), "no")
}
