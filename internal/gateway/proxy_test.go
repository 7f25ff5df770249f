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
	server { listen %s; %s }
}`

// startNginx returns the URL of an nginx in front of upstreamURL, with its default settings and directives.
func (c *scriptedCluster) startNginx(upstreamURL, directives string) string {
	return c.startNginxWithLocations(fmt.Sprintf("location / { proxy_pass %s; %s }", upstreamURL, directives))
}

func (c *scriptedCluster) startNginxWithLocations(locations string) string {
	program, err := exec.LookPath("nginx")
	if err != nil {
		c.t.Skip("nginx is not installed")
	}
	address, prefix := c.directories[3].Settings.Listen.Gateway, c.t.TempDir()
	require.NoError(c.t, os.WriteFile(filepath.Join(prefix, "nginx.conf"), fmt.Appendf(nil, nginxConfiguration, address, locations), 0o600))
	nginx := exec.CommandContext(c.t.Context(), program, "-p", prefix, "-c", "nginx.conf", "-e", "stderr")
	require.NoError(c.t, nginx.Start())
	// Ending nginx ends a read of an event that it holds back.
	timer := time.AfterFunc(30*time.Second, func() { _ = nginx.Process.Kill() })
	c.t.Cleanup(func() {
		timer.Stop()
		_ = nginx.Wait()
	})
	require.WaitUntil(c.t, 30*time.Second, "nginx listens", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
	return "http://" + address
}

func TestStreamPassesThroughNginx(t *testing.T) {
	for name, directive := range map[string]string{"default": "", "HTTP 1.1": "proxy_http_version 1.1;"} {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			gateway := cluster.startGateway(0)
			gateway.baseURL = cluster.startNginx(gateway.baseURL, directive)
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
